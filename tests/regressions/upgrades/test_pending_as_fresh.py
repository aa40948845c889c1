"""A job that is pending in an upgrade gives what a fresh one does."""

import json

import numpy as np

from ..small_maps import write_map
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


def test_a_pending_job_fares_as_a_fresh_one(new_cluster, program_of_0_4_0, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_0_4_0, tmp_path)
    cluster = releases.cluster

    def store(name, geojson):
        ask(cluster, "DELETE", f"/v1/regions/{name}")
        assert ask(cluster, "PUT", f"/v1/regions/{name}", json=geojson).ok

    for name, geojson in ("wells", WELLS), ("moved", WELLS), ("plots", plot(9)):
        store(name, geojson)
    assert ask(cluster, "PUT", "/v1/maps/zones/legend", json={"legend": {"5": "No data"}}).ok
    sound = list(map(cluster.submit, SOUND))
    assert ask(cluster, "DELETE", "/v1/maps/zones").ok
    store("moved", OTHERS)
    releases.upgrade()

    wrong = []
    for job, request in zip(sound, SOUND, strict=True):
        same = json.loads(json.dumps(request).replace("map:zones", "map:land").replace("moved", "wells"))
        if (found := result_of(cluster, job)) != result_of(cluster, cluster.submit(same)):
            wrong.append(f"sound {SOUND.index(request)}: {found}"[:300])
    assert not wrong, "\n".join(wrong)
