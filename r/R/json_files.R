# Files of regions in JSON, which GDAL must read as the program has it read them.
#
# Left alone, it keeps the last of two equal keys. In a sequence of features it takes a name such as
# 12-03-01 for a date, and may stop after the first feature. It drops a ring that has a null in it.

# Spaces, the record separator and the byte order mark.
json_padding <- as.raw(c(9, 10, 13, 30, 32, 239, 187, 191))

# Empty for any other file, and NULL for one whose bytes cannot be had. `name` may be the text itself.
json_in <- function(name) {
  if (grepl("^\\s*[{]", name, useBytes = TRUE)) return(charToRaw(enc2utf8(name)))
  if (!file.exists(name)) name <- sub("^[[:alpha:]]*JSON[[:alpha:]]*:", "", name, ignore.case = TRUE)
  start_of <- function(count) tryCatch(suppressWarnings(first_bytes(name, count)), error = function(...) NULL)
  bytes <- start_of(count <- 2^16)
  if (is.null(bytes)) return(NULL)
  if (!identical(bytes[!bytes %in% json_padding][1:2], charToRaw('{"'))) return(raw())
  while (length(bytes) == count) bytes <- start_of(count <- 4 * count)
  bytes
}

first_bytes <- function(name, count) {
  read <- function(source) {
    force(source)
    on.exit(close(source))
    readBin(source, "raw", count)
  }
  if (utils::file_test("-f", name)) return(read(file(name, "rb", raw = TRUE)))
  if (!grepl("^(/vsicurl/)?https?://", name)) return(first_bytes_by_gdal(name, count))
  # R needs no ranges of the server, but only GDAL knows the credentials in its settings.
  address <- sub("^/vsicurl/", "", name)
  tryCatch(read(url(address, "rb")), error = function(...) first_bytes_by_gdal(paste0("/vsicurl_streaming/", address), count))
}

# Only GDAL can open a name such as /vsis3/..., and sf has no call that gives a file's bytes. So GDAL
# copies them as the cells of a raw raster. Past the file's end it gives zeros, which JSON never has.
first_bytes_by_gdal <- function(name, count) {
  files <- paste0(tempfile(), c(".vrt", ".raw", ".hdr", ".raw.aux.xml"))
  restores <- Map(set_for_gdal, c("GDAL_VRT_RAWRASTERBAND_ALLOWED_SOURCE", "RAW_CHECK_FILE_SIZE"), c("ALL", "NO"))
  on.exit({
    unlink(files)
    for (restore in restores) restore()
  })
  writeLines(sprintf(paste0(
    '<VRTDataset rasterXSize="%.0f" rasterYSize="1"><VRTRasterBand dataType="Byte" band="1" ',
    'subClass="VRTRawRasterBand"><SourceFilename>%s</SourceFilename></VRTRasterBand></VRTDataset>'
  ), count, gsub("<", "&lt;", gsub("&", "&amp;", name))), files[1])
  has_failed <- FALSE
  withCallingHandlers(sf::gdal_utils("translate", files[1], files[2], c("-of", "ENVI")), warning = function(said) {
    has_failed <<- has_failed || startsWith(conditionMessage(said), "GDAL Error")
  })
  if (has_failed) return(NULL)
  bytes <- readBin(files[2], "raw", count)
  bytes[seq_len(c(grepRaw(as.raw(0), bytes, fixed = TRUE), length(bytes) + 1)[1] - 1)]
}

# That file, or for a sequence of features `copy`, which then has them as a collection.
safe_to_read <- function(file, bytes, copy) {
  if (length(bytes) == 0) return(file)
  if (grepl('"coordinates"\\s*:\\s*\\[\\s*\\[[^"}n]*+null', rawToChar(bytes), perl = TRUE, useBytes = TRUE)) {
    refuse(file, " has a vertex that is not a pair of numbers; correct or remove it.")
  }
  starts <- starts_of_objects(bytes, file)
  if (length(starts) < 2 && bytes[1] != as.raw(30)) return(file)
  records <- Map(function(start, end) {
    while (bytes[end] %in% json_padding) end <- end - 1
    record <- bytes[start:end]
    is_shape <- length(grepRaw('"(geometry|properties|features)"', record)) == 0
    if (is_shape) record <- c(charToRaw('{"type":"Feature","geometry":'), record, charToRaw("}"))
    c(if (start != starts[1]) charToRaw(","), record)
  }, starts, c(starts[-1] - 1, length(bytes)))
  bytes <- c(charToRaw('{"type":"FeatureCollection","features":['), unlist(records), charToRaw("]}"))
  starts_of_objects(bytes, file)  # For its check of the members.
  writeBin(bytes, copy)
  copy
}

# GDAL leaves a field of TopoJSON as text if any of its values is no date. So in `copy`, each
# collection has a first member with such a value. It has no type, and so becomes no feature.
with_field_as_text <- function(file, bytes, field, copy) {
  if (length(bytes) == 0) return(file)
  member <- jsonlite::toJSON(list(properties = structure(list("text"), names = field)), auto_unbox = TRUE)
  found <- gregexpr('"geometries"\\s*:\\s*\\[', rawToChar(bytes), perl = TRUE, useBytes = TRUE)[[1]]
  for (end in rev((found + attr(found, "match.length") - 1)[found > 0])) {
    bytes <- append(bytes, charToRaw(paste0(member, ",")), end)
  }
  writeBin(bytes, copy)
  copy
}

# Of the outermost ones. It refuses a key that any object has twice.
starts_of_objects <- function(bytes, file) {
  text <- rawToChar(bytes)
  Encoding(text) <- "bytes"
  # A string that is no key is passed over.
  pattern <- '"(?:[^"\\\\]++|\\\\.)*+"(*SKIP)(?=\\s*:)|[{}]'
  found <- gregexpr(pattern, text, perl = TRUE, useBytes = TRUE)[[1]]
  tokens <- substring(text, found, found + attr(found, "match.length") - 1)
  opens <- tokens == "{"
  depth <- cumsum(opens - (tokens == "}"))
  # At each depth, a key belongs to the object that was opened last.
  object <- integer(length(tokens))
  object[order(depth)] <- cumsum(opens[order(depth)])
  is_key <- !opens & tokens != "}"
  spellings <- unique(tokens[is_key])
  keys <- vapply(spellings, json_key, "")[match(tokens[is_key], spellings)]
  twice <- anyDuplicated(object[is_key] * (length(spellings) + 1) + match(keys, keys[!duplicated(keys)]))
  if (twice > 0) refuse(file, " has the key '", keys[twice], "' twice in one object; give it once.")
  # GDAL does not count a member of a collection that is no Feature.
  key <- replace(character(length(tokens)), is_key, keys)
  is_outer_key <- is_key & depth == 1
  is_in_member <- depth == 2 & c("", key[is_outer_key])[cumsum(is_outer_key) + 1] == "features"
  count_of_type <- function(among, type) {
    after <- (found + attr(found, "match.length"))[among & key == "type"]
    sum(vapply(after, function(at) grepl(paste0('^\\s*:\\s*"', type, '"'), substr(text, at, at + 200), useBytes = TRUE), NA))
  }
  if (count_of_type(is_outer_key, "FeatureCollection") > 0 && count_of_type(is_in_member, "Feature") < sum(is_in_member & opens)) {
    refuse(file, ' has a member that is no feature; give each "type": "Feature".')
  }
  found[opens & depth == 1]
}

# "a" and "\u0061" are the same key.
json_key <- function(quoted) {
  quoted <- iconv(list(charToRaw(quoted)), if (validUTF8(quoted)) "UTF-8" else "latin1", "UTF-8")
  tryCatch(jsonlite::parse_json(quoted), error = function(...) quoted)
}
