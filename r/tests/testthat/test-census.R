needs_program()

test_that("a census is the tibble of landscapemetrics", {
  expect_identical(
    census(land(), metrics = "np", connectivity = 4),
    tibble::tibble(layer = 1L, level = c("class", "class", "landscape"), class = c(1L, 2L, NA),
                   id = NA_integer_, metric = "np", value = c(2, 3, 5))
  )
})

test_that("an undefined metric is NA, and a map without data has no classes", {
  expect_identical(of_classes(land(), "pafrac"), c(NA_real_, NA_real_))
  nothing <- suppressWarnings(census(land(), metrics = "ca", reclass = c("1" = NA, "2" = NA)))
  expect_identical(dim(nothing), c(0L, 6L))
})

test_that("options take R's forms", {
  expect_equal(of_classes(land(), "ca", reclass = c("2" = NA)), 4)
  expect_equal(of_classes(land(), "ca", reclass = list("2" = 1000, "1" = NULL)), 6)
  expect_equal(of_classes(land(), "ca", reclass = cbind(c(1, 2), c(7, 7))), 10)
  expect_equal(of_classes(land(), "ca", window = c(0, 0, 2, 1), grid = NULL), 2)
  expect_equal(nrow(patch_table(land(), patch_classes = 1)), 1)
})

test_that("groups, ranges and legends are taken", {
  whole <- sum(of_classes(land(), "ca"))
  expect_equal(of_classes(land(), "ca", group = list(all = c(1, 2))), whole)
  expect_equal(of_classes(land(), "ca", reclass = c("0.5.." = 7)), whole)
  file <- tempfile(fileext = ".csv")
  writeLines("1,Forest,#006400", file)
  expect_equal(sum(of_classes(land(), "ca", legend = file)), whole)
})

test_that("each layer is a map, from memory or from its band", {
  both <- c(land(), land() * 0 + 1)
  for (x in list(both, terra::rast(saved(both)), list(land(), saved(both[[2]])))) {
    table <- census(x, metrics = "ca")
    expect_equal(table$layer, c(1, 1, 2))
    expect_equal(table$value, c(4, 6, 10))
  }
})

test_that("what was changed in R counts, although the raster still names its file", {
  file <- saved(land())
  x <- terra::rast(file)
  terra::NAflag(x) <- 1
  expect_equal(of_classes(x, "ca"), 6)
  x <- terra::rast(file)
  terra::ext(x) <- c(0, 800, 0, 600) + 4e6
  expect_equal(of_classes(x, "ca"), c(16, 24))
  x <- terra::rast(file)
  terra::window(x) <- terra::ext(c(0, 200, 0, 300) + 4e6)
  expect_equal(of_classes(x, "ca"), c(4, 2))
  x <- terra::rast(file)
  terra::crs(x) <- "+proj=laea +lat_0=52 +lon_0=10 +units=ft"
  expect_equal(of_classes(x, "ca"), c(4, 6) * 0.3048^2)
  x <- terra::rast(file)
  terra::scoff(x) <- cbind(10, 0)
  expect_equal(census(x, metrics = "ca")$class, c(10, 20))
})

test_that("codes above 255 survive categories, which the caller's raster keeps", {
  x <- land() * 1000
  levels(x) <- data.frame(id = c(1000, 2000), cover = c("forest", "field"))
  expect_equal(census(x, metrics = "ca")$class, c(1000, 2000))
  expect_true(terra::is.factor(x))
})

test_that("regions keep their own names, in any form and CRS", {
  expect_equal(census(land(), metrics = "ta", regions = halves(id = 3:4))$region, 1:2)
  plots <- halves(plot = c(1e5, 2.5))
  file <- tempfile(fileext = ".gpkg")
  sf::write_sf(plots, file)
  forms <- list(plots, sf::st_transform(plots, 4326), sf::st_set_crs(plots, NA), terra::vect(plots))
  for (regions in c(forms, file)) {
    table <- census(land(), metrics = "ta", regions = regions, region_field = "plot")
    expect_identical(table$region, c(1e5, 2.5))
    expect_equal(table$value, c(6, 4))
  }
  patches <- patch_table(land(), regions = halves(name = c("NA", "=Z\u00fcrich")))
  expect_setequal(patches$region, c("NA", "=Z\u00fcrich"))
})

test_that("a region has a row for a class that it lacks", {
  expect_equal(of_classes(land(), "ca", regions = halves(id = 1:2)), c(4, 2, 0, 4))
})

test_that("the patches come as a table and as a map", {
  expect_equal(patch_table(land(), connectivity = 4)$area_ha, c(3, 1, 1, 1, 4))
  painted <- patch_map(land(), with = "cells", connectivity = 4)
  expect_equal(terra::values(painted)[1:5], c(3, 3, 1, NA, 1))
  expect_error(patch_map(land(), filename = terra::sources(painted)), "overwrite")
})

test_that("a map of morphology has GuidosToolbox's values", {
  classes <- morphology_map(draw("1112.", "11121"), forest = 1)
  expect_equal(terra::values(classes)[1:10], c(17, 17, 3, 0, NA, 17, 17, 3, 0, 9))
})

test_that("the program's sentences become conditions", {
  expect_error(census(land() / 2), "0.5", class = "patchcensus_error")
  expect_error(census(land(), conectivity = 4), "conectivity", class = "patchcensus_error")
  expect_error(census(land(), 4), "by its name")
  expect_error(census(land(), regions = halves(id = 1:2), region_field = "x"), "one of: id")
  expect_warning(census(matrix(1, 2, 2)), "no CRS", class = "patchcensus_warning")
})

test_that("links join the patch table by id", {
  row <- draw("1.1..1")
  links <- patch_links(row, "250m")
  expect_equal(unlist(links[c("from_id", "to_id", "distance_m")], use.names = FALSE), c(1, 3, 200))
  expect_silent(rows <- patch_table(row, radius = "250m"))
  expect_equal(rows$id, c(1, 3, 6))
})

test_that("polygons are valid, and have their patches' areas and the map's CRS", {
  shapes <- patch_polygons(land(), patch_metrics = "shape")
  expect_s3_class(shapes, "sf")
  expect_true(all(sf::st_is_valid(shapes)) && sf::st_crs(shapes) == sf::st_crs(3035))
  expect_equal(as.numeric(sf::st_area(shapes)), 1e4 * shapes$area_ha)
  expect_equal(nrow(patch_polygons(list(land(), land()))), 2 * nrow(shapes))
  expect_equal(nrow(patch_polygons(land(), min_cells = 99)), 0)
})

test_that("a rectangle with names is read by them", {
  west <- terra::ext(c(0, 200, 100, 300) + 4e6)
  expected <- census(terra::crop(land(), west), metrics = "ca")
  for (bbox in list(west, as.vector(west), as.list(rev(as.vector(west))), sf::st_bbox(west),
                    sf::st_bbox(as.vector(west), crs = sf::st_crs(3035)))) {
    expect_identical(census(land(), bbox = bbox, metrics = "ca"), expected)
  }
  expect_identical(census(land(), window = c(rows = 2, cols = 2, row = 0, col = 0), metrics = "ca"),
                   expected)
  expect_error(census(land(), window = c(x = 0, y = 0, w = 2, h = 2)), "col, row, cols, rows")
  elsewhere <- sf::st_bbox(as.vector(west), crs = sf::st_crs(3857))
  expect_error(census(land(), bbox = elsewhere), "another CRS")
})

test_that("buffers are named by their points and radii", {
  names <- c("A 100m", "A 0.2km", "B 100m", "B 0.2km")
  job <- list(land(), regions = sites(), radii = c("100m", "0.2km"))
  for (table_of in list(census, patch_table, lsm_p_area, lsm_l_ta)) {
    expect_setequal(suppressWarnings(do.call(table_of, job))$region, names)
  }
})

test_that("regions keep names that R or GDAL would round or take for dates", {
  regions_of <- function(regions) {
    table <- census(land(), regions = regions, metrics = "ta")
    table$region[table$level == "landscape"]
  }
  for (names in list(1e15 + 1:2, c(0.3, 0.1 + 0.2), as.Date("2020-01-01") + 0:1)) {
    expect_identical(regions_of(halves(name = names)), names)
  }
  file <- tempfile(fileext = ".geojson")
  sf::write_sf(halves(name = c("1-2-3", "01-02-03")), file)
  expect_identical(regions_of(file), c("1-2-3", "01-02-03"))
  writeLines(sub('"01-02-03"', "617700169958293504",
                 sub('"1-2-3"', "617700169958293503", readLines(file))), file)
  expect_identical(regions_of(file), c("617700169958293503", "617700169958293504"))
})

test_that("padding is asked about, and fill answers", {
  needs_program()
  cells <- matrix(0, 12, 12)
  cells[2:11, 2:11] <- rep(1:4, each = 25)
  padded <- terra::rast(cells, crs = "EPSG:3035", extent = terra::ext(c(0, 1200, 0, 1200) + 4e6))
  file <- saved(padded)
  changed <- terra::rast(file)
  terra::ext(changed) <- c(100, 1300, 0, 1200) + 4e6
  for (map in list(padded, file, terra::rast(file), changed)) {
    expect_error(census(map), 'give fill = "0" to leave it out', class = "patchcensus_error")
    expect_equal(of_classes(map, "pland", fill = 0), rep(25, 4))
    expect_length(of_classes(map, "pland", fill = "none"), 5)
  }
  expect_equal(of_classes(padded, "pland", fill = c(0, 1, 2)), c(50, 50))
})

test_that("background counts in the landscape's area", {
  needs_program()
  expect_equal(of_classes(land(), "pland", reclass = c("1" = 5, "2" = "background")), 40)
})
