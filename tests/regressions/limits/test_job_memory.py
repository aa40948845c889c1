"""Legal jobs keep every node within its recommended memory."""

import json
import os
import re
import resource
import shutil
import time

import numpy as np
from api_checks import accepted, new_user
from local_cluster import eventually

from ..busy_cluster import GIB, MIB, NO_CACHES, has_begun, packs_of, rectangles, save_in_tiles, speckles
from ..small_maps import ROOT

OWN_CACHES = ("--set", "shared_cache=")  # As on real machines.


def test_w1_indexing_an_imported_map_stays_within_the_recommended_memory(new_cluster, tmp_path):
    cluster = new_cluster(*OWN_CACHES, workers=1)  # One core, so 1 GB is recommended.
    path = save_in_tiles(tmp_path / "speckled.tif", speckles(30, 4, 2), "EPSG:4326", (10, 1e-4, 0, 60, 0, -1e-4))
    cluster.run("import", path, "--name", "speckled")

    # A new life with an empty cache, so that the import has no part in the peak.
    cluster.kill("worker-0")
    shutil.rmtree(cluster.dir / "nodes" / "worker-0" / "cache", ignore_errors=True)
    cluster.start("worker-0")
    assert cluster.wait(cluster.submit({"raster": "speckled"}))["state"] == "done"
    give_up = time.monotonic() + 45
    while time.monotonic() < give_up:
        if list((cluster.dir / "nodes" / "worker-0" / "cache").glob("*.index*")):
            break
        time.sleep(0.1)
    peak = cluster.peak_memory_bytes("worker-0")
    assert peak < GIB, f"The worker took {peak >> 20} MiB for the index of one pack."


def test_w6_legal_jobs_together_stay_within_a_control_nodes_recommended_memory(new_cluster, tmp_path):
    """At an eighth of the size: the jobs, task_memory_bytes, and the 4 GB that requests leave to the roots."""
    cluster = new_cluster(*NO_CACHES, "--control-nodes", 1, "--set", "pools=2", "--set", "worker_cores=2",
                          "--set", f"task_memory_bytes={48 * MIB}", workers=4)
    cells = np.random.default_rng(1).integers(0, 250, (16, 4 * 4096), np.uint8)
    cluster.run("import", save_in_tiles(tmp_path / "many.tif", cells), "--name", "many")
    asked = {"raster": "many", "window": [4096, 0, 8192, 16], "regions": rectangles(7, 4 * 4096, 16),
             "metrics": ["np"]}  # Two parts, in two pools.
    before = cluster.peak_memory_bytes("control-0")

    # Reading the second part is slow for a while. Every root holds the first meanwhile.
    (pack,) = [file for file in packs_of(cluster) if file.name.startswith("2-")]
    kept = pack.rename(pack.with_suffix(".kept"))
    os.mkfifo(pack)
    users = {new_user(cluster, name)["Authorization"]: count for name, count in (("ann", 16), ("bob", 8), ("cai", 4))}
    jobs = [accepted(cluster.request("POST", "/v1/jobs", json=asked, headers={"Authorization": user}))
            for user, count in users.items() for _ in range(count)]
    time.sleep(10)
    kept.rename(pack)  # Reads that wait are left to hang. Woken, they would take the pipe for a damaged pack.
    for job in jobs:
        status = cluster.wait(job, seconds=240)
        assert status["state"] == "done", status["reason"]
    assert cluster.peak_memory_bytes("control-0") - before < 4 * GIB / 8


def test_w8_whether_a_job_fits_in_memory_does_not_depend_on_which_parts_are_late(new_cluster, tmp_path):
    # One root has all 16 parts, and no other node begins the job afresh.
    cluster = new_cluster(*NO_CACHES, "--set", "worker_cores=16", "--set", "fan_in=256",
                          "--set", "take_over_after_ms=600000", "--set", f"task_memory_bytes={48 * MIB}", workers=1)
    cells = np.random.default_rng(1).integers(0, 250, (16, 16 * 4096), np.uint8)
    cluster.run("import", save_in_tiles(tmp_path / "many.tif", cells), "--name", "many")
    packs = {int(file.name.split("-")[0]): file for file in packs_of(cluster)}

    def run(*batches):
        """Each pack is one part. Reading it waits until its batch has its turn."""
        for pack in packs.values():
            pack.rename(pack.with_suffix(".kept"))
            os.mkfifo(pack)
        job = cluster.submit({"raster": "many", "regions": rectangles(5, 16 * 4096, 16), "metrics": ["np"]})
        eventually(lambda: has_begun(cluster, job))
        parts = cluster.request("GET", f"/v1/jobs/{job}?parts").json()["parts"]
        assert len(parts) == 16, [part["rect"] for part in parts]

        def have_answered(count):
            status = cluster.request("GET", f"/v1/jobs/{job}?parts").json()
            return status["state"] != "pending" or sum(part["done"] == 1 for part in status["parts"]) >= count

        released = 0
        for batch in batches:
            for number in batch:
                writer = os.open(packs[number], os.O_RDWR)
                packs[number].with_suffix(".kept").rename(packs[number])
                os.close(writer)
            released += len(batch)
            eventually(lambda: have_answered(released))
        return cluster.wait(job)

    west_to_east = run(*(range(first, first + 4) for first in range(0, 16, 4)))
    odd_ones_late = run(range(0, 16, 2), range(1, 16, 2))
    assert west_to_east["state"] == odd_ones_late["state"] == "done", odd_ones_late.get("reason")


def test_w8_nor_on_how_busy_its_control_node_is(small, tmp_path):
    cluster = small(*NO_CACHES, "--set", f"task_memory_bytes={48 * MIB}")
    cells = np.random.default_rng(1).integers(0, 250, (16, 4 * 4096), np.uint8)
    cluster.run("import", save_in_tiles(tmp_path / "many.tif", cells), "--name", "many")
    asked = {"raster": "many", "regions": rectangles(5, 4 * 4096, 16), "metrics": ["np"]}
    for job in [cluster.submit(asked) for _ in range(4)]:  # From the third on, they get larger leaves.
        status = cluster.wait(job)
        assert status["state"] == "done", status["reason"]


def test_w9_a_worker_may_open_as_many_files_as_its_hard_limit_allows(small):
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    cluster = small()
    cluster.kill("worker-0")
    resource.setrlimit(resource.RLIMIT_NOFILE, (512, hard))
    try:
        cluster.start("worker-0")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    assert cluster.wait(cluster.submit_synth())["state"] == "done"
    assert resource.prlimit(cluster.pids("worker-0")[0], resource.RLIMIT_NOFILE)[0] == hard


def test_z1_raising_task_memory_as_the_manual_says_lets_the_job_run(small):
    manual = " ".join((ROOT / "docs/operations/operations.md").read_text().split())
    steps = re.search(r"## Changing a setting.*?Restart the workers.*?\.", manual)[0]
    cluster = small(*NO_CACHES, "--set", f"task_memory_bytes={64 * MIB}")
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    heavy = {"raster": "board", "connectivity": 4}
    assert "raise task_memory_bytes" in cluster.wait(cluster.submit(heavy))["reason"]
    for file in (cluster.dir / "config").glob("*.json"):
        config = json.loads(file.read_text())
        config["settings"]["task_memory_bytes"] = GIB
        file.write_text(json.dumps(config))
    names = ["control-0", "worker-0"] if "`task_memory_bytes`" in steps else ["control-0"]
    cluster.kill(*names)
    cluster.start(*names)
    status = cluster.wait(cluster.submit(heavy))
    assert status["state"] == "done", status["reason"]
