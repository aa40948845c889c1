"""Core areas, against the oracle and against other programs' tables."""

from math import sqrt

import numpy as np
import pytest
from oracle import Oracle
from osgeo import ogr
from program import disagreements, metrics_of, read_csv
from sample_maps import land, save

CORE_METRICS = ("tca", "cpland", "ndca", "dcad", "core", "cai", "ncore", "dcore")


def core_metrics_in(path):
    return {
        (int(row["class"]) if row["level"] == "class" else None, row["metric"]): float(row["value"])
        for row in read_csv(path)
        if row["metric"].split("_")[0] in CORE_METRICS and row["value"] not in ("", "NA", "nan")
    }


@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("depth", [1, 3, 100])
def test_every_core_metric_follows_its_definition(cli, connectivity, depth):
    cells = land(150, 210)
    job = save("map.tif", cells, 20, (10, 25)), "--connectivity", connectivity, "--medians"
    result = cli.census(*job, "--edge-depth", depth, "--tile", 13)
    oracle = Oracle(cells, cells != 20, connectivity, (10, 25), edge_depth=depth)
    assert metrics_of(result).keys() == oracle.metrics().keys()
    assert disagreements(metrics_of(result), oracle.metrics(), rel=1e-8, abs=1e-9) == {}
    assert result["digest"] == oracle.digest
    assert cli.census(*job, "--edge-depth", depth, verb="verify") == result


def test_a_window_wears_cores_away_and_a_reclass_joins_them(cli):
    cells = land(150, 210)
    job = "--window", "70,33,101,90", "--reclass", "7=0", "--edge-depth", 2, "--medians"
    found = metrics_of(cli.census(save("map.tif", cells), *job))
    window = np.where(cells == 7, 0, cells)[33:123, 70:171]
    expected = Oracle(window, window >= 0, edge_depth=2).metrics()
    assert disagreements(found, expected, rel=1e-8, abs=1e-9) == {}


def test_cores_come_only_when_asked_for(cli):
    path = save("map.tif", land(60, 60))
    assert "tca" not in cli.census(path, "--metrics", "all")["landscape"]["metrics"]
    named = cli.census(path, "--metrics", "tca")["landscape"]["metrics"]
    assert named == {"tca": cli.census(path, "--edge-depth", 1)["landscape"]["metrics"]["tca"]}
    assert "total core area" in cli("run", path, "--edge-depth", 2)
    for depth in (0, 101):
        assert "--edge-depth" in cli.refusal("run", path, "--edge-depth", depth)


def test_tables_and_the_largest_patches_show_cores(cli):
    cells = land(150, 210)
    job = save("map.tif", cells), "--edge-depth", 1, "--tile", 16
    oracle = Oracle(cells, cells >= 0, edge_depth=1)
    expected = {
        (int(patch["row"]), int(patch["col"])): (pytest.approx(m2 / 1e4), count)
        for patch, m2, count in zip(oracle.patches, oracle.patch_core_m2, oracle.patch_cores)
    }

    def cores_of(rows):
        return {(int(p["row"]), int(p["col"])): (float(p["core_ha"]), int(p["cores"])) for p in rows}

    largest = cores_of(cli.census(*job, "--patches", "all.csv")["landscape"]["largest_patches"])
    assert largest == {place: expected[place] for place in largest}
    assert cores_of(read_csv("all.csv")) == expected
    cli("run", *job, "--patches", "all.gpkg")
    points = ogr.Open("all.gpkg")
    assert cores_of(points.GetLayer()) == expected


@pytest.mark.parametrize("connectivity", [4, 8])
@pytest.mark.parametrize("name", ["augusta_nlcd", "landscape"])
def test_cores_match_landscapemetrics(cli, real_data, name, connectivity):
    job = real_data / f"{name}.tif", "--connectivity", connectivity, "--edge-depth", 1, "--tile", 50
    job += ("--map-units",) * (name == "landscape")  # It has no CRS, and its coordinates could be degrees.
    found = metrics_of(cli.census(*job, "--patches", "patches.csv"))
    # Its dcore is our ncore, and its deviations divide by one less than the count.
    expected = {}
    for (code, metric), value in core_metrics_in(real_data / f"{name}.lsm.{connectivity}.csv").items():
        count = found[code, "np"]
        scale = sqrt((count - 1) / count) if metric.endswith(("_sd", "_cv")) else 1
        expected[code, metric.replace("dcore", "ncore")] = value * scale
    assert len(expected) > 50
    assert disagreements(found, expected, rel=1e-9) == {}

    def patches(path, *fields):
        return sorted([round(float(row[field]), 6) for field in fields] for row in read_csv(path))

    theirs = real_data / f"{name}.lsm.{connectivity}.patch.csv"
    assert patches("patches.csv", "class", "area_ha", "perimeter_m", "core_ha", "cores") == patches(
        theirs, "class", "area", "perim", "core", "ncore"
    )


def test_disjunct_core_areas_match_pylandstats(cli, real_data):
    expected = core_metrics_in(real_data / "augusta_nlcd.pylandstats.8.csv")
    del expected[None, "dcore_am"]  # There, it is not the area-weighted mean.
    found = metrics_of(cli.census(real_data / "augusta_nlcd.tif", "--edge-depth", 1, "--medians"))
    assert len(expected) > 250
    assert disagreements(found, expected, rel=1e-9) == {}
