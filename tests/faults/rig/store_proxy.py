"""Stands before a real S3 server, and passes requests on well or badly."""

import contextlib
import http.client
import itertools
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SLOW_DOWN = b"<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"


class Gate:
    """Lets the first `after` requests of a kind pass, and keeps the rest until it is opened."""

    def __init__(self, words, after):
        self._words, self._after = words, after
        self._seen = itertools.count()
        self.reached, self.opened = threading.Event(), threading.Event()

    def admit(self, request_line):
        if all(word in request_line for word in self._words) and next(self._seen) >= self._after:
            self.reached.set()
            self.opened.wait()


class StoreProxy(ThreadingHTTPServer):
    """A `share` of requests meet `trouble`: slow, down, silent, 503, 503-after-acting, cut,
    slow-deletes or no-deletes."""

    request_queue_size = 1024

    def __init__(self, upstream_port):
        super().__init__(("127.0.0.1", 0), _Relay)
        self.upstream_port = upstream_port
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.trouble, self.share = None, 1.0
        self.gate = None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def hold(self, *words, after):
        """For requests whose first line has all these words."""
        self.gate = Gate(words, after)
        return self.gate


class _Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self._upstream = http.client.HTTPConnection("127.0.0.1", self.server.upstream_port)
        with contextlib.closing(self._upstream), contextlib.suppress(OSError,
                                                                     http.client.HTTPException):
            super().handle()

    def log_message(self, *_):
        pass

    def _relay(self):
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        if self.server.gate:
            self.server.gate.admit(self.requestline)
        trouble = self.server.trouble if random.random() < self.server.share else None
        if trouble == "down" or len(body) < length:
            raise ConnectionAbortedError
        if trouble == "503" or (trouble == "no-deletes" and self.command == "DELETE"):
            return self._answer(503, [("Content-Length", len(SLOW_DOWN))], SLOW_DOWN)
        if trouble == "slow":
            time.sleep(random.uniform(0.2, 1.5))
        if trouble == "slow-deletes" and self.command == "DELETE":
            time.sleep(1)
        while trouble == self.server.trouble == "silent":
            time.sleep(0.05)
        self._upstream.request(self.command, self.path, body or None, dict(self.headers))
        response = self._upstream.getresponse()
        content = response.read()
        if trouble == "503-after-acting":
            return self._answer(503, [("Content-Length", len(SLOW_DOWN))], SLOW_DOWN)
        headers = [pair for pair in response.getheaders() if pair[0].lower() != "transfer-encoding"]
        if response.getheader("Content-Length") is None:
            headers.append(("Content-Length", len(content)))
        self._answer(response.status, headers,
                     content[:len(content) // 2] if trouble == "cut" else content)
        self.close_connection |= trouble == "cut"
        return None

    def _answer(self, status, headers, content):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = _relay
