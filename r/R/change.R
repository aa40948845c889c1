# The change between two maps on one grid.

compare_maps <- function(before, after, fates = FALSE, ...) {
  maps <- layers_of(list(before, after), list(...)[["as_is"]])
  if (length(maps) != 2) refuse("Compare one layer with one other, as in x[[1]] and x[[2]].")
  file <- tempfile(fileext = ".csv")
  on.exit(unlink(file))
  options <- c(list(..., kind = "change"), if (fates) list(fates = TRUE))
  job <- run_job(pair_of(maps), options, if (fates) c(fates = file) else character())
  result <- job$result
  tables <- change_tables(result)
  tables$transitions <- with_region_values(tables$transitions, job$region_values)
  if (fates && is.null(result$regions)) tables$fates <- read_fates(file)
  tables
}

change_tables <- function(result) {
  if (!is.null(result$regions)) return(list(transitions = transitions_by_region(result$regions)))
  list(
    transitions = tibble_of(result$transitions, c("from", "to", "cells", "area_ha")),
    differences = tibble_of(result$differences, c("class", "metric", "before", "after", "difference"))
  )
}

transitions_by_region <- function(regions) {
  rows <- lapply(regions, `[[`, "transitions")
  table <- tibble_of(unlist(rows, recursive = FALSE), c("from", "to", "cells", "area_ha"))
  tibble::add_column(table, region = rep(vapply(regions, `[[`, "", "region"), lengths(rows)), .before = 1)
}

# A cluster's job takes two names where it would take one.
pair_of <- function(maps) {
  is_remote <- vapply(maps, inherits, NA, "cluster_map")
  if (!any(is_remote)) return(structure(maps, class = "map_pair"))
  if (!all(is_remote) || !setequal(maps[[1]]$cluster$servers, maps[[2]]$cluster$servers)) {
    refuse("Both maps must be on this machine or on one cluster; see ?import_map.")
  }
  maps[[1]]$name <- c(maps[[1]]$name, maps[[2]]$name)
  maps[[1]]
}

# The program's last words for both maps.
pair_words <- function(maps, folder, nodata) {
  words <- Map(function(map, date) {
    dir.create(file.path(folder, date))
    own <- raster_words(map, file.path(folder, date), nodata)
    list(flags = sub("^--band$", paste0("--", date, "-band"), utils::head(own, -2)),
         path = utils::tail(own, 1))
  }, maps, c("before", "after"))
  c(words[[1]]$flags, words[[2]]$flags, "--", words[[1]]$path, words[[2]]$path)
}

tibble_of <- function(rows, columns) {
  tibble::as_tibble(sapply(columns, simplify = FALSE, function(name) {
    values <- lapply(rows, `[[`, name)
    if (name == "metric") return(as.character(values))
    if (name %in% c("from", "to", "class")) as.integer(numbers(values)) else numbers(values)
  }))
}

read_fates <- function(file) {
  types <- c(class = "integer", row = "integer", col = "integer", date = "character",
             fate = "character")
  columns <- strsplit(readLines(file, 1), ",")[[1]]
  table <- utils::read.csv(file, colClasses = unname(ifelse(is.na(types[columns]), "numeric", types[columns])))
  tibble::as_tibble(table[order(table$date != "before", table$class, table$id), ])
}
