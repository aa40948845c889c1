"""Regions that are no file of polygons: a grid with an origin, and the values of a raster."""

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from sample_maps import land, save

GRID = "--grid", "1km", "--grid-origin", "0,0", "--metrics", "ca,ta"


def some_land():
    cells = land(90, 110, codes=(1, 2, 3))
    save("map.tif", cells, at=(4_000_410, 3_000_290))
    return cells


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_a_grid_with_an_origin_keeps_its_metres_and_can_be_a_raster(cli, verb):
    cells = some_land()
    assert cli.census("map.tif", *GRID, "--regions-out", "grid.tif", verb=verb)["warnings"] == []
    rows, cols = np.nonzero(cells == 2)
    hectares = np.zeros((4, 4))
    np.add.at(hectares, ((710 + 30 * rows + 15) // 1000, (410 + 30 * cols + 15) // 1000), 0.09)
    grid = gdal.Open("grid.tif")
    bands = {grid.GetRasterBand(i + 1).GetDescription(): band for i, band in enumerate(grid.ReadAsArray())}
    assert list(bands) == ["ta", "class_1_ca", "class_2_ca", "class_3_ca"]
    assert np.allclose(bands["class_2_ca"], hectares)
    assert grid.GetGeoTransform() == pytest.approx((4e6, 1000, 0, 3_001_000, 0, -1000), abs=1e-6)
    assert grid.GetSpatialRef().GetAuthorityCode(None) == "3035"


def test_python_draws_the_same_squares(cli, monkeypatch):
    geopandas = pytest.importorskip("geopandas")
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    some_land()
    cli("run", "map.tif", *GRID, "--regions-out", "grid.gpkg")
    squares = patchcensus.run("map.tif", grid="1km", grid_origin=(0, 0)).regions
    assert np.allclose(squares.bounds, geopandas.read_file("grid.gpkg", layer="regions").bounds)


@pytest.mark.parametrize("side", [15, 30, 70])
def test_each_value_of_a_raster_is_a_region(cli, side):
    some_land()
    zones = land(60, 50, codes=(7, 0, 300, 5), dtype=np.uint16)
    save("zones.tif", zones, nodata=5, cell=(side, side), at=(4_000_410, 3_000_290))
    regions = cli.census("map.tif", "--regions", "zones.tif")["regions"]
    masked = [(str(zone), cli.census("map.tif", "--mask", f"zones.tif:{zone}")["digest"]) for zone in (0, 7, 300)]
    assert [(each["region"], each["digest"]) for each in regions] == masked


def test_what_is_no_grid_and_no_zones_is_refused(cli):
    save("heights.tif", some_land().astype(np.float32) / 4)
    assert "which is no number of a zone" in cli.refusal("run", "map.tif", "--regions", "heights.tif")
    assert "is a raster, and the barriers must be shapes" in cli.refusal("run", "map.tif", "--barriers", "map.tif")
    assert "--grid-origin needs --grid" in cli.refusal("run", "map.tif", "--grid-origin", "0,0")
    assert "at least a cell" in cli.refusal("run", "map.tif", "--grid", "10m", "--grid-origin", "0,0")
