"""Workers that have lost the store leave their pool's tasks to the others."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from ..operator_steps import B, within

MAPS = [f"land-{number}" for number in range(8)]  # Each falls to one of the two pools by chance.
CUT_OFF = [pytest.param(["worker-0", "worker-1", "worker-3"], marks=pytest.mark.control, id="of-both-pools"),
           pytest.param(["worker-1", "worker-3", "worker-5"], id="one-pool")]


def cluster_with_workers_cut_off(new_cluster, bucket, cut_off):
    cluster = new_cluster(*bucket.options, "--set", "pools=2", "--set", "cache_bytes=0", workers=6)
    for name in MAPS:
        cluster.wait(cluster.submit_synth(name, size=(2048, 2048)))
    cluster.kill(*cut_off)
    config = json.loads(cluster.config_file("worker").read_text())
    config["store"]["access_key"] = "cut-off"
    cluster.config_file("worker").write_text(json.dumps(config))
    cluster.start(*cut_off)
    time.sleep(6)  # They have read the store's identity, and sit in their pools.
    bucket.fault = lambda method, name, key: key == "cut-off" and (503, "ServiceUnavailable")
    return cluster


def status_of(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}?wait=1").json()


def assert_ends(cluster, job):
    within(60, lambda: status_of(cluster, job).get("state") in ("done", "failed"))
    assert status_of(cluster, job)["state"] == "done", str(status_of(cluster, job))


@pytest.mark.parametrize("cut_off", CUT_OFF)
def test_p3_imports_end_while_half_of_the_workers_lack_the_store(new_cluster, bucket, cut_off):
    cluster = cluster_with_workers_cut_off(new_cluster, bucket, cut_off)
    for _ in MAPS:
        assert_ends(cluster, cluster.submit_synth(size=(2048, 2048)))


def test_p3_so_does_a_census_while_the_other_workers_are_busy(new_cluster, bucket):
    cluster, is_over = cluster_with_workers_cut_off(new_cluster, bucket, *CUT_OFF[1].values), threading.Event()

    def keep_busy(name):
        while not is_over.is_set():
            job = cluster.submit({"raster": name, "tile": 3}, via=B)
            while not is_over.is_set() and status_of(cluster, job).get("state") == "pending":
                pass

    with ThreadPoolExecutor(16) as pool:
        pool.map(keep_busy, 2 * MAPS)
        try:
            time.sleep(3)
            for job in [cluster.submit({"raster": name}) for name in MAPS]:
                assert_ends(cluster, job)
        finally:
            is_over.set()
