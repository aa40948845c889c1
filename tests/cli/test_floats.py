"""Floating-point rasters are read directly, if their values are whole numbers."""

import numpy as np
import pytest
from oracle import Oracle
from osgeo import gdal
from sample_maps import TILED, land, save

CELLS = land(200, 300, codes=(0, -3, 20, 40000, 9), dtype=np.int32)
VALID = CELLS != 9


def floats(dtype, filler):
    return np.where(VALID, CELLS, filler).astype(dtype)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    "filler, declared",
    [(np.nan, np.nan), (np.nan, None), (np.nan, -9999), (-3.4e38, -3.4e38), (-9999.9, -9999.9)]
    + [(-np.inf, -np.inf), (9, 9)],
)
def test_nan_and_the_declared_value_are_no_data(cli, dtype, filler, declared):
    path = save("map.tif", floats(dtype, filler), declared, options=(*TILED, "PREDICTOR=3"))
    gdal.BuildVRT("map.vrt", [path]).FlushCache()
    cli("import", path, "--to", "imported")
    digests = {cli.census(source)["digest"] for source in (path, "map.vrt", "imported")}
    assert digests == {cli.census(path, verb="verify")["digest"]} == {Oracle(CELLS, VALID).digest}


def test_nan_is_never_a_class(cli):
    path = save("map.tif", floats(np.float32, np.nan), np.nan)
    assert cli.census(path, "--nodata", "none")["digest"] == Oracle(CELLS, VALID).digest
    assert cli.census(path, "--nodata", 20)["digest"] == Oracle(CELLS, VALID & (CELLS != 20)).digest


@pytest.mark.parametrize("value", ["20.5", "-0.25", "1e-07", "inf", "70000"])
def test_a_value_that_is_no_class_is_refused_with_its_cell(cli, value):
    cells = np.ones((1100, 1200), np.float32)
    cells[1050, 1130] = float(value)
    said = cli.refusal("run", save("map.tif", cells))
    assert f"value {value} at row 1050, column 1130" in said
