"""Identical queries at the same time are computed once, also if they take longer than their price says."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import eventually

from .test_abandoned_work import PROXIMITY, post_patiently, seconds_used


@pytest.mark.quiet
def test_h303_a_query_joins_an_identical_one_that_has_outrun_its_price(new_cluster):
    cluster = new_cluster("--control-nodes", 1, "--set", "worker_cores=2", workers=1)
    assert cluster.wait(cluster.submit_synth("land", (1000, 1000), "checkerboard"))["state"] == "done"
    body, worker = PROXIMITY | {"radius": 60, "window": [0, 0, 200, 200]}, cluster.pids("worker-0")[0]
    before = seconds_used(worker)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(post_patiently, cluster, "/v1/query", body)
        eventually(lambda: seconds_used(worker) > before + 1.8)
        answers = [post_patiently(cluster, "/v1/query", body).json(), first.result().json()]
    assert answers[0]["classes"] == answers[1]["classes"]
    assert sum(answer["run"]["reused_layers"] for answer in answers) == 1
