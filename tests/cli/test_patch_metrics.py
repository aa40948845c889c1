"""Patch metrics, against another program and against PROJ. test_real_maps.py has FRAGSTATS's tables."""

from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from program import disagreements, metrics_of, read_csv
from pyproj import Geod
from sample_maps import land, save

# What landschaft 1.52 gives with convention="fragstats": for class 23, and for the landscape.
SECOND_OPINION = {
    "enn_mn": (948.971909474, None),
    "enn_md": (570.08771255, None),
    "prox_mn": (238.545759336, 1063.62795367),
    "prox_ra": (5950.76470588, 139210.842876),
    "simi_am": (12332.0309224, 36882.4422271),
    "simi_sd": (8031.26942012, 67689.7621489),
    "econ_mn": (77.834166608, 81.0571179346),
    "econ_am": (71.9958247856, 79.3616979974),
    "connect": (0.588438906196, 0.625508346566),
    "contig_mn": (0.915363523467, 0.916162193578),
}


def test_a_real_map_matches_landschaft(cli, samples):
    weights = "--contrast", "2:12=0.3,23:24=0", "--similarity", "23:24=0.8,12:18=0.25"
    job = "--radius", "500m", *weights, "--metrics", ",".join(SECOND_OPINION)
    result = cli.census(samples / "clc.tif", *job)
    expected = {
        (code, name): value
        for name, values in SECOND_OPINION.items()
        for code, value in zip((23, None), values)
        if value is not None
    }
    assert disagreements(metrics_of(result), expected, rel=1e-9) == {}
    assert result["warnings"] == [
        "The statistics of enn leave out 5 of the patches, which have none because each is the "
        "only patch of its class."
    ]


@pytest.mark.parametrize("top, step", [(60, 1e-4), (-70, 0.01), (10, 0.2)])
def test_distances_in_degrees_are_geodesics(cli, top, step):
    cells = np.zeros((100, 120), np.uint8)
    rows, cols = np.unravel_index(np.arange(12) * 997 % cells.size, cells.shape)
    cells[rows, cols] = 1
    cells[90, 10:110] = 2
    path = save("map.tif", cells, 0, (step, step), 4326, (6, top))
    cli("run", path, "--tile", 16, "--patches", "p.csv", "--patch-metrics", "enn,gyrate")
    *dots, line = sorted(read_csv("p.csv"), key=lambda p: (p["class"], int(p["id"])))

    def metres(row, col, other_rows, other_cols):
        ends = np.broadcast_arrays(col, -row, other_cols, -np.asarray(other_rows))
        lon, lat, other_lon, other_lat = (step * end for end in ends)
        north = top - step / 2
        return Geod(ellps="WGS84").inv(lon, north + lat, other_lon, north + other_lat)[2]

    for dot, row, col in zip(dots, rows, cols, strict=True):
        distances = metres(row, col, rows, cols)
        nearest = np.argsort(distances)[1]
        assert float(dot["enn"]) == pytest.approx(distances[nearest], rel=1e-5)
        assert dot["enn_id"] == dots[nearest]["id"]
    assert (line["enn"], line["enn_id"]) == ("", "")
    expected = metres(90, 59.5, 90, np.arange(10, 110)).mean()
    assert float(line["gyrate"]) == pytest.approx(expected, rel=1e-5)


def test_a_painted_metric_is_that_of_the_table(cli):
    path = save("map.tif", land(700, 1300), nodata=20)
    cli("run", path, "--labels", "ids.tif", "--patches", "p.csv", "--patch-metrics", "enn")
    cli("run", path, "--labels", "enn.tif", "--label-with", "enn")
    by_id = {0: np.nan} | {int(p["id"]): float(p["enn"] or "nan") for p in read_csv("p.csv")}
    ids, painted = (gdal.Open(name).ReadAsArray() for name in ("ids.tif", "enn.tif"))
    np.testing.assert_array_equal(painted, np.vectorize(by_id.get)(ids))


def test_what_cannot_be_measured_is_refused_with_a_way_out(cli):
    path = save("map.tif", land(50, 50), cell=(10, 10))
    assert "needs --radius" in cli.refusal("run", path, "--metrics", "prox_mn")
    assert "--patches" in cli.refusal("run", path, "--patch-metrics", "enn")
    assert "at most 3000m" in cli.refusal("run", path, "--metrics", "prox", "--radius", "4km")
    assert cli.census(path, "--metrics", "prox", "--radius", "3000m")["warnings"] == []
    warnings = cli.census(path, "--metrics", "measures")["warnings"]
    assert "There is no connect, because it needs --radius." in warnings


def write_points(points):
    rows = [f"{name},POINT ({x} {y})" for name, (x, y) in points.items()]
    Path("points.csv").write_text("\n".join(["name,WKT", *rows]) + "\n")
    return "points.csv"


def test_a_buffer_holds_the_cells_within_its_true_radius(cli):
    step, top = 0.001, 65
    path = save("map.tif", np.ones((300, 400), np.uint8), None, (step, step), 4326, (6, top))
    points = {"mid": (6.2003, 64.8501), "edge": (6.001, 64.9), "away": (100, 0)}
    job = path, "--points", write_points(points), "--radii", "500m,7km", "--metrics", "np"
    result = cli.census(*job)
    lon, lat = np.meshgrid(6 + step * (np.arange(400) + 0.5), top - step * (np.arange(300) + 0.5))
    expected = {}
    for name, at in points.items():
        metres = Geod(ellps="WGS84").inv(lon, lat, *(np.full_like(lon, v) for v in at))[2]
        expected |= {f"{name} 500m": (metres <= 500).sum(), f"{name} 7km": (metres <= 7000).sum()}
    assert {r["region"]: r["landscape"]["cells"] for r in result["regions"]} == expected
    assert ["'away 500m'" in result["warnings"][0], "'edge 7km'" in result["warnings"][1]] == [1, 1]
    assert cli.census(*job, verb="verify") == result
    assert "--radii" in cli.refusal("run", path, "--points", "points.csv")
    assert "--points" in cli.refusal("run", path, "--radii", "1km")


def test_mesh_size_across_borders_counts_whole_patches(cli):
    cells = np.array([[1, 1, 1, 1], [2, 2, 1, 2]], np.uint8)
    path = save("map.tif", cells, cell=(100, 100))
    west, east = cli.census(path, "--grid", 2, "--metrics", "mesh,mesh_cbc")["regions"]
    assert west["classes"][0]["metrics"] == {"mesh": 2 * 2 / 4, "mesh_cbc": 2 * 5 / 4}
    assert east["landscape"]["metrics"] == {"mesh": (3 * 3 + 1) / 4, "mesh_cbc": (3 * 5 + 1) / 4}
    # A square of one cell: its own class, the absent class, and the landscape.
    table = cli("run", path, "--grid", 1, "--metrics", "mesh_cbc", "--format", "csv")
    assert [float(row.split(",")[-2]) for row in table.splitlines() if "r0c2" in row] == [5, 0, 5]


def test_a_buffer_round_a_pole_is_not_off_a_world_map_and_may_reach_the_antipodes(cli):
    path = save("map.tif", np.ones((90, 180), np.uint8), None, (2, 2), 4326, (-180, 90))
    points = write_points({"pole": (10, 89), "equator": (1, 1)})
    result = cli.census(path, "--points", points, "--radii", "1000km,20100km", "--metrics", "np")
    assert [each["landscape"]["cells"] for each in result["regions"][1::2]] == [90 * 180] * 2
    assert result["warnings"] == []


def test_a_patch_that_covers_the_earth_has_no_fractal_dimension(cli):
    path = save("map.tif", np.ones((90, 180), np.uint8), None, (2, 2), 4326, (-180, 90))
    result = cli.census(path, "--metrics", "frac_mn,frac_md", "--patches", "patches.csv", "--patch-metrics", "frac")
    assert result["landscape"]["metrics"] == {"frac_mn": None, "frac_md": None}
    assert read_csv("patches.csv")[0]["frac"] == ""
