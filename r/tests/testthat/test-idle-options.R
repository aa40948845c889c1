test_that("classes_max may be given beside any metric", {
  land <- draw("1122", "1122")
  expect_equal(calculate_lsm(land, what = c("lsm_l_rpr", "lsm_p_area"), classes_max = 4)$value, c(50, 4, 4))
  expect_equal(lsm_l_pr(land, classes_max = 4)$value, 2)
})
