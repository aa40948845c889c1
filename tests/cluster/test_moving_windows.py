"""Moving windows and morphology on a cluster give what they give on one machine."""

import numpy as np
import pytest
from api_checks import census, problem
from label_oracle import assert_is_cloud_optimised, read_cells
from osgeo import gdal

DEEP = ("--set", "grain_side=100", "--set", "fan_in=3", "--set", "pools=4")

JOBS = [
    ("density", "--forest", "10,20", "--side", 27),
    ("density", "--forest", 10, "--side", 301, "--measure", "fac", "--window", "13,101,900,333"),
    ("focal", "--metric", "ed", "--side", 51),
    ("focal", "--metric", "iji", "--class", 10, "--radius", "50km", "--window", "0,101,900,333"),
    ("focal", "--metric", "mesh", "--side", 21, "--stride", 4),
    ("density", "--forest", 10, "--side", 9, "--grid", 450),
    ("density", "--forest", "10,11", "--side", 9, "--regions", "regions.csv"),
    ("morphology", "--forest", "10,20,30,40"),
    ("morphology", "--forest", "10,30,80", "--edge-width", 3, "--connectivity", 4, "--window", "13,101,900,333"),
]

REGIONS = """name,WKT
a,"POLYGON ((100 30,175 35,120 60,100 30))"
b,"POLYGON ((130 40,132 40,131 42,130 40))"
"""


@pytest.fixture(scope="module", params=[DEEP, ()], ids=["deep", "packs"])
def cluster(new_module_cluster, request):
    return new_module_cluster(*request.param, workers=3)


@pytest.fixture(scope="module")
def globe(cluster, tmp_path_factory):
    flat, path = (tmp_path_factory.mktemp("map") / name for name in ("flat.tif", "globe.tif"))
    cluster.run("synth", flat, "--size", "4320x500", "--preset", "continent")
    gdal.Translate(str(path), str(flat), outputSRS="EPSG:4326", outputBounds=(-180, 70, 180, 20))
    cluster.run("import", path, "--name", "globe")
    return path


@pytest.mark.parametrize("job", JOBS, ids=lambda job: "-".join(map(str, job)))
def test_the_map_and_the_result_are_those_of_one_machine(cluster, globe, tmp_path, job):
    (tmp_path / "regions.csv").write_text(REGIONS)
    job = [tmp_path / word if word == "regions.csv" else word for word in job]
    kind, *words = (*job, "--reclass", "110=nodata")
    local = census(cluster, kind, globe, tmp_path / "local.tif", *words)
    kept = cluster.run("submit", "globe", "--kind", kind, *words, f"--keep-{kind}").stdout.strip()
    cluster.run("download", kept, kind, tmp_path / "cluster.tif", "--wait")
    assert census(cluster, "result", kept) == local
    assert census(cluster, "submit", "globe", "--kind", kind, *words, "--wait") == local
    here, there = (read_cells(tmp_path / name) for name in ("local.tif", "cluster.tif"))
    assert np.array_equal(here, there, equal_nan=True)
    assert (tmp_path / "cluster.qml").read_text() == (tmp_path / "local.qml").read_text()
    for name in ("local.tif", "cluster.tif"):
        assert_is_cloud_optimised(tmp_path / name)


@pytest.mark.parametrize("more, advice", [({"side": 4}, "choose 3 or 5"), ({"radii": ["1km"]}, "needs points")])
def test_refusals(cluster, globe, more, advice):
    request = {"raster": "globe", "kind": "density", "forest": [10], "side": 3, **more}
    assert advice in problem(cluster.request("POST", "/v1/jobs", json=request), 400)
