"""Shares in a moving window are refused where the projection spoils them most, too."""

import numpy as np
import pyproj
import pytest

from .small_maps import LAND, write_map


def check_is_refused(cli, row, side):
    write_map("world.tif", np.tile(LAND, (3, 5))[:870, :1710].copy(), (-17.1e6, 2e4, 0, 8.7e6, 0, -2e4), "ESRI:54030", nodata=0)
    robinson = pyproj.Proj("ESRI:54030")
    north, south = (robinson.get_factors(*robinson(0, 8.7e6 - 2e4 * (row + rows), inverse=True)).areal_scale for rows in (1 - side // 2, side // 2))
    assert north / south > 1.2
    assert "distorts" in cli.refusal("focal", "world.tif", "out.tif", "--metric", "pland", "--class", 1, "--side", side,
                                     "--window", f"855,{row},1,1")


@pytest.mark.parametrize("row", [pytest.param(43, marks=pytest.mark.control), 21])
def test_n324_an_uneven_window_near_the_pole_is_refused(cli, row):
    check_is_refused(cli, row, 31)


@pytest.mark.parametrize("row, side", [pytest.param(24, 31, marks=pytest.mark.control), (12, 7)])
def test_n326_a_small_uneven_window_next_to_the_pole_is_refused(cli, row, side):
    check_is_refused(cli, row, side)
