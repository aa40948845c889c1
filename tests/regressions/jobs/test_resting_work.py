"""On a core that other processes want too, a busy user's work sleeps while another user has jobs.

The tests measure for what part of the time a worker's threads want the core, which does not depend on whether they get it."""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from local_cluster import eventually

from .test_abandoned_work import PROXIMITY, cluster_with

pytestmark = pytest.mark.quiet


def seconds_wanted(pid):
    found = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            found[thread.name] = sum(map(int, (thread / "schedstat").read_text().split()[:2])) / 1e9
    return found


@contextlib.contextmanager
def on_a_crowded_core(pid):
    core = {max(os.sched_getaffinity(0))}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread.name), core)
    with subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True) as neighbour:
        try:
            os.sched_setaffinity(neighbour.pid, core)
            yield
        finally:
            neighbour.kill()


@pytest.mark.parametrize("long_job", [{"raster": "state", "tile": 1, "edge_depth": 30}, PROXIMITY], ids=["tiles", "neighbours"])
def test_a_busy_users_work_rests_only_while_another_user_has_jobs(new_cluster, long_job):
    cluster = cluster_with(lambda: new_cluster(workers=1), "checkerboard")
    assert cluster.wait(cluster.submit_synth("state", (4000, 4000)))["state"] == "done"
    ann = {"Authorization": "Bearer " + eventually(lambda: cluster.request("POST", "/v1/tokens", json={"user": "ann"})).json()["token"]}
    worker = cluster.pids("worker-0")[0]
    jobs = [cluster.submit(long_job, via=node) for node in cluster.names("control") * 3]

    def part_wanted(with_ann):
        before, start = seconds_wanted(worker), time.monotonic()
        while time.monotonic() < start + 3:
            if with_ann:
                cluster.request("POST", "/v1/jobs", headers=ann, json={"raster": "land", "window": [0, 0, 8, 8]})
            time.sleep(1)
        most = max(seconds - before.get(thread, 0) for thread, seconds in seconds_wanted(worker).items())
        return most / (time.monotonic() - start)

    with on_a_crowded_core(worker):
        eventually(lambda: part_wanted(with_ann=False) > 0.8)
        eventually(lambda: part_wanted(with_ann=True) < 0.6)
        eventually(lambda: part_wanted(with_ann=False) > 0.8)
    assert any(cluster.request("GET", f"/v1/jobs/{job}").json()["state"] == "pending" for job in jobs)
