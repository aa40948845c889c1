"""Whether two maps' cells have one size is a matter of the ground."""

import numpy as np
import pyproj
import pytest

from ..small_maps import REFUSED, write_map

control = pytest.mark.control


@pytest.mark.parametrize("latitude, other, options, status", [
    pytest.param(52, "EPSG:3857", [], 0, marks=control),
    pytest.param(52, "EPSG:32632", [], REFUSED, marks=control),
    (52, "+proj=merc +lat_ts=52 +datum=WGS84", [], REFUSED),
    (52, "EPSG:6933", [], REFUSED),
    (0, "EPSG:32632", ["--map-units"], 0),
])
def test_n314_a_depth_in_cells_is_refused_if_they_differ_on_the_ground(attempt_json, latitude, other, options, status):
    for name, crs in ("a.tif", "EPSG:3857"), ("b.tif", other):
        x, y = pyproj.Proj(crs)(9, latitude)
        write_map(name, np.ones((100, 100), "uint8"), (x, 30, 0, y, 0, -30), crs)
    assert attempt_json("run", "a.tif", "b.tif", "--edge-depth", 10, "--metrics", "tca", *options).returncode == status
