needs_program()

before <- draw("111.1",
               "22222")
after <- draw("1.1..",
              "22221")

test_that("two maps give their transitions, differences and fates", {
  found <- compare_maps(before, after, fates = TRUE, metrics = "np", connectivity = 4)
  expect_equal(as.list(found$transitions[c("from", "to", "area_ha")]),
               list(from = c(1, 1, 2, 2, NA), to = c(1, NA, 1, 2, NA), area_ha = c(2, 2, 1, 4, 1)))
  expect_equal(found$differences$difference, c(1, 0, 1))
  expect_equal(found$fates$fate[found$fates$class == 1],
               c("split", "lost", "continued", "continued", "new"))
})

test_that("the maps may be two layers of one file", {
  both <- terra::rast(saved(c(before, after)))
  expect_identical(compare_maps(both[[1]], both[[2]]), compare_maps(before, after))
  expect_error(compare_maps(both, after), "one layer")
  expect_error(compare_maps(before, land()), "gdalwarp", class = "patchcensus_error")
})
