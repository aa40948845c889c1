"""Reads that never return, as on a network mount with one dead server. A pipe stands in for the file."""

import contextlib
import os

from api_checks import accepted, new_user, stored_files
from local_cluster import eventually, is_alive

NO_CACHES = ("--control-nodes", 1, "--set", "cache_bytes=0")


@contextlib.contextmanager
def hanging(file):
    """Whoever opens it meanwhile waits for good."""
    kept = file.rename(file.with_name("kept"))
    os.mkfifo(file)
    yield
    kept.rename(file)


def test_a_job_outlives_a_hung_read_on_the_only_control_node(new_cluster):
    cluster = new_cluster(*NO_CACHES, workers=1)
    cluster.run("synth", "--name", "land", "--size", "2000x2000")
    (manifest,) = [file for file in stored_files(cluster, "maps") if file.name == "manifest"]
    with hanging(manifest):
        job = cluster.submit({"raster": "land"})
        eventually(lambda: "hang" in cluster.request("GET", f"/v1/jobs/{job}").json().get("waiting_for", ""))
    assert cluster.wait(job)["state"] == "done"


def test_a_worker_that_has_lost_too_many_threads_starts_anew_without_exiting(new_cluster):
    cluster = new_cluster(*NO_CACHES, "--set", "fan_in=4", "--set", "grain_side=256", "--set", "pools=4", workers=1)
    cluster.run("synth", "--name", "land", "--size", "4096x4096")
    (manifest,) = [file for file in stored_files(cluster, "maps") if file.name == "manifest"]
    asked = {"raster": "land", "tile": 64}
    assert cluster.wait(cluster.submit(asked))["state"] == "done"
    cluster.kill("worker-0")  # So that it alone reads the manifest again.
    cluster.start("worker-0")
    (pid,) = cluster.pids("worker-0")

    with hanging(manifest):
        users = [new_user(cluster, f"user-{number}") for number in range(3)]
        jobs = [accepted(cluster.request("POST", "/v1/jobs", json=asked, headers=user)) for user in users * 2]
        eventually(lambda: "of this node's threads hang" in cluster.log("worker-0"))
        eventually(lambda: "starts anew" in cluster.log("worker-0"), seconds=120)
    for job in jobs:
        assert cluster.wait(job)["state"] == "done"
    assert cluster.pids("worker-0") == [pid] and is_alive(pid)
