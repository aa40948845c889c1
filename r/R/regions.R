# Polygons on their way to the program or to a cluster.

# The polygons with their names as text, and the values from which the names came.
named_polygons <- function(regions, field) {
  if (is.null(regions)) return(NULL)
  need_package("sf")
  if (is.character(regions)) regions <- read_polygons(regions)
  regions <- sf::st_as_sf(regions)
  if (nrow(regions) == 0) refuse("The regions have no rows; give at least one polygon.")
  columns <- setdiff(names(regions), attr(regions, "sf_column"))
  if (is.null(field) && "name" %in% columns) field <- "name"
  if (!is.null(field) && !field %in% columns) {
    refuse("The regions have no column ", field, "; set region_field to one of: ",
           toString(columns), ".")
  }
  values <- if (is.null(field)) seq_len(nrow(regions)) else regions[[field]]
  shapes <- sf::st_zm(sf::st_geometry(regions))
  list(polygons = sf::st_sf(name = enc2utf8(as.character(values)), geometry = shapes),
       values = values)
}

read_polygons <- function(file) {
  if (length(sf::st_layers(file)$name) > 1) {
    refuse(file, " has several layers; read one with sf::read_sf, and pass that.")
  }
  sf::read_sf(file)
}

write_polygons <- function(polygons, folder) {
  file <- file.path(folder, "regions.gpkg")
  suppressMessages(sf::st_write(polygons, file, quiet = TRUE))
  file
}

# Polygons travel as WKB, which is exact and quick to write.
geojson_of <- function(polygons) {
  features <- Map(function(name, wkb) {
    text <- gsub("\n", "", jsonlite::base64_enc(wkb), fixed = TRUE)
    list(type = "Feature", properties = list(name = name),
         geometry = list(type = "WKB", base64 = text))
  }, polygons$name, sf::st_as_binary(sf::st_geometry(polygons), endian = "little"))
  crs <- sf::st_crs(polygons)
  list(type = "FeatureCollection", features = unname(features),
       crs = list(type = "name", properties = list(name = if (is.na(crs)) "map" else crs$wkt)))
}
