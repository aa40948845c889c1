"""What only one control node cannot read is not damaged."""

import time

import pytest

from ..jobs.test_workers_disks import library_of

NO_RIGHT_TO_MAPS = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char* path, int flags, int mode) {
  if (strstr(path, "/store/maps/")) return errno = EACCES, -1;
  return syscall(SYS_openat, /*AT_FDCWD*/ -100, path, flags, mode);
}
int open64(const char* path, int flags, int mode) __attribute__((alias("open")));
"""


@pytest.mark.parametrize("seconds", [pytest.param(1, marks=pytest.mark.control), 25])
def test_h202_others_take_the_jobs_of_a_control_node_that_may_not_read_the_maps(new_cluster, tmp_path, monkeypatch, seconds):
    cluster = new_cluster(workers=1)
    cluster.run("synth", "--name", "land", "--size", "64x64")
    cluster.kill("control-0")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library_of(NO_RIGHT_TO_MAPS, tmp_path))
        cluster.start("control-0")
    cluster.wait_until_all_vote()
    statuses = set()
    for _ in range(seconds):
        statuses.add(cluster.request("POST", "/v1/query", json={"raster": "land"}).status_code)
        time.sleep(1)
    assert cluster.wait(cluster.submit({"raster": "land"}, via="control-1"))["state"] == "done"
    ended = cluster.wait(cluster.submit({"raster": "land"}))
    assert ended["state"] == "done", ended["reason"]
    assert statuses <= {200, 503}
