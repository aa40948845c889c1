"""A query that picks a region from a slow store holds up no other (journal/far-picks.md)."""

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
    eventually(lambda: cluster.request("PUT", "/v1/regions/farms", json=geojson_of(FARMS)).ok)

    def is_answered(name):
        body = {"raster": "land", "regions": "farms", "region": name}
        return requests.post(f"{cluster.roster['servers'][0]}/v1/query", headers=bearer(cluster.roster["token"]), json=body, timeout=120).ok

    eventually(lambda: is_answered("farm 2575"))
    held, released = [], threading.Event()

    def hold_pages(method, name, _):
        if name.endswith(".page"):
            held.append(name)
            released.wait()

    bucket.fault = hold_pages
    with ThreadPoolExecutor(len(FAR_APART)) as askers:
        picks = [askers.submit(eventually, lambda name=name: is_answered(name)) for name in FAR_APART]
        try:
            eventually(lambda: len(held) >= len(FAR_APART))
            assert len(set(held)) == len(FAR_APART)
            eventually(lambda: is_answered("farm 2575"))
        finally:
            released.set()
    assert all(pick.result() for pick in picks)
