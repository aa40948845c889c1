# Results as tibbles.

# A list, since making a tibble for each of many layers takes longer than a query.
metric_columns <- function(result) {
  landscapes <- if (is.null(result[["regions"]])) list(result) else with_absent_classes(result)
  # Each class is a subject, and so is each landscape, which has no class.
  subjects_of <- lapply(landscapes, function(each) c(each[["classes"]], each["landscape"]))
  subjects <- unname(do.call(c, subjects_of))
  metrics <- lapply(subjects, `[[`, "metrics")
  rows <- lengths(metrics)
  classes <- rep(numbers(lapply(subjects, `[[`, "class")), rows)
  values <- do.call(c, metrics)
  table <- list(
    level = c("class", "landscape")[1 + is.na(classes)], class = as.integer(classes),
    id = rep(NA_integer_, length(classes)), metric = as.character(names(values)), value = numbers(values)
  )
  if (!is.null(result[["regions"]])) {
    table$region <- rep(rep(vapply(landscapes, `[[`, "", "region"), lengths(subjects_of)), rows)
  }
  table
}

# As in the program's CSV, each region that has cells gets every class that any region has.
with_absent_classes <- function(result) {
  codes_in <- function(region) vapply(region[["classes"]], `[[`, 0L, "class")
  codes <- sort(unique(unlist(lapply(result[["regions"]], codes_in))))
  absent <- lapply(codes, function(code) c(class = code, result[["run"]][["absent_class"]]))
  lapply(result[["regions"]], function(region) {
    if (length(region[["classes"]]) == 0) return(region)
    region$classes <- replace(absent, match(codes_in(region), codes), region[["classes"]])
    region
  })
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
with_region_values <- function(table, values) {
  if (is.null(values)) return(table)
  rows <- match(table$region, names_of(values))
  rows[is.na(rows)] <- match(table$region[is.na(rows)], if (anyNA(rows)) printable(names_of(values)))
  if (anyNA(rows)) {
    refuse("The result's region '", table$region[is.na(rows)][1], "' is none of yours; ",
           "name the regions by plain text or by numbers.")
  }
  table$region <- values[rows]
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
