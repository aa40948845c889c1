"""Jobs and queries while the connections between workers and control nodes break."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import eventually


def test_a_job_goes_on_after_all_workers_connect_again_at_once(new_cluster):
    cluster = new_cluster("--control-nodes", 1, "--set", "worker_cores=1", workers=60)
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    (server,) = (pid for pid in cluster.pids("control-0") if Path(f"/proc/{pid}/comm").read_text() == "nats-server\n")
    os.kill(server, signal.SIGSTOP)
    try:
        eventually(lambda: all("its server fell silent" in cluster.log(name) for name in cluster.names("worker")))
    finally:
        os.kill(server, signal.SIGCONT)
    eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == 60)
    assert cluster.wait(cluster.submit({"raster": "land"}), seconds=20)["state"] == "done"


def test_a_restarted_control_node_that_is_ready_answers_queries(cluster):
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    for _ in range(3):
        cluster.wait_until_all_vote()
        cluster.kill("control-1")
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(cluster.start, "control-1")
            ready = eventually(lambda: cluster.request("GET", "/readyz", "control-1"))
            answer = cluster.request("POST", "/v1/query", "control-1", json={"raster": "land"})
        starting.result()
        assert ready.json()["workers"] > 0
        assert answer.status_code == 200, answer.text
