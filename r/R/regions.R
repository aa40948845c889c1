# Polygons on their way to the program or to a cluster.

# Their GeoJSON as bytes, the field that names them there, and the values from which the names came.
named_polygons <- function(regions, field, are_points = FALSE) {
  if (is.null(regions)) return(NULL)
  if (is.character(regions) && nzchar(find_program())) return(read_by_the_program(regions, c(field, "name")[1], are_points))
  need_package("sf")
  if (is.character(regions)) regions <- read_without_the_program(regions, c(field, "name")[1])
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
  names <- names_of(values)
  list(geojson = collection_of(sf::st_geometry(regions), list(name = names), polygon_types), field = "name",
       names = names, values = values)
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

has_text <- function(values) !is.na(values) & nzchar(as.character(values))

read_by_the_program <- function(file, field, are_points) {
  words <- c("shapes", "--with-table", paste0("--region-field=", field), if (are_points) "--points")
  bytes <- bytes_from_program(c(words, "--", if (startsWith(file, "~")) path.expand(file) else file))
  end <- grepRaw("\n", bytes, fixed = TRUE)
  table <- jsonlite::parse_json(as_text(bytes[1:end]))
  for (sentence in table$warnings) caution(sub("--region-field", "region_field", sentence, fixed = TRUE))
  names <- as.character(table$names)
  type <- if (is.null(table$named_by)) "integer" else table$columns[[table$named_by + 1]]$type
  values <- switch(type, real = as.numeric(table$columns[[table$named_by + 1]]$values), date = as.Date(names),
                   boolean = names == "1", integer = utils::type.convert(names, as.is = TRUE, numerals = "no.loss"),
                   names)
  list(geojson = bytes[(end + 1):length(bytes)], field = field, names = names, values = values)
}

# For a machine that only talks to a cluster.
read_without_the_program <- function(file, field, what = "polygons") {
  # Or GDAL would take a name such as 12-03-01 for a date.
  restore <- set_for_gdal("OGR_GEOJSON_DATE_AS_STRING", "YES")
  on.exit(restore())
  # sf only warns of a second layer, and of a shape that GDAL cannot read.
  table <- tryCatch(read_every_feature(file), warning = conditionMessage, error = conditionMessage)
  if (!inherits(table, "sf") || is.na(sf::st_crs(table))) {
    refuse(file, " cannot be read as ", what, " with a CRS", if (is.character(table)) paste0(" (", table, ")"),
           "; mend that, or read it with sf::read_sf and pass that.")
  }
  alike <- Filter(function(name) any(has_text(table[[name]])), names(table)[tolower(names(table)) == tolower(field)])
  if (!field %in% names(table)) names(table)[names(table) %in% alike[1]] <- field
  table
}

# GDAL passes over some damage without a word, so the table must have as many features as the file states.
read_every_feature <- function(file) {
  layers <- sf::st_layers(file)
  with_shapes <- which(!vapply(layers$geomtype, function(type) all(is.na(type)), NA))
  if (length(with_shapes) != 1) stop("it has ", length(with_shapes), " layers of shapes")
  layer <- layers$name[with_shapes]
  stated <- layers$features[with_shapes]
  if (layers$driver[1] == "TopoJSON") stop("GDAL would rewrite any names in TopoJSON that look like dates")
  if (grepl("JSON", layers$driver[1])) {
    lines <- trimws(gsub("\u001e|^\ufeff", "", readLines(file, warn = FALSE, encoding = "UTF-8")))
    text <- paste(lines, collapse = "\n")
    # A sequence of features becomes a collection, since GDAL may stop after its first.
    if (layers$driver[1] == "GeoJSONSeq" || !jsonlite::validate(text)) {
      text <- paste0('{"type":"FeatureCollection","features":[', paste(lines[nzchar(lines)], collapse = ","), "]}")
      layer <- sf::st_layers(file <- text)$name
    }
    document <- jsonlite::parse_json(text)
    if (has_a_key_twice(document)) stop("it has a key twice in one object")
    if (!all(vapply(document[["features"]], function(each) "geometry" %in% names(each), NA))) stop("a member is no feature")
    stated <- length(document[["features"]])
  }
  table <- sf::read_sf(file, layer)
  # A double cannot hold every 64-bit id.
  is_rounded <- function(column) is.double(column) && any(abs(unclass(column)) >= 2^53, na.rm = TRUE)
  if (any(vapply(table, is_rounded, NA))) table <- sf::read_sf(file, layer, int64_as_string = TRUE)
  # sf fills the table up to that number with empty rows.
  if (isTRUE(nrow(table) < stated) || sum(lengths(utils::tail(sf::st_geometry(table), 1))) == 0) {
    stop("its last features are missing, or have no shape")
  }
  table
}

has_a_key_twice <- function(value) {
  if (!is.list(value)) return(FALSE)
  anyDuplicated(names(value)) > 0 || any(vapply(replace(value, "coordinates", NULL), has_a_key_twice, NA))
}
