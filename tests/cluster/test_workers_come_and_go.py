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
    is_over, counts = threading.Event(), [0] * len(WINDOWS)

    def keep_asking(number):
        while not is_over.wait(0.02):
            answer = cluster.request("POST", "/v1/query", json={"raster": "land", "window": WINDOWS[number], "no_reuse": True})
            assert answer.status_code == 200, answer.text
            assert answer.json()["digest"] == truths[number]["digest"]
            counts[number] += 1

    def await_answers_from(workers):
        eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == workers)
        before = list(counts)
        eventually(lambda: all(now > then + 1 for now, then in zip(counts, before, strict=True)))

    with ThreadPoolExecutor(len(WINDOWS)) as pool:
        askers = pool.map(keep_asking, range(len(WINDOWS)))
        try:
            eventually(lambda: waiting_queries(cluster) == len(WINDOWS))
            cluster.start(first)
            await_answers_from(1)
            cluster.start(*others)
            await_answers_from(64)
            give_notice(cluster, [first, *others[1:]])
            await_answers_from(1)
            give_notice(cluster, others[:1])
            eventually(lambda: waiting_queries(cluster) == len(WINDOWS))
        finally:
            is_over.set()
            cluster.start(first)
            list(askers)
