"""Jobs and queries while the connections between workers and control nodes break."""

import os
import signal
from pathlib import Path

from local_cluster import eventually


def test_a_job_goes_on_after_all_workers_connect_again_at_once(new_cluster):
    cluster = new_cluster("--control-nodes", 1, "--set", "worker_cores=1", workers=60)
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    (server,) = (pid for pid in cluster.pids("control-0") if Path(f"/proc/{pid}/comm").read_text() == "nats-server\n")
    os.kill(server, signal.SIGSTOP)
    try:
        eventually(lambda: all("its server fell silent" in cluster.log(name) for name in cluster.names("worker")))
    finally:
        os.kill(server, signal.SIGCONT)
    eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == 60)
    assert cluster.wait(cluster.submit({"raster": "land"}), seconds=20)["state"] == "done"
