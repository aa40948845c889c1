"""Reads that wait for a bucket keep no warm query waiting."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import eventually

from ..ceph_buckets import ONE_NODE, noise
from .test_what_queries_rely_on import add_map, ask, query

WARM = {"raster": "warm", "window": [10, 10, 50, 50], "no_reuse": True}


@pytest.mark.parametrize("others", ["queries", "jobs"])
def test_warm_queries_pass_those_that_wait_for_the_bucket(new_cluster, ceph_bucket, gateway, tmp_path, others):
    cluster = new_cluster(*ONE_NODE, *ceph_bucket.as_store(gateway.url), "--set", "cache_bytes=1000", workers=1)
    add_map(cluster, tmp_path, "cold", noise(cols=8 * 4096))
    cold_paths = {"/".join(key.split("/")[:2]) for key in ceph_bucket.keys("maps/")}
    add_map(cluster, tmp_path, "warm", noise(cols=300))
    expected = query(cluster, **WARM)["digest"]
    query(cluster, raster="cold", window=[0, 0, 10, 10])
    held, released = [], threading.Event()

    def hold(path):
        if any(each in path for each in cold_paths) and ".cells" in path:
            held.append(path)
            released.wait(120)

    gateway.fault = hold
    bodies = [{"raster": "cold", "window": [4096 + 256 * place, 0, 50, 50]} for place in range(80 if others == "queries" else 4)]
    with ThreadPoolExecutor(len(bodies)) as senders:
        try:
            sent = [senders.submit(ask, cluster, **body) if others == "queries" else senders.submit(cluster.submit, body) for body in bodies]
            eventually(lambda: len(held) >= (9 if others == "queries" else 1))
            assert [query(cluster, **WARM)["digest"] for _ in range(10)] == [expected] * 10
            # A read that is given up frees its places too, and leaves this in the log.
            assert "gave no whole answer" not in cluster.log("worker-0")
        finally:
            released.set()
    if others == "jobs":
        assert {cluster.wait(each.result())["state"] for each in sent} == {"done"}
    else:
        assert {each.result().status_code for each in sent} <= {200, 429, 503}
    assert query(cluster, **bodies[-1])["digest"] == query(cluster, **bodies[-1], no_reuse=True)["digest"]
