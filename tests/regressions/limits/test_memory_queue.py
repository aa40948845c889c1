"""Waiting for other users' tasks to leave room in memory is a queue."""

import pytest
from api_checks import accepted, new_user

from ..attacker import named_features
from ..busy_cluster import MIB, NO_CACHES, save_in_tiles, speckles


@pytest.mark.parametrize("task_mib", [pytest.param(2048, marks=pytest.mark.control), 160])
def test_b5_waiting_for_room_in_a_workers_memory_does_not_count_against_a_job(small, task_mib):
    """Each job has one task, of about 115 MiB and a second."""
    cluster = small("--set", f"task_memory_bytes={task_mib << 20}", "--set", "cache_bytes=0", "--set", "job_stall_seconds=5")
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    users = [new_user(cluster, f"user-{number}") for number in range(6)]
    job = {"raster": "board", "connectivity": 4}
    jobs = [accepted(cluster.request("POST", "/v1/jobs", json=job, headers=user)) for user in users * 4]
    assert {cluster.wait(each).get("reason") for each in jobs} == {None}


def add_strip_and_comb(cluster, tmp_path, vertices, teeth_cols=4096):
    """The comb crosses the whole map. Each of a job's leads and leaves that meets its teeth holds all of it. Returns that job."""
    cluster.run("import", save_in_tiles(tmp_path / "strip.tif", speckles(2, 16, 2)[:4]), "--name", "strip", "--fill=none")
    teeth = [[30 * teeth_cols * (number % 2), -number * 100 / vertices] for number in range(vertices)]
    ring = [*teeth, [30 * 4096 + 1, -120], [-1, -120], [-1, 0], teeth[0]]
    comb = named_features([("comb", {"type": "Polygon", "coordinates": [ring]})], "map")
    assert cluster.request("PUT", "/v1/regions/comb", json=comb).ok
    return {"raster": "strip", "regions": "comb", "metrics": ["np"]}


def test_j50_leads_that_wait_leave_room_for_their_own_leaves(small, tmp_path):
    """Without the fix, one job alone often got through."""
    cluster = small(*NO_CACHES, "--set", f"task_memory_bytes={96 * MIB}", "--set", "fan_in=2", "--set", "pools=4",
                    "--set", "grain_side=64", "--set", "job_stall_seconds=10")
    job = add_strip_and_comb(cluster, tmp_path, vertices=1_000_000)
    for each in [cluster.submit(job) for _ in range(3)]:
        status = cluster.wait(each, seconds=400)
        assert status["state"] == "done", status["reason"]


def test_j60_the_leads_above_one_leaf_leave_room_for_it(small, tmp_path):
    """The teeth lie in the first leaf, so only the leads above that one are large."""
    cluster = small(*NO_CACHES, "--set", f"task_memory_bytes={64 * MIB}", "--set", "fan_in=2", "--set", "pools=64",
                    "--set", "grain_side=2", "--set", "job_stall_seconds=10")
    status = cluster.wait(cluster.submit(add_strip_and_comb(cluster, tmp_path, vertices=1_200_000, teeth_cols=2)))
    assert status["state"] == "done", status["reason"]
