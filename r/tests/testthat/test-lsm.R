needs_program()

test_that("calculate_lsm gives what was asked for, in landscapemetrics's order", {
  table <- calculate_lsm(land(), what = c("lsm_p_area", "lsm_l_ta", "lsm_c_np"), directions = 4)
  expect_named(table, c("layer", "level", "class", "id", "metric", "value"))
  expect_equal(table$metric, rep(c("np", "ta", "area"), c(2, 1, 5)))
  expect_equal(table$id, c(NA, NA, NA, patch_polygons(land(), connectivity = 4)$id))
  expect_equal(table$value, c(2, 3, 10, 3, 1, 1, 1, 4))
  expect_identical(lsm_c_np(land(), directions = 4), table[1:2, ])
  expect_identical(calculate_lsm(land(), level = "class", metric = "np", directions = 4), table[1:2, ])
})

test_that("the definitions are those of landscapemetrics", {
  expect_equal(lsm_l_area_sd(land())$value, sd(c(4, 6)))
  expect_equal(lsm_p_para(draw("1"))$value, 400 / 10000)
  expect_equal(lsm_l_dcore_mn(draw("1111", "1111", "1111"))$value, 1)
})

test_that("what cannot be honoured is refused", {
  expect_error(lsm_c_ed(land(), TRUE), "by its name")
  expect_error(calculate_lsm(land(), what = "lsm_c_shdi"), "has no lsm_c_shdi")
  expect_error(lsm_c_tca(land(), consider_boundary = TRUE), "consider_boundary")
})

test_that("on oblong cells, the shape index is that of the lengths on the ground", {
  bar <- terra::rast(matrix(1, 1, 4), crs = "EPSG:3035", extent = terra::ext(c(0, 80, 0, 50) + 4e6))
  expect_equal(lsm_p_shape(bar)$value, 0.25 * 260 / sqrt(80 * 50))
  expect_equal(lsm_l_shape_mn(bar)$value, 0.25 * 260 / sqrt(80 * 50))
})
