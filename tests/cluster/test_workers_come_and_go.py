"""A cluster that has no workers at rest."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from local_cluster import eventually, is_alive

WINDOWS = [[10 * step, 7 * step, 200, 150] for step in range(4)]


def without_workers(new_cluster, workers, wait_seconds):
    cluster = new_cluster("--control-nodes", 1, "--set", f"query_wait_for_workers_seconds={wait_seconds}", workers=workers)
    cluster.run("synth", "--name", "land", "--size", "600x400")
    give_notice(cluster, cluster.names("worker"))
    eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == 0)
    return cluster


def give_notice(cluster, workers):
    leaving = cluster.signal(signal.SIGTERM, *workers)
    eventually(lambda: not any(map(is_alive, leaving)))


def waiting_queries(cluster):
    return int(cluster.request("GET", "/metrics").text.split("\npatchcensus_queries_awaiting_workers ")[1].split()[0])


def test_a_query_is_refused_if_no_worker_comes_in_time(new_cluster):
    cluster = without_workers(new_cluster, workers=1, wait_seconds=2)
    answer = cluster.request("POST", "/v1/query", json={"raster": "land"})
    assert answer.status_code == 503 and "No workers" in answer.text
    assert answer.elapsed.total_seconds() >= 2 and waiting_queries(cluster) == 0


def test_every_query_is_answered_from_no_workers_to_64_and_back(new_cluster, tmp_path):
    cluster = without_workers(new_cluster, workers=64, wait_seconds=50)
    first, *others = cluster.names("worker")
    cluster.run("synth", land := tmp_path / "land.tif", "--size", "600x400")
    truths = [json.loads(cluster.run("verify", land, "--window", ",".join(map(str, each)), "--format", "json").stdout) for each in WINDOWS]
    is_over = threading.Event()

    def keep_asking(window, truth):
        count = 0
        while not is_over.wait(0.02) and count < 10_000:
            answer = cluster.request("POST", "/v1/query", json={"raster": "land", "window": window, "no_reuse": True})
            assert answer.status_code == 200, answer.text
            assert answer.json()["digest"] == truth["digest"]
            count += 1
        return count

    with ThreadPoolExecutor(len(WINDOWS)) as pool:
        try:
            counts = pool.map(keep_asking, WINDOWS, truths)
            eventually(lambda: waiting_queries(cluster) == len(WINDOWS))
            cluster.start(first)
            cluster.start(*others)
            give_notice(cluster, [first, *others[1:]])
            give_notice(cluster, others[:1])
            eventually(lambda: waiting_queries(cluster) == len(WINDOWS), seconds=15)
        finally:
            is_over.set()
            cluster.start(first)
        assert min(counts) > 1
