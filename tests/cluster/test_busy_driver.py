"""A control node that has many jobs gives the roots of the plain ones to workers."""

import json

import pytest
from local_cluster import eventually

JOBS = [
    ({}, []),
    ({"connectivity": 4, "reclass": {"20": 10, "40": 30}}, ["--connectivity", 4, "--reclass", "20=10,40=30"]),
    ({"window": [100, 70, 1800, 900]}, ["--window", "100,70,1800,900"]),
    ({"metrics": ["area_md"]}, ["--metrics", "area_md"]),
    ({"grid": 500}, ["--grid", 500]),
    ({"edge_depth": 2}, ["--edge-depth", 2]),
]


@pytest.mark.parametrize("fault", ["none", "a root's worker dies"])
def test_a_job_is_the_same_wherever_its_root_is_merged(new_cluster, tmp_path, fault):
    cluster = new_cluster("--control-nodes", 1, "--set", "grain_side=128", "--set", "pools=4", "--set", "worker_cores=1", workers=4)
    recipe = ("--size", "2048x1024", "--preset", "dense", "--seed", 7)
    cluster.run("synth", "--name", "land", *recipe)
    cluster.run("synth", tmp_path / "land.tif", *recipe)
    cluster.run("synth", "--name", "wide", "--size", "16384x8192", "--preset", "dense")

    def status_of(job):
        return cluster.request("GET", f"/v1/jobs/{job}?parts").json()

    def started(request):
        job = cluster.submit(request)
        eventually(lambda: (status := status_of(job)).get("parts") or status["state"] != "pending")
        return job

    # These would take minutes of processor time. They keep the driver busy, and each of their leaves keeps the same user's others waiting.
    long_jobs = [started({"raster": "wide", "tile": 1, "no_reuse": True}) for _ in range(2)]
    eventually(lambda: len({part["worker"] for part in status_of(long_jobs[0])["parts"]} - {""}) == 4)
    jobs = [started({"raster": "land", **JOBS[0][0]})]
    if fault != "none":
        (root,) = eventually(lambda: [part["worker"] for part in status_of(jobs[0])["parts"] if part["worker"]])
        cluster.kill(root)
    jobs += [started({"raster": "land", **request}) for request, _ in JOBS[1:]]
    for job in long_jobs:
        assert status_of(job)["state"] == "pending"
        cluster.run("cancel", job)
    part_counts = []
    for job, (_, options) in zip(jobs, JOBS, strict=True):
        assert cluster.wait(job)["state"] == "done"
        result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
        truth = json.loads(cluster.run("verify", tmp_path / "land.tif", *options, "--format", "json").stdout)
        assert result | {"run": None} == truth | {"run": None}
        part_counts.append(len(result["run"]["timeline"]))
    assert part_counts[:2] == [1, 1] and min(part_counts[-2:]) > 1
    if fault != "none":
        (whole,) = cluster.request("GET", f"/v1/jobs/{jobs[0]}/result").json()["run"]["timeline"]
        assert whole["worker"] != root and whole["retries"] > 0
