"""Computing, queueing and hanging are told apart, and a hang costs only its own thread."""

import contextlib
import os
import time
from pathlib import Path

import numpy as np
import pytest
from api_checks import accepted, new_user, stored_files
from local_cluster import eventually

from .busy_cluster import NO_CACHES, has_begun, packs_of, processor_seconds, rectangles, save_in_tiles, speckles


def status_of(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").json()


@pytest.mark.parametrize("fault", [pytest.param("none", marks=pytest.mark.control), "a short outage", "two deaths"])
def test_w2_time_in_a_queue_does_not_count_against_a_job(new_cluster, fault):
    cluster = new_cluster(*NO_CACHES, "--set", "job_stall_seconds=8", workers=1)
    cluster.run("synth", "--name", "first", "--size", "4096x4096")
    (pack,) = packs_of(cluster)
    cluster.run("synth", "--name", "second", "--size", "32768x32768")
    long_job = {"raster": "second", "tile": 8}
    one_leaf = {"raster": "first", "tile": 2}

    if fault == "a short outage":
        kept = pack.rename(pack.with_suffix(".kept"))
        pack.symlink_to("/proc/self/mem")  # Reading it gives EIO.
        job = cluster.submit(one_leaf)
        eventually(lambda: status_of(cluster, job).get("waiting_for"))
        other = cluster.submit(long_job)
        eventually(lambda: has_begun(cluster, other))
        kept.rename(pack)
    elif fault == "two deaths":
        job = cluster.submit(one_leaf)
        eventually(lambda: has_begun(cluster, job))
        cluster.kill("worker-0")
        cluster.start("worker-0")
        began = processor_seconds(cluster, "worker-0")
        eventually(lambda: processor_seconds(cluster, "worker-0") > began + 0.5)  # It has the task again.
        other = cluster.submit(long_job)
        eventually(lambda: cluster.request("GET", f"/v1/jobs/{other}?parts").json().get("parts"))
        cluster.kill("worker-0")
        eventually(lambda: status_of(cluster, job).get("waiting_for"))
        cluster.start("worker-0")
    else:
        other = cluster.submit(long_job)
        eventually(lambda: has_begun(cluster, other))
        job = cluster.submit(one_leaf)

    # Nothing is wrong any more. The job's one task only stands behind those of the other job.
    give_up = time.monotonic() + 20
    while time.monotonic() < give_up and status_of(cluster, job)["state"] == "pending":
        time.sleep(0.2)
    cluster.request("POST", f"/v1/jobs/{other}/cancel")
    status = cluster.wait(job, seconds=60)
    assert status["state"] == "done", status["reason"]


def test_w3_a_task_that_is_computing_is_not_taken_to_hang(new_cluster, tmp_path):
    cluster = new_cluster("--set", "job_stall_seconds=3", workers=1)
    cluster.run("import", save_in_tiles(tmp_path / "land.tif", speckles(4, 16, 16)), "--name", "land")

    def run(regions):
        began = time.monotonic()
        job = {"raster": "land", "regions": rectangles(regions, 2048, 2048), "metrics": ["enn_mn"]}
        return cluster.wait(cluster.submit(job), seconds=100), time.monotonic() - began

    status, seconds = run(20)
    assert status["state"] == "done"
    status, _ = run(int(20 * 40 / seconds))  # The same work, for about 40 s.
    assert status["state"] == "done", status["reason"]


def test_w4_a_job_goes_on_when_workers_die_while_another_user_keeps_the_rest_busy(new_cluster):
    cluster = new_cluster(*NO_CACHES, workers=6)  # Six workers make two pools, and four make one.
    cluster.run("synth", "--name", "land", "--size", "32768x32768")
    neighbour = new_user(cluster, "neighbour")
    asked = {"raster": "land", "tile": 8}  # About 30 core-seconds.

    job = cluster.submit(asked)
    eventually(lambda: has_begun(cluster, job))
    cluster.kill("worker-4", "worker-5")
    later, progress, since = [], None, time.monotonic()
    while (status := status_of(cluster, job))["state"] == "pending":
        if len(later) < 15:
            later.append(accepted(cluster.request("POST", "/v1/jobs", json=asked | {"tile": 4}, headers=neighbour)))
        if status.get("progress") != progress:
            progress, since = status.get("progress"), time.monotonic()
        assert time.monotonic() - since < 60, (
            f"The job has stood at {progress} for a minute, waiting for {status.get('waiting_for')!r}. "
            f"The neighbour's later jobs are at {[status_of(cluster, each).get('progress') for each in later]}.")
        time.sleep(1)
    assert status["state"] == "done"


@pytest.mark.parametrize("file", [pytest.param("none", marks=pytest.mark.control), "manifest"])
def test_w5_one_read_that_hangs_costs_a_worker_only_that_thread(new_cluster, file):
    # A small fan_in gives this map the leads that a large one has anyway.
    cluster = new_cluster(*NO_CACHES, "--set", "fan_in=4", "--set", "worker_cores=4",
                          "--set", "job_stall_seconds=5", workers=2)
    cluster.run("synth", "--name", "land", "--size", "32768x16384")
    (manifest,) = [path for path in stored_files(cluster, "maps") if path.name == "manifest"]
    cluster.run("synth", "--name", "other", "--size", "64x64")
    asked = {"raster": "land", "edge_depth": 1}
    assert cluster.wait(cluster.submit(asked))["state"] == "done"
    cluster.kill(*cluster.names("worker"))  # So that they read the manifest again.
    cluster.start(*cluster.names("worker"))

    if file == "manifest":
        kept = manifest.rename(manifest.with_name("kept"))
        os.mkfifo(manifest)  # Whoever opens it now waits for good.
        job = cluster.submit(asked)
        eventually(lambda: has_begun(cluster, job))
        time.sleep(1)
        cluster.request("POST", f"/v1/jobs/{job}/cancel")
        kept.rename(manifest)
        time.sleep(16)  # timing::stuck_limit

    # The store is whole again. The first jobs use up the pulls that the workers had left standing.
    neighbour = new_user(cluster, "neighbour")
    for _ in range(3):
        job = accepted(cluster.request("POST", "/v1/jobs", json={"raster": "other"}, headers=neighbour))
        cluster.request("GET", f"/v1/jobs/{job}?wait=20")
        cluster.request("GET", f"/v1/jobs/{job}?wait=20")
        status = status_of(cluster, job)
        workers = cluster.request("GET", "/readyz").json()["workers"]
        assert status["state"] == "done", (
            f"With {workers} workers, a job of 64 x 64 cells is {status['state']} after 40 s, "
            f"and waits for {status.get('waiting_for')!r}.")


def threads_in_open(pid):
    def waits(thread):
        with contextlib.suppress(OSError):
            return "wait_for_partner" in (thread / "wchan").read_text() or (thread / "syscall").read_text().startswith("257 ")

    return sum(map(bool, map(waits, Path(f"/proc/{pid}/task").iterdir())))


def test_k4_reads_that_hung_on_one_map_do_not_stop_later_jobs_on_another(new_cluster):
    cluster = new_cluster("--set", "cache_bytes=0", workers=2)
    cluster.run("synth", "--name", "sick", "--size", "2000x2000", "--seed", 1)
    (pack,) = [file for file in stored_files(cluster, "maps") if file.suffix == ".cells"]
    cluster.run("synth", "--name", "sound", "--size", "2000x2000", "--seed", 2)
    question = {"raster": "sound", "edge_depth": 1}
    assert cluster.wait(cluster.submit(question))["state"] == "done"

    good = pack.rename(pack.with_name("good"))
    os.mkfifo(pack)  # Opening it never returns, as on a dead mount.
    job = cluster.submit({**question, "raster": "sick"})
    give_up = time.monotonic() + 40
    while time.monotonic() < give_up and not all(map(threads_in_open, cluster.pids("worker-0", "worker-1"))):
        time.sleep(0.5)
    cluster.request("POST", f"/v1/jobs/{job}/cancel")
    good.rename(pack)  # The store is whole again.

    job, give_up = cluster.submit(question), time.monotonic() + 60
    while (status := cluster.request("GET", f"/v1/jobs/{job}?wait=5").json())["state"] == "pending":
        assert time.monotonic() < give_up, f"a minute after the repair: {status}"
    assert status["state"] == "done"


def test_k7_a_job_whose_read_hangs_on_the_control_nodes_ends_near_its_deadline(new_cluster):
    cluster = new_cluster("--set", "cache_bytes=0", "--set", "job_stall_seconds=10")
    cluster.run("synth", "--name", "sick", "--size", "2000x2000")
    (manifest,) = [file for file in stored_files(cluster, "maps") if file.name == "manifest"]
    manifest.unlink()
    os.mkfifo(manifest)
    job, give_up = cluster.submit({"raster": "sick"}), time.monotonic() + 75  # A hang takes 15 s to notice.
    while (status := cluster.request("GET", f"/v1/jobs/{job}?wait=5").json()).get("state", "pending") == "pending":
        assert time.monotonic() < give_up, f"with a deadline of 10 s, after 75 s: {status}"


@pytest.mark.parametrize("large_jobs", [pytest.param(1, marks=pytest.mark.control), 16])
def test_w7_one_users_polygons_do_not_make_a_lane_drop_the_tasks_of_others(new_cluster, tmp_path, large_jobs):
    cluster = new_cluster(*NO_CACHES, workers=1)
    cells = np.tile(speckles(2, 16, 2)[:20], 64)
    cluster.run("import", save_in_tiles(tmp_path / "wide.tif", cells), "--name", "wide")
    cluster.run("synth", "--name", "small", "--size", "64x64")
    strips = rectangles(15_000, 64 * 4096, 20)
    for number, feature in enumerate(strips["features"]):
        feature["properties"]["name"] = f"{number:0200}"  # Cheaper than vertices, and as heavy in a task.
    assert cluster.request("PUT", "/v1/regions/strips", json=strips).ok
    neighbour = new_user(cluster, "neighbour")

    def refusals():
        return cluster.log("control-0").count("resource limits exceeded")

    for _ in range(large_jobs):
        cluster.submit({"raster": "wide", "regions": "strips", "metrics": ["np"], "tile": 20})
    give_up = time.monotonic() + 15
    while time.monotonic() < give_up and not refusals():
        time.sleep(0.2)
    for _ in range(3):
        job = accepted(cluster.request("POST", "/v1/jobs", json={"raster": "small"}, headers=neighbour))
        status = cluster.request("GET", f"/v1/jobs/{job}?wait=10").json()
        assert status["state"] == "done", (
            f"A job of 64 x 64 cells is {status['state']} after 10 s, and waits for {status.get('waiting_for')!r}. "
            f"The lane has logged {refusals()} times that it is full.")
        time.sleep(2)
