"""Tiles are joined only if they mean the same by a stored value, however they are listed."""

import os
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import counts, save, squares
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401

LAND = squares([1, 2], 60)
MOSAICS = {
    "list": "gdalbuildvrt it.vrt tiles/*.tif",
    "nested": "gdalbuildvrt west.vrt tiles/0.tif && gdalbuildvrt it.vrt west.vrt tiles/1.tif",
    "warped": "gdalbuildvrt list.vrt tiles/*.tif && gdalwarp list.vrt it.vrt",
    "resampled": "gdalbuildvrt -tr 15 15 it.vrt tiles/*.tif",
    "half warped": "gdalwarp tiles/0.tif west.vrt && gdalbuildvrt it.vrt west.vrt tiles/1.tif",
}


def save_tile(number, names=(), scale=None):
    os.makedirs("tiles", exist_ok=True)
    file = gdal.Open(save(f"tiles/{number}.tif", LAND, 255, at=(4e6 + 1800 * number, 3e6)), gdal.GA_Update)
    if names:
        file.GetRasterBand(1).SetCategoryNames(["", *names])
    if scale:
        file.GetRasterBand(1).SetScale(scale)


@pytest.mark.parametrize("mosaic", MOSAICS)
def test_tiles_of_a_vrt_that_name_a_code_differently_need_a_legend(any_cli, mosaic):
    right = counts(np.tile(LAND, 8 if mosaic == "resampled" else 2))
    save_tile(0, ["Crop", "Forest"])
    save_tile(1, ["crop", "FOREST", "Town"])
    shell(MOSAICS[mosaic])
    assert cells_by_class(any_cli, "it.vrt") == right
    save_tile(1, ["Town", "Forest"])
    for words in ("run", "it.vrt"), ("import", "it.vrt", "--to", "new"), ("run", "tiles/0.tif", "--regions", "it.vrt"):
        assert "'Town'" in any_cli.refusal(*words)
    assert cells_by_class(any_cli, "it.vrt", "--legend", "dynamicworld") == right


def test_a_vrt_may_bring_its_tiles_to_the_same_codes(cli):
    save_tile(0, ["Crop", "Forest"])
    save_tile(1, ["Forest", "Crop"])
    shell(MOSAICS["list"])
    Path("it.vrt").write_text(Path("it.vrt").read_text().replace("</ComplexSource>", "<LUT>1:2,2:1</LUT></ComplexSource>", 1))
    assert cells_by_class(cli, "it.vrt") == {1: LAND.size, 2: LAND.size}


@pytest.mark.parametrize("scale", [0.1, None])
@pytest.mark.parametrize("mosaic", ["list", "warped"])
def test_tiles_with_different_scales_are_refused(any_cli, mosaic, scale):
    save_tile(0, scale=0.01)
    save_tile(1, scale=0.01)
    shell(MOSAICS[mosaic])
    assert cells_by_class(any_cli, "it.vrt") == cells_by_class(any_cli, "tiles") == counts(np.tile(LAND, 2))
    save_tile(1, scale=float(np.float32(0.01)))
    assert cells_by_class(any_cli, "tiles") == counts(np.tile(LAND, 2))
    save_tile(1, scale=scale)
    for name in "it.vrt", "tiles":
        assert "a scale of 0.01" in any_cli.refusal("run", name)
