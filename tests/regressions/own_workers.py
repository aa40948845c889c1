"""A worker that a test starts for itself, and a small disk for it."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest


@contextlib.contextmanager
def worker_of(cluster, folder, program=None, **environment):
    """In place of the cluster's own. Its name is "own"."""
    cluster.kill("worker-0")
    words = [program or cluster.program, "worker", "--config", cluster.config_file("worker"), "--name", "own", "--dir", folder]
    with (cluster.dir / "logs" / "own.log").open("ab") as log:
        worker = subprocess.Popen(words, env=os.environ | environment, stderr=log)
    try:
        yield worker
    finally:
        worker.kill()
        worker.wait()


@contextlib.contextmanager
def small_disk(folder, size_bytes):
    """It is mounted only for a process that waits, and so goes with that. Others reach it through /proc."""
    folder.mkdir()
    script = f"mount -t tmpfs -o size={size_bytes} none {folder} && echo mounted && exec cat"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("a disk cannot be mounted here")
        yield Path(f"/proc/{holder.pid}/root{folder}")


def fill(disk, free_bytes=0):
    about = os.statvfs(disk)
    with (disk / "filling").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, about.f_bavail * about.f_frsize - free_bytes)
