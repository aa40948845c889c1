"""A worker whose own disk is full or hangs, or no longer has its program."""

import os
import shutil
import subprocess

from api_checks import accepted, new_user, stored_files
from cluster.test_lost_threads import hanging
from local_cluster import eventually

from ..busy_cluster import MIB, packs_of
from ..own_workers import fill, small_disk, worker_of

# Putting a file of the cache in its place never ends.
HANGING_CACHE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  while (strstr(to, "/maps+")) pause();
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""

# Takes a worker of one core over its budget of 512 MiB.
BALLAST = r"""
#include <sys/mman.h>
__attribute__((constructor)) static void hold(void) {
  mmap(0, 520 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
}
"""


def library_of(source, folder):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", folder / "preload.so", "-xc", "-"], input=source, text=True, check=True)
    return str(folder / "preload.so")


def test_w54_a_worker_of_the_wheel_starts_anew_with_the_program_that_pip_has_put_in_its_place(small, tmp_path):
    cluster = small("--set", "cache_bytes=0", "--set", "fan_in=4", "--set", "grain_side=256", "--set", "pools=4")
    cluster.run("synth", "--name", "land", "--size", "4096x4096")
    asked = {"raster": "land", "tile": 64}
    assert cluster.wait(cluster.submit(asked))["state"] == "done"  # So only the next worker reads the manifest.
    (manifest,) = [file for file in stored_files(cluster, "maps") if file.name == "manifest"]
    program, bundle = tmp_path / "wheel/bin/patchcensus", tmp_path / "wheel/lib/patchcensus"
    for folder in program.parent, bundle:
        folder.mkdir(parents=True)
    (bundle / "libgdal.so").touch()
    shutil.copy(cluster.program, program)
    with worker_of(cluster, tmp_path / "w", program) as worker:
        assert cluster.wait(cluster.submit_synth("other"))["state"] == "done"
        program.rename(tmp_path / "uninstalled").unlink()
        shutil.copy(cluster.program, program)
        with hanging(manifest):
            for user in [new_user(cluster, f"user-{number}") for number in range(3)] * 2:
                accepted(cluster.request("POST", "/v1/jobs", json=asked, headers=user))
            eventually(lambda: "starts anew" in cluster.log("own"), seconds=180)
        eventually(lambda: os.readlink(f"/proc/{worker.pid}/exe") == str(program))  # Its libraries are sought from there.


def test_x52_a_job_that_gets_its_worker_killed_fails_though_that_workers_disk_is_full(small, tmp_path):
    cluster = small("--set", "cache_bytes=0")
    cluster.run("synth", "--name", "land", "--size", "64x64")
    (pack,) = packs_of(cluster)
    ballast = library_of(BALLAST, tmp_path)

    with small_disk(tmp_path / "disk", MIB) as disk, hanging(pack):  # So the task computes until the worker is killed.
        note = disk / "note"
        with worker_of(cluster, disk):
            assert cluster.wait(cluster.submit_synth("other"))["state"] == "done"
        fill(disk)
        job = cluster.submit({"raster": "land"})

        def has_failed():
            return cluster.request("GET", f"/v1/jobs/{job}").json()["state"] == "failed"

        for _ in range(10):
            last = note.read_bytes()
            with worker_of(cluster, disk, LD_PRELOAD=ballast):
                eventually(lambda: has_failed() or ((now := note.read_bytes()) != last and now.startswith(b"PCdie") and b"memory budget" in now))
            if has_failed():
                break
    assert "killed while over their memory budget" in cluster.wait(job)["reason"]


def test_x53_jobs_go_on_while_writes_to_the_cache_hang(small, bucket, tmp_path):
    cluster = small(*bucket.options)
    with worker_of(cluster, tmp_path / "w", LD_PRELOAD=library_of(HANGING_CACHE, tmp_path)):
        assert cluster.wait(cluster.submit_synth("land"), seconds=150)["state"] == "done"
        assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
