# Results as tibbles.

# A list, since making a tibble for each of many layers takes longer than a query.
metric_columns <- function(result) {
  columns <- result[["columns"]]
  if (is.null(columns)) columns <- columns_of(if (is.null(result[["regions"]])) list(result) else result[["regions"]])
  counts <- as.integer(unlist(columns[["class_count"]]))
  own_codes <- as.integer(unlist(columns[["class.class"]]))
  codes <- sort(unique(own_codes))
  metrics_of <- function(prefix) {
    found <- columns[startsWith(names(columns), prefix)]
    structure(lapply(found, numbers), names = substring(names(found), nchar(prefix) + 1))
  }
  of_classes <- metrics_of("class.metrics.")
  of_landscapes <- metrics_of("landscape.metrics.")
  # A column for each landscape. As in the program's CSV, each that has cells gets every class that any has.
  classes <- c(rep(codes, each = length(of_classes)), rep(NA_integer_, length(of_landscapes)))
  metrics <- as.character(c(rep(names(of_classes), length(codes)), names(of_landscapes)))
  absent <- as.list(result[["run"]][["absent_class"]][["metrics"]])
  values <- matrix(numbers(absent[metrics]), length(metrics), length(counts))
  before <- rep(seq_along(counts) - 1, counts) * nrow(values) + (match(own_codes, codes) - 1) * length(of_classes)
  for (i in seq_along(of_classes)) values[before + i] <- of_classes[[i]]
  for (i in seq_along(of_landscapes)) values[sum(!is.na(classes)) + i, ] <- of_landscapes[[i]]
  background <- unlist(columns[["landscape.background_cells"]])
  has_cells <- counts > 0 | (if (length(background) == length(counts)) background > 0 else FALSE)
  sizes <- ifelse(has_cells, nrow(values), length(of_landscapes))
  rows <- sequence(sizes, nrow(values) - sizes + 1L)
  table <- list(
    level = c("class", "landscape")[1 + is.na(classes)][rows], class = classes[rows], id = rep(NA_integer_, length(rows)),
    metric = metrics[rows], value = values[rows + rep((seq_along(counts) - 1) * nrow(values), sizes)]
  )
  if (!is.null(result[["regions"]])) table$region <- rep(unlist(columns[["region"]]), sizes)
  structure(table, has_cells = has_cells, regions = unlist(columns[["region"]]))
}

# As `patchcensus columns` prints them.
columns_of <- function(entries) {
  entry <- members_of(entries)
  classes <- members_of(unlist(entry("classes"), recursive = FALSE))
  metrics_in <- function(prefix, subjects) {
    keys <- names(unlist(utils::head(subjects("metrics"), 1), recursive = FALSE))
    values <- unlist(subjects("metrics"), recursive = FALSE, use.names = FALSE)
    if (length(keys) > 0) structure(split(values, seq_along(keys)), names = paste0(prefix, keys))
  }
  counts <- lengths(entry("classes")[seq_along(entries)])
  c(list(region = entry("region"), class_count = counts, class.class = classes("class"),
         landscape.background_cells = members_of(entry("landscape"))("background_cells")),
    metrics_in("class.metrics.", classes), metrics_in("landscape.metrics.", members_of(entry("landscape"))))
}

# The program turns a census of many regions into columns, if this machine has it.
read_answer <- function(file) {
  start <- readBin(file, "raw", 2000)
  is_large <- file.size(file) >= 2^21 && length(grepRaw('^[{]"regions":.*,"digest":', start)) > 0
  if (!is_large || !nzchar(find_program())) return(jsonlite::read_json(file))
  jsonlite::parse_json(call_program(c("columns", file)))
}

# A function that gives one member of each object, without a call for each.
members_of <- function(objects) {
  all <- unlist(unname(objects), recursive = FALSE)
  keys <- names(all)
  names(all) <- NULL
  function(name) all[keys == name]
}

numbers <- function(values) {
  found <- as.numeric(unlist(values, use.names = FALSE))
  if (length(found) == length(values)) found else replace(rep(NA_real_, length(values)), lengths(values) > 0, found)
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
