needs_program()

years <- function() c(land(), terra::flip(land()), land() * 0 + 1)

one_by_one <- function(maps, ...) {
  tables <- lapply(seq_along(maps), function(layer) {
    table <- census(maps[[layer]], ...)
    table$layer <- layer
    table
  })
  do.call(rbind, tables)
}

# Each call of the program leaves a line in a file.
commands_for <- function(code) {
  files <- tempfile(c("calls", "program"))
  writeLines(c("#!/bin/sh", paste("echo >>", files[1]), paste("exec", find_program(), '"$@"')), files[2])
  Sys.chmod(files[2], "755")
  on.exit(set_back())
  set_back <- set_for_gdal("PATCHCENSUS", files[2])
  force(code)
  length(readLines(files[1]))
}

test_that("the layers of a raster are counted by one command, each as it is alone", {
  maps <- terra::as.list(years())
  files <- vapply(maps, saved, "")
  plots <- halves(name = c(7, 8))
  expected <- one_by_one(maps, regions = plots)
  partly_in_memory <- c(terra::rast(files[1]), years()[[2:3]])
  for (x in list(years(), terra::rast(saved(years())), terra::rast(files), files, partly_in_memory)) {
    expect_equal(commands_for(expect_identical(census(x, regions = plots), expected)), 1)
  }
})

test_that("bands in another order, and a map that is given twice, keep their places", {
  stack <- terra::rast(saved(years()))
  for (order in list(3:1, 1:2, c(1, 1))) {
    expect_identical(census(stack[[order]]), one_by_one(terra::as.list(years())[order]))
  }
  expect_identical(census(rep(saved(land()), 2)), one_by_one(list(land(), land())))
})

test_that("a pattern's layers are named by their files, and a trend is spaced by year", {
  dir.create(folder <- tempfile("[a]"))
  file.copy(vapply(terra::as.list(years()), saved, ""), file.path(folder, sprintf("y%d.tif", c(1985, 1990, 2020))))
  table <- census(file.path(folder, "y*.tif"), regions = halves(name = c("west", "east")), metrics = "pland")
  expect_identical(unique(table$layer), c("y1985", "y1990", "y2020"))
  expect_identical(unique(census(file.path(folder, "y2*.tif"))$layer), "y2020")
  grDevices::pdf(NULL)
  on.exit(grDevices::dev.off())
  expect_equal(plot_trend(table, of_class = 1)[, "west"], c(y1985 = 200 / 3, y1990 = 200 / 3, y2020 = 100))
  expect_equal(graphics::par("usr")[1:2], c(1985, 2020), tolerance = 1e-3)
  expect_error(plot_trend(table, "pland"), "choose one with of_class")
  expect_equal(unname(plot_trend(census(years()), "ca")), cbind(c(4, 4, 10), c(6, 6, 0)))
})

test_that("a census of two layers is no change", {
  expect_error(census(years()[[1:2]], kind = "change"), "compare_maps")
})

test_that("a lone geometry is the region 1", {
  expect_identical(census(land(), regions = sf::st_geometry(halves())[[1]]), census(land(), regions = halves()[1, ]))
})
