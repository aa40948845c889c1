"""A worker's requests for tasks are lost in silence, while its connection lives on."""

import contextlib
import json
import socket
import socketserver
import subprocess
import threading
from pathlib import Path

import pytest
from local_cluster import eventually


class Relay(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.lane_port)) as lane:
            threading.Thread(target=self.pass_back, args=[lane], daemon=True).start()
            for line in self.rfile:
                body = self.rfile.read(int(line.split()[-1]) + 2) if line.startswith((b"PUB ", b"HPUB ")) else b""
                if b" $JS.API.CONSUMER.MSG.NEXT." in line:
                    self.server.lifetimes_s.append(json.loads(body)["expires"] / 1e9)
                    if self.server.swallows_pulls:
                        continue
                lane.sendall(line + body)

    def pass_back(self, lane):
        with contextlib.suppress(OSError):
            while data := lane.recv(1 << 16):
                self.request.sendall(data)


@pytest.fixture
def behind_a_proxy(new_cluster, tmp_path):
    """A cluster whose only worker has lost all its requests so far, and the proxy that swallows them."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    cluster.kill("worker-0")
    config = json.loads(cluster.config_file("worker").read_text())
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.daemon_threads, proxy.swallows_pulls, proxy.lifetimes_s = True, True, []
        proxy.lane_port, config["control"][0]["engine_port"] = config["control"][0]["engine_port"], proxy.server_address[1]
        (file := cluster.config_file("own")).touch(0o600)
        file.write_text(json.dumps(config))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with subprocess.Popen([cluster.program, "worker", "--config", file, "--name", "own", "--dir", tmp_path / "own"]) as worker:
            try:
                eventually(lambda: proxy.lifetimes_s)
                yield cluster, proxy
            finally:
                worker.kill()
                proxy.shutdown()


def test_k104_jobs_end_though_no_pull_passes(behind_a_proxy):
    cluster, proxy = behind_a_proxy
    jobs = [cluster.submit({"raster": "land"}), cluster.submit_synth()]
    assert [cluster.wait(job, seconds=60)["state"] for job in jobs] == ["done"] * 2
    assert min(proxy.lifetimes_s) > 300, "no request has expired meanwhile"


def test_h102_the_server_remembers_the_way_to_a_pull_for_as_long_as_that_lasts(behind_a_proxy):
    cluster, proxy = behind_a_proxy
    server = json.loads(Path(cluster.node("control-0")["dir"], "engine", "server.conf").read_text())
    (pulls,) = (each for each in server["accounts"]["queues"]["exports"] if ".MSG.NEXT." in each["service"])
    assert 60 * int(pulls["response_threshold"].removesuffix("m")) > max(proxy.lifetimes_s)
