"""Tiles keep their cells though a rounded size drifts by half a cell within one of them."""

import numpy as np
import pytest

from .small_maps import here, write_map
from .test_tiles_off_the_grid import as_stac_in_degrees, patches_and_cells


@pytest.mark.parametrize("side, per_degree, cols", [pytest.param(0.008333, 120, 2400, marks=pytest.mark.control), (0.00833, 120, 2400), (0.00278, 360, 720)])
def test_m83_wide_tiles_with_a_rounded_size_in_degrees_keep_their_cells(cli, side, per_degree, cols):
    ones = np.ones((3, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (n * cols / per_degree - 170, side, 0, 50, 0, -side), "EPSG:4326", nodata=255) for n in range(6)]
    assert patches_and_cells(cli.census(as_stac_in_degrees(tiles))) == (1, 6 * ones.size)
