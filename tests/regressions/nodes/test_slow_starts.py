"""`cluster start`, if its child is slow to become the node."""

import contextlib
import os
import subprocess

import pytest
from local_cluster import eventually


@pytest.mark.parametrize("is_held", [pytest.param(False, marks=pytest.mark.control), True])
def test_h604_a_started_worker_is_listed(new_cluster, is_held):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.kill("control-0", "worker-0")  # So that the command waits for no control node to hear the worker.
    log = cluster.dir / "logs" / "worker-0.log"
    log.unlink()
    if not is_held:
        cluster.start("worker-0")
        assert eventually(lambda: cluster.status() and cluster.pids("worker-0"))
        return
    os.mkfifo(log)  # The child opens its log before it executes the program, and so waits for a reader.
    with subprocess.Popen([cluster.program, "cluster", "start", "--dir", cluster.dir, "worker-0"]) as command:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(5)  # A right command may wait for its child.
        reader = os.open(log, os.O_RDWR)
    listed = cluster.pids("worker-0")
    eventually(lambda: cluster.status() and cluster.pids("worker-0"))
    cluster.kill("worker-0")
    os.close(reader)
    log.unlink()
    assert command.returncode == 0 and listed
