"""An interrupt ends a client's wait, and cancels its job."""

import os
import signal
import subprocess
import sys
import time

import pytest
from local_cluster import eventually

from ..small_maps import ROOT

PYTHON = [sys.executable, "-c", "import patchcensus; patchcensus.Client().run('land')"]
R = ["Rscript", "-e", "library(patchcensus); census(cluster_map('land'))"]


@pytest.mark.parametrize("command", [pytest.param(PYTHON, marks=pytest.mark.control, id="python"), pytest.param(R, id="r")])
def test_l17_an_interrupt_cancels_the_job(shared_cluster, r_package, command):
    def jobs():
        return shared_cluster.request("GET", "/v1/jobs").json()["jobs"]

    roster, workers, earlier = shared_cluster.roster, shared_cluster.names("worker"), len(jobs())
    shared_cluster.freeze(*workers)
    client = subprocess.Popen(command, env=os.environ | {
        "PATCHCENSUS_SERVER": ",".join(roster["servers"]), "PATCHCENSUS_TOKEN": roster["token"],
        "PYTHONPATH": str(ROOT / "python")})
    try:
        eventually(lambda: len(jobs()) > earlier)
        time.sleep(2.5)  # Until the client waits.
        client.send_signal(signal.SIGINT)
        client.wait(20)
        assert jobs()[0].get("cause") == "cancelled"
    finally:
        client.kill()
        client.wait()
        shared_cluster.thaw(*workers)
