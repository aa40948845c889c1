"""A wide GeoTIFF in strips is read in parts, which must not show in any map or number."""

import numpy as np
import pytest
from label_oracle import read_cells
from sample_maps import land, save


@pytest.mark.parametrize("verb, words", [
    ("focal", ("out.tif", "--metric", "ed", "--side", 5)),
    ("focal", ("out.tif", "--metric", "np", "--side", 3, "--window", "7,1,69000,9")),
    ("focal", ("out.tif", "--metric", "pland", "--class", 7, "--side", 5, "--stride", 3)),
    ("density", ("out.tif", "--forest", 0, "--side", 5)),
    ("morphology", ("out.tif", "--forest", 0)),
    ("run", ("--labels", "out.tif")),
])
def test_strips_give_what_tiles_give(cli, verb, words):
    cells = np.tile(land(12, 700), (1, 100))
    found = []
    for source in save("tiles.tif", cells, nodata=255), save("strips.tif", cells, nodata=255, options=()):
        result = cli.census(source, *words, "--overwrite", "--threads", 2, verb=verb)
        found.append((result, read_cells("out.tif").tobytes()))
    assert found[0] == found[1]
