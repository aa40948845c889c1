library(testthat)
library(patchcensus)

test_check("patchcensus")
