"""A small moving window is even, also where the map's corners lie off the Earth."""

import numpy as np
import pytest

from ..small_maps import write_map


@pytest.mark.parametrize("part", [pytest.param("1200,0,1000,1444", marks=pytest.mark.control), "0,0,3394,1444"])
def test_n311_a_small_window_has_shares_on_a_robinson_map(census_of, part):
    """The grid is gdalwarp's for 80 N to 60 S. By PROJ, areas differ by at most 1% within 3 by 3 cells."""
    write_map("world.tif", np.ones((1444, 3394), "uint8"), (-16_996_310, 10_000, 0, 8_102_470, 0, -10_000), "ESRI:54030")
    job = "--kind focal --focal out.tif --metric pland --class 1 --side 3 --stride 20 --window"
    assert census_of("world.tif", *job.split(), part)["values"]["most"] == 100
