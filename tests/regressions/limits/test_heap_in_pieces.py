"""RLIMIT_DATA counts the gaps that earlier tasks have left in a worker's heap."""

import resource
from pathlib import Path

from api_checks import accepted, new_user
from local_cluster import eventually

from ..busy_cluster import MIB, NO_CACHES, has_begun
from ..own_workers import worker_of
from ..jobs.test_workers_disks import library_of

# Leaves 800 gaps of 1 MiB, each behind a small block that stays. Only in the worker's first life.
GAPS = r"""
#include <malloc.h>
#include <stdlib.h>
__attribute__((constructor)) static void cut_up_the_heap(void) {
  void *gaps[800];
  unsetenv("LD_PRELOAD");
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  for (int i = 0; i < 800; ++i) {
    gaps[i] = malloc(1 << 20);
    void *volatile stays = malloc(4096);
  }
  for (int i = 0; i < 800; ++i) free(gaps[i]);
}
"""


def data_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmData:")[1].split()[0])


def test_w80_a_job_is_done_though_gaps_in_its_workers_heap_fill_the_data_limit(small, tmp_path):
    cluster = small(*NO_CACHES, "--set", "job_stall_seconds=60")
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    with worker_of(cluster, tmp_path / "w", LD_PRELOAD=library_of(GAPS, tmp_path)) as worker:
        assert cluster.wait(cluster.submit({"raster": "board", "window": [0, 0, 8, 8]}))["state"] == "done"
        limit = data_bytes(worker.pid) + 64 * MIB
        assert limit > 800 * MIB
        resource.prlimit(worker.pid, resource.RLIMIT_DATA, (limit, limit))

        # It needs about 115 MiB, in blocks that fit no gap.
        status = cluster.wait(cluster.submit({"raster": "board", "connectivity": 4}))
        assert status["state"] == "done", status["reason"]
        assert worker.poll() is None


def test_g80_it_is_also_done_beside_another_users_endless_work(small, tmp_path):
    cluster = small(*NO_CACHES)
    cluster.run("synth", "--name", "board", "--size", "4096x4096", "--preset", "checkerboard")
    cluster.run("synth", "--name", "land", "--size", "16384x16384")
    with worker_of(cluster, tmp_path / "w", LD_PRELOAD=library_of(GAPS, tmp_path)) as worker:
        hal, job = new_user(cluster, "hal"), {"raster": "land", "tile": 4, "metrics": ["np"]}
        long = [accepted(cluster.request("POST", "/v1/jobs", json=job, headers=hal)) for _ in range(10)]
        eventually(lambda: any(has_begun(cluster, each) for each in long))
        assert cluster.wait(cluster.submit({"raster": "board", "window": [0, 0, 8, 8]}))["state"] == "done"
        limit = data_bytes(worker.pid) + 64 * MIB
        resource.prlimit(worker.pid, resource.RLIMIT_DATA, (limit, limit))
        assert cluster.wait(cluster.submit({"raster": "board", "connectivity": 4}))["state"] == "done"
