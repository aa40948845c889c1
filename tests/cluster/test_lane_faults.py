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


def test_jobs_that_run_while_all_workers_connect_again_are_right(new_cluster):
    cluster = new_cluster("--set", "grain_side=256", "--set", "fan_in=4", workers=6)
    cluster.run("synth", "--name", "land", "--size", "2048x1024", "--preset", "dense")

    def digest_of(job):
        assert cluster.wait(job)["state"] == "done"
        return cluster.request("GET", f"/v1/jobs/{job}/result").json()["digest"]

    expected = digest_of(cluster.submit({"raster": "land"}))
    jobs = [cluster.submit({"raster": "land", "tile": 2, "no_reuse": True}, via=node) for node in 2 * cluster.names("control")]
    servers = [pid for pid in cluster.pids(*cluster.names("control")) if Path(f"/proc/{pid}/comm").read_text() == "nats-server\n"]
    for server in servers:
        os.kill(server, signal.SIGSTOP)
    try:
        eventually(lambda: all(cluster.log(name).count("its server fell silent") >= 3 for name in cluster.names("worker")))
    finally:
        for server in servers:
            os.kill(server, signal.SIGCONT)
    assert {digest_of(job) for job in jobs} == {expected}
