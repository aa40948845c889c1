"""A lane drops a silent worker. Until then, each of its requests swallows a task for up to five seconds."""

import contextlib
import json
import socket
import socketserver
import subprocess
import threading

import pytest
from local_cluster import eventually

from .test_abandoned_work import zigzag


class Relay(socketserver.BaseRequestHandler):
    """Once `is_cut`, nothing passes either way, and both connections stay open."""

    def handle(self):
        if self.server.is_cut:
            return
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.lane_port)) as lane:
            threading.Thread(target=self.pass_on, args=[self.request, lane], daemon=True).start()
            self.pass_on(lane, self.request)
            if self.server.is_cut:
                self.server.dropped.set()

    def pass_on(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not self.server.is_cut:
                    target.sendall(data)
        if not self.server.is_cut:
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def cut_off_worker(cluster, folder):
    """Gives the event of its being dropped by the lane."""
    config = json.loads(cluster.config_file("worker").read_text())
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.daemon_threads, proxy.is_cut, proxy.dropped = True, False, threading.Event()
        proxy.lane_port, config["control"][0]["engine_port"] = config["control"][0]["engine_port"], proxy.server_address[1]
        (file := cluster.config_file("own")).touch(0o600)
        file.write_text(json.dumps(config))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with subprocess.Popen([cluster.program, "worker", "--config", file, "--name", "own", "--dir", folder]) as worker:
            try:
                eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == 2)
                proxy.is_cut = True
                yield proxy.dropped
            finally:
                worker.kill()
                proxy.shutdown()


@pytest.mark.parametrize("is_busy", [pytest.param(False, marks=pytest.mark.control, id="idle"), pytest.param(True, id="busy")])
def test_h301_a_lane_drops_a_silent_worker_while_the_others_are_busy(small, tmp_path, is_busy):
    """Hundreds that stay hold a small job up for over a minute, however long ago they fell silent."""
    cluster = small()
    assert cluster.wait(cluster.submit_synth("land", (1000, 1000)))["state"] == "done"
    # Together they take many minutes, so some of their tasks stay in a queue.
    jobs = [cluster.submit(zigzag(300_000 + n)) for n in range(12 * is_busy)]
    with cut_off_worker(cluster, tmp_path / "own") as dropped:
        is_dropped = dropped.wait(75)
    assert all(cluster.request("GET", f"/v1/jobs/{job}").json()["state"] == "pending" for job in jobs)
    assert is_dropped
