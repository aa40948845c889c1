# Rasters on their way to the program. Nothing here judges coordinates or classes: the program reads
# them from the file, as it does for any other.

# A list of single maps, each a path, a cluster's map or a SpatRaster of one layer. With `as_is`, the
# caller has confirmed what an object cannot show.
layers_of <- function(x, as_is = NULL) {
  if (!is.null(as_is) && !isTRUE(as_is) && !isFALSE(as_is)) refuse("as_is must be TRUE or FALSE.")
  if (inherits(x, "cluster_map")) return(list(x))
  if (is.character(x)) return(as.list(x))
  if (is.list(x) && !is.object(x)) return(do.call(c, lapply(unname(x), layers_of, as_is)))
  need_package("terra")
  if (inherits(x, "stars_proxy")) {
    x <- as_stars_means_it(x, isTRUE(as_is))
  } else if (inherits(x, "stars") && !isTRUE(as_is)) {
    check_steps_kept_classes(x)
  }
  lapply(layers_of_object(x), `attr<-`, "as_is", as_is)
}

layers_of_object <- function(x) {
  if (inherits(x, "stars") && !inherits(x, "stars_proxy")) {
    x <- without_former_factors(x)
    if (!any(vapply(x, is.factor, NA))) return(layers_of_numbers(x))
    return(do.call(c, lapply(seq_along(x), function(each) {
      with_names_of_levels(layers_of_numbers(with_classes_as_numbers(x[each])), x[[each]])
    })))
  }
  if (!inherits(x, "SpatRaster")) x <- terra::rast(x)
  lapply(seq_len(terra::nlyr(x)), function(layer) x[[layer]])
}

layers_of_numbers <- function(stars) {
  if (length(dim(stars)) <= 3) return(layers_of_object(terra::rast(with_layers_as_bands(stars))))
  do.call(c, lapply(do.call(c, slices_of(stars)), layers_of_object))
}

# terra opens the file of a stars proxy, and overlooks all that was done to the proxy since. stars
# does not, but it reads what a mask hides, and a mosaic's gaps, as cells.
as_stars_means_it <- function(proxy, as_is) {
  files <- unlist(unclass(proxy), use.names = FALSE)
  fresh <- stars::read_stars(files, proxy = TRUE, quiet = TRUE)
  has_files_values <- length(attr(proxy, "call_list")) == 0 && all(is.na(attr(proxy, "NA_value")))
  if (has_files_values && identical(stars::st_dimensions(proxy), stars::st_dimensions(fresh))) return(proxy)
  if (has_files_values && is_stack_of(proxy, fresh)) return(terra::rast(files))
  for (file in files) {
    says <- function(pattern) any(grepl(pattern, terra::describe(file)))
    if (says("Mask Flags:.*PER_DATASET") || (says("^Driver: (VRT|GTI|STAC)") && !says("NoData Value="))) {
      refuse("stars cannot show the mask or the gaps of ", file, "; give its path, and for a part of it window or bbox.")
    }
  }
  read <- stars::st_as_stars(without_misread_tables(proxy))
  for (cells in if (!as_is) unclass(read)) {
    if (is.integer(cells) && !is.factor(cells) && is.factor(first_cell_of(files[1]))) check_are_no_positions(cells)
    if (is.factor(cells)) check_table_kept_classes(cells)
  }
  has_files_crs <- identical(sf::st_crs(proxy), sf::st_crs(fresh))
  if (has_files_crs) with_files_kilometres(read, files[1], fresh) else read
}

first_cell_of <- function(file) {
  stars::read_stars(file, RasterIO = list(nXSize = 1, nYSize = 1), proxy = FALSE, quiet = TRUE)[[1]]
}

# stars takes the rows of an attribute table for the classes 0, 1, 2 and so on, and makes NA of any
# other class. So it is given such a file without its table.
without_misread_tables <- function(proxy) {
  is_misread <- function(file) {
    tables <- Filter(length, sf::gdal_read(file, read_data = FALSE)$attribute_tables)
    any(vapply(tables, function(table) {
      codes <- table[vapply(table, is.numeric, NA)]
      length(codes) > 0 && !any(vapply(codes, function(each) all(each == seq_along(each) - 1), NA))
    }, NA))
  }
  bare <- function(file) {
    if (!is_misread(file)) return(file)
    steps <- vapply(attr(proxy, "call_list"), function(call) deparse(call[[1]])[1], "")
    if (!all(grepl("^(st_crop|\\[|`\\[)", steps))) {
      refuse("stars misreads the attribute table of ", file, ", so nothing that it computes from the classes is right; ",
             "give its path, with reclass or group.")
    }
    view <- tempfile(fileext = ".vrt")
    sf::gdal_utils("translate", file, view, c("-of", "VRT", "-norat"))
    view
  }
  layers <- lapply(unclass(proxy), function(files) vapply(files, bare, "", USE.NAMES = FALSE))
  attributes(layers) <- attributes(proxy)
  layers
}

# The program converts a netCDF file's kilometres to the metres of its CRS, and stars does not.
with_files_kilometres <- function(read, file, fresh) {
  if (!any(grepl("#units=(km|kilomet)", terra::describe(file)))) return(read)
  facts <- ask_about_file(file, band = 1, window = "0,0,1,1")$run$map
  axes <- attr(stars::st_dimensions(read), "raster")$dimensions
  scale <- signif(abs(facts$transform[[2]] / stars::st_dimensions(fresh)[[axes[1]]]$delta), 9)
  if (!isTRUE(scale > 2)) return(read)
  for (axis in axes) for (part in c("offset", "delta")) {
    attr(read, "dimensions")[[axis]][[part]] <- attr(read, "dimensions")[[axis]][[part]] * scale
  }
  read
}

# A census of the file in which all its classes are one.
ask_about_file <- function(file, ...) {
  # Alone, * would refuse the values that look like no-data, such as -9999.
  all_as_one <- "--reclass=-1.7976931348623157e308..1.7976931348623157e308=1,*=1"
  flags <- flags_of(list(fill = "none", ...))
  jsonlite::parse_json(call_program(c("run", "--format=json", "--metrics=np", all_as_one, flags, "--", file)))
}

# c(along =) turns a factor into the text of its levels.
without_former_factors <- function(x) {
  for (layer in which(!vapply(x, is.factor, NA))) {
    cells <- x[[layer]]
    if (!is.character(cells)) next
    numbers <- suppressWarnings(as.numeric(cells))
    if (any(is.na(numbers) & !is.na(cells))) {
      refuse("This stars map holds only the names of its classes, as after c(along =), so their numbers are lost, and ",
             "whole classes may be; give the files, or a list of the maps as they were read.")
    }
    x[[layer]] <- array(numbers, dim(x))
  }
  x
}

# stars holds a map with categories or colours as a factor, whose positions are not its classes.
with_classes_as_numbers <- function(x) {
  for (layer in which(vapply(x, is.factor, TRUE))) {
    cells <- x[[layer]]
    x[[layer]] <- array(classes_of_levels(cells)[as.integer(cells)], dim(cells))
  }
  x
}

classes_of_levels <- function(cells) {
  numbers <- suppressWarnings(as.numeric(levels(cells)))
  if (has_marked_levels(cells)) return(which(!attr(cells, "exclude")) - 1)
  if (!anyNA(numbers)) return(numbers)
  refuse("This stars map has names for its classes, but stars has not kept their numbers; give its file, ",
         "or number the ", nlevels(cells), " levels in their order, as in levels(x[[1]]) <- c(11, 21, ...).")
}

# terra misplaces a cropped map that has four dimensions, so the last of the further ones is taken apart.
slices_of <- function(x) {
  last <- max(which(!names(dim(x)) %in% attr(stars::st_dimensions(x), "raster")$dimensions))
  lapply(seq_along(x), function(layer) {
    slices <- split(x[layer], last)
    lapply(seq_along(slices), function(slice) slices[slice])
  })
}

# terra fails on a third dimension of any other name.
with_layers_as_bands <- function(x) {
  axes <- names(dim(x))
  if (length(axes) == 3 && identical(axes[1:2], c("x", "y"))) stars::st_set_dimensions(x, names = c("x", "y", "band")) else x
}

# Whether it has whole files, all of them and in their order, along one more dimension, such as years.
is_stack_of <- function(proxy, fresh) {
  own <- unclass(stars::st_dimensions(proxy))
  last <- own[[length(own)]]
  length(proxy) == 1 && last$from == 1 && last$to == length(fresh) &&
    identical(own[-length(own)], unclass(stars::st_dimensions(fresh))[TRUE])
}

# The program's last words for this map. A raster that no file holds is written into `folder`.
raster_words <- function(map, folder, nodata = NULL) {
  if (is.character(map)) return(c("--", path.expand(map)))
  source <- terra::sources(map, bands = TRUE)
  if (is_as_stored(map, source$source)) return(c("--band", source$bands, "--", source$source))
  if (!isTRUE(attr(map, "as_is"))) {
    if (is.null(nodata)) check_kept_its_gaps(map)
    check_stars_left_all_classes(map)
  }
  names <- class_names_of(map)
  if (nzchar(source$source)) map <- as_its_file_is_read(map, source, folder, nodata)
  check_crs_is_no_guess(map)
  file <- file.path(folder, "raster.tif")
  # Given categories or colours, terra would write bytes. Doubles lose nothing, so that the program
  # can refuse a fraction.
  levels(map) <- NULL
  terra::coltab(map) <- NULL
  write <- function(map) terra::writeRaster(map, file, datatype = "FLT8S", progress = 0, gdal = "TILED=YES", overwrite = TRUE)
  write(map)
  if (has_lost_its_kilometres(map, file)) {
    caution("This map lies off the land of its CRS unless its coordinates are kilometres, so they are taken as that; ",
            "if they are metres, set crs(x) <- \"\".")
    write(in_units_of_crs(map, c(1000, 1000)))
  }
  write_class_names(names, file)
  c("--", file)
}

# terra and stars drop that unit from a netCDF file's coordinates. The program tells by where `file`,
# which holds the map, then lies. Only a map beside the origin is worth asking about.
has_lost_its_kilometres <- function(map, file) {
  if (any(abs(as.vector(terra::ext(map))) > 2e4) || !isFALSE(terra::is.lonlat(map, warn = FALSE))) return(FALSE)
  said <- tryCatch(ask_about_file(file, window = "0,0,1,1"), patchcensus_error = conditionMessage)
  if (is.character(said)) return(grepl("if its coordinates were kilometres", said, fixed = TRUE))
  if (may_be_in_kilometres(map)) {
    refuse("This map lies within 20 km of its projection's origin, as any map does whose kilometres have lost their ",
           "unit; with x as a SpatRaster, if they are metres, set terra::crs(x) <- \"\" ; if they are kilometres, ",
           "set terra::ext(x) <- 1000 * as.vector(terra::ext(x))")
  }
  FALSE
}

# Where a map lies tells nothing if its CRS is for the world or has no stated area. A side on an axis
# shows a made-up map, and no cell is wider than a degree.
may_be_in_kilometres <- function(map) {
  crs <- terra::crs(map)
  has_own_land <- grepl("BBOX[", crs, fixed = TRUE) && !grepl("BBOX\\[-[0-9.]+,-180,[0-9.]+,180]", crs)
  !has_own_land && startsWith(crs, "PROJCRS") && !grepl("Synthetic equal-area", crs, fixed = TRUE) &&
    terra::linearUnits(map) == 1 && terra::xres(map) <= 120 && all(as.vector(terra::ext(map)) != 0)
}

# For a SpatRaster that was changed but still names its file. terra gives zeros for what a mask
# hides, for a mosaic's gaps and for the missing end of a file, and it guesses a CRS that the file
# lacks. So the program is asked about the file.
as_its_file_is_read <- function(map, source, folder, nodata) {
  stored <- suppressWarnings(terra::rast(source$source))
  whole <- terra::deepcopy(map)
  terra::window(whole) <- NULL
  if (is.null(nodata) && isTRUE(terra::NAflag(map) == 0)) nodata <- 0
  ask <- function(...) ask_about_file(source$source, band = source$bands, nodata = nodata, ...)
  is_moved <- !identical(place_of(whole), place_of(stored))
  has_files_units <- identical(place_of(whole)[1:2], place_of(stored)[1:2]) &&
    identical(terra::linearUnits(whole), terra::linearUnits(stored))
  facts <- tryCatch(ask(window = "0,0,1,1")$run$map, patchcensus_error = function(error) {
    # The change may be what mends a file's CRS or coordinates.
    if (!is_moved || !grepl("CRS|coordinate|unit|corner", conditionMessage(error))) stop(error)
  })
  if (is.null(facts)) return(map)
  if (!nzchar(facts$crs) && identical(terra::crs(map), terra::crs(stored))) {
    map <- terra::deepcopy(map)
    terra::crs(map) <- ""
  }
  is_mosaic <- grepl("^Driver: (VRT|GTI|STAC)", terra::describe(source$source)[1])
  corner <- c(terra::xmin(map) - terra::xmin(whole), terra::ymax(whole) - terra::ymax(map))
  rows_run_north <- facts$transform[[6]] > 0
  if (rows_run_north && (terra::window(map) || keeps_row_order(stored))) {
    # terra gives a window of such a file the cells of its mirror image.
    corner[2] <- terra::ymin(map) - terra::ymin(whole)
    terra::crs(whole) <- terra::crs(map)
    map <- crop_north_up(whole, terra::ext(map), keeps_row_order(stored))
  }
  if (facts$mask || is_mosaic) {
    file <- file.path(folder, "shown.tif")
    ask(window = paste(sprintf("%.0f", c(round(corner / terra::res(map)), dim(map)[2:1])), collapse = ","), labels = file)
    map <- only_where_shown(map, suppressWarnings(terra::rast(file)), rows_run_north)
  }
  if (!has_files_units) return(map)
  in_units_of_crs(map, abs(unlist(facts$transform[c(2, 6)])) / terra::res(stored))
}

# The program converts a netCDF file's kilometres to the metres of its CRS, and terra does not.
in_units_of_crs <- function(map, scales) {
  if (abs(scales[1] - 1) < 1e-3 || abs(scales[1] / scales[2] - 1) > 1e-3) return(map)
  box <- as.vector(terra::ext(map)) * signif(scales[1], 9)
  levels(map) <- NULL
  map <- terra::mask(map, map, datatype = "FLT8S", progress = 0)  # A copy that has no window.
  terra::ext(map) <- box
  map
}

only_where_shown <- function(map, shown, rows_run_north) {
  if (rows_run_north && keeps_row_order(shown)) shown <- terra::flip(shown, datatype = "FLT8S", progress = 0)
  terra::ext(shown) <- terra::ext(map)
  terra::crs(shown) <- terra::crs(map)
  levels(map) <- NULL
  terra::mask(map, shown, datatype = "FLT8S", progress = 0)
}

# For a file whose rows run from south to north. terra 1.7 turns them over, but 1.8.29 does not, and
# so has the map upside down.
keeps_row_order <- function(stored) {
  is_flipped <- get0("is.flipped", asNamespace("terra"), inherits = FALSE)
  !is.null(is_flipped) && !any(is_flipped(stored))
}

crop_north_up <- function(whole, box, is_upside_down) {
  if (!is_upside_down) return(terra::crop(whole, box, datatype = "FLT8S", progress = 0))
  mirrored <- as.vector(box)
  mirrored[3:4] <- terra::ymin(whole) + terra::ymax(whole) - mirrored[4:3]
  part <- terra::crop(whole, terra::ext(mirrored), datatype = "FLT8S", progress = 0)
  part <- terra::flip(part, datatype = "FLT8S", progress = 0)
  terra::ext(part) <- box
  part
}

# A changed map is written north up, but a window counts its rows as it does those of its file.
is_written_turned_over <- function(map) {
  if (!inherits(map, "SpatRaster")) return(FALSE)
  file <- terra::sources(map, bands = TRUE)$source
  nzchar(file) && !is_as_stored(map, file) && any(grepl("^Pixel Size = [(][^,]*,[0-9]", terra::describe(file)))
}

# One that does not fit is left for the program to refuse.
mirrored_window <- function(window, rows) {
  window <- unlist(in_order("window", window))
  if (is.numeric(window) && length(window) == 4 && isTRUE(window[2] >= 0 && window[2] + window[4] <= rows)) {
    window[2] <- rows - window[2] - window[4]
  }
  window
}

# terra gives longitude and latitude to any raster without a CRS whose extent would fit them, in a
# wording of its own. A simulated landscape would then have cells of 111 km.
check_crs_is_no_guess <- function(map) {
  if (!identical(terra::crs(map), terra::crs(terra::rast()))) return()
  has_coarse_cells <- terra::xres(map) >= 1 && terra::xmax(map) - terra::xmin(map) < 359
  if (has_coarse_cells || (terra::xmin(map) == 0 && terra::ymin(map) == 0)) {
    refuse("terra seems to have guessed that this map is in longitude and latitude; confirm that with ",
           "crs(x) <- \"EPSG:4326\", or for metres set crs(x) <- \"\".")
  }
}

# A changed SpatRaster goes by a temporary file, so the program cannot protect those behind it.
check_not_a_source <- function(file, map) {
  if (!inherits(map, "SpatRaster") || !file.exists(file)) return()
  sources <- Filter(nzchar, terra::sources(map))
  described <- unlist(lapply(sources, function(each) tryCatch(terra::describe(each), error = function(...) NULL)))
  files <- c(sources, sub("^(Files:)? +", "", described))  # With the members of a VRT.
  if (normalizePath(file) %in% normalizePath(Filter(file.exists, files))) {
    refuse(file, " is a file of the map; choose another name.")
  }
}

# A SpatRaster can still name its file after its CRS, extent, window or no-data value was changed.
is_as_stored <- function(map, file) {
  if (!nzchar(file) || terra::window(map) || !is.na(terra::NAflag(map))) return(FALSE)
  stored <- suppressWarnings(terra::rast(file))
  all(terra::scoff(map) == c(1, 0)) && all(terra::scoff(stored)[, 1] == 1) &&
    all(terra::scoff(stored)[, 2] == 0) && identical(place_of(map), place_of(stored)) &&
    !has_names_of_its_own(map, stored)
}

place_of <- function(x) list(dim(x)[1:2], as.vector(terra::ext(x)), terra::crs(x))
