# Rasters on their way to the program. Nothing here judges coordinates or classes: the program reads
# them from the file, as it does for any other.

# A list of single maps, each a path, a cluster's map or a SpatRaster of one layer.
layers_of <- function(x) {
  if (inherits(x, "cluster_map")) return(list(x))
  if (is.character(x)) return(as.list(x))
  if (is.list(x) && !is.object(x)) return(do.call(c, lapply(unname(x), layers_of)))
  need_package("terra")
  if (!inherits(x, "SpatRaster")) x <- terra::rast(x)
  lapply(seq_len(terra::nlyr(x)), function(layer) x[[layer]])
}

# The program's last words for this map. A raster that no file holds is written into `folder`.
raster_words <- function(map, folder) {
  if (is.character(map)) return(c("--", path.expand(map)))
  source <- terra::sources(map, bands = TRUE)
  if (is_as_stored(map, source$source)) return(c("--band", source$bands, "--", source$source))
  file <- file.path(folder, "raster.tif")
  # Given categories or colours, terra would write bytes. Doubles lose nothing, so that the program
  # can refuse a fraction.
  levels(map) <- NULL
  terra::coltab(map) <- NULL
  terra::writeRaster(map, file, datatype = "FLT8S", progress = 0, gdal = "TILED=YES")
  c("--", file)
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
  place <- function(x) list(dim(x)[1:2], as.vector(terra::ext(x)), terra::crs(x))
  all(terra::scoff(map) == c(1, 0)) && all(terra::scoff(stored)[, 1] == 1) &&
    all(terra::scoff(stored)[, 2] == 0) && identical(place(map), place(stored))
}
