# Results as tibbles.

# A list, since making a tibble for each of many layers takes longer than a query.
metric_columns <- function(result) {
  landscapes <- members_of(if (is.null(result[["regions"]])) list(result) else result[["regions"]])
  count <- length(landscapes("landscape"))
  own <- members_of(unlist(landscapes("classes"), recursive = FALSE))
  own_codes <- as.integer(own("class"))
  own_owners <- rep(seq_along(landscapes("classes")), lengths(landscapes("classes")))
  codes <- sort(unique(own_codes))
  # Each class is a subject, and so is each landscape, which has no class. As in the program's CSV, each
  # region that has cells gets every class that any region has.
  absent <- list(result[["run"]][["absent_class"]][["metrics"]])
  metrics <- c(own("metrics"), members_of(landscapes("landscape"))("metrics"), absent)
  picks <- matrix(NA_integer_, length(codes) + 1, count)
  picks[, unique(own_owners)] <- length(metrics)
  picks[cbind(match(own_codes, codes), own_owners)] <- seq_along(own_codes)
  picks[length(codes) + 1, ] <- length(own_codes) + seq_len(count)
  shown <- which(!is.na(picks))
  sizes <- lengths(metrics)
  rows <- sizes[picks[shown]]
  places <- sequence(rows, (cumsum(sizes) - sizes + 1L)[picks[shown]])
  values <- unlist(metrics, recursive = FALSE)
  classes <- rep(c(codes, NA)[row(picks)[shown]], rows)
  table <- list(
    level = c("class", "landscape")[1L + is.na(classes)], class = classes, id = rep(NA_integer_, length(classes)),
    metric = as.character(names(values))[places], value = numbers(values)[places]
  )
  if (!is.null(result[["regions"]])) table$region <- rep(as.character(landscapes("region"))[col(picks)[shown]], rows)
  table
}

# A function that gives one member of each object, without a call for each.
members_of <- function(objects) {
  all <- unlist(unname(objects), recursive = FALSE)
  keys <- names(all)
  names(all) <- NULL
  function(name) all[keys == name]
}

numbers <- function(values) {
  values[lengths(values) == 0] <- NA
  as.numeric(unlist(values, use.names = FALSE))
}

read_rows <- function(file) {
  columns <- strsplit(readLines(file, 1), ",")[[1]]
  types <- ifelse(columns %in% c("region", "name", "geometry"), "character", "numeric")
  types[grepl("^(class|(from_|to_)?(row|col))$", columns)] <- "integer"
  # read.csv is very slow if one of the first lines is long. "NA" is Namibia, not a missing name.
  table <- scan(file, structure(lapply(types, vector), names = columns), sep = ",", quote = "\"",
                skip = 1, na.strings = "", quiet = TRUE, encoding = "UTF-8")
  table <- tibble::as_tibble(table)
  for (name in intersect(c("region", "name"), columns)) {
    table[[name]][is.na(table[[name]])] <- ""
    # The program guards spreadsheets with an apostrophe before what looks like a formula.
    table[[name]] <- gsub("(^|;)'(['\" ]*[=+@-])", "\\1\\2", table[[name]])
  }
  if ("name" %in% columns) return(table)  # Points keep their order.
  sort_by <- intersect(c("region", "class", "row", "col", "from_id", "to_id"), columns)
  table[do.call(order, table[sort_by]), ]
}

with_outlines <- function(table, crs) {
  table$geometry <- sf::st_as_sfc(table$geometry, crs = if (nzchar(crs)) crs else sf::NA_crs_)
  sf::st_as_sf(table)
}

# Names come back as text. Turning them into the user's own values lets the table join to theirs.
with_region_values <- function(table, regions) {
  if (is.null(regions)) return(table)
  rows <- match(table$region, regions$names)
  if (anyNA(rows)) rows[is.na(rows)] <- match(table$region[is.na(rows)], printable(regions$names))
  if (anyNA(rows)) {
    refuse("The result's region '", table$region[is.na(rows)][1], "' is none of yours; ",
           "name the regions by plain text or by numbers.")
  }
  table$region <- regions$values[rows]
  table
}

# As the program's CSV has the marks that turn the direction of text, and other control characters.
printable <- function(texts) {
  for (code in c(0x7f:0x9f, 0x2028:0x202e, 0x2066:0x2069)) {
    texts <- gsub(intToUtf8(code), sprintf("\\u%04x", code), texts, fixed = TRUE)
  }
  texts
}

warnings_in <- function(result) {
  of_regions <- unlist(lapply(result[["regions"]], function(each) {
    sprintf("Region '%s': %s", each[["region"]], unlist(each[["warnings"]]))
  }))
  gsub("[[:cntrl:]]", " ", c(unlist(result[["warnings"]]), utils::head(of_regions, 10)))
}

caution <- function(...) {
  warning(warningCondition(paste0(...), class = "patchcensus_warning"))
}
