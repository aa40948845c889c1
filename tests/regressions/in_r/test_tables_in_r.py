"""R's tables keep what a trend or a join needs."""

import numpy as np

from ..in_python.test_what_objects_know import halves, in_r, write_map


def test_c403_a_year_of_background_is_0_in_a_trend_and_one_without_data_a_gap(r_package):
    for year, cells in enumerate([halves(), *(np.full((100, 100), code, "uint8") for code in (9, 255, 21)), halves()]):
        write_map(f"{2000 + year}.tif", cells)
    assert in_r("""
        pdf(NULL)
        trend <- function(...) {
          table <- census(as.list(Sys.glob("*.tif")), reclass = c("9" = "background"), fill = "none", ...)
          table$layer <- 1999 + table$layer
          c(plot_trend(table, "pland", of_class = 41))
        }
        list(trend(metrics = "pland"), trend(metrics = c("pland", "np")), trend(), trend(metrics = "pland", grid = 50))
    """) == [*3 * [[50, 0, None, 0, 50]], 2 * [0, 0, None, 0, 0, 100, 0, None, 0, 100]]


def test_patches_join_as_the_guide_says(r_package):
    write_map("land.tif", np.random.default_rng(1).integers(1, 4, (30, 40), "uint8"))
    assert in_r("""
        cells <- table(terra::values(patch_map("land.tif")))
        patches <- patch_polygons("land.tif")
        c(all.equal(lsm_p_area("land.tif")$value, patch_table("land.tif")$area_ha),
          all.equal(as.vector(cells[as.character(patches$id)]) / 100, patches$area_ha))
    """) == [True, True]
