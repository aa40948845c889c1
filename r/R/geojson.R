# Shapes as the text that a job takes. Each step handles all of them at once, since R takes tens of
# microseconds for any call.

polygon_types <- c(3, 6)  # As WKB numbers them.
line_types <- c(2, 5)

# The kinds in `as_wkb` travel so, which is exact and quick to write.
collection_of <- function(shapes, columns, as_wkb) {
  crs <- sf::st_crs(shapes)
  named <- to_json(list(type = "name", properties = list(name = if (is.na(crs)) "map" else crs$wkt)))
  keys <- paste0(ifelse(seq_along(columns) > 1, ",", ""), json_texts(names(columns)), ":")
  # A column for each feature. To write its pieces in turn is quicker than to paste them.
  pieces <- if (length(shapes) > 0) {
    members <- lapply(seq_along(columns), function(i) rbind(keys[i], json_texts(columns[[i]])))
    rbind(c("", rep(",", length(shapes) - 1)), '{"type":"Feature","properties":{', do.call(rbind, members),
          '},"geometry":', geometry_pieces(shapes, as_wkb), "}")
  }
  file <- tempfile()
  on.exit(unlink(file))
  writeLines(c('{"type":"FeatureCollection","crs":', enc2utf8(named), ',"features":[', pieces, "]}"), file, sep = "",
             useBytes = TRUE)
  bytes_in(file)
}

as_bytes <- function(...) {
  do.call(c, lapply(list(...), function(part) if (is.character(part)) charToRaw(enc2utf8(part)) else part))
}

json_texts <- function(values) {
  if (is.numeric(values)) return(ifelse(is.finite(values), sprintf("%.17g", as.double(values)), "null"))
  values <- enc2utf8(as.character(values))
  texts <- paste0('"', values, '"')
  odd <- is.na(values) | grepl('[\\\\"\\x01-\\x1f]', values, perl = TRUE, useBytes = TRUE)
  replace(texts, odd, vapply(values[odd], to_json, ""))
}

# Three rows, and a column for each shape.
geometry_pieces <- function(shapes, as_wkb) {
  wkb <- unclass(sf::st_as_binary(shapes, endian = "little"))
  sizes <- lengths(wkb)
  # With each padded to whole groups of three bytes, the base64 of all can be cut into that of each.
  padding <- -sizes %% 3
  bytes <- unlist(rbind(wkb, list(raw(0), raw(1), raw(2))[padding + 1]), use.names = FALSE)
  starts <- cumsum(as.double(sizes + padding)) - sizes - padding
  numbers_at <- function(places, what, size) {
    readBin(bytes[outer(seq_len(size), places, "+")], what, length(places), size, endian = "little")
  }
  types <- numbers_at(starts + 1, "integer", 4)
  all <- gsub("\n", "", jsonlite::base64_enc(bytes), fixed = TRUE)
  cut <- substring(all, starts / 3 * 4 + 1, starts / 3 * 4 + ceiling(sizes * 4 / 3))
  pieces <- rbind('{"type":"WKB","base64":"', cut, c('"}', '="}', '=="}')[padding + 1])
  if (any(is_point <- types == 1)) {
    axis <- function(offset) json_texts(numbers_at(starts[is_point] + offset, "double", 8))
    pieces[, is_point] <- rbind('{"type":"Point","coordinates":[', paste0(axis(5), ",", axis(13)), "]}")
  }
  others <- which(!types %in% c(1, as_wkb))
  if (length(others) == 0) return(pieces)
  flat <- without_arcs(sf::st_zm(shapes[others]))
  is_plain <- sf::st_is(flat, c("POINT", "LINESTRING", "POLYGON", "", "MULTILINESTRING", "MULTIPOLYGON")[c(1, as_wkb)])
  if (any(is_plain)) pieces[, others[is_plain]] <- geometry_pieces(flat[is_plain], as_wkb)
  for (i in which(!is_plain)) pieces[, others[i]] <- c(other_geometry_text(flat[[i]], as_wkb), "", "")
  pieces
}

other_geometry_text <- function(shape, as_wkb) {
  if (inherits(shape, "GEOMETRYCOLLECTION")) {
    parts <- if (length(shape) > 0) apply(geometry_pieces(sf::st_sfc(unclass(shape)), as_wkb), 2, paste, collapse = "")
    return(sprintf('{"type":"GeometryCollection","geometries":[%s]}', paste(parts, collapse = ",")))
  }
  if (inherits(shape, "MULTIPOINT")) {
    places <- sprintf("[%s,%s]", json_texts(shape[, 1]), json_texts(shape[, 2]))
    return(sprintf('{"type":"MultiPoint","coordinates":[%s]}', paste(places, collapse = ",")))
  }
  # Any other holds no cells, and the program needs only its kind to say so.
  kind <- class(shape)[2]
  sprintf('{"type":"%s"}', switch(kind, LINESTRING = "LineString", MULTILINESTRING = "MultiLineString", kind))
}

# The API takes no arcs, so GDAL follows them here, in the program's steps.
without_arcs <- function(shapes) {
  if (all(grepl("^(MULTI)?(POINT|LINESTRING|POLYGON)$", sf::st_geometry_type(shapes)))) return(shapes)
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

# Returns a function that undoes it.
set_for_gdal <- function(name, value) {
  set <- function(to) do.call(Sys.setenv, structure(list(to), names = name))
  before <- Sys.getenv(name, NA)
  set(value)
  function() if (is.na(before)) Sys.unsetenv(name) else set(before)
}
