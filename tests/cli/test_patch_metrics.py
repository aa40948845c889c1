"""Patch metrics, against another program and against PROJ. test_real_maps.py has FRAGSTATS's tables."""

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
