"""Caches keep to their ceiling, leave their disk's reserve, and fail no job."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import eventually

from ..busy_cluster import MIB


def bytes_in(folder):
    total = 0
    for file in folder.glob("maps*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def test_w51_workers_that_share_a_cache_keep_to_its_ceiling_together(new_cluster):
    cluster = new_cluster("--control-nodes", 1, "--set", f"cache_bytes={6 * MIB}", "--set", "index_min_cells=0", workers=4)
    cluster.run("synth", "--name", "land", "--size", "32768x16384")

    def has_settled_within_it():
        before = bytes_in(cluster.dir / "cache")
        time.sleep(3)
        return 0 < before == bytes_in(cluster.dir / "cache") <= 6 * MIB

    eventually(has_settled_within_it)


def test_w52_a_cache_gives_way_when_something_else_fills_its_disk(small, patchcensus_path, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    on_own_disk = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=20m none {disk} && exec "$@"', "sh"]
    if subprocess.run([*on_own_disk, "true"], capture_output=True).returncode != 0:
        pytest.skip("a disk cannot be mounted here")
    cluster = small("--set", f"shared_cache={disk}")
    cluster.kill("worker-0")
    worker = subprocess.Popen([*on_own_disk, patchcensus_path, "worker", "--config", cluster.config_file("worker"),
                               "--name", "cramped", "--dir", tmp_path / "cramped"])
    try:
        seen_by_worker = Path(f"/proc/{worker.pid}/root{disk}")
        cluster.run("synth", "--name", "land", "--size", "12288x8192")
        eventually(lambda: cluster.request("GET", "/v1/maps/land").json()["warm"] == 1)
        assert bytes_in(seen_by_worker) > MIB
        with (seen_by_worker / "other").open("wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(seen_by_worker).free - MIB // 4)
        eventually(lambda: shutil.disk_usage(seen_by_worker).free >= MIB)  # A twentieth.
    finally:
        worker.kill()
        worker.wait()


def test_w53_a_cached_file_whose_read_hangs_is_replaced(small):
    cluster = small()
    cluster.run("synth", "--name", "land", "--size", "4096x4096")
    (index,) = eventually(lambda: list((cluster.dir / "cache").glob("*.index?")))
    os.mkfifo(pipe := cluster.dir / "pipe")
    pipe.rename(index)
    assert cluster.wait(cluster.submit({"raster": "land"}), seconds=200)["state"] == "done"
