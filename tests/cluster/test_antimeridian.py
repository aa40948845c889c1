"""On a map that spans 360 degrees, the antimeridian is a seam like any other.

The oracle needs no labeler that wraps. These maps have one meridian of no-data, so they can be
turned until that meridian is their edge, and SciPy then labels them as flat maps.
"""

import csv
import json

import numpy as np
import pytest
from api_checks import census
from osgeo import gdal, osr
from scipy import ndimage

ROWS, COLS, GAP = 90, 4500, 2000
WORLDS = {
    "degrees": (4326, (-180, 360 / COLS, 0, 60, 0, -1)),
    "from zero": (4326, (0, 360 / COLS, 0, 60, 0, -1)),
    "equal-area": (6933, (-17367530.45, 2 * 17367530.45 / COLS, 0, 4e6, 0, -5e4)),
}


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster("--set", "grain_side=512", "--set", "fan_in=3", workers=3)


def write_map(path, cells, epsg, transform):
    raster = gdal.GetDriverByName("GTiff").Create(str(path), *cells.shape[::-1], 1, gdal.GDT_Byte)
    crs = osr.SpatialReference()
    crs.ImportFromEPSG(epsg)
    raster.SetProjection(crs.ExportToWkt())
    raster.SetGeoTransform(transform)
    raster.GetRasterBand(1).SetNoDataValue(0)
    raster.GetRasterBand(1).WriteArray(cells)
    return path


@pytest.fixture(scope="module")
def cells():
    noise = ndimage.gaussian_filter(np.random.default_rng(5).normal(size=(ROWS, COLS)), 3, mode="wrap")
    cells = (1 + np.digitize(noise, (-0.04, 0.04))).astype("uint8")
    cells[:, GAP] = 0
    return cells


def patches_by_scipy(cells, depth):
    """The class, cells and number of cores of each patch, and a map of the patches' cells."""
    turned = np.roll(cells, -GAP, axis=1)
    rows, sizes = [], np.zeros(cells.shape)
    for code in (1, 2, 3):
        labels, count = ndimage.label(turned == code, np.ones((3, 3)))
        cores, _ = ndimage.label(ndimage.binary_erosion(turned == code, iterations=depth), np.ones((3, 3)))
        owners = labels.flat[np.unique(cores, return_index=True)[1][1:]]
        counts = np.bincount(labels.flat)
        rows += [(code, counts[i], np.sum(owners == i)) for i in range(1, count + 1)]
        sizes += np.where(labels > 0, counts[labels], 0)
    return sorted(rows), np.roll(sizes, GAP, axis=1)


@pytest.mark.parametrize("world", WORLDS)
def test_patches_cores_and_labels_join_across_it(cluster, cells, tmp_path, world):
    source = write_map(tmp_path / "world.tif", cells, *WORLDS[world])
    rows, sizes = patches_by_scipy(cells, 2)
    words = "--edge-depth", 2, "--label-with", "cells"
    results = [census(cluster, command, source, *words, "--patches", tmp_path / f"{command}.csv",
                      "--labels", tmp_path / f"{command}.tif") for command in ("run", "verify")]
    cluster.run("import", source, "--name", "world", "--overwrite")
    job = cluster.run("submit", "world", *words, "--keep-patches", "--keep-labels").stdout.strip()
    cluster.run("patches", job, tmp_path / "cluster.csv", "--wait")
    cluster.run("labels", job, tmp_path / "cluster.tif")
    assert results[0] == results[1] == census(cluster, "result", job)
    assert census(cluster, "submit", "world", "--wait") == census(cluster, "verify", source)
    for name in ("run", "verify", "cluster"):
        table = csv.DictReader((tmp_path / f"{name}.csv").read_text().splitlines())
        assert sorted((int(row["class"]), int(row["cells"]), int(row["cores"])) for row in table) == rows
        assert (gdal.Open(str(tmp_path / f"{name}.tif")).ReadAsArray() == sizes).all()


@pytest.mark.parametrize("words", [[], ["--edge-depth", 2]], ids=["patches", "cores"])
def test_a_region_that_crosses_it_is_the_same_as_one_that_does_not(cluster, cells, tmp_path, words):
    def count(command, source, *spans):
        rings = [[[(west, 50), (east, 50), (east, -20), (west, -20), (west, 50)]] for west, east in spans]
        feature = {"type": "Feature", "properties": {"name": "it"},
                   "geometry": {"type": "MultiPolygon", "coordinates": rings}}
        path = tmp_path / "region.geojson"
        path.write_text(json.dumps({"type": "FeatureCollection", "features": [feature]}))
        result = census(cluster, *command, source, "--regions", path, "--region-field", "name", *words)
        return [each["metrics"] for each in result["regions"][0]["classes"]]

    source = write_map(tmp_path / "world.tif", cells, *WORLDS["degrees"])
    turned = write_map(tmp_path / "turned.tif", np.roll(cells, COLS // 2, axis=1), *WORLDS["degrees"])
    cluster.run("import", source, "--name", "world", "--overwrite")
    expected = count(["run"], turned, (-20, 10))
    assert count(["run"], source, (160, 180), (-180, -170)) == expected
    assert count(["verify"], source, (160, 180), (-180, -170)) == expected
    assert count(["submit", "--wait"], "world", (160, 180), (-180, -170)) == expected


def test_a_patch_that_covers_the_earth_has_no_perimeter(cluster, tmp_path):
    source = write_map(tmp_path / "sea.tif", np.ones((180, 360), "uint8"), 4326, (0, 1, 0, 90, 0, -1))
    cluster.run("import", source, "--name", "sea")
    result = census(cluster, "submit", "sea", "--wait")
    assert result == census(cluster, "verify", source) == census(cluster, "run", source)
    assert (result["landscape"]["metrics"]["np"], result["landscape"]["metrics"]["perim_mn"]) == (1, 0)


@pytest.mark.parametrize("cols, patches, warned", [(359, 3, False), (360, 2, False), (361, 3, True)])
def test_only_a_whole_turn_wraps(cluster, tmp_path, cols, patches, warned):
    cells = np.ones((10, cols), "uint8")
    cells[:, 100] = 2
    result = census(cluster, "run", write_map(tmp_path / "map.tif", cells, 4326, (-180, 1, 0, 10, 0, -1)))
    assert result["landscape"]["metrics"]["np"] == patches
    assert any("more than 360 degrees" in warning for warning in result["warnings"]) == warned
