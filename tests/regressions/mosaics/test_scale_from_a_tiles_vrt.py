"""A VRT may give a tile the scale of the others."""

import subprocess

import pytest
from sample_maps import save, squares

from ..small_maps import cells_by_class, counts_of


@pytest.mark.parametrize("east", [pytest.param("east.tif", marks=pytest.mark.control), "east.vrt"])
def test_i314_tiles_of_one_scale_are_joined(cli, east):
    cells = squares([1, 2, 3])
    for bare, tile in (save("a.tif", cells), "west.tif"), (save("b.tif", cells, at=(4e6 + 3000, 3e6)), east):
        subprocess.run(["gdal_translate", "-q", "-a_scale", "0.01", bare, tile], check=True)
    subprocess.run(["gdalbuildvrt", "-q", "it.vrt", "west.tif", east], check=True)
    assert cells_by_class(cli.census("it.vrt")) == counts_of(cells, cells)
