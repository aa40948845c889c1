"""A worker that makes no progress, and yet never falls silent."""

import contextlib
import ctypes
import json
import os
import time
from pathlib import Path

import pytest
from local_cluster import eventually

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_KINDS_OF_CHILD = 0x40000000
LIBC = ctypes.CDLL(None)


def busy_thread(pid):
    def nanoseconds():
        return {int(thread.name): int((thread / "schedstat").read_text().split()[0])
                for thread in Path(f"/proc/{pid}/task").iterdir()}

    before = nanoseconds()
    time.sleep(0.05)
    return next((thread for thread, used in nanoseconds().items()
                 if used > before.get(thread, 0) + 10_000_000), None)


@contextlib.contextmanager
def stopped_alone(thread):
    """SIGSTOP would stop its whole process, and so the heartbeats too."""
    if LIBC.ptrace(PTRACE_SEIZE, thread, None, None) != 0:
        pytest.skip("Stopping one thread needs the right to trace it.")
    LIBC.ptrace(PTRACE_INTERRUPT, thread, None, None)
    os.waitpid(thread, ALL_KINDS_OF_CHILD)
    try:
        yield
    finally:
        LIBC.ptrace(PTRACE_DETACH, thread, None, None)


@pytest.mark.parametrize("index", ["built", "perhaps unfinished"])
def test_a_leaf_that_is_stuck_in_a_live_worker_runs_elsewhere(new_cluster, index):
    # So few pools that the driver is the only lead, and a worker computes nothing but leaves.
    cluster = new_cluster("--set", "grain_side=256", "--set", "pools=4", workers=6)
    spec = ("--size", "4096x3072", "--preset", "dense")
    cluster.run("synth", "--name", "land", *spec)
    copy = cluster.dir.with_name("land.tif")
    cluster.run("synth", copy, *spec)
    expected = json.loads(cluster.run("verify", copy, "--format", "json").stdout)
    if index == "built":
        eventually(lambda: cluster.request("GET", "/v1/maps/land").json()["warm"] == 1)

    job = cluster.submit({"raster": "land", "tile": 2})
    (pid,) = cluster.pids("worker-3")  # Alone in its pool, so it is sure to get a leaf.
    with stopped_alone(eventually(lambda: busy_thread(pid))):
        assert cluster.wait(job)["state"] == "done"
        time.sleep(6)  # Long enough to be struck off, if it had fallen silent.
        assert cluster.request("GET", "/readyz").json()["workers"] == 6

    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    assert {**result, "run": None} == {**expected, "run": None}
    if index == "built":  # Otherwise the stuck thread may be the one that builds it, and then no leaf is stuck.
        assert result["run"]["retries"] > 0
