# Edits, barriers, a mask and the points of `at`, on their way to the program or to a cluster.

# Each becomes the name of a file.
with_changes_as_files <- function(options, folder) {
  for (name in intersect(names(Filter(Negate(is.null), options)), c(shape_options, "mask"))) {
    value <- options[[name]]
    if (!is.character(value)) {
      if (name == "mask") refuse("Give the mask as the name of a file, as in \"dem.tif:..<500\".")
      bytes <- shapes_as_geojson(name, value)
      writeBin(bytes, value <- file.path(folder, paste0(name, ".shapes")))
    }
    options[[name]] <- path.expand(value)
  }
  options
}

# Text that names no file names a stored set.
with_shapes_to_send <- function(options) {
  for (name in intersect(names(Filter(Negate(is.null), options)), shape_options)) {
    value <- options[[name]]
    if (is.character(value) && grepl("^[[:alnum:]_.-]+$", value) && !file.exists(value)) next
    options[[name]] <- shapes_as_geojson(name, value)
  }
  options
}

shapes_as_geojson <- function(option, shapes) {
  if (is.character(shapes) && nzchar(find_program())) {
    return(bytes_from_program(c("shapes", paste0("--as=", option), "--", path.expand(shapes))))
  }
  need_package("sf")
  if (is.character(shapes)) shapes <- read_without_the_program(path.expand(shapes), "name", option)
  shapes <- sf::st_as_sf(if (inherits(shapes, "sfg")) sf::st_sfc(shapes) else shapes)
  fields <- sf::st_drop_geometry(shapes)
  fields <- lapply(fields[tolower(names(fields)) %in% c("class", "width", "name")], function(column) {
    if (inherits(column, "units")) as.numeric(`units<-`(column, "m")) else column
  })
  geometry <- sf::st_geometry(shapes)
  is_mixed <- inherits(geometry, c("sfc_GEOMETRY", "sfc_GEOMETRYCOLLECTION"))
  if (is_mixed && any(sf::st_is(geometry, "GEOMETRYCOLLECTION"))) {
    refuse("The ", option, " hold a GEOMETRYCOLLECTION; take it apart with sf::st_cast().")
  }
  collection_of(geometry, fields, c(polygon_types, line_types))
}

# The candidates of a ranking then make the same tables as regions do.
with_candidates_as_regions <- function(result) {
  names(result)[names(result) == "candidates"] <- "regions"
  if (!is.null(result[["layers"]])) result$layers <- lapply(result$layers, with_candidates_as_regions)
  result
}
