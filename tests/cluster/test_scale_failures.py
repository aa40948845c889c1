"""The three failures that appear only at scale, and what workers do when they leave or crash."""

import contextlib
import json
import os
import re
import resource
import signal
import time
from collections import Counter
from pathlib import Path

import pytest
from local_cluster import eventually, is_alive

# Small maps become trees of tasks several leads deep.
DEEP = ("--set", "grain_side=256", "--set", "fan_in=4", "--set", "pools=4")

# Tiles this small make a job last long enough to aim at.
SLOW = {"raster": "land", "tile": 3}


def add_map(cluster, name, preset, size):
    """Returns the answer of the plain labeler for it."""
    spec = ("--size", size, "--preset", preset)
    cluster.run("synth", "--name", name, *spec)
    copy = cluster.dir.with_name(f"{name}.tif")
    cluster.run("synth", copy, *spec)
    return json.loads(cluster.run("verify", copy, "--format", "json").stdout)


def result_of(cluster, job, expected, via="control-0"):
    status = cluster.wait(job, via, seconds=300)
    assert status["state"] == "done", status
    result = cluster.request("GET", f"/v1/jobs/{job}/result", via).json()
    assert {**result, "run": None} == {**expected, "run": None}
    return result


def cpu_ticks(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13]))


def status_of(pid, field):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def busy_workers(cluster):
    pids = {name: cluster.pids(name)[0] for name in cluster.names("worker")}
    pids = {name: pid for name, pid in pids.items() if cluster.is_running(pid)}

    def busy():
        before = {name: cpu_ticks(pid) for name, pid in pids.items()}
        time.sleep(0.1)
        return [name for name, pid in pids.items() if cpu_ticks(pid) >= before[name] + 2]

    return eventually(busy)


def job_status(cluster, job):
    def answered():
        response = cluster.request("GET", f"/v1/jobs/{job}?parts")
        return response.ok and response.json()

    return eventually(answered)


@contextlib.contextmanager
def held_still(cluster, job):
    """Yields a running job's status, with the workers frozen so that it stays true."""

    def running():
        status = job_status(cluster, job)
        assert status["state"] == "pending", "the job ended too soon to aim at"
        return status.get("parts") and all(part["worker"] for part in status["parts"])

    eventually(running)
    cluster.freeze(*cluster.names("worker"))
    try:
        yield job_status(cluster, job)
    finally:
        cluster.thaw(*cluster.names("worker"))


def least_done_part(status):
    return min(status["parts"], key=lambda part: part["done"])


def ticks_of_workers(cluster):
    return Counter({name: cpu_ticks(cluster.pids(name)[0]) for name in cluster.names("worker")})


def wake_briefly(pid):
    """For 4 ms. A busy machine can keep us from the second signal for as long as a whole leaf takes,
    unless we may have a real-time priority."""
    policy, priority = os.sched_getscheduler(0), os.sched_getparam(0)
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.004)
        os.kill(pid, signal.SIGSTOP)
    finally:
        os.sched_setscheduler(0, policy, priority)


def hold_back(cluster, crawler, ticks_before):
    """Pauses for 0.2 s. On a busy machine that is too kind, so it pauses again while the others
    compute and the crawler has had over a hundredth of all their time."""
    while True:
        earlier = ticks_of_workers(cluster)
        time.sleep(0.2)
        now = ticks_of_workers(cluster)
        used = now - ticks_before
        if (now - earlier).total() < 2 or 100 * (used[crawler] - 1) <= used.total():
            return


def all_are_at_rest(cluster):
    pids = cluster.pids(*cluster.names("worker"))
    return all(status_of(pid, "RssAnon") <= 16_000 and status_of(pid, "Threads") <= 12 for pid in pids)


@pytest.fixture
def land(new_cluster, monkeypatch):
    monkeypatch.setenv("SPDLOG_LEVEL", "debug")
    cluster = new_cluster(*DEEP, workers=6)
    return cluster, add_map(cluster, "land", "dense", "4096x3072")


def test_an_ocean_over_200_000_tiles_is_one_patch_and_summaries_stay_small(new_cluster):
    cluster = new_cluster(*DEEP, workers=6)
    expected = add_map(cluster, "sea", "ocean", "8000x7200")
    result = result_of(cluster, cluster.submit({"raster": "sea", "tile": 16}), expected)
    ocean = max(result["classes"], key=lambda each: each["cells"])
    assert ocean["patches"] == 1
    assert ocean["cells"] > 200_000 * 16 * 16
    assert result["run"]["tiles"] >= 200_000
    assert result["run"]["largest_summary_bytes"] < 20_000


def test_a_summary_larger_than_a_nats_message_gets_through(new_cluster):
    # Two leaves side by side, and a window that keeps only the strip along their long seam.
    cluster = new_cluster("--set", "grain_side=140000", workers=6)
    cluster.run("synth", "--name", "board", "--size", "140016x140000", "--preset", "checkerboard")
    job = cluster.submit({"raster": "board", "connectivity": 4, "window": [139984, 0, 32, 140000]})
    assert cluster.wait(job)["state"] == "done"
    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    assert result["run"]["largest_summary_bytes"] > 1 << 20
    assert result["landscape"]["patches"] == 32 * 140000
    assert result["landscape"]["faces"] == 4 * 32 * 140000


def test_a_frozen_workers_task_runs_elsewhere_and_its_waking_changes_nothing(land):
    cluster, expected = land
    job = cluster.submit(SLOW)
    frozen = busy_workers(cluster)[:3]
    cluster.freeze(*frozen)
    assert result_of(cluster, job, expected)["run"]["retries"] > 0

    # They wake, holding a finished job's leaves and leads, in the middle of the next.
    next_job = cluster.submit(SLOW)
    cluster.thaw(*frozen)
    result_of(cluster, next_job, expected)
    result_of(cluster, job, expected)


def test_a_crawling_worker_does_not_set_the_pace(land):
    cluster, expected = land
    crawler = "worker-3"  # Alone in its pool, so it is sure to get a leaf.
    cluster.freeze(crawler)
    ticks_before = ticks_of_workers(cluster)
    job = cluster.submit({**SLOW, "tile": 2})  # So that a leaf takes many of its wakings.
    # It is awake often enough to seem alive, and has a fiftieth of the others' speed.
    while job_status(cluster, job)["state"] == "pending":
        wake_briefly(cluster.pids(crawler)[0])
        hold_back(cluster, crawler, ticks_before)
    assert result_of(cluster, job, expected)["run"]["retries"] > 0

    # The job ended before the crawler had finished a single leaf.
    leaf_done = re.compile(rf"job {job}, leaves \d+\+1: done")
    finishers = [name for name in cluster.names("worker") if leaf_done.search(cluster.log(name))]
    assert finishers and crawler not in finishers


def test_killing_a_lead_changes_nothing(land):
    cluster, expected = land
    job = cluster.submit(SLOW)
    with held_still(cluster, job) as status:
        part = least_done_part(status)
        cluster.kill(part["worker"])
    timeline = result_of(cluster, job, expected)["run"]["timeline"]
    again = next(each for each in timeline if each["rect"] == part["rect"])
    assert again["tasks"] > 1, "the part was a leaf"
    assert again["retries"] > 0
    assert again["worker"] != part["worker"]


def test_killing_the_driver_changes_nothing(land):
    cluster, expected = land
    job = cluster.submit(SLOW)
    with held_still(cluster, job) as before:
        cluster.kill(before["driver"])
    survivor = next(name for name in cluster.names("control") if name != before["driver"])
    result_of(cluster, job, expected, via=survivor)
    after = cluster.wait(job, survivor)
    assert after["takeovers"] > before["takeovers"]
    assert after["driver"] != before["driver"]


def test_pools_without_workers_drain_and_leaving_workers_hand_their_work_back(land):
    cluster, expected = land
    job = cluster.submit(SLOW)
    with held_still(cluster, job) as status:
        lead = least_done_part(status)["worker"]
        others = [name for name in cluster.names("worker") if name != lead]
        leaving = cluster.signal(signal.SIGTERM, lead, *others[:4])
    eventually(lambda: not any(map(is_alive, leaving)))
    result_of(cluster, job, expected)
    eventually(lambda: f"job {job}: {lead} hands back" in cluster.log(status["driver"]))


def test_a_task_that_crashes_every_worker_fails_its_job_and_no_other(new_cluster):
    cluster = new_cluster(workers=8)
    expected = add_map(cluster, "board", "checkerboard", "2048x2048")
    workers = cluster.names("worker")
    eventually(lambda: all_are_at_rest(cluster))
    # A tile of a million patches needs over 100 MB more than a worker at rest has.
    for pid in cluster.pids(*workers):
        limit = (status_of(pid, "VmData") << 10) + (60 << 20)
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))

    # All four jobs start together, and the harmless ones take longer.
    cluster.freeze(*workers)
    poison = cluster.submit({"raster": "board", "connectivity": 4, "tile": 1024})
    harmless = [cluster.submit({"raster": "board", "tile": 2}) for _ in range(3)]
    cluster.thaw(*workers)
    status = cluster.wait(poison)
    assert status["state"] == "failed"
    assert "crashed the workers" in json.dumps(status)
    harmless.append(cluster.submit({"raster": "board", "tile": 256}))
    for job in harmless:
        result_of(cluster, job, expected)


def test_an_idle_worker_is_small_even_after_work(land):
    cluster, expected = land
    result_of(cluster, cluster.submit({"raster": "land"}), expected)
    eventually(lambda: all_are_at_rest(cluster))
