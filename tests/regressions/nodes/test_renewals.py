"""A file that hangs must not cost jobs on other maps their work, over and over."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import requests
from api_checks import new_user, stored_files
from local_cluster import eventually

from ..busy_cluster import has_begun, packs_of, rectangles, save_in_tiles, speckles


def test_j2_a_file_that_no_job_reads_does_not_make_a_worker_start_anew(small, tmp_path):
    cluster = small("--set", "shared_cache=")
    cluster.run("synth", "--name", "other", "--size", "2000x2000")
    (pack,) = packs_of(cluster)
    cluster.run("import", save_in_tiles(tmp_path / "land.tif", speckles(30, 2, 1)[:3072]), "--name", "land")
    cluster.kill("worker-0")
    shutil.rmtree(cluster.dir / "nodes" / "worker-0" / "cache", ignore_errors=True)
    pack.unlink()
    os.mkfifo(pack)  # Only the loader opens it.
    cluster.start("worker-0")
    time.sleep(3)

    # Minutes of work in one leaf, which holds over half of the worker's budget.
    job = cluster.submit({"raster": "land", "regions": rectangles(500, 4096, 3072), "metrics": ["enn_mn"]})
    eventually(lambda: has_begun(cluster, job))
    began = time.monotonic()
    while time.monotonic() < began + 70:
        status = cluster.request("GET", f"/v1/jobs/{job}?wait=5").json()
        if status["state"] != "pending":
            break
    assert status["state"] != "failed", status
    assert "starts anew" not in cluster.log("worker-0"), status


def test_w20_a_control_node_that_starts_anew_leaves_no_zombies(small):
    cluster = small()
    cluster.run("synth", "--name", "land", "--size", "64x64")
    users = [new_user(cluster, f"user-{number}") for number in range(4)]
    jobs = [cluster.request("POST", "/v1/jobs", json={"raster": "land"}, headers=user).json()["id"] for user in users]
    for job in jobs:
        cluster.wait(job)
    for result in [file for file in stored_files(cluster, "results") if file.name == "result"]:
        result.unlink()
        os.mkfifo(result)
    node, *servers = cluster.pids("control-0")
    address = cluster.roster["servers"][0]

    def has_lost_too_many_threads():
        for user, job in zip(users, jobs):
            with contextlib.suppress(requests.RequestException):
                requests.get(f"{address}/v1/jobs/{job}/result", headers=user, timeout=0.1)
        return "starts anew" in cluster.log("control-0")

    eventually(has_lost_too_many_threads, seconds=300)
    assert len(servers) == 2
    eventually(lambda: not any(Path(f"/proc/{server}").exists() for server in servers))
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    assert cluster.pids("control-0")[0] == node
