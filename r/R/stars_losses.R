# What a stars map may have lost. stars reads a file with colours or categories as a factor, and many
# steps keep only the positions of its levels. It also makes NA of classes beyond the rows of an
# attribute table. Neither shows in the cells, so the program could not tell.
#
# Only the map itself is judged. If it cannot show that its classes survived, the caller confirms with as_is = TRUE.

# `cells` is a factor. A table of n rows with other classes than 0 to n - 1 leaves some level unused,
# and some class NA.
check_table_kept_classes <- function(cells) {
  is_used <- tabulate(cells, nlevels(cells)) > 0
  if (has_marked_levels(cells) && !any(attr(cells, "exclude")) && anyNA(cells) && !all(is_used)) {
    ask_about_table(which(is_used) - 1, nlevels(cells), "give its file, or read it with proxy = TRUE")
  }
}

# "exclude" marks the classes from 0 on that have no level. Many steps drop it. A map with only colours
# has its classes as its levels, and marks none.
has_marked_levels <- function(cells) {
  numbers <- suppressWarnings(as.numeric(levels(cells)))
  is_unused <- attr(cells, "exclude")
  has_only_colours <- !anyNA(numbers) && !any(is_unused) &&
    (anyDuplicated(numbers) > 0 || length(attr(cells, "colors")) == nlevels(cells))
  !is.null(is_unused) && sum(!is_unused) == nlevels(cells) && !has_only_colours
}

check_steps_kept_classes <- function(x) {
  axes <- stars::st_dimensions(x)
  # Only a map that was read has the size of a file's blocks. A warped one, like a VRT, has no `point`.
  blocks <- attr(axes, "raster")$blocksizes
  lacks_point <- isTRUE(is.na(axes[[1]]$point))
  was_warped <- lacks_point && !is.na(sf::st_crs(x))
  is_a_vrt <- !is.null(blocks) && lacks_point && all(blocks == 128 | (blocks < 128 & blocks >= min(dim(x)[1:2])))
  for (layer in seq_along(x)) {
    cells <- x[[layer]]
    name <- names(x)[layer]
    if (is.factor(cells)) check_table_kept_classes(cells)
    # stars gives the name A1 to an array that was built by hand.
    is_a_map <- !is.null(blocks) || (was_warped && name != "A1") ||
      grepl("[.](tiff?|img|vrt)$", name, ignore.case = TRUE)
    if (is_a_map && is.integer(cells) && !is.factor(cells)) check_are_no_positions(cells)
    if (is_a_map && is.logical(cells) && anyNA(cells)) {
      ask_to_confirm(cells, "give its file, with group", "stars makes NA of classes that an attribute table does not ",
                     "list as 0, 1, 2 and so on, and the ", sum(is.na(cells)), " NA of this comparison may hide some")
    }
    if (is.double(cells) && is_a_vrt) check_is_no_mosaic(cells, name)
    if (is.numeric(cells) && grepl("^file[0-9a-f]{6,}[.]tif$", name)) check_warp_kept_classes(cells)
  }
}

# `...` says why those values are in doubt.
ask_to_confirm <- function(values, remedy, ...) {
  listed <- toString(format(sort(unique(as.vector(values))), scientific = FALSE, trim = TRUE), width = 100)
  refuse(..., "; ", remedy, ". To count it as it stands, with the classes ", listed, ", pass as_is = TRUE.")
}

ask_about_table <- function(classes, rows, remedy) {
  ask_to_confirm(classes, remedy, "stars takes the rows of an attribute table for the classes 0 to ", rows - 1,
                 " and makes NA of any other, so this map may have lost some")
}

# A file's own numbers are never integers in stars.
check_are_no_positions <- function(cells) {
  if (any(cells < 1, na.rm = TRUE)) return()
  ask_to_confirm(cells, "give its file", "Steps such as aperm() number the classes of a factor afresh from 1, and ",
                 "this stars map may hold such numbers")
}

# stars makes a mosaic by reading a VRT, so the two look the same. A VRT's comparison has 0, which is no position.
check_is_no_mosaic <- function(cells, name) {
  if (endsWith(name, ".vrt") && setequal(cells, c(0, 1, NA))) return()
  ask_to_confirm(cells, "give its VRT or the folder of its tiles", "This stars map is a mosaic or a VRT, and ",
                 "st_mosaic() numbers the classes of a factor afresh and can make 0 of its NA")
}

# st_warp(use_gdal = TRUE) can turn a factor into the positions of its levels, which begin at 1. All
# that shows is the name of its temporary file.
check_warp_kept_classes <- function(cells) {
  values <- setdiff(unique(as.vector(cells)), c(0, NA, NaN))
  if (length(values) %in% 2:255 && all(values == round(values)) && (min(values) == 1 || max(values) > 999)) {
    ask_to_confirm(cells, "read the file with proxy = TRUE, and warp that", "st_warp(use_gdal = TRUE) numbers the ",
                   "classes of a factor afresh, and this stars map may hold such numbers")
  }
}

# terra::rast() gives the levels of a stars factor these two columns.
check_stars_left_all_classes <- function(map) {
  table <- if (terra::is.factor(map)[1]) terra::cats(map)[[1]]
  if (!identical(names(table)[1], "IDs") || ncol(table) != 2 || any(table$IDs != seq_len(nrow(table)) - 1)) return()
  levels(map) <- NULL
  classes <- terra::freq(map)$value
  if (terra::global(is.na(map), "sum")[[1]] > 0 && length(classes) < nrow(table)) {
    ask_about_table(classes, nrow(table), "open its file with terra::rast(), and not through stars")
  }
}

# == keeps NA in terra, but %in% makes FALSE of it. After a mask, nothing tells the two apart.
check_kept_its_gaps <- function(map) {
  if (!terra::is.bool(map)) return()
  gaps <- terra::global(is.na(map), "sum")[[1]]
  refuse("This map of TRUE and FALSE cannot show whether its no-data survived, since %in% makes FALSE of that; ",
         "terra::mask(x, land) puts it back. To count ", sprintf("%.0f", terra::ncell(map) - gaps),
         " cells as they stand, and leave out ", sprintf("%.0f", gaps), ", pass as_is = TRUE.")
}
