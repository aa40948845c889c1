"""Legal jobs on flat maps that were refused, or gave a wrong neighbour or no warning."""

import os

import numpy as np
import pytest
from osgeo import gdal

from ..census_maps import cells_by_region, point, printed_result, rectangle, rows_of, write_features, write_tiled_map
from ..output_files import noise, write_bytes_map


def test_n2_a_radius_of_100_works_wherever_the_patches_lie(census_of, tmp_path):
    """No tile has even 2 million pairs within the radius, and the documented limit is 15 million."""
    side = 32768
    dots = np.zeros((side, 200), np.uint8)
    dots[::7, ::7] = 1

    def metrics_with_the_dots_at(col):
        path = write_tiled_map(tmp_path / f"{col}.tif", dots, (0, 30, 0, 3e6, 0, -30), 5070, nodata=0,
                         size=(side, side), at=(col, 0))
        return census_of(path, "--metrics", "np,connect", "--radius", 100, "--threads", 2)["landscape"]["metrics"]

    beside_the_seam = metrics_with_the_dots_at(side // 2 + 400)  # The control.
    assert metrics_with_the_dots_at(side // 2 - 100) == beside_the_seam


LAEA = (4e6, 1000, 0, 3e6, 0, -1000)


@pytest.mark.parametrize("command", ["run", "verify"])
def test_n5_a_thresholded_map_of_bytes_can_be_counted_by_region(attempt_json, census_of, tmp_path, command):
    values = np.random.default_rng(0).integers(256, size=(300, 300), dtype=np.uint8)
    ndvi = write_tiled_map(tmp_path / "ndvi.tif", values, LAEA, 3035)
    classified = write_tiled_map(tmp_path / "classified.tif", np.where(values >= 128, 1, 2).astype(np.uint8), LAEA, 3035)
    groups = ["--group", "green=128..", "--group", "other=*"]
    assert printed_result(attempt_json(command, ndvi, *groups))["digest"] == census_of(classified)["digest"]  # The control.
    ring = [[4.01e6, 2.99e6], [4.29e6, 2.98e6], [4.15e6, 2.71e6], [4.01e6, 2.99e6]]
    ward = write_features(tmp_path / "ward.geojson", {"ward": {"type": "Polygon", "coordinates": [ring]}}, 3035)
    [region] = printed_result(attempt_json(command, ndvi, *groups, "--regions", ward))["regions"]
    assert region["digest"] == census_of(classified, "--regions", ward)["regions"][0]["digest"]


def test_n6_a_warning_names_a_buffer_that_holds_no_cell(census_of, tmp_path):
    path = write_tiled_map(tmp_path / "map.tif", np.ones((100, 100), np.uint8), LAEA, 3035)
    plots = {"full": point(4050500, 2949500), "hollow": point(4050400, 2949950)}
    result = census_of(path, "--points", write_features(tmp_path / "plots.geojson", plots, 3035), "--radii", "250m")
    assert cells_by_region(result) == {"full 250m": 1, "hollow 250m": 0}
    assert any("hollow" in warning for warning in result["warnings"]), result["warnings"]


def test_n7_a_warning_names_a_region_that_is_mostly_off_the_map_among_many(census_of, tmp_path):
    path = write_tiled_map(tmp_path / "map.tif", np.ones((100, 100), np.uint8), LAEA, 3035)
    for before in (999, 1000):  # The first is the control.
        regions = {f"in{i}": rectangle(4e6 + 10 * i, 2995000, 4005000 + 10 * i, 2999999) for i in range(before)}
        regions["overhang"] = rectangle(3991000, 2950000, 4001000, 2960000)
        file = write_features(tmp_path / f"{before}.geojson", regions, 3035)
        warnings = census_of(path, "--regions", file, "--metrics", "ta")["warnings"]
        assert any("overhang" in warning for warning in warnings), f"after {before} regions: {warnings}"


def test_n8_of_two_equally_near_neighbours_on_oblong_cells_enn_id_is_the_lower(census_of, tmp_path):
    """Both are 50 m from the patch in row 1, column 5: one by 40 m and 30 m, and one along the row."""
    cells = np.zeros((5, 12), np.uint8)
    cells[1, 5] = cells[0, 9] = cells[1, 0] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (4e6, 10, 0, 3e6, 0, -30), 3035, nodata=0)
    census_of(path, "--patches", tmp_path / "patches.csv", "--patch-metrics", "enn")
    patches = rows_of(tmp_path / "patches.csv")
    assert float(patches[1, 5]["enn"]) == pytest.approx(50)
    assert patches[1, 5]["enn_id"] == patches[0, 9]["id"]


def test_a15_a_stride_makes_a_map_of_a_trillion_cells_small_enough(invoke):
    os.mkdir("tiles")
    for name, at in (("a", 0), ("b", 999_000)):
        write_bytes_map(f"tiles/{name}.tif", noise(1000, 1000), (at, 1, 0, -at, 0, -1), "EPSG:3035", nodata=0)
    job = ("focal", "tiles", "out.tif", "--metric", "shdi", "--side", 51, "--stride", 1000, "--overwrite")
    invoke(*job, "--window", "0,0,700000,700000", check=True)
    done = invoke(*job)
    assert done.returncode == 0, done.stderr
    assert gdal.Open("out.tif").ReadAsArray().shape == (1000, 1000)
