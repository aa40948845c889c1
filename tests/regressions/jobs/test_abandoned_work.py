"""Work ends when its client has gone, and long work does not keep the places of small queries.

Each request here would take a core for half a minute or far more. The tests count processor time, and not the clock's."""

import contextlib
import http.client
import json
import math
import os
import select
import time
from pathlib import Path

import pytest
import requests
from local_cluster import eventually, sandboxes_of

from ..heavy_shapes import collection

pytestmark = pytest.mark.quiet


def zigzag(vertices):
    line = [[i % 3000 - 1500, 10_000 * (i % 2) - 5000] for i in range(vertices)]
    return {"raster": "land", "barrier_width": "7km", "barriers": collection({"type": "LineString", "coordinates": line})}


def star():
    ring = [[round((4000 if i % 2 else 900) * turn(i * math.pi / 100_000), 4) for turn in (math.cos, math.sin)] for i in range(200_000)]
    return {"raster": "land", "edits": collection({"type": "Polygon", "coordinates": [ring + ring[:1]]})}


def wide_buffers():
    points = collection(*({"type": "Point", "coordinates": [-53, -14 + i / 1e5]} for i in range(25_000)))
    return {"raster": "land", "window": [0, 0, 1, 1], "metrics": ["np"], "points": points, "radii": [f"{5_000_001 + i}m" for i in range(10)]}


PROXIMITY = {"raster": "land", "connectivity": 4, "metrics": ["prox_mn"], "radius": 300, "window": [0, 0, 600, 600]}


def cluster_with(small, preset):
    cluster = small()
    assert cluster.wait(cluster.submit_synth("land", (1000, 1000), preset))["state"] == "done"
    return cluster


def seconds_used(node):
    """By that process and its sandboxes, with those that have ended."""
    ticks = 0
    for pid in (node, *sandboxes_of(node)):
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def under_way(cluster, node, body, path="/v1/query", seconds=2.5):
    """Sends it, waits until that node has worked so long, and at the end hangs up without an answer."""
    pid = cluster.pids(node)[0]
    before = seconds_used(pid)
    with contextlib.closing(http.client.HTTPConnection(cluster.roster["servers"][0].removeprefix("http://"))) as client:
        def check_is_unanswered():
            assert not select.select([client.sock], [], [], 0)[0], client.getresponse().read()

        client.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {cluster.roster['token']}", "Patchcensus-Visitor": "first"})
        eventually(lambda: check_is_unanswered() or seconds_used(pid) > before + seconds)
        yield
        check_is_unanswered()


def post_patiently(cluster, path, body):
    headers = {"Authorization": f"Bearer {cluster.roster['token']}"}
    return requests.post(cluster.roster["servers"][0] + path, json=body, headers=headers, timeout=200)


def check_comes_to_rest(cluster, node):
    pid = cluster.pids(node)[0]
    used = [seconds_used(pid)]
    while len(used) < 3 or used[-1] - used[-3] > 0.2:
        time.sleep(1)
        used.append(seconds_used(pid))
        assert used[-1] - used[0] < 3


@pytest.mark.parametrize("is_job", [False, True])
def test_a101_drawing_ends_with_its_query_or_job(small, is_job):
    cluster = cluster_with(small, "typical")
    if is_job:
        job = cluster.submit(zigzag(300_000))
        eventually(lambda: seconds_used(cluster.pids("worker-0")[0]) > 2)
        cluster.run("cancel", job)
    else:
        with under_way(cluster, "worker-0", zigzag(300_000)):
            pass
    check_comes_to_rest(cluster, "worker-0")


@pytest.mark.parametrize("path", ["/v1/query", "/v1/jobs"])
def test_a102_checking_a_jagged_edit_ends_with_its_connection(small, path):
    cluster = cluster_with(small, "typical")
    with under_way(cluster, "control-0", star(), path):
        pass
    check_comes_to_rest(cluster, "control-0")


@pytest.mark.parametrize("path", ["/v1/query", "/v1/jobs"])
def test_a105_placing_wide_buffers_ends_with_its_connection(small, path):
    cluster = cluster_with(small, "country")
    with under_way(cluster, "control-0", wide_buffers(), path):
        pass
    check_comes_to_rest(cluster, "control-0")


def test_a105_placing_wide_buffers_has_a_time_limit(small):
    cluster = cluster_with(small, "country")
    answer = post_patiently(cluster, "/v1/jobs", wide_buffers())
    assert answer.status_code == 400 and "smaller --radii" in answer.text


def test_a106_the_search_for_neighbours_ends_with_its_query(small):
    cluster = cluster_with(small, "checkerboard")
    with under_way(cluster, "worker-0", PROXIMITY):
        pass
    check_comes_to_rest(cluster, "worker-0")


def test_the_sieve_ends_with_its_job(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land", (6000, 6000), "checkerboard"))
    worker = cluster.pids("worker-0")[0]
    before = seconds_used(worker)
    job = cluster.submit({"raster": "land", "connectivity": 4, "mmu": "6cells", "mmu_fill": "neighbour"})
    eventually(lambda: seconds_used(worker) > before + 2.5)
    cluster.run("cancel", job)
    check_comes_to_rest(cluster, "worker-0")


def test_q107_a_query_that_outruns_its_price_lets_another_visitors_small_one_pass(small):
    cluster = cluster_with(small, "checkerboard")
    with under_way(cluster, "worker-0", PROXIMITY, seconds=0.3):
        body = {"raster": "land", "window": [0, 0, 50, 50]}
        assert cluster.request("POST", "/v1/query", headers={"Patchcensus-Visitor": "second"}, json=body).status_code == 200


def test_q107_a_query_that_outruns_its_price_still_gets_the_answer_of_a_job(small):
    cluster = cluster_with(small, "checkerboard")
    body = PROXIMITY | {"radius": 60, "window": [0, 0, 150, 150], "no_reuse": True}
    job = cluster.submit(body)
    cluster.wait(job)
    expected = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    assert post_patiently(cluster, "/v1/query", body).json()["classes"] == expected["classes"]


def test_q107_a_querys_price_covers_its_drawing_within_its_window(small):
    cluster = cluster_with(small, "typical")
    body = zigzag(20_000) | {"patches": True}
    answer = cluster.request("POST", "/v1/query", json=body)
    assert answer.status_code == 400 and "submit it as a job" in answer.text
    assert cluster.request("POST", "/v1/query", json=body | {"window": [0, 0, 20, 20]}).status_code == 200
