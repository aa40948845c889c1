"""Tiles in degrees whose cell size is rounded are read on the exact grid, where that moves no cell to another."""

import json

import numpy as np
import pytest
from sample_maps import land, save
from test_mosaics import here, joined, shell


def cut(cells, stated, per_degree, side, overlap=0, missing=()):
    """Tiles of `side` x `side` cells. Their corners are exact."""
    return [save(here(f"{row}-{col}.tif"), cells[row : row + side + overlap, col : col + side + overlap], 255,
                 (stated, stated), 4326, (-180 + col / per_degree, 60 - row / per_degree), options=())
            for row in range(0, cells.shape[0] - overlap, side) for col in range(0, cells.shape[1] - overlap, side)
            if (row // side, col // side) not in missing]


def check_same(cli, name, cells, per_degree, at=(-180, 60)):
    """The metrics cover the size and the latitude of the cells."""
    whole = save(here("whole.tif"), cells, 255, (1 / per_degree, 1 / per_degree), 4326, at, options=())
    found, expected = (json.loads(cli("run", each, "--format", "json")) for each in (name, whole))
    assert found["digest"] == expected["digest"]
    assert found["run"]["map"]["transform"] == pytest.approx(expected["run"]["map"]["transform"], abs=1e-9)
    assert found["landscape"]["metrics"] == pytest.approx(expected["landscape"]["metrics"])


@pytest.mark.parametrize("overlap", [0, 1])
@pytest.mark.parametrize("stated, per_degree, side", [
    (0.008333, 120, 240), (0.008334, 120, 240), (0.00833, 120, 240), (0.0417, 24, 240), (0.00893, 112, 224)])
def test_they_give_the_census_of_the_map_that_they_were_cut_from(cli, stated, per_degree, side, overlap):
    cells = land(2 * side + overlap, 5 * side + overlap, codes=(1, 2, 3))
    tiles = cut(cells, stated, per_degree, side, overlap, missing=[(1, 2)])
    cells[side + overlap :, 2 * side + overlap : 3 * side] = 255
    check_same(cli, joined(tiles), cells, per_degree)
    check_same(cli, joined([joined(tiles[:5], name="north.vrt"), *tiles[5:]]), cells, per_degree)


@pytest.mark.parametrize("stated", [0.0833, 0.0834])
def test_a_global_map_keeps_its_width_and_wraps(cli, stated):
    cells = land(120, 4320, codes=(1, 2, 3))
    name = joined(cut(cells, stated, 12, 120))
    check_same(cli, name, cells, 12)
    cli("import", name, "--to", "imported")
    check_same(cli, "imported", cells, 12)


@pytest.mark.parametrize("stated", [0.00833, 0.008335])
def test_bounds_may_crop_or_pad_them(cli, stated):
    cells = land(480, 1200, codes=(1, 2, 3))
    tiles = cut(cells, stated, 120, 240)
    check_same(cli, joined(tiles, "-te -179 57 -171 59"), cells[120:360, 120:1080], 120, (-179, 59))
    check_same(cli, joined(tiles, "-te -180 55 -169 60"), np.pad(cells, (0, 120), constant_values=255), 120)


def test_they_are_refused_if_it_matters_whether_the_size_is_rounded(cli):
    """These cells really are 0.00833 wide, so the last of a tile lies a whole cell off the exact grid."""
    source = save(here("source.tif"), np.ones((1, 40), "uint8"), 255, (1, 1), 4326, (0, 50))
    for west in 0, 20:
        shell(f"gdalwarp -tr 0.00833 0.00833 -te {west} 49.9 {west + 20} 50 {source} {west}.tif")
    assert "off the grid" in cli.refusal("run", joined(["0.tif", "20.tif"]))
