# What a stars map may have lost. stars reads a file with colours or categories as a factor, and many
# steps keep only the positions of its levels. It also makes NA of classes beyond the rows of an
# attribute table. Neither shows in the cells, so the program could not tell.

# `cells` is a factor. A table of n rows with other classes than 0 to n - 1 leaves some level unused,
# and some class NA.
may_lack_a_class <- function(cells) {
  has_marked_levels(cells) && !any(attr(cells, "exclude")) && anyNA(cells) && any(tabulate(cells, nlevels(cells)) == 0)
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
  # Only a map that was read has the size of a file's blocks.
  was_read <- !is.null(attr(axes, "raster")$blocksizes)
  for (layer in which(!vapply(x, is.factor, NA))) {
    cells <- x[[layer]]
    name <- names(x)[layer]
    is_from_a_file <- was_read || grepl("[.](tiff?|img|vrt)$", name, ignore.case = TRUE)
    if (is.integer(cells)) check_are_no_positions(cells, origins_of(x, name), is_from_a_file)
    if (is.logical(cells)) check_compared_all_classes(cells, origins_of(x, name), name, is_from_a_file)
    if (is.double(cells) && was_read && isTRUE(is.na(axes[[1]]$point))) check_is_no_mosaic_of_factors(cells, x, name)
  }
}

# A file's own numbers are never integers in stars.
check_are_no_positions <- function(cells, origins, is_from_a_file) {
  if (any(cells < 1, na.rm = TRUE)) return()
  if (is_from_a_file || any(vapply(origins, is.factor, NA))) {
    refuse("Steps such as aperm() number the classes of a factor afresh, and this stars map may hold such numbers; ",
           "give its file. If they are its classes, confirm that with x * 1.")
  }
}

check_compared_all_classes <- function(cells, origins, name, is_from_a_file) {
  if (!anyNA(cells)) return()
  # If stars reads the file as a factor, doubles of its name were computed, and tell nothing.
  if (file.exists(name) && is.factor(first <- first_cell_of(name)[[1]]) && has_marked_levels(first)) {
    origins <- Filter(is.factor, origins)
  }
  if (if (length(origins) > 0) any(vapply(Filter(is.factor, origins), may_lack_a_class, NA)) else is_from_a_file) {
    refuse("stars makes NA of classes that an attribute table does not list as 0, 1, 2 and so on, and the NA of this ",
           "comparison may be such classes; give its file, with group. If they are no-data, confirm that with x * 1.")
  }
}

# It looks like a map that was only opened, so it is refused only if its tile can be seen to be a factor.
check_is_no_mosaic_of_factors <- function(cells, x, name) {
  origins <- origins_of(x, name, c(values_of_variables(), list(if (file.exists(name)) first_cell_of(name))))
  if (any(vapply(origins, is.factor, NA)) && !is_comparison_of_a_vrt(cells, x, name)) {
    refuse("st_mosaic() numbers the classes of a factor afresh, and this stars map may hold such numbers; give the ",
           "folder of its tiles. If they are its classes, confirm that with another name, ",
           "as in names(x) <- \"classes\".")
  }
}

# A VRT looks like a mosaic as soon as it is read.
is_comparison_of_a_vrt <- function(cells, x, name) {
  is_alike <- function(map) inherits(map, "stars") && identical(stars::st_dimensions(map), stars::st_dimensions(x))
  has_its_gaps <- function(origin) is.factor(origin) && all(is.na(origin) == is.na(cells))
  all(cells %in% c(0, 1, NA)) && 0 %in% cells &&
    any(vapply(origins_of(x, name, Filter(is_alike, values_of_variables())), has_its_gaps, NA))
}

first_cell_of <- function(file) {
  one_cell <- list(nXSize = 1, nYSize = 1)
  tryCatch(stars::read_stars(file, RasterIO = one_cell, proxy = FALSE, quiet = TRUE), error = function(...) NULL)
}

# The cells from which that layer may have been computed: factors and doubles of its name and its cell size.
origins_of <- function(x, name, candidates = values_of_variables()) {
  sides <- function(map) sort(abs(unlist(lapply(stars::st_dimensions(map)[1:2], `[[`, "delta"), use.names = FALSE)))
  is_origin <- function(map) {
    inherits(map, "stars") && !inherits(map, "stars_proxy") && name %in% names(map) && length(dim(map)) > 1 &&
      (is.factor(map[[name]]) || is.double(map[[name]])) && isTRUE(all.equal(sides(map), sides(x)))
  }
  lapply(Filter(is_origin, candidates), `[[`, name)
}

# Of the workspace and the running functions, with the members of lists. To look at an argument would evaluate it.
values_of_variables <- function() {
  values_in <- function(frame, arguments = NULL) {
    names <- Filter(function(name) !bindingIsActive(name, frame), setdiff(ls(frame), arguments))
    lapply(names, function(name) tryCatch(get(name, frame), error = function(...) NULL))
  }
  frames <- sys.frames()
  # eval() lists a function's frame a second time, without its arguments.
  of_calls <- lapply(which(!duplicated(as.list(frames))), function(call) {
    if (is.function(owner <- sys.function(call))) values_in(frames[[call]], names(formals(owner)))
  })
  values <- do.call(c, c(list(values_in(globalenv())), of_calls))
  c(values, unlist(Filter(function(value) is.list(value) && !is.object(value), values), recursive = FALSE))
}

# terra::rast() gives the levels of a stars factor these two columns.
check_stars_left_all_classes <- function(map) {
  table <- if (terra::is.factor(map)[1]) terra::cats(map)[[1]]
  if (!identical(names(table)[1], "IDs") || ncol(table) != 2 || any(table$IDs != seq_len(nrow(table)) - 1)) return()
  if (terra::global(is.na(map), "sum")[[1]] > 0 && nrow(terra::freq(map)) < nrow(table)) {
    refuse("This map seems to come from stars, which takes the rows of an attribute table for the classes 0 to ",
           nrow(table) - 1, ", and makes NA of any other; open its file with terra::rast(). If those are its classes, ",
           "confirm that with levels(x) <- setNames(levels(x)[[1]], c(\"value\", \"name\")).")
  }
}
