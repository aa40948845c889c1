"""A log that nobody reads holds up no job."""

import contextlib
import os
import subprocess

import pytest


@pytest.mark.parametrize("is_stalled", [pytest.param(False, marks=pytest.mark.control), True])
def test_h205_a_worker_whose_log_is_stalled_outlives_a_restart_of_its_control_node(small, tmp_path, is_stalled):
    cluster = small()
    cluster.kill("worker-0")
    reading, writing = os.pipe()
    words = ["worker", "--config", cluster.config_file("worker"), "--name", "own", "--dir", tmp_path / "own"]
    worker = subprocess.Popen([cluster.program, *words], stderr=writing)
    filling = os.open(f"/proc/self/fd/{writing}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        cluster.run("synth", "--name", "land", "--size", "64x64")
        with contextlib.suppress(BlockingIOError):
            while is_stalled:
                os.write(filling, b"\n")
        cluster.kill("control-0")
        cluster.start("control-0")
        assert cluster.wait(cluster.submit({"raster": "land"}), seconds=60)["state"] == "done"
    finally:
        worker.kill()
        worker.wait()
        for descriptor in reading, writing, filling:
            os.close(descriptor)
