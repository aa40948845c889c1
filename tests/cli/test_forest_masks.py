"""Without its open land, a forest would be all interior."""

import numpy as np
import pytest
from sample_maps import land, save

pytestmark = pytest.mark.parametrize("verb, more", [("density", ("--side", 27)), ("morphology", ())])


@pytest.mark.parametrize("size", [200, 900])
@pytest.mark.parametrize("open_land", [0, 255])
def test_a_mask_whose_open_land_is_no_data_is_asked_about(cli, verb, more, open_land, size):
    cells = land(size, size, (open_land, 1))
    job = "--forest", 1, *more
    cli("import", save("mask.tif", cells, nodata=open_land), "--to", "imported")
    for raster in "mask.tif", "imported":
        assert f"--nodata none to count that as open land, or with --nodata {open_land} to" in cli.refusal(verb, raster, *job)
    assert cli.census("mask.tif", *job, "--nodata", "none", verb=verb)["landscape"]["cells"] == cells.size
    assert cli.census("mask.tif", *job, "--nodata", open_land, verb=verb)["landscape"]["cells"] == (cells == 1).sum()


def test_a_mask_of_floats_whose_open_land_is_nan_is_asked_about(cli, verb, more):
    job = save("mask.tif", land(200, 200, (np.nan, 1), dtype=np.float32)), "--forest", 1, *more
    assert "--nodata nan" in cli.refusal(verb, *job)
    assert cli.census(*job, "--nodata", "nan", verb=verb)["landscape"]["cells"] < 200 * 200


def test_a_map_with_open_land_or_without_no_data_is_not_asked_about(cli, verb, more):
    for cells in land(200, 200, (0, 1, 2)), np.ones((200, 200), "uint8"):
        result = cli.census(save("map.tif", cells, nodata=0), "--forest", 1, *more, verb=verb)
        assert result["landscape"]["cells"] == (cells > 0).sum()
