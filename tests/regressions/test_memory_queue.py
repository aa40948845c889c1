"""Waiting for other users' tasks to leave room in memory is a queue."""

import pytest
from api_checks import accepted, new_user


@pytest.mark.parametrize("task_mib", [pytest.param(2048, marks=pytest.mark.control), 160])
def test_b5_waiting_for_room_in_a_workers_memory_does_not_count_against_a_job(small, task_mib):
    """Each job has one task, of about 115 MiB and a second."""
    cluster = small("--set", f"task_memory_bytes={task_mib << 20}", "--set", "cache_bytes=0", "--set", "job_stall_seconds=5")
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    users = [new_user(cluster, f"user-{number}") for number in range(6)]
    job = {"raster": "board", "connectivity": 4}
    jobs = [accepted(cluster.request("POST", "/v1/jobs", json=job, headers=user)) for user in users * 4]
    assert {cluster.wait(each).get("reason") for each in jobs} == {None}
