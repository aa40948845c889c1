needs_program <- function() {
  skip_if(!nzchar(find_program()), "the program is not installed")
  skip_if_not_installed("terra")
  skip_if_not_installed("sf")
}

# Each cell is one hectare.
draw <- function(...) {
  cells <- do.call(rbind, strsplit(c(...), ""))
  codes <- matrix(match(cells, 1:9), nrow(cells))
  terra::rast(codes, crs = "EPSG:3035",
              extent = terra::ext(c(0, 100 * ncol(codes), 0, 100 * nrow(codes)) + 4e6))
}

land <- function() {
  draw("112.",
       "21.2",
       "1222")
}

saved <- function(raster) {
  file <- tempfile(fileext = ".tif")
  terra::writeRaster(raster, file, datatype = "INT1U")
  file
}

# The western and the eastern half of land().
halves <- function(...) {
  box <- function(west) {
    sf::st_as_sfc(sf::st_bbox(c(xmin = west, xmax = west + 200, ymin = 0, ymax = 300) + 4e6))
  }
  sf::st_sf(..., geometry = c(box(0), box(200)), crs = 3035)
}

sites <- function() {
  places <- data.frame(name = c("A", "B"), x = c(150, 250) + 4e6, y = 150 + 4e6)
  sf::st_as_sf(places, coords = c("x", "y"), crs = 3035)
}

of_classes <- function(x, metric, ...) {
  table <- census(x, metrics = metric, ...)
  table$value[table$level == "class"]
}
