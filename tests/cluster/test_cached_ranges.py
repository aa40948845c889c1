"""What a worker has read of a stored index, it need not ask a bucket for again."""

import pytest
from local_cluster import eventually
from regressions.servers import Bucket

SETTINGS = ("--control-nodes", 1, "--set", "index_min_cells=0", "--set", "recheck_percent=0")
IN_MEMORY = ("--set", "cache_bytes=0")
ON_DISK = ("--set", "shared_cache=", "--set", "memory_cache_bytes=1")


@pytest.mark.parametrize("cache", [IN_MEMORY, ON_DISK], ids=["in memory", "on disk"])
def test_a_place_that_a_history_has_answered_outlasts_the_bucket(new_cluster, cache):
    bucket = Bucket()
    cluster = new_cluster(*bucket.options, *SETTINGS, *cache, workers=1)
    for year in 1985, 1990, 2020:
        request = {"name": f"land_{year}", "synth": {"preset": "country", "size": [1500, 1200], "year": year}}
        assert cluster.wait(cluster.submit(request, "/v1/maps"))["state"] == "done"
    cluster.run("index", "land_*", "--wait")

    def ask():
        answer = cluster.request("POST", "/v1/query", json={"raster": "land_*", "window": [700, 300, 500, 400], "no_reuse": True, "explain": True})
        assert answer.status_code == 200, answer.text
        return answer.json()

    cold = ask()
    bucket.fault = lambda method, key, _: (503, "ServiceUnavailable") if key.startswith(("indexes/", "maps/")) else None
    warm = ask()
    assert cold["run"]["routes"] == warm["run"]["routes"] == ["history"] * 3
    assert cold["run"]["store_reads"] > 0 == warm["run"]["store_reads"]
    assert warm["layers"] == cold["layers"]


def test_a_new_place_comes_from_cached_cells_while_its_history_is_away(new_cluster):
    bucket = Bucket()
    cluster = new_cluster(*bucket.options, *SETTINGS, workers=1)
    for year in 1985, 2020:
        request = {"name": f"land_{year}", "synth": {"preset": "country", "size": [5000, 3000], "year": year}}
        assert cluster.wait(cluster.submit(request, "/v1/maps"))["state"] == "done"
    cluster.run("index", "land_*", "--wait")
    eventually(lambda: cluster.run("maps").stdout.count("100%") == 2)

    def ask(corner):
        answer = cluster.request("POST", "/v1/query", json={"raster": "land_*", "window": [*corner, 200, 200], "no_reuse": True, "explain": True})
        assert answer.status_code == 200, answer.text
        return answer.json()

    ask([100, 100])
    bucket.fault = lambda method, key, _: (503, "ServiceUnavailable") if key.startswith(("indexes/", "maps/")) else None
    away = ask([4300, 2500])
    bucket.fault = lambda *_: None
    assert away["run"]["routes"] == ["cells"] * 2
    eventually(lambda: ask([4300, 2500])["run"]["routes"] == ["history"] * 2)
    assert ask([4300, 2500])["layers"] == away["layers"]
