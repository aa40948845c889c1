"""A control node that cannot finish its jobs loses them to the others, whatever else it is asked meanwhile."""

import json
import time

import pytest

from .operator_steps import A, B, within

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
    bucket.fault = lambda method, name, key: key == A and method == "PUT" and (503, "ServiceUnavailable")
    assert_ends_elsewhere(cluster, cluster.submit({"raster": "land"}), has_traffic)
