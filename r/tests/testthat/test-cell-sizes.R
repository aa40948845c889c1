test_that("a size in cells needs cells of one size", {
  coarse <- draw("1122", "1122")
  maps <- list(coarse, terra::disagg(coarse, 2))
  expect_error(census(maps, metrics = "tca"), "in cells")
  expect_equal(unique(census(maps, metrics = "tca", edge_depth = "100m")$layer), 1:2)
})

test_that("classes_max may be given beside any metric", {
  land <- draw("1122", "1122")
  expect_equal(calculate_lsm(land, what = c("lsm_l_rpr", "lsm_p_area"), classes_max = 4)$value, c(50, 4, 4))
  expect_equal(lsm_l_pr(land, classes_max = 4)$value, 2)
})
