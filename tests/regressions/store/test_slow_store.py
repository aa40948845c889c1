"""A read that is slow but steady is no hang."""

import contextlib
import select
import socket
import socketserver
import threading
import time

from ..servers import serving


class NarrowLink(socketserver.ThreadingTCPServer):
    """All its connections share one rate of answers, in turns of 16 KiB."""

    daemon_threads = True
    request_queue_size = 128
    bytes_per_second = None

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.lock, self.free_at = port, threading.Lock(), 0

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far:
            for side in near, far:
                side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for side in select.select([near, far], [], [])[0]:
                    is_narrow = side is far and self.bytes_per_second
                    if not (data := side.recv(16384 if is_narrow else 1 << 16)):
                        return
                    if is_narrow:
                        with self.lock:
                            due = self.free_at = max(self.free_at, time.monotonic() - 0.05) + len(data) / self.bytes_per_second
                        time.sleep(max(0, due - time.monotonic()))
                    (far if side is near else near).sendall(data)


def test_j1_a_pack_that_trickles_in_does_not_hang(small, bucket):
    with serving(NarrowLink(bucket.server.server_port)) as link:
        options = [f"http://127.0.0.1:{link.server_address[1]}" if word.startswith("http") else word for word in bucket.options]
        cluster = small(*options, "--set", "cache_bytes=0")
        cluster.run("synth", "--name", "land", "--size", "4096x4096")
        (size,) = [len(content) for name, content in bucket.objects.items() if name.endswith(".cells")]
        link.bytes_per_second = size / 35
        assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
        assert "seems to hang" not in cluster.log("worker-0")
