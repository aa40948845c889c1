"""A store that is a folder on a slow disk costs time, and no more."""

import pytest

from ..jobs.test_workers_disks import library_of

# While the file SLOW_FLAG exists, syncing a file in the store takes three seconds, unless its path holds SPARED.
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64], path[4096] = "";
  struct stat facts;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/") && !strstr(path, getenv("SPARED")) &&
      fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode) && access(getenv("SLOW_FLAG"), F_OK) == 0)
    sleep(3);
  return syscall(SYS_fsync, descriptor);
}
"""


@pytest.mark.parametrize("spared", [pytest.param("/held_", marks=pytest.mark.control, id="but_marks"), pytest.param("//", id="all")])
def test_h201_a_job_is_confirmed_and_done_when_each_sync_takes_three_seconds(new_cluster, tmp_path, monkeypatch, spared):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library_of(SLOW_SYNCS, tmp_path))
        patch.setenv("SLOW_FLAG", str(tmp_path / "slow"))
        patch.setenv("SPARED", spared)
        cluster = new_cluster(workers=1)
    cluster.run("synth", "--name", "land", "--size", "64x64")
    (tmp_path / "slow").touch()
    assert cluster.wait(cluster.submit({"raster": "land"}), seconds=60)["state"] == "done"
