"""A call to the store is given up only after 15 s of silence, and a sync that has returned is a sign of life."""

import pytest
from local_cluster import eventually

from ..jobs.test_workers_disks import library_of

# While the file SLOW_FLAG exists, each sync of a file or a folder among the results takes SYNC_SECONDS.
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64], path[4096] = "";
  struct timespec left = {atoi(getenv("SYNC_SECONDS"))};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/results") && access(getenv("SLOW_FLAG"), F_OK) == 0)
    while (nanosleep(&left, &left) != 0) continue;
  return syscall(SYS_fsync, descriptor);
}
"""


@pytest.mark.parametrize("seconds", [pytest.param(1, marks=pytest.mark.control), 5])
def test_h302_a_job_is_done_when_folders_are_as_slow_to_sync_as_files(small, tmp_path, monkeypatch, seconds):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library_of(SLOW_SYNCS, tmp_path))
        patch.setenv("SLOW_FLAG", str(tmp_path / "slow"))
        patch.setenv("SYNC_SECONDS", str(seconds))
        cluster = small()
    cluster.run("synth", "--name", "land", "--size", "64x64")
    (tmp_path / "slow").touch()
    job = cluster.submit({"raster": "land"})

    def is_done():
        status = cluster.request("GET", f"/v1/jobs/{job}?wait=1").json()
        assert "hang" not in status.get("waiting_for", "")
        return status.get("state") == "done"

    try:
        eventually(is_done, seconds=180)
    finally:
        (tmp_path / "slow").unlink()
