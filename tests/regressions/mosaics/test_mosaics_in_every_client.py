"""A list of tiles is counted, and one that is off its grid is refused, alike by Python, R and a cluster's import."""

import json

import numpy as np
import pytest
from osgeo import gdal

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..small_maps import LAND, cells_by_class, counts_of, here, write_map


@pytest.fixture
def expected():
    """Writes good.vrt, whose tiles overlap, leave gaps and differ in their no-data values, and bad.vrt."""
    for name, shift_m in ("good", 0), ("bad", 10):
        tiles = [write_map(here(f"{name}-lower.tif"), nodata=1),
                 write_map(here(f"{name}-upper.tif"), transform=(503_000 + shift_m, 30, 0, 5_797_000, 0, -30), nodata=2)]
        gdal.BuildVRT(here(f"{name}.vrt"), tiles).FlushCache()
    painted = np.zeros((400, 500), np.uint8)
    np.copyto(painted[:300, :400], LAND, where=LAND != 1)
    np.copyto(painted[100:, 100:], LAND, where=LAND != 2)
    return counts_of(painted[painted != 0])


def test_python(in_python, expected):
    assert in_python("""
        cells_in = lambda name: unless_refused(lambda: patchcensus.run(name).classes["cells"].tolist())
        answer = cells_in("good.vrt"), cells_in("bad.vrt")
    """) == [list(expected.values()), None]


def test_r(in_r, expected):
    hectares, refusal = in_r("""
        answer <- list(census("good.vrt", metrics = "ca")$value, tryCatch(census("bad.vrt"), patchcensus_error = conditionMessage))
    """)
    assert hectares == pytest.approx([0.09 * cells for cells in expected.values()])
    assert "off the grid" in str(refusal)


def test_a_clusters_import(small, expected):
    cluster = small()
    cluster.run("import", "good.vrt", "--name", "good")
    assert cells_by_class(json.loads(cluster.run("submit", "good", "--wait", "--format=json").stdout)) == expected
    assert "off the grid" in cluster.run("import", "bad.vrt", "--name", "bad", check=False).stderr
