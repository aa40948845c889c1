"""The tasks for a worker are lost in silence, while its connection lives on."""

import contextlib
import json
import socket
import socketserver
import subprocess
import threading

import pytest
from local_cluster import eventually


class Relay(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.lane_port)) as lane:
            threading.Thread(target=self.pass_back, args=[lane], daemon=True).start()
            while data := self.request.recv(1 << 16):
                lane.sendall(data)

    def pass_back(self, lane):
        with contextlib.suppress(OSError), lane.makefile("rb") as lines:
            for line in lines:
                body = lines.read(int(line.split()[-1]) + 2) if line.startswith((b"MSG ", b"HMSG ")) else b""
                if not (self.server.swallows_tasks and line.startswith(b"MSG to.own-")):
                    self.request.sendall(line + body)


@pytest.fixture
def behind_a_proxy(new_cluster, tmp_path):
    """A cluster with a worker whose messages a proxy swallows, and that proxy. Its other worker is dead."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    cluster.kill("worker-0")
    config = json.loads(cluster.config_file("worker").read_text())
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.daemon_threads, proxy.swallows_tasks = True, True
        proxy.lane_port, config["control"][0]["engine_port"] = config["control"][0]["engine_port"], proxy.server_address[1]
        (file := cluster.config_file("own")).touch(0o600)
        file.write_text(json.dumps(config))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with subprocess.Popen([cluster.program, "worker", "--config", file, "--name", "own", "--dir", tmp_path / "own"]) as worker:
            try:
                eventually(lambda: cluster.request("GET", "/v1/cluster").json()["workers"] == ["own"])
                yield cluster, proxy
            finally:
                worker.kill()
                proxy.shutdown()


def test_jobs_say_that_their_tasks_are_lost_and_end_once_they_pass(behind_a_proxy):
    cluster, proxy = behind_a_proxy
    jobs = [cluster.submit({"raster": "land"}), cluster.submit_synth()]
    for job in jobs:
        eventually(lambda job=job: "does not reach the workers" in cluster.request("GET", f"/v1/jobs/{job}").text)
    proxy.swallows_tasks = False
    assert [cluster.wait(job, seconds=60)["state"] for job in jobs] == ["done"] * 2


def test_jobs_end_on_another_worker_though_the_tasks_for_one_stay_lost(behind_a_proxy):
    cluster, _ = behind_a_proxy
    jobs = [cluster.submit({"raster": "land"}), cluster.submit_synth()]
    cluster.start("worker-0")
    assert [cluster.wait(job, seconds=60)["state"] for job in jobs] == ["done"] * 2
