# Polygons on their way to the program or to a cluster.

# The polygons with their names as text, and the values from which the names came.
named_polygons <- function(regions, field, are_points = FALSE) {
  if (is.null(regions)) return(NULL)
  need_package("sf")
  if (is.character(regions)) {
    regions <- read_shapes(regions, if (is.null(field)) "name" else field, are_points)
  }
  if (inherits(regions, "sfg")) regions <- sf::st_sfc(regions)
  regions <- sf::st_as_sf(regions)
  if (nrow(regions) == 0) refuse("The regions have no rows; give at least one polygon.")
  columns <- setdiff(names(regions), attr(regions, "sf_column"))
  if (is.null(field) && "name" %in% columns && any(has_text(regions[["name"]]))) field <- "name"
  if (!is.null(field) && !field %in% columns) {
    refuse("The regions have no column ", field, "; set region_field to one of: ",
           toString(columns), ".")
  }
  values <- if (is.null(field)) seq_len(nrow(regions)) else regions[[field]]
  shapes <- sf::st_zm(sf::st_geometry(regions))
  list(polygons = sf::st_sf(name = names_of(values), geometry = shapes),
       values = values)
}

# as.character keeps 15 digits, which would merge regions whose numbers differ only after those.
names_of <- function(values) {
  text <- as.character(values)
  if (is.double(values) && !is.object(values)) {
    exact <- which(values == round(values) | as.numeric(text) != values)
    text[exact] <- sprintf("%.17g", values[exact])
  }
  # As the program reads them, from a shapefile that does not state its encoding.
  unlabelled <- !validUTF8(text) & (Encoding(text) == "UTF-8" | l10n_info()[["UTF-8"]])
  text[unlabelled] <- iconv(text[unlabelled], "latin1", "UTF-8")
  if (length(unique(text)) < length(unique(values))) {
    refuse("Some regions' names differ only in what R does not print; make them text.")
  }
  enc2utf8(text)
}

# Returns a function that undoes it.
set_for_gdal <- function(name, value) {
  set <- function(to) do.call(Sys.setenv, structure(list(to), names = name))
  before <- Sys.getenv(name, NA)
  set(value)
  function() if (is.na(before)) Sys.unsetenv(name) else set(before)
}

has_text <- function(values) !is.na(values) & nzchar(as.character(values))

# In tables of sites and in archives, the program finds more than sf does.
read_shapes <- function(file, field, are_points) {
  if (!grepl("[.](csv|tsv|txt|xlsx|ods|dbf|zip)$", file, ignore.case = TRUE)) {
    return(check_prj(read_polygons(file, field), file))
  }
  # sf prints a complaint about a file that it cannot open.
  utils::capture.output(table <- tryCatch(read_polygons(file, field), patchcensus_error = function(...) NULL))
  if (inherits(table, "sf") && grepl("[.]csv$", file, ignore.case = TRUE)) {
    cells <- lapply(sf::st_drop_geometry(table), has_text)
    return(check_prj(table, file)[Reduce(`|`, cells, !sf::st_is_empty(table)), ])
  }
  is_whole <- inherits(table, "sf") && !is.na(sf::st_crs(table))
  if (is_whole) table else shapes_from_program(file, field, are_points)
}

check_prj <- function(table, file) {
  prj <- Filter(file.exists, paste0(sub("[.][^.]*$", "", file), c(".prj", ".PRJ")))
  if (length(prj) > 0 && grepl("[.](shp|csv)$", file, ignore.case = TRUE) && is.na(sf::st_crs(table))) {
    refuse(prj[1], " is empty, or does not begin with a CRS in WKT; write it again, or remove it if ",
           "the regions are in the map's CRS.")
  }
  table
}

shapes_from_program <- function(file, field, are_points) {
  words <- c("shapes", paste0("--region-field=", field), if (are_points) "--points")
  found <- jsonlite::parse_json(call_program(c(words, "--", path.expand(file))))
  ring_of <- function(vertices) matrix(as.double(unlist(vertices)), ncol = 2, byrow = TRUE)
  shapes <- lapply(found$features, function(feature) {
    places <- feature$geometry$coordinates
    if (are_points) sf::st_point(as.double(places)) else sf::st_multipolygon(lapply(places, lapply, ring_of))
  })
  crs <- found$crs$properties$name
  table <- sf::st_sf(
    name = vapply(found$features, function(feature) feature$properties[[1]], ""),
    geometry = sf::st_sfc(shapes, crs = if (crs == "map") sf::NA_crs_ else crs)
  )
  names(table)[1] <- field
  table
}

read_polygons <- function(file, field) {
  copy <- tempfile(fileext = ".geojson")
  # Or GDAL would take a name such as 12-03-01 for a date.
  restore <- set_for_gdal("OGR_GEOJSON_DATE_AS_STRING", "YES")
  on.exit({
    unlink(copy)
    restore()
  })
  bytes <- json_in(file)
  source <- safe_to_read(file, bytes, copy)
  layers <- tryCatch(sf::st_layers(source), error = function(said) {
    refuse(file, " cannot be read as polygons; check it with ogrinfo.")
  })
  if (grepl("JSON", layers$driver[1]) && is.null(bytes)) {
    refuse("R cannot fetch the text of ", file, " to check it; copy the file to a disk, or read it ",
           "with sf::read_sf and pass that.")
  }
  # As the program, which also passes over the layers in which --regions-out repeats its regions.
  names <- layers$name[!vapply(layers$geomtype, function(type) all(is.na(type)), NA)]
  if (identical(names[1], "regions")) names <- names[!startsWith(names, "class_")]
  if (length(names) == 0) names <- layers$name
  if (length(names) > 1) {
    refuse(file, " has several layers; read one with sf::read_sf, and pass that.")
  }
  read_layer <- function(...) if (length(layers$name) > 1) sf::read_sf(source, names, ...) else sf::read_sf(source, ...)
  # sf only warns of a shape that GDAL cannot read, and leaves it empty.
  read <- function(...) withCallingHandlers(read_layer(...), warning = function(said) {
    text <- conditionMessage(said)
    if (startsWith(text, "GDAL Error") && !grepl("PROJ", text)) refuse(file, " cannot be read (", text, ").")
    invokeRestart("muffleWarning")
  })
  table <- read()
  # The program ignores the case of a file's field, such as KML's Name, unless one matches exactly.
  # KML has that field even if nothing is named.
  is_used <- function(name) any(has_text(table[[name]]))
  alike <- Filter(is_used, names(table)[tolower(names(table)) == tolower(field)])
  own <- c(intersect(field, names(table)), alike, field)[1]
  # TopoJSON and a sequence do not heed that setting.
  is_rewritten <- function(drivers) any(layers$driver %in% drivers) && inherits(table[[own]], c("Date", "POSIXt"))
  if (is_rewritten("TopoJSON")) {
    source <- with_field_as_text(file, bytes, own, copy)
    table <- read()
  }
  if (is_rewritten(c("GeoJSONSeq", "TopoJSON"))) {
    refuse("GDAL takes the regions' names in '", own, "' for dates, and would rewrite them; give the ",
           "regions as a file of GeoJSON, or name them by another field.")
  }
  # A double cannot hold every 64-bit id.
  is_rounded <- function(column) is.double(column) && any(abs(unclass(column)) >= 2^53, na.rm = TRUE)
  if (any(vapply(table, is_rounded, NA))) table <- read(int64_as_string = TRUE)
  names(table)[names(table) == own] <- field
  table
}

write_polygons <- function(polygons, folder) {
  file <- file.path(folder, "regions.gpkg")
  suppressMessages(sf::st_write(polygons, file, quiet = TRUE))
  file
}

# Polygons travel as WKB, which is exact and quick to write. The API takes a point only as GeoJSON.
geometry_json <- function(shape, wkb) {
  if (inherits(shape, "POINT") && !anyNA(shape)) {
    place <- sprintf("[%.17g,%.17g]", shape[1], shape[2])
    return(list(type = "Point", coordinates = structure(place, class = "json")))
  }
  if (inherits(shape, "GEOMETRYCOLLECTION")) {
    # Points and lines beside a polygon hold no cells.
    parts <- Filter(function(part) identical(sf::st_dimension(part), 2L), shape)
    if (length(parts) > 0) {
      return(list(type = "GeometryCollection", geometries = lapply(parts, function(part) {
        geometry_json(part, sf::st_as_binary(part, endian = "little"))
      })))
    }
  }
  list(type = "WKB", base64 = gsub("\n", "", jsonlite::base64_enc(wkb), fixed = TRUE))
}

# The API takes no arcs, so GDAL follows them here, in the program's steps.
without_arcs <- function(shapes) {
  if (all(sf::st_is(shapes, c("POLYGON", "MULTIPOLYGON", "POINT")))) return(shapes)
  files <- tempfile(fileext = c(".gpkg", ".gpkg"))
  restore <- set_for_gdal("OGR_ARC_STEPSIZE", "0.1")
  on.exit({
    unlink(files)
    restore()
  })
  suppressMessages(sf::st_write(shapes, files[1], quiet = TRUE))
  sf::gdal_utils("vectortranslate", files[1], files[2], c("-f", "GPKG", "-nlt", "CONVERT_TO_LINEAR"))
  sf::st_geometry(sf::read_sf(files[2]))
}

geojson_of <- function(polygons) {
  shapes <- without_arcs(sf::st_geometry(polygons))
  features <- Map(function(name, shape, wkb) {
    list(type = "Feature", properties = list(name = name), geometry = geometry_json(shape, wkb))
  }, polygons$name, shapes, sf::st_as_binary(shapes, endian = "little"))
  crs <- sf::st_crs(polygons)
  list(type = "FeatureCollection", features = unname(features),
       crs = list(type = "name", properties = list(name = if (is.na(crs)) "map" else crs$wkt)))
}
