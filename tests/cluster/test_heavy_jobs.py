"""Legal jobs that would need more than a node has, and what other users notice of heavy ones."""

import resource

import pytest
from api_checks import accepted, new_user, problem
from local_cluster import eventually, is_alive
from sample_regions import save_noise

WORKER_BYTES, CONTROL_BYTES = 1 << 30, 8 << 30  # As docs/operations/operations.md recommends.
SIDE = 4200  # Over a pack, so that regions cross a seam.


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster(workers=1)
    folder = cluster.dir.parent
    cluster.run("import", save_noise(folder / "many.tif", SIDE), "--name", "many")
    cluster.run("synth", "--name", "small", "--size", "64x64")
    for role, limit in ("worker", WORKER_BYTES), ("control", CONTROL_BYTES):
        for name in cluster.names(role):
            resource.prlimit(cluster.pids(name)[0], resource.RLIMIT_DATA, (limit, limit))
    pids = cluster.pids()
    yield cluster
    assert all(map(is_alive, pids))


def bands(count, rows):
    """Overlapping regions that are as wide as the map, so that all are open at every seam."""
    ring = [[0, 0], [30 * SIDE, 0], [30 * SIDE, -30 * rows], [0, -30 * rows], [0, 0]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    features = [
        {"type": "Feature", "properties": {"name": f"band {i}"}, "geometry": geometry}
        for i in range(count)
    ]
    return {"type": "FeatureCollection", "crs": {"properties": {"name": "map"}}, "features": features}


def reason_of_failure(cluster, job):
    status = cluster.wait(cluster.submit({"raster": "many", **job}), seconds=30)
    assert status["state"] == "failed"
    return status["reason"]


def test_a_result_that_many_classes_would_make_too_large_is_not_begun(cluster):
    assert "merge classes with --reclass" in reason_of_failure(cluster, {"grid": 25, "metrics": ["all"]})
    job = {"raster": "many", "regions": bands(20_000, 1), "metrics": ["all"]}
    assert "250 classes" in problem(cluster.request("POST", "/v1/jobs", json=job), 400)


def test_a_task_that_outgrows_its_memory_fails_its_job_and_kills_nobody(cluster):
    job = {"regions": bands(2_000, 16), "metrics": ["np"]}
    assert "task_memory_bytes" in reason_of_failure(cluster, job)
    assert cluster.peak_memory_bytes("worker-0") < WORKER_BYTES * 0.75


def test_the_largest_tiles_of_noise_fit_a_worker(cluster):
    job = {"raster": "many", "tile": 4096, "edge_depth": 1, "metrics": ["np"]}
    assert cluster.wait(cluster.submit(job))["state"] == "done"
    assert cluster.peak_memory_bytes("worker-0") < WORKER_BYTES * 0.75


@pytest.mark.parametrize(
    "asked",
    [{"regions": bands(2_000, 16), "metrics": ["np"]}, {"metrics": ["enn_mn"]}],
    ids=["growing slowly", "growing within one step"],
)
def test_the_largest_tasks_of_four_users_at_once_kill_nobody(cluster, asked):
    job = {"raster": "many", **asked}
    users = [new_user(cluster, f"user-{number}") for number in range(4)]
    jobs = [accepted(cluster.request("POST", "/v1/jobs", json=job, headers=user)) for user in users]
    for job_id in jobs:
        assert "task_memory_bytes" in cluster.wait(job_id, seconds=120)["reason"]
    assert cluster.peak_memory_bytes("worker-0") < WORKER_BYTES


def test_the_limit_does_not_depend_on_earlier_jobs(new_cluster):
    # The heavy job needs 112 to 120 MiB on a new thread, and 96 to 104 with the buffers that the
    # light one leaves. The limit must lie between the two.
    cluster = new_cluster("--set", f"task_memory_bytes={108 << 20}", "--set", "cache_bytes=0", workers=1)
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    heavy = {"raster": "board", "connectivity": 4}
    light = {"raster": "board", "window": [0, 0, 4096, 300], "tile": 64}
    states = [cluster.wait(cluster.submit(job))["state"] for job in [heavy, light] * 3]
    assert states == ["failed", "done"] * 3


def test_a_small_job_runs_beside_another_users_long_task(cluster):
    job = {"raster": "many", "regions": bands(150, SIDE), "metrics": ["np"], "tile": 4}
    heavy = accepted(cluster.request("POST", "/v1/jobs", json=job, headers=new_user(cluster, "hal")))

    def has_begun():
        parts = cluster.request("GET", f"/v1/jobs/{heavy}?parts").json().get("parts", [])
        return any(part["worker"] for part in parts)

    eventually(has_begun)
    assert cluster.wait(cluster.submit({"raster": "small"}), seconds=3)["state"] == "done"
    assert cluster.request("POST", f"/v1/jobs/{heavy}/cancel").json()["state"] == "failed"
