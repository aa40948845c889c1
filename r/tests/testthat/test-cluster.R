needs_program()
# These tests add and replace a map, so they must never use a cluster just because one is set up.
skip_if(Sys.getenv("PATCHCENSUS_TEST_CLUSTER") != "true", "there is no cluster for tests")

remote <- import_map(land(), "r-test", overwrite = TRUE)

test_that("a cluster gives the same tables as this machine", {
  plots <- sf::st_transform(halves(name = c("west", "\u00f6st")), 4326)
  for (options in list(list(), list(connectivity = 4, metrics = "np"), list(regions = plots),
                       list(regions = sf::st_set_crs(halves(id = 1:2), NA)), list(grid = 2))) {
    for (job in list(census, patch_table, patch_polygons)) {
      expect_identical(suppressWarnings(do.call(job, c(list(remote), options))),
                       suppressWarnings(do.call(job, c(list(land()), options))))
    }
  }
  expect_identical(patch_links(remote, 2, connectivity = 4), patch_links(land(), 2, connectivity = 4))
  expect_identical(lsm_p_perim(remote), lsm_p_perim(land()))
  maps <- list(patch_map(remote), patch_map(land()))
  expect_identical(terra::values(maps[[1]]), terra::values(maps[[2]]))
  styles <- lapply(maps, function(map) readLines(sub("tif$", "qml", terra::sources(map))))
  expect_identical(styles[[1]], styles[[2]])
})

test_that("a cluster takes points with radii", {
  tables <- lapply(list(remote, land()), function(map) {
    suppressWarnings(census(map, regions = sites(), radii = c("100m", "1km"), metrics = "ta"))
  })
  expect_identical(tables[[1]], tables[[2]])
})

test_that("a map replaces side files only if asked to, and never a style that was edited", {
  for (map in list(remote, land())) {
    file <- tempfile(fileext = ".tif")
    side <- paste0(file, ".aux.xml")
    style <- sub("tif$", "qml", file)
    writeLines("<PAMDataset/>", side)
    expect_error(patch_map(map, filename = file), "aux.xml exists")
    patch_map(map, "cells", filename = file, overwrite = TRUE)
    expect_false(file.exists(side))
    patch_map(map, "area", filename = file, overwrite = TRUE)
    edited <- sub("up to 10 ha", "small", readLines(style))
    expect_match(edited[2], "small")
    writeLines(edited, style)
    patch_map(map, "cells", filename = file, overwrite = TRUE)
    expect_identical(readLines(style), edited)
  }
})

test_that("a control node that is down is passed over", {
  servers <- c("https://127.0.0.1:1", Sys.getenv("PATCHCENSUS_SERVER"))
  expect_equal(of_classes(cluster_map("r-test", servers), "ca"), c(4, 6))
})

test_that("the same seed does not make two jobs one", {
  patches <- vapply(c(4, 8), function(rule) {
    set.seed(1)
    sum(of_classes(remote, "np", connectivity = rule))
  }, 0)
  expect_equal(patches, c(5, 2))
})

test_that("a refusal is the cluster's own sentence, and the token is never printed", {
  expect_error(census(cluster_map("absent")), "absent", class = "patchcensus_error")
  expect_error(census(cluster_map("r-test", token = "wrong")), "token")
  expect_error(census(cluster_map("r-test", ca_file = "")), "ca.pem")
  expect_false(grepl(remote$cluster$token, capture.output(print(remote)), fixed = TRUE))
})

test_that("a cluster compares two maps as this machine does", {
  later <- terra::flip(land())
  expect_identical(compare_maps(remote, import_map(later, "r-later", overwrite = TRUE), fates = TRUE),
                   compare_maps(land(), later, fates = TRUE))
})

test_that("a query and a job on several maps give this machine's table, with the maps' names", {
  maps <- list(land(), land() * 0 + 1)
  names <- c("r-year-1985", "r-year-2020")
  stored <- Map(import_map, maps, names, overwrite = TRUE)
  for (regions in list(NULL, halves(name = c(7, 8)), sf::st_geometry(halves())[[1]])) {
    expected <- census(maps, regions = regions)
    expect_identical(census(stored, regions = regions), expected)
    expected$layer <- names[expected$layer]
    for (x in list("r-year-*", names, stored, cluster_map(names))) {
      expect_identical(query(x, regions = regions, visitor = "Zo\u00eb"), expected)
    }
    expect_identical(census(cluster_map("r-year-*"), regions = regions), expected)
  }
  expect_identical(unique(query(names[1])$layer), names[1])
  expect_identical(query(names, kind = "change"), compare_maps(maps[[1]], maps[[2]]))
  expect_error(query(names, visitor = strrep("x", 201)), "Visitor")
  expect_error(query(names, visitor = "a\nb"), "one line")
  expect_error(query(land()), "on one cluster")
})
