"""Small queries that waited for the store kept all others from a worker's idle cores."""

import threading
from concurrent.futures import ThreadPoolExecutor

from ..servers import Bucket


def test_queries_that_wait_for_the_store_hold_no_core(new_cluster):
    bucket, names = Bucket(), ["a", "b", "c"]
    cluster = new_cluster(*bucket.options, "--set", "worker_cores=1", "--set", "cache_bytes=0", workers=1)
    for name in names:
        assert cluster.wait(cluster.submit_synth(name, size=(300, 300)))["state"] == "done"
    asked, all_asked, gave_up = set(), threading.Event(), []

    def hold_until_all_have_asked(method, key, _):
        if method == "GET" and key.endswith(".cells"):
            asked.add(key)
            if len(asked) == len(names):
                all_asked.set()
            if not all_asked.wait(12):  # Later, the read would count as hung, and lose its core anyway.
                gave_up.append(key)

    bucket.fault = hold_until_all_have_asked
    with ThreadPoolExecutor() as pool:
        answers = pool.map(lambda name: cluster.request("POST", "/v1/query", json={"raster": name, "window": [0, 0, 9, 9]}), names)
    assert [answer.status_code for answer in answers] == [200] * len(names) and not gave_up
