"""What every attack has at hand: a token, the nodes, and a tally of the answers."""

import contextlib
import http.client
import json
import random
import socket
import threading
import time
from collections import Counter, defaultdict
from urllib.parse import urlsplit

# Longer than any answer should take, so that no request is left behind in a node.
TIMEOUT_SECONDS = 60


class Attacker:
    """`plan` has the servers, the token, and the names of what `Hostile` has prepared."""

    def __init__(self, plan):
        self.plan = plan
        self.stopping = threading.Event()
        self.statuses = defaultdict(Counter)  # By attack, which is also the name of its threads.
        self.server_errors = set()
        self._addresses = [(url.hostname, url.port) for url in map(urlsplit, plan["servers"])]
        self._held = []

    def send(self, method, path, body=None, token=None):
        """To any node. Returns the status and the start of the answer, which is read to its end."""
        if not isinstance(body, (bytes, type(None))):
            body = json.dumps(body, separators=(",", ":")).encode()
        connection = http.client.HTTPConnection(*random.choice(self._addresses), TIMEOUT_SECONDS)
        status, start = "no answer", b""
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            # A node may refuse a body, and hang up, before all of it has been sent.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, path, body,
                                   {"Authorization": f"Bearer {token or self.plan['token']}"})
            response = connection.getresponse()
            status, start = response.status, response.read(1 << 16)
            while response.read(1 << 20) and not self.stopping.is_set():
                pass
        self._count(status)
        if status == 500:
            self.server_errors.add(f"{method} {path} gave 500: {start[:300]}")
        return status, start

    def submit(self, raster, **job):
        return self.send("POST", "/v1/jobs", {"raster": raster, **job})

    def head(self, method, path, length=0, signed=True):
        token = f"Authorization: Bearer {self.plan['token']}\r\n" if signed else ""
        return f"{method} {path} HTTP/1.1\r\n{token}Content-Length: {length}\r\n\r\n".encode()

    def hold(self, message):
        """A connection to each node that sends this much, and never reads."""
        clients = []
        for address in self._addresses:
            with contextlib.suppress(OSError):
                client = socket.socket()
                client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                client.connect(address)
                client.sendall(message)
                clients.append(client)
                self._count("held")
        self._held += clients
        return clients

    def repeat(self, step, threads=1, pause_seconds=0):
        def loop():
            while not self.stopping.is_set():
                step()
                time.sleep(pause_seconds)

        for _ in range(threads):
            threading.Thread(target=loop, name=threading.current_thread().name, daemon=True).start()

    def _count(self, status):
        self.statuses[threading.current_thread().name][status] += 1
