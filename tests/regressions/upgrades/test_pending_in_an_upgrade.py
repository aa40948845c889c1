"""Jobs that an earlier release accepted, and that this one runs."""

import base64
import json

import pytest
from cluster.test_full_ledger import call_etcd
from local_cluster import eventually
from test_upgrade import restart_on

from ..earlier_imports import WITH_48, expected_of
from .test_across_releases import X0, Y0, Releases, ask, land, tif


@pytest.mark.parametrize("name_of_5", [pytest.param("Water", marks=pytest.mark.control), "No data"])
def test_o301_a_job_that_was_pending_gives_the_numbers_of_a_fresh_one(new_cluster, program_of_0_4_0, tmp_path, name_of_5):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    cluster.run("import", tif(tmp_path / "land.tif", land(1)), "--name", "land")
    assert ask(cluster, "PUT", "/v1/maps/land/legend", json={"legend": {"1": "Forest", "5": name_of_5}}).ok
    request = {"raster": "land", "kind": "density", "forest": [1], "side": 11}
    cluster.kill("worker-0")
    pending = cluster.submit(request)
    releases.upgrade()

    def landscape_of(job):
        assert cluster.wait(job)["state"] == "done"
        return ask(cluster, "GET", f"/v1/jobs/{job}/result").json()["landscape"]

    expected = landscape_of(cluster.submit(request))
    assert landscape_of(pending) == expected


def planting(code):
    ring = [[X0, Y0], [X0, Y0 - 200], [X0 + 200, Y0 - 200], [X0, Y0]]
    feature = {"type": "Feature", "properties": {"class": code}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    return {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}}, "features": [feature]}


PENDING = [
    ({"raster": "saved"}, None),
    ({"raster": ["plain", "saved", "moved"]}, None),
    ({"raster": ["saved", "saved"], "kind": "change"}, None),
    ({"raster": "plain", "mask": "saved:1,2", "edits": planting(2)}, None),
    ({"raster": "saved", "regions": "map:plain"}, None),
    ({"raster": "plain", "mask": "corine"}, None),
    ({"raster": "plain", "regions": "map:corine"}, None),
    ({"raster": "saved", "kind": "morphology", "forest": [1]}, None),
    ({"raster": "plain", "mask": "saved"}, None),
    ({"raster": "plain", "regions": "map:saved"}, None),
]


def test_o301_only_the_jobs_that_are_now_judged_otherwise_fail(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster, file = releases.cluster, tif(tmp_path / "land.tif", land(1))
    for words in "plain", "saved", "corine", "joined --reclass 2..=1":
        cluster.run("import", file, "--name", *words.split())
    cluster.run("import", tif(tmp_path / "moved.tif", land(1), col=7), "--name", "moved")
    assert ask(cluster, "PUT", "/v1/maps/saved/legend", json={"legend": {"1": "Forest", "5": "No data"}}).ok
    assert ask(cluster, "PUT", "/v1/maps/corine/legend", json={"legend": "corine"}).ok  # It holds none of its no-data.
    cluster.kill("worker-0")
    jobs = [cluster.submit(request) for request, _ in PENDING]
    releases.upgrade()

    def result_of(job):
        assert (ended := cluster.wait(job))["state"] == "done", ended
        return ask(cluster, "GET", f"/v1/jobs/{job}/result").json() | {"run": None}

    for job, (request, reason) in zip(jobs, PENDING, strict=True):
        if reason:
            assert reason in cluster.wait(job).get("reason", ""), request
        else:
            assert result_of(job) == result_of(cluster.submit(request))


@pytest.fixture
def upgraded(new_cluster, imports_of_0_3_0):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    restart_on(cluster, imports_of_0_3_0, expected_of(imports_of_0_3_0)["token"])
    return cluster, WITH_48


def test_o309_a_plain_job_on_such_a_map_is_refused_before_it_is_accepted(upgraded):
    assert ask(upgraded[0], "POST", "/v1/jobs", json={"raster": "old"}).status_code == 400
    cluster = upgraded[0]
    eventually(lambda: b'"has_judged_codes":true' in base64.b64decode(call_etcd(cluster, "range", key=b"live/maps/old").json()["kvs"][0]["value"]))
    assert cluster.wait(cluster.submit({"raster": "sound"}))["state"] == "done"
    assert "kept 48 as a class" in ask(cluster, "POST", "/v1/jobs", json={"raster": "old"}).text


def test_o304_a_cluster_asks_too_and_a_saved_legend_answers(upgraded):
    cluster, cells = upgraded

    def counted(**request):
        result = ask(cluster, "POST", "/v1/query", json=request).json()
        assert "detail" not in result, json.dumps(result)
        return sum(each["cells"] for each in result.get("layers", [result])[0]["classes"])

    assert "kept 48 as a class" in cluster.run("submit", "old", "--wait", check=False).stderr
    assert "kept 48 as a class" in ask(cluster, "POST", "/v1/query", json={"raster": "old"}).text
    for request in {"raster": ["sound", "old"]}, {"raster": "sound", "mask": "old"}:
        refused = ask(cluster, "POST", "/v1/jobs", json=request)
        assert refused.status_code == 400 and "kept 48 as a class" in refused.text
    land_cells = (cells != 48).sum()
    assert counted(raster="sound") == counted(raster="old", reclass={"48": 48}) == cells.size
    assert counted(raster="old", reclass={"48": None}) == counted(raster="old", legend="corine") == land_cells
    assert counted(raster="sound", mask="old:1..4") == land_cells
    assert ask(cluster, "PUT", "/v1/maps/old/legend", json={"legend": "corine"}).ok
    assert counted(raster="old") == counted(raster=["old", "sound"]) == land_cells


@pytest.mark.parametrize("name", [pytest.param("sound", marks=pytest.mark.control), "old"])
def test_h326_the_no_data_of_an_earlier_import_is_no_zone(upgraded, tmp_path, name):
    cluster, cells = upgraded
    cluster.run("import", tif(tmp_path / "zones.tif", cells if name == "old" else land(1)), "--name", "new", "--legend", "corine")
    cluster.run("import", tif(tmp_path / "land.tif", land(2)), "--name", "land")
    old, new = (ask(cluster, "POST", "/v1/query", json={"raster": "land", "regions": f"map:{each}"}) for each in (name, "new"))
    if old.status_code != 400 or "48" not in old.text:
        assert [each["region"] for each in old.json()["regions"]] == [each["region"] for each in new.json()["regions"]]


def test_regions_that_went_the_long_way_serve_no_later_job(upgraded, imports_of_0_3_0):
    cluster, digests = upgraded[0], expected_of(imports_of_0_3_0)["isles"]
    assert {job: ask(cluster, "GET", f"/v1/jobs/{job}/result").json()["regions"][0]["digest"] for job in digests} == digests
    sound, long = (ask(cluster, "POST", "/v1/jobs", json={"raster": "world", "regions": f"job:{job}"}) for job in digests)
    assert sound.ok and long.status_code == 400 and "over 180 degrees" in long.text
