"""Shapes that are small as they are sent, and large once they lie on the map, are charged at their full size."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import rasterio
import requests

from ..heavy_shapes import add_maps, collection
from ..jobs.test_abandoned_work import post_patiently


def add_europe(cluster, folder):
    """Parallels curve on it, so a long edge in degrees gains many vertices."""
    with rasterio.open(folder / "europe.tif", "w", width=4000, height=4000, count=1, dtype="uint8", crs="EPSG:3035",
                       transform=rasterio.Affine(1000, 0, 2_321_000, 0, -1000, 5_210_000)) as file:
        file.write(np.kron([[1, 2], [2, 1]], np.ones((2000, 2000))).astype("uint8"), 1)
    cluster.run("import", folder / "europe.tif", "--name", "europe", "--fill", "none")


def in_degrees(geometries):
    return {"type": "FeatureCollection", "features": collection(*geometries)["features"]}


def lines(count):
    return in_degrees({"type": "LineString", "coordinates": [[-8, y], [28, y]]} for y in np.linspace(45, 55, count))


def strips(count):
    return in_degrees({"type": "Polygon", "coordinates": [[[-8, y], [28, y], [28, y + 0.001], [-8, y]]]} for y in np.linspace(45, 55, count))


@pytest.mark.parametrize(("use", "shapes"), [("barriers", lines), ("edits", strips)])
def test_what_edits_and_barriers_gain_is_reserved_before_it_is_held(small, tmp_path, use, shapes):
    cluster = small("--set", f"request_memory_bytes={256 << 20}")
    add_europe(cluster, tmp_path)
    before = cluster.peak_memory_bytes("control-0")
    answer = post_patiently(cluster, "/v1/jobs", {"raster": "europe", use: shapes(14_000 if shapes is lines else 2500)})
    assert answer.status_code == 400 and "of a node's memory" in answer.text
    assert cluster.peak_memory_bytes("control-0") - before < 256 << 20


def test_buffers_on_many_grids_are_charged_what_they_hold(small):
    cluster = small("--set", f"request_memory_bytes={1 << 30}")
    maps = add_maps(cluster, [(2000 + i, 2000) for i in range(8)])
    before = cluster.peak_memory_bytes("control-0")
    points = collection(*({"type": "Point", "coordinates": [i % 300 * 20, i // 300 * 20]} for i in range(25_000)))
    body = {"raster": maps, "points": points, "radii": [f"{i}0m" for i in range(1, 11)], "metrics": ["np"]}
    assert "of a node's memory" in post_patiently(cluster, "/v1/query", body).text
    assert cluster.peak_memory_bytes("control-0") - before < 512 << 20


def test_a_query_whose_regions_fit_no_task_reaches_no_worker(small, tmp_path):
    cluster = small("--set", f"task_memory_bytes={128 << 20}")
    add_europe(cluster, tmp_path)
    answer = post_patiently(cluster, "/v1/query", {"raster": "europe", "regions": strips(800)})
    assert answer.status_code == 400 and "vertices" in answer.text and "submit it as a job" in answer.text


@pytest.mark.quiet
def test_queries_with_large_regions_keep_a_worker_within_its_gigabyte(small, tmp_path):
    cluster = small("--set", f"request_memory_bytes={16 << 30}")
    add_europe(cluster, tmp_path)
    body = {"raster": "europe", "regions": strips(1200), "no_reuse": True}

    def ask(user):
        token = cluster.request("POST", "/v1/tokens", json={"user": user}).json()["token"]
        return requests.post(cluster.roster["servers"][0] + "/v1/query", json=body, headers={"Authorization": f"Bearer {token}"}, timeout=200)

    assert ask("first").status_code == 200
    with ThreadPoolExecutor(8) as pool:
        assert {answer.status_code for answer in pool.map(ask, "abcdefgh")} <= {200, 429, 503}  # Some may miss their deadline.
    assert cluster.peak_memory_bytes("worker-0") < 1e9
