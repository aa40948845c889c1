"""Room that a user has made counts on every node."""

import time

import pytest
from local_cluster import eventually

from ..operator_steps import CONTROL, A, B

SMALL = {"raster": "land", "window": [0, 0, 40, 40]}


@pytest.mark.parametrize("node_dies", [pytest.param(False, marks=pytest.mark.control), True])
def test_p2_a_purged_result_fails_no_job_on_another_node(new_cluster, node_dies):
    cluster = new_cluster("--set", "max_result_bytes_per_user=2000000", "--set", "collect_every_seconds=15")
    cluster.wait(cluster.submit_synth("land", size=(8192, 8192)))
    large = cluster.wait(cluster.submit({"raster": "land", "patches": True, "labels": "id"}))["id"]
    for node in CONTROL:
        eventually(lambda: time.sleep(1) or cluster.request("POST", "/v1/jobs", node, json=SMALL).status_code == 409)
    assert cluster.request("DELETE", f"/v1/trash/{large}").status_code == 204

    workers = cluster.names("worker")
    cluster.freeze(*workers)
    job = cluster.submit(SMALL)
    if node_dies:
        cluster.kill(A)
    cluster.thaw(*workers)
    assert cluster.wait(job, B).get("reason") is None
