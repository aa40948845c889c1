"""A job on maps in two CRSs that is pending in an upgrade gives what a fresh one does."""

import json

from ..small_maps import write_map
from .test_across_releases import Releases, land
from .test_pending_as_fresh import result_of, shapes

X0, Y0 = 500_000, 5_500_000
# The same numbers lie 1.4 km apart in the first two, and at one place in the first and the third.
MAPS = {"utm": ("EPSG:25832", 0), "shifted": ("+proj=tmerc +lon_0=9.02 +k=0.9996 +x_0=500000 +ellps=GRS80", -2000),
        "twin": ("EPSG:32632", 0), "next_zone": ("EPSG:25833", 0), "bare": (None, 0)}


def at(*cells: tuple[float, float]) -> list:
    return [[X0 + 100 * col, Y0 - 100 * row] for col, row in cells]


def options(crs: str) -> list[dict]:
    plot = shapes("Polygon", [at((9.3, 9.3), (70.3, 9.3), (9.3, 40.3), (9.3, 9.3))], crs=crs)
    wells = shapes("Point", *at((20.3, 20.3), (90.3, 60.3)), crs=crs)
    return [{"edits": plot}, {"barriers": shapes("LineString", at((20.3, 10.3), (80.3, 70.3)), crs=crs)},
            {"regions": plot}, {"regions": plot, "region_table": True},
            {"regions": wells, "radii": ["500m"]}, {"mask": "bare:1..3" if crs == "map" else "utm:1..3"}]


def test_r404_pending_shapes_with_a_crs_run_on_maps_in_two(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    for name, (crs, shift) in MAPS.items():
        cluster.run("import", write_map(tmp_path / f"{name}.tif", land(1), (X0 + shift, 100, 0, Y0, 0, -100), crs), "--name", name)
    cluster.kill("worker-0")
    both_zones = shapes("Polygon", [[[0, 40], [25, 40], [25, 60], [0, 60], [0, 40]]], crs=None)
    sound = [{"raster": ["utm", other]} | each for other in ("shifted", "twin") for each in options("EPSG:25832")]
    sound.append({"raster": ["utm", "next_zone"], "regions": both_zones})
    pending = {json.dumps(each): cluster.submit(each) for each in sound}
    releases.upgrade()
    for request in sound:
        found = result_of(cluster, pending[json.dumps(request)])
        assert isinstance(found, dict) and found == result_of(cluster, cluster.submit(request)), request


def test_r404_pending_lines_run_if_they_show_their_crs(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    # The same ground. In its own zone, the second map's coordinates are far from the first's.
    for name, crs, x, y in ("utm", "EPSG:25832", X0, Y0), ("next_zone", "EPSG:25833", 66_500, 5_517_300):
        cluster.run("import", write_map(tmp_path / f"{name}.tif", land(1), (x, 100, 0, y, 0, -100), crs), "--name", name)
    cluster.kill("worker-0")
    roads = [shapes("LineString", at((20, 10), (80, 70)), crs="EPSG:25832"),
             shapes("LineString", [[9.03, 49.64], [9.1, 49.6]], crs=None)]
    requests = [{"raster": maps, "barriers": road} for road in roads for maps in (["utm", "next_zone"], ["next_zone", "utm"])]
    pending = [cluster.submit(each) for each in requests]
    releases.upgrade()
    for job, request in zip(pending, requests, strict=True):
        fresh = result_of(cluster, cluster.submit(request))
        assert isinstance(fresh, dict) and result_of(cluster, job) == fresh
