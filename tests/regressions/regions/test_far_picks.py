"""A query that picks a region from a slow store holds up no other (journal/far-picks.md)."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import requests
from api_checks import bearer
from ground_truth import Sheet
from local_cluster import eventually
from sample_regions import geojson_of
from shapely.geometry import box

FARMS = {f"farm {i}": box(x := 10 + i % 101 / 51, y := 50 + i // 101 / 51, x + 0.01, y + 0.01) for i in range(10_201)}
FAR_APART = [f"farm {101 * row + col}" for row in (5, 50, 95) for col in (5, 35, 65, 95)]


def test_picks_wait_for_the_store_side_by_side_while_others_are_answered(new_cluster, bucket, tmp_path):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.run("import", Sheet("EPSG:4326", (10, 50, 12, 52), 500, 400).save(tmp_path / "land.tif"), "--name", "land")
    new_sets = (f"farms{number}" for number in itertools.count())

    def pick(regions, name):
        url, body = f"{cluster.roster['servers'][0]}/v1/query", {"raster": "land", "regions": regions, "region": name}
        eventually(lambda: requests.post(url, headers=bearer(cluster.roster["token"]), json=body, timeout=120).ok)

    def all_waited_at_once(regions):
        held, released = [], threading.Event()

        def hold_pages(method, name, _):
            if method == "GET" and name.endswith(".page"):
                held.append(name)
                released.wait()

        eventually(lambda: cluster.request("PUT", f"/v1/regions/{regions}", json=geojson_of(FARMS)).ok)
        pick(regions, "farm 2575")
        bucket.fault = hold_pages
        with ThreadPoolExecutor(len(FAR_APART)) as askers:
            picks = askers.map(pick, itertools.repeat(regions), FAR_APART)
            try:
                eventually(lambda: len(held) >= len(FAR_APART))
                pick(regions, "farm 2575")
            finally:
                released.set()
            list(picks)
        return len(held) == len(FAR_APART)  # More, if the node gave up a read and tried it again.

    eventually(lambda: all_waited_at_once(next(new_sets)))
