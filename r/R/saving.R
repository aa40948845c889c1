# Puts a cluster's map in place by the program's rules, which src/raster/publishing explains.

# What a GIS keeps beside a map, and would lay over a new one of that name.
side_endings <- c(".aux.xml", ".aux", ".ovr", ".ovr.aux.xml", ".msk", ".msk.ovr", ".vat.dbf", ".vat.cpg")
pyramid_extensions <- c("aux", "AUX", "rrd", "RRD")

with_extension <- function(file, extension) paste0(sub("[^.]*$", "", file), extension)

is_link <- function(files) !Sys.readlink(files) %in% c(NA, "")

is_taken <- function(files) file.exists(files) | is_link(files)

refuse_taken <- function(file) refuse(file, " exists; choose another name, or pass overwrite = TRUE.")

# The map's file and its side files, as far as they exist.
files_to_replace <- function(file, overwrite) {
  pyramids <- Filter(function(each) holds_pyramids_of(each, file), with_extension(file, pyramid_extensions))
  found <- Filter(is_taken, c(file, paste0(file, c(side_endings, toupper(side_endings))), pyramids))
  if (any(dir.exists(found))) refuse(found[dir.exists(found)][1], " is a folder; choose another name.")
  if (length(found) > 0 && !overwrite) refuse_taken(found[1])
  found
}

# Those of land.tif and of land.img have the same name, and say inside whose they are.
holds_pyramids_of <- function(pyramids, file) {
  if (!utils::file_test("-f", pyramids)) return(FALSE)
  start <- readBin(pyramids, "raw", 2^20)
  stem <- with_extension(basename(file), "")
  others <- list.files(dirname(file), all.files = TRUE)
  others <- setdiff(others[startsWith(others, stem)], c(basename(file), paste0(stem, pyramid_extensions)))
  is_named <- function(name) length(grepRaw(c(charToRaw(name), as.raw(0)), start, fixed = TRUE)) > 0
  identical(start[1:15], charToRaw("EHFA_HEADER_TAG")) && !any(vapply(others, is_named, NA))
}

# Nothing changes until the map and its style have both been fetched.
download_map <- function(cluster, path, file, overwrite) {
  folder <- tempfile(".patchcensus-partial-", dirname(file))
  if (!dir.create(folder, showWarnings = FALSE)) refuse("Cannot write in ", dirname(file), ".")
  on.exit(unlink(folder, recursive = TRUE))
  staged <- file.path(folder, c("map", "style"))
  download(cluster, path, staged[1])
  download(cluster, paste0(path, ".qml"), staged[2])

  sides <- setdiff(files_to_replace(file, overwrite), file)
  aside <- file.path(folder, basename(sides))
  suppressWarnings(file.rename(sides, aside))
  move <- if (overwrite) file.rename else move_unless_taken
  if (any(is_taken(sides)) || !move(staged[1], file)) {
    suppressWarnings(file.rename(aside, sides))
    if (!overwrite && is_taken(file)) refuse_taken(file)
    refuse("Cannot write ", file, ".")
  }
  # A style that the user has written or edited stays, and an empty style removes ours.
  style <- with_extension(file, "qml")
  if (is_unchanged_style_of_ours(style)) file.remove(style)
  if (file.size(staged[2]) > 0) move_unless_taken(staged[2], style)
}

# Not every file system has hard links.
move_unless_taken <- function(staged, file) {
  suppressWarnings(file.link(staged, file)) || (!is_taken(file) && file.rename(staged, file))
}

is_unchanged_style_of_ours <- function(file) {
  if (is_link(file) || !utils::file_test("-f", file) || file.access(file, 4) != 0) return(FALSE)
  bytes <- readBin(file, "raw", file.size(file))
  first_line <- seq_len(match(as.raw(10), bytes, nomatch = length(bytes)))
  checksum <- 0
  for (byte in as.integer(bytes[-first_line])) checksum <- (checksum * 257 + byte) %% (2^44 - 17)
  signature <- sprintf("<!-- Written by patchcensus, with the checksum %.0f. -->\n", checksum)
  identical(bytes[first_line], charToRaw(signature))
}
