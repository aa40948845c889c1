"""A control node that cannot finish its jobs loses them to the others, whatever else it is asked meanwhile."""

import json
import time
from pathlib import Path

import pytest

from ..operator_steps import A, B, within
from ..small_maps import write_map

SMALL = {"raster": "land", "window": [0, 0, 40, 40]}
TRAFFIC = [pytest.param(False, marks=pytest.mark.control, id="quiet"), pytest.param(True, id="five-jobs-a-second")]


def cluster_where_a_has_its_own_key(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--set", "cache_bytes=0")
    cluster.wait(cluster.submit_synth("land", size=(2048, 2048)))
    cluster.kill(A)
    config = json.loads(cluster.config_file(A).read_text())
    config["store"]["access_key"] = A
    cluster.config_file(A).write_text(json.dumps(config))
    cluster.start(A)
    assert cluster.wait(cluster.submit(SMALL))["state"] == "done"
    return cluster


def assert_ends_elsewhere(cluster, job, has_traffic):
    def status():
        return cluster.request("GET", f"/v1/jobs/{job}", B).json()

    def has_ended():
        time.sleep(0.15)
        if has_traffic:
            cluster.request("POST", "/v1/jobs", A, json=SMALL)
        return status().get("state") in ("done", "failed")

    within(60, has_ended)
    assert status()["state"] == "done", status()


@pytest.mark.parametrize("has_traffic", TRAFFIC)
def test_p1_a_node_that_cannot_write_results_loses_its_jobs(new_cluster, bucket, has_traffic):
    cluster = cluster_where_a_has_its_own_key(new_cluster, bucket)
    bucket.fault = lambda method, name, key: key == A and method == "PUT" and name.startswith("results/") and (503, "SlowDown")
    assert_ends_elsewhere(cluster, cluster.submit({"raster": "land"}), has_traffic)


@pytest.mark.parametrize("via", [pytest.param(B, marks=pytest.mark.control), A])
def test_p4_an_import_ends_though_one_control_node_cannot_reach_the_source(new_cluster, site, monkeypatch, via):
    site.url = site.url.replace("127.0.0.1", "[::ffff:127.0.0.1]")  # Under its usual names, loopback needs no proxy.
    site.files["land.tif"] = Path(write_map("land.tif")).read_bytes()
    cluster = new_cluster("--set", f"import_url_prefixes={json.dumps([site.url + '/'])}", "--set", "job_stall_seconds=40")
    cluster.kill(A)
    with monkeypatch.context() as broken:
        broken.setenv("http_proxy", "http://127.0.0.1:1")
        broken.setenv("no_proxy", "")
        cluster.start(A)
    job = cluster.submit({"name": "land", "url": f"{site.url}/land.tif"}, "/v1/maps", via)
    assert cluster.wait(job, B).get("reason") is None
