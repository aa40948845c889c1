"""Outlines and links from a cluster are those of one machine, in every format."""

import geopandas
import numpy as np
import pytest
from api_checks import census, problem
from osgeo import gdal
from sample_maps import save

DEEP = ("--set", "grain_side=100", "--set", "fan_in=3", "--set", "pools=4")

JOBS = [
    ("--reclass", "110=nodata", "--min-cells", 3, "--patch-metrics", "shape", "--metrics", "area_md"),
    ("--connectivity", 4, "--patch-classes", "10,80", "--grid", 330),
]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(*DEEP, workers=2)


@pytest.fixture(scope="module")
def globe(cluster, tmp_path_factory):
    flat, path = (tmp_path_factory.mktemp("map") / name for name in ("flat.tif", "globe.tif"))
    cluster.run("synth", flat, "--size", "720x300", "--preset", "dense")
    gdal.Translate(str(path), str(flat), outputSRS="EPSG:4326", outputBounds=(-180, 70, 180, 20))
    cluster.run("import", path, "--name", "globe")
    return path


def rows_of(path):
    if path.suffix == ".csv":
        return sorted(path.read_text().splitlines())
    return sorted(map(str, geopandas.read_file(path).to_wkb(hex=True).values.tolist()))


@pytest.mark.parametrize("job, ending", zip(JOBS, (".csv", ".gpkg")), ids=["whole", "grid"])
def test_the_tables_are_those_of_one_machine(cluster, globe, tmp_path, job, ending):
    job += "--radius", "100km"
    local = {name: tmp_path / f"local-{name}{ending}" for name in ("polygons", "links")}
    result = census(cluster, "run", globe, *job, *(f"--{name}={path}" for name, path in local.items()))
    kept = cluster.run("submit", "globe", *job, "--keep-polygons", "--keep-links").stdout.strip()
    for name, path in local.items():
        cluster.run("download", kept, name, tmp_path / f"{name}{ending}", "--wait")
        assert rows_of(tmp_path / f"{name}{ending}") == rows_of(path) and len(rows_of(path)) > 50
    assert census(cluster, "result", kept) == result


def test_long_outlines_travel_packed(cluster, tmp_path):
    """Each task has thousands of corners of the two largest patches."""
    path = save(str(tmp_path / "noise.tif"), np.random.default_rng(0).integers(1, 3, (300, 400), np.uint8))
    cluster.run("verify", path, "--polygons", tmp_path / "plain.csv")
    cluster.run("import", path, "--name", "noise")
    job = cluster.run("submit", "noise", "--keep-polygons").stdout.strip()
    cluster.run("download", job, "polygons", tmp_path / "cluster.csv", "--wait")
    assert rows_of(tmp_path / "cluster.csv") == rows_of(tmp_path / "plain.csv")


def test_links_without_a_radius_are_refused(cluster, globe):
    assert "--radius" in problem(cluster.request("POST", "/v1/jobs", json={"raster": "globe", "links": True}), 400)
