"""Longitude/latitude maps and core areas on a cluster, whose tree of tasks is made deep."""

import json

import pytest
from api_checks import census
from osgeo import gdal


@pytest.fixture(scope="module", params=[100, 0], ids=["from cells", "from folds"])
def cluster(new_module_cluster, request):
    return new_module_cluster("--set", f"grain_side={request.param}", "--set", "fan_in=3", workers=3)


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("map")
    cluster.run("synth", folder / "land.tif", "--size", "4500x300", "--preset", "typical")
    gdal.Translate(str(folder / "degrees.tif"), str(folder / "land.tif"), outputSRS="EPSG:4326",
                   outputBounds=(0, 90, 45, 87))
    cluster.run("import", folder / "degrees.tif", "--name", "land")
    return folder / "degrees.tif"


@pytest.mark.parametrize("words", [
    ["--reclass", "20=10,30=10,80=nodata", "--min-area", 5],
    ["--edge-depth", 2, "--medians", "--connectivity", 4],
    ["--edge-depth", 1, "--patch-classes", 999],
], ids=["true areas", "cores", "an empty table"])
def test_the_cluster_gives_what_the_plain_labeler_gives(cluster, source, tmp_path, words):
    job = cluster.run("submit", "land", *words, "--keep-patches").stdout.strip()
    cluster.run("patches", job, tmp_path / "there.csv", "--wait")
    expected = census(cluster, "verify", source, *words, "--patches", tmp_path / "here.csv")
    assert census(cluster, "result", job) == expected
    assert expected["landscape"]["metrics"]["ta"] > 0
    here, there = ((tmp_path / name).read_text().splitlines() for name in ("here.csv", "there.csv"))
    assert (there[0], sorted(there)) == (here[0], sorted(here))


@pytest.mark.parametrize("words", [[], ["--edge-depth", 3]], ids=["true areas", "cores"])
def test_regions_that_cross_packs_have_them_too(cluster, source, tmp_path, words):
    rings = {
        "a whole pack": [(-1, 91), (42, 91), (42, 86), (-1, 86)],
        "just over a seam": [(30, 89.5), (40.98, 89.5), (40.98, 88), (30, 87.2)],
        "slanted": [(2, 89.9), (44.5, 88.5), (20, 87.1)],
    }
    features = [{"type": "Feature", "properties": {"name": name},
                 "geometry": {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}}
                for name, ring in rings.items()]
    path = tmp_path / "regions.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    job = "--regions", path, "--region-field", "name", "--metrics", "all", *words
    expected = census(cluster, "verify", source, *job)
    assert all(region["landscape"]["metrics"]["ta"] > 0 for region in expected["regions"])
    assert census(cluster, "submit", "land", "--wait", *job) == expected


def test_a_labelled_map_holds_true_areas_beside_cores(cluster, source, tmp_path):
    words = "--edge-depth", 2, "--label-with", "area"
    job = cluster.run("submit", "land", *words, "--keep-labels").stdout.strip()
    cluster.run("labels", job, tmp_path / "there.tif", "--wait")
    cluster.run("verify", source, *words, "--labels", tmp_path / "here.tif")
    here, there = (gdal.Open(str(tmp_path / name)).ReadAsArray() for name in ("here.tif", "there.tif"))
    assert (here == there).all()
