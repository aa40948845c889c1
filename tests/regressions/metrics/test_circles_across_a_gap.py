"""A circle on the ground reaches across the gap between the two sides of a map."""

from pathlib import Path

import numpy as np
import pytest

from ..small_maps import result_or_none, write_map


@pytest.mark.parametrize("cols", [pytest.param(360, marks=pytest.mark.control), 359])
def test_n315_a_round_window_holds_the_cells_of_a_buffer_across_a_gap(cli, census_of, cols):
    write_map("north.tif", np.ones((20, cols), "uint8"), (-180, 1, 0, 75, 0, -1), "EPSG:4326")
    Path("site.csv").write_text("name,lon,lat\nsite,178.5,65.5\n")
    (buffer,) = census_of("north.tif", "--points", "site.csv", "--radii", "500km", "--metrics", "ta")["regions"]
    job = "--kind focal --focal out.tif --metric ta --radius 500km --bbox 178,65,179,66"
    window = result_or_none(cli, "north.tif", *job.split())
    if window or cols == 360:
        assert window["values"]["most"] == pytest.approx(buffer["landscape"]["metrics"]["ta"], rel=1e-6)
