# Files of regions in JSON, which GDAL must read as the program has it read them.
#
# Left alone, it keeps the last of two equal keys. In a sequence of features it takes a name such as
# 12-03-01 for a date, and may stop after the first feature.

# Spaces, the record separator and the byte order mark.
json_padding <- as.raw(c(9, 10, 13, 30, 32, 239, 187, 191))

# That file, or for a sequence of features `copy`, which then has them as a collection.
safe_to_read <- function(file, copy) {
  if (!utils::file_test("-f", file)) return(file)
  head <- readBin(file, "raw", 4096)
  if (!identical(head[!head %in% json_padding][1:2], charToRaw('{"'))) return(file)
  bytes <- readBin(file, "raw", file.size(file))
  starts <- starts_of_objects(bytes, file)
  if (length(starts) < 2 && bytes[1] != as.raw(30)) return(file)
  records <- Map(function(start, end) {
    while (bytes[end] %in% json_padding) end <- end - 1
    c(if (start != starts[1]) charToRaw(","), bytes[start:end])
  }, starts, c(starts[-1] - 1, length(bytes)))
  writeBin(c(charToRaw('{"type":"FeatureCollection","features":['), unlist(records), charToRaw("]}")), copy)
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
  found[opens & depth == 1]
}

# "a" and "\u0061" are the same key.
json_key <- function(quoted) {
  quoted <- iconv(list(charToRaw(quoted)), if (validUTF8(quoted)) "UTF-8" else "latin1", "UTF-8")
  tryCatch(jsonlite::parse_json(quoted), error = function(...) quoted)
}
