"""A cell size that is off in its last digits, as terra computes it from a map's corners, changes no answer."""

import numpy as np
import pytest

from ..in_qgis import test_r_and_qgis
from ..small_maps import write_map

in_r = test_r_and_qgis.in_r
control = pytest.mark.control
MODIS = 463.312716528


def write_land(side, height=None, west=4_321_000):
    cells = np.ones((51, 73), "uint8")
    cells[10:12, 10:15] = 2
    write_map("land.tif", cells, (west, side, 0, 3_210_000, 0, -(height or side)), "EPSG:3035")


@pytest.mark.parametrize("side", [pytest.param(463, marks=control), MODIS])
def test_n201_a_raster_in_memory_has_the_round_window_of_its_file(in_r, side):
    write_land(side)
    of_file, in_memory = in_r("""
        land <- terra::rast("land.tif")
        area <- function(x) max(terra::values(suppressWarnings(focal_map(x, "ta", radius = "1500m"))))
        answer <- c(area(land), area(terra::classify(land, cbind(2, 3))))
    """)
    assert in_memory == pytest.approx(of_file)


@pytest.mark.parametrize("height", [pytest.param(30, marks=control), 30.000000000001])
def test_n201_cells_that_are_square_but_for_rounding_are_square(census_of, height):
    def area():
        words = "--kind", "focal", "--focal", "out.tif", "--overwrite", "--metric", "ta", "--radius", "100m"
        return census_of("land.tif", *words)["values"]["most"]

    write_land(30)
    expected = area()
    write_land(30, height)
    assert area() == pytest.approx(expected)


@pytest.mark.parametrize("west", [pytest.param(4_194_000, marks=control), 4_194_000.1])
def test_n202_a_patch_of_exactly_the_least_area_is_listed(in_r, west):
    write_land(30, west=west)
    assert in_r("""
        land <- terra::rast("land.tif")
        rows <- function(x) nrow(patch_table(x, min_area = 0.9))
        answer <- c(rows(land), rows(terra::classify(land, cbind(2, 3))))
    """) == [2, 2]
