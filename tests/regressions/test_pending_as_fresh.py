"""A job that is pending in an upgrade gives what a fresh one does, or fails as that is refused."""

import json

import numpy as np
from local_cluster import eventually

from .small_maps import write_map
from .test_across_releases import X0, Y0, Releases, ask, land, tif


def shapes(kind, *coordinates, crs="EPSG:3035"):
    features = [{"type": "Feature", "properties": {"class": 1, "name": f"n{i}"}, "geometry": {"type": kind, "coordinates": each}}
                for i, each in enumerate(coordinates)]
    return {"type": "FeatureCollection", "features": features} | ({"crs": {"type": "name", "properties": {"name": crs}}} if crs else {})


def at(*cells):
    return [[X0 + 10 * col, Y0 - 10 * row] for col, row in cells]


def plot(col):
    return shapes("Polygon", [at((col, 9), (col + 20, 9), (col, 40), (col, 9))])


def isle(west, east, south=-17.2, north=-16.8):
    return shapes("Polygon", [[[west, south], [east, south], [east, north], [west, north], [west, south]]], crs=None)


def road(*longitudes):
    return shapes("LineString", [[each, -17] for each in longitudes], crs=None)


WELLS, OTHERS = shapes("Point", *at((20, 20), (90, 60))), shapes("Point", *at((50, 20), (90, 90)))
BUFFERS, RANK = {"raster": "land", "radii": ["100m"]}, {"raster": "land", "kind": "rank", "to_class": 1}
SOUND = [
    {"raster": "land", "barriers": shapes("LineString", at((-20, 10), (80, 70), (200, 60)))},
    {"raster": "land", "edits": shapes("Polygon", [at((-5, 9), (190, 9), (190, 40), (-5, 9))])},
    {"raster": "fiji", "barriers": road(179.2, 180.8), "edits": isle(179.2, 180.8)},
    {"raster": "fiji", "edits": isle(178.5, 181.5)},
    {"raster": "world", "barriers": road(-170, 10, 170)},
    {"raster": "land", "regions": "map:land"},
    {"raster": "land", "regions": "map:zones", "region": ["1", "2"]},
    BUFFERS | {"regions": "wells"},
    BUFFERS | {"regions": "wells", "region": ["n1"], "edits": plot(9), "mask": "land:1..3"},
    BUFFERS | {"regions": "wells", "region_table": True},
    BUFFERS | {"regions": "moved"},
    RANK | {"candidates": "plots"},
    RANK | {"candidates": "map:land"},
]
REFUSED = [
    *(({"raster": maps, "barriers": shapes("LineString", at((-9, 60), (-9, -9), (90, -9)))}, "None of the barriers")
      for maps in ("land", ["west", "land"])),
    (BUFFERS | {"regions": "wells", "points": OTHERS}, "only one of"),
    (BUFFERS | {"regions": "wells", "points": OTHERS, "region_table": True}, "only one of"),
    (BUFFERS | {"regions": "map:land", "points": OTHERS}, "only one of"),
    (RANK | {"regions": "plots", "candidates": plot(70)}, "only one of"),
    *(({"raster": name, option: shape}, "round the Earth") for name in ("world", "fiji") for option, shape in [
        ("barriers", road(179.2, -179.2)), ("barriers", road(179.5, -170)), ("edits", isle(179.2, -179.2)),
        ("edits", isle(179.2, -179.2, -30, 0)), ("regions", isle(179.2, -179.2))]),
]


def earlier_cluster(new_cluster, program, folder):
    releases = Releases(new_cluster, program, "--control-nodes", 1)
    files = {"land": tif(folder / "land.tif", land(1)), "zones": folder / "land.tif", "west": tif(folder / "west.tif", land(1), -50),
             "fiji": write_map(folder / "fiji.tif", land(2), (700_000, 1300, 0, 8_200_000, 0, -1300), "EPSG:32760"),
             "world": write_map(folder / "world.tif", np.tile(land(3), (1, 20)), (-180, 0.1, 0, -10, 0, -0.1), "EPSG:4326")}
    for name, file in files.items():
        releases.cluster.run("import", file, "--name", name)
    releases.cluster.kill("worker-0")
    return releases


def result_of(cluster, job):
    ended = cluster.wait(job)
    return ask(cluster, "GET", f"/v1/jobs/{job}/result").json() | {"run": None} if ended["state"] == "done" else ended["reason"]


def test_a_pending_job_fares_as_a_fresh_one(new_cluster, program_of_7bab56d9, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
    cluster = releases.cluster

    def store(name, geojson):
        ask(cluster, "DELETE", f"/v1/regions/{name}")
        assert ask(cluster, "PUT", f"/v1/regions/{name}", json=geojson).ok

    def send(number):
        answer = eventually(lambda: (got := cluster.request(
            "POST", "/v1/jobs", headers={"Idempotency-Key": f"key-{number}"}, json=REFUSED[number][0])).status_code != 503 and got.json())
        return answer.get("id", answer)

    for name, geojson in ("wells", WELLS), ("moved", WELLS), ("plots", plot(9)):
        store(name, geojson)
    assert ask(cluster, "PUT", "/v1/maps/zones/legend", json={"legend": {"5": "No data"}}).ok
    sound, refused = list(map(cluster.submit, SOUND)), list(map(send, range(len(REFUSED))))
    assert all(isinstance(job, str) for job in refused), refused
    in_all_zones = cluster.submit({"raster": "land", "regions": "map:zones"})
    assert ask(cluster, "DELETE", "/v1/maps/zones").ok
    store("moved", OTHERS)
    releases.upgrade()

    wrong = []
    for job, request in zip(sound, SOUND, strict=True):
        same = json.loads(json.dumps(request).replace("map:zones", "map:land").replace("moved", "wells"))
        if (found := result_of(cluster, job)) != result_of(cluster, cluster.submit(same)):
            wrong.append(f"sound {SOUND.index(request)}: {found}"[:300])
    for number, (job, (request, words)) in enumerate(zip(refused, REFUSED, strict=True)):
        assert words in ask(cluster, "POST", "/v1/jobs", json=request).text, request
        if words not in (reason := cluster.wait(job).get("reason", "done")):
            wrong.append(f"refused {number}: {reason}")
        if send(number) != job:
            wrong.append(f"repeat {number}")
    if "legend of its zones" not in cluster.wait(in_all_zones).get("reason", ""):
        wrong.append("deleted zones")
    assert not wrong, "\n".join(wrong)


def test_regions_that_went_the_long_way_serve_no_later_job(new_cluster, program_of_7bab56d9, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
    cluster = releases.cluster
    cluster.start("worker-0")
    jobs = [cluster.submit({"raster": "world", "regions": isle(179.2, east)}) for east in (180.8, -179.2)]
    before = [result_of(cluster, job) for job in jobs]
    releases.upgrade()
    assert [result_of(cluster, job) for job in jobs] == before
    sound, long = (ask(cluster, "POST", "/v1/jobs", json={"raster": "world", "regions": f"job:{job}"}) for job in jobs)
    assert sound.ok and long.status_code == 400 and "over 180 degrees" in long.text


def test_points_of_0_3_0_are_compared_with_the_named_set(new_cluster, program_of_0_3_0, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_0_3_0, tmp_path)
    cluster = releases.cluster
    wells, others = (shapes("Point", [179.5, -17], [east, -17.1], [20, 20], crs=None) for east in (-179.7, -179.2))
    assert ask(cluster, "PUT", "/v1/regions/wells", json=wells).ok
    requests = [{"raster": name, "radii": ["20km", "30km"], "regions": "wells"} for name in ("fiji", "world")]
    sound, refused = ([cluster.submit(request | more) for request in requests] for more in ({}, {"points": others}))
    releases.upgrade()
    assert [result_of(cluster, job) for job in sound] == [result_of(cluster, cluster.submit(request)) for request in requests]
    assert all("only one of" in result_of(cluster, job) for job in refused)
