"""Computing, queueing and hanging are told apart, and a hang costs only its own thread."""

import contextlib
import os
import time
from pathlib import Path

import numpy as np
import pytest
import requests
from api_checks import accepted, new_user, stored_files
from local_cluster import eventually

from ..busy_cluster import MIB, NO_CACHES, has_begun, packs_of, processor_seconds, rectangles, save_in_tiles, speckles


def status_of(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").json()


@pytest.mark.parametrize("fault", ["a short outage", "two deaths"])
def test_w2_time_in_a_queue_does_not_count_against_a_job(small, fault):
    cluster = small(*NO_CACHES, "--set", "job_stall_seconds=10")
    cluster.run("synth", "--name", "first", "--size", "2000x2000")
    (pack,) = packs_of(cluster)
    cluster.run("synth", "--name", "second", "--size", "2000x2000", "--seed", 2)
    (other_pack,) = set(packs_of(cluster)) - {pack}
    kept = pack.rename(pack.with_suffix(".kept"))
    other_pack.unlink()
    os.mkfifo(other_pack)

    def has_a_task():
        return threads_in_open(cluster.pids("worker-0")[0])

    def begin_another():
        """The same user's next job. Each of its tasks holds the worker's one place for 15 s."""
        other = cluster.submit({"raster": "second"})
        eventually(lambda: cluster.request("GET", f"/v1/jobs/{other}?parts").json().get("parts"))
        return other

    if fault == "a short outage":
        pack.symlink_to("/proc/self/mem")  # Reading it gives EIO.
        job = cluster.submit({"raster": "first"})
        eventually(lambda: status_of(cluster, job).get("waiting_for"))
        other = begin_another()
    else:
        os.mkfifo(pack)
        job = cluster.submit({"raster": "first"})
        eventually(has_a_task)
        cluster.kill("worker-0")
        cluster.start("worker-0")
        eventually(has_a_task)
        cluster.kill("worker-0")
        other = begin_another()
        eventually(lambda: status_of(cluster, job).get("waiting_for"))
        kept.rename(pack)
        cluster.start("worker-0")
    eventually(has_a_task)
    if kept.exists():
        kept.rename(pack)

    # Nothing is wrong with the job any more. Its one task only stands behind that of the other job.
    cluster.request("POST", f"/v1/jobs/{other}/cancel")
    status = cluster.wait(job)
    assert status["state"] == "done", status["reason"]


def test_w3_a_task_that_is_computing_is_not_taken_to_hang(small, tmp_path):
    cluster = small("--set", "job_stall_seconds=3")
    cluster.run("import", save_in_tiles(tmp_path / "land.tif", speckles(4, 16, 16)), "--name", "land")

    def run(regions):
        before = processor_seconds(cluster, "worker-0")
        job = cluster.submit({"raster": "land", "regions": rectangles(regions, 2048, 2048), "metrics": ["enn_mn"]})

        def has_ended():
            status = cluster.request("GET", f"/v1/jobs/{job}?wait=1").json()
            assert status.get("state") != "failed" and "hang" not in status.get("waiting_for", ""), status
            return status.get("state") == "done"

        eventually(has_ended, seconds=900)
        return processor_seconds(cluster, "worker-0") - before

    # One leaf of about 40 s. It is sized by processor time, which other tests do not stretch.
    run(20)
    run(int(20 * 40 / run(20)))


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

    # The store is whole again.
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


def test_w7_one_users_polygons_do_not_make_a_lane_drop_the_tasks_of_others(small, tmp_path):
    """Sixteen such jobs filled a lane's gigabyte. So two must leave it nearly empty."""
    cluster = small(*NO_CACHES)
    cells = np.tile(speckles(2, 16, 2)[:20], 64)
    cluster.run("import", save_in_tiles(tmp_path / "wide.tif", cells), "--name", "wide")
    cluster.run("synth", "--name", "small", "--size", "64x64")
    strips = rectangles(15_000, 64 * 4096, 20)
    for number, feature in enumerate(strips["features"]):
        feature["properties"]["name"] = f"{number:0200}"  # Cheaper than vertices, and as heavy in a task.
    assert cluster.request("PUT", "/v1/regions/strips", json=strips).ok
    neighbour = new_user(cluster, "neighbour")
    (lane,) = [pid for pid in cluster.pids("control-0") if "nats" in Path(f"/proc/{pid}/comm").read_text()]

    def peak_bytes():
        return 1024 * int(Path(f"/proc/{lane}/status").read_text().split("VmHWM:")[1].split()[0])

    before = peak_bytes()
    for _ in range(2):
        job = cluster.submit({"raster": "wide", "regions": "strips", "metrics": ["np"], "tile": 20})
        eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}?parts").json().get("parts"))
    time.sleep(4)  # Each waiting task gets two copies meanwhile.
    job = accepted(cluster.request("POST", "/v1/jobs", json={"raster": "small"}, headers=neighbour))
    assert cluster.request("GET", f"/v1/jobs/{job}?wait=10").json()["state"] == "done"
    assert peak_bytes() - before < 100 * MIB


def test_w3_nor_is_a_slow_moving_window(small, tmp_path):
    cluster = small("--set", "job_stall_seconds=3")
    noise = np.random.default_rng(1).integers(0, 250, (4096, 4096), np.uint8)
    cluster.run("import", save_in_tiles(tmp_path / "noise.tif", noise), "--name", "noise")
    job = cluster.submit({"raster": "noise", "kind": "focal", "metric": "area_md", "side": 1001, "stride": 8, "focal": True})
    eventually(lambda: has_begun(cluster, job))
    enough = time.monotonic() + 22
    while time.monotonic() < enough:
        status = status_of(cluster, job)
        assert status["state"] != "failed" and "hang" not in status.get("waiting_for", ""), status
        time.sleep(0.5)


def test_w12_an_import_does_not_wait_for_its_indexes(small, bucket, tmp_path):
    """The manifest is written after every pack, and no idle worker can know the map before that."""
    cluster = small(*bucket.options, "--set", f"shared_cache={tmp_path / 'shared'}")

    def indexes():
        return list(tmp_path.glob("shared/*.index*"))

    at_the_end = []

    def look(method, name, _):
        if method == "PUT" and name.endswith("/manifest"):
            at_the_end.append(indexes())

    bucket.fault = look
    assert cluster.wait(cluster.submit_synth(size=(1000, 1000)))["state"] == "done"
    assert at_the_end[0] == []
    eventually(indexes)


def test_w13_downloads_that_hang_cost_a_control_node_only_their_threads(small):
    cluster = small()
    cluster.run("synth", "--name", "land", "--size", "64x64")
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    (result,) = [file for file in stored_files(cluster, "results") if file.name == "result" and job in str(file)]
    roster = cluster.roster

    def download(seconds):
        with contextlib.suppress(requests.Timeout):
            return requests.get(f"{roster['servers'][0]}/v1/jobs/{job}/result", timeout=seconds,
                                headers={"Authorization": f"Bearer {roster['token']}"}).ok

    kept = result.rename(result.with_name("kept"))
    os.mkfifo(result)
    for _ in range(30):
        download(0.2)
    kept.rename(result)
    eventually(lambda: download(2))
