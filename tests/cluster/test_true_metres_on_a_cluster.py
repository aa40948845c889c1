"""A cluster measures a projected map as `run` does, whichever version imported it."""

import json
import os
import tarfile
from ctypes.util import find_library

import pytest
from api_checks import census
from program import Program, read_csv
from sample_maps import land
from support.commands import ROOT
from true_sizes import MODIS, Placed

CELLS = land(40, 50, codes=(1, 2, 3)).repeat(3, 0).repeat(3, 1)
MAPS = {"mercator": ("EPSG:3857", 25, 62, 100), "ease": ("EPSG:6933", 25, 62, 100), "modis": (MODIS, 125, 45, 463.3127),
        "world": (MODIS, 0, 0, 100_000), "utm": ("EPSG:32632", 22, 0, 30)}


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster("--control-nodes", 1, "--set", "grain_side=32", "--set", "fan_in=3")


@pytest.fixture(autouse=True)
def in_a_folder_with_earlier_imports(tmp_path, monkeypatch):
    """Version 0.3.0 imported each of MAPS into a folder of its name, and also a map in kilometres."""
    monkeypatch.chdir(tmp_path)
    with tarfile.open(ROOT / "tests/data/projections-of-0.3.0.tar.xz") as archive:
        archive.extractall()
    point = {"type": "Feature", "properties": {"name": "A"}, "geometry": {"type": "Point", "coordinates": [25, 62]}}
    (tmp_path / "plot.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": [point]}))


def imported(cluster, name):
    cluster.run("import", Placed(CELLS, *MAPS[name]).path, "--name", name, "--overwrite")
    return name


@pytest.mark.parametrize("name, job", [
    ("mercator", "--edge-depth 230m"), ("mercator", "--edge-depth 330m --map-units"), ("mercator", "--map-units"),
    ("ease", "--edge-depth 400m --points plot.geojson --radii 2km"), ("ease", "--points plot.geojson --radii 2km --map-units"),
    ("modis", "--medians"), ("modis", "--map-units --metrics te,enn"), ("world", "--window 70,55,10,10 --metrics te"), ("utm", "--edge-depth 100m"),
])
def test_every_import_gives_what_the_file_does(cluster, name, job):
    found = census(cluster, "submit", imported(cluster, name), "--wait", *job.split())
    assert found == census(cluster, "verify", "map.tif", *job.split()) == census(cluster, "run", name, *job.split())


@pytest.mark.parametrize("job", ["--metrics te", "--edge-depth 1km", "--points plot.geojson --radii 2km", "--window 0,0,9,9 --metrics te"])
def test_a_distorted_length_is_refused(cluster, job):
    for start in ("submit", imported(cluster, "modis"), "--wait"), ("run", "modis"):
        done = cluster.run(*start, *job.split(), check=False)
        assert done.returncode != 0 and "distorts lengths" in done.stderr and "--map-units" in done.stderr


def test_workers_leave_distorted_columns_empty(cluster):
    job = cluster.run("submit", imported(cluster, "modis"), "--keep-patches").stdout.strip()
    cluster.run("patches", job, "patches.csv", "--wait")
    assert {(row["area_ha"] != "", row["perimeter_m"]) for row in read_csv("patches.csv")} == {(True, "")}


def test_the_buffers_of_an_earlier_job_are_measured_as_this_job_measures(cluster):
    points = "--points", "plot.geojson", "--radii", "2km"
    earlier = cluster.run("submit", imported(cluster, "mercator"), *points, "--map-units").stdout.strip()
    assert cluster.wait(earlier)["state"] == "done"
    job = cluster.submit({"raster": "mercator", "regions": f"job:{earlier}"})
    assert cluster.wait(job)["state"] == "done"
    found = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    assert found["regions"] == census(cluster, "run", "map.tif", *points)["regions"]


def test_an_earlier_import_in_kilometres_has_no_sizes(cluster):
    result = census(cluster, "run", "kilometres")
    assert result["landscape"]["metrics"]["ta"] is None and "kilometres" in result["warnings"][0]


def test_without_gdal_an_earlier_import_that_may_be_distorted_has_only_map_units(patchcensus_path, tmp_path):
    (tmp_path / find_library("gdal")).touch()
    lacking = {"env": os.environ | {"LD_LIBRARY_PATH": str(tmp_path)}}
    cli = Program(patchcensus_path)
    refusal = cli.attempt("run", "modis", **lacking)
    assert refusal.returncode != 0 and "needs GDAL" in refusal.stderr and "--map-units" in refusal.stderr
    assert cli.census("modis", "--map-units", **lacking)["classes"] == cli.census("modis", "--map-units")["classes"]
    assert cli.census("mercator", **lacking) == cli.census("mercator")
