"""An import of 0.3.0 or earlier may have changed any code, so a tile for it must say which it has."""

import re
import tarfile
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import save, squares

DATA = Path(__file__).parents[1] / "data"


@pytest.mark.parametrize(("archive", "old"), [("projections-of-0.3.0", "ease"), ("worlds-of-0.2.0", "degrees")])
def test_a_tile_for_an_earlier_import_needs_a_rule(cli, archive, old):
    with tarfile.open(DATA / f"{archive}.tar.xz") as samples:
        samples.extractall()
    code = cli.census(old)["classes"][0]["class"]
    cli("run", old, "--window", "0,0,2,2", "--labels", "place.tif")
    tile = gdal.Translate("tile.tif", "place.tif", outputType=gdal.GDT_Byte, noData="none")
    tile.WriteArray(np.full((2, 2), code, np.uint8))
    del tile
    refusal = cli.refusal("import", "tile.tif", "--from", old, "--to", "new")
    (rules,) = re.findall(r"present codes, --reclass '(.*?)'", refusal)
    cli("import", "tile.tif", "--from", old, "--reclass", rules, "--to", "new")
    assert [(each["class"], each["cells"]) for each in cli.census("new", "--window", "0,0,2,2")["classes"]] == [(code, 4)]
    assert cli.refusal("import", "tile.tif", "--from", "new", "--to", "newer") == refusal


@pytest.mark.parametrize("place", [{}, {"epsg": 3857}, {"epsg": 4326, "cell": (0.1, 0.1), "at": (9, 52)}], ids=str)
def test_a_tile_for_a_plain_import_of_today_needs_none(cli, place):
    cli("import", save("map.tif", squares([1, 2, 3]), **place), "--to", "old")
    cli("import", save("tile.tif", squares([1, 2, 3], seed=2), **place), "--from", "old", "--to", "new")
    assert cli.census("new") == cli.census("tile.tif")
