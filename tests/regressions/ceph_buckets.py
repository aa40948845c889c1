"""Buckets on the real S3 server, and a gateway before it that can give faulty answers."""

import contextlib
import http.client
import json
import re
import subprocess
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote

import numpy as np
import pytest
from sample_maps import save

from .servers import serving

ONE_NODE = ("--control-nodes", 1)


class CephBucket:
    """A new bucket on the real server."""

    def __init__(self, server):
        self.server, self.name = server, "b" + uuid.uuid4().hex
        self.call("PUT", "")

    def call(self, method, target, body=None):
        upload = [] if body is None else ["-H", "Content-Type: application/octet-stream", "--data-binary", "@-"]
        return subprocess.run(
            ["curl", "-sf", "--noproxy", "*", "--aws-sigv4", f"aws:amz:{self.server.region}:s3", "-X", method, *upload,
             "--user", f"{self.server.access_key}:{self.server.secret_key}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
             f"{self.server.endpoint}/{self.name}{target}"], input=body, capture_output=True, check=True).stdout

    def put(self, key, body):
        self.call("PUT", "/" + key, body)

    def keys(self, prefix):
        return re.findall(r"<Key>(.*?)</Key>", self.call("GET", "?prefix=" + quote(prefix, safe="")).decode())

    def as_store(self, endpoint=None):
        return ("--store", f"s3://{self.name}", "--s3-endpoint", endpoint or self.server.endpoint,
                "--s3-access-key", self.server.access_key, "--s3-secret-key", self.server.secret_key)

    def as_source(self, endpoint=None, **keys):
        keys = keys or {"access_key": self.server.access_key, "secret_key": self.server.secret_key}
        return "--set", "s3_sources=" + json.dumps([{"location": f"s3://{self.name}/", "endpoint": endpoint or self.server.endpoint, **keys}])


class Gateway(ThreadingHTTPServer):
    """Passes requests on to the server, unless `fault(path)` returns a status and a body."""

    daemon_threads = True
    request_queue_size = 256

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, *_):
            pass

        def do_GET(self):
            sent, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), {}
            self.server.calls.append((self.command, self.path))
            if fault := self.server.fault(self.path):
                status, body = fault
            else:
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.far_port)) as far:
                    far.request(self.command, self.path, sent or None, dict(self.headers))
                    answer = far.getresponse()
                    status, body = answer.status, answer.read()
                    headers = {name: answer.headers[name] for name in ("ETag", "Content-Range") if name in answer.headers}
            self.send_response_only(status)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_DELETE = do_GET

    def __init__(self, far_port):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.far_port, self.calls, self.fault = far_port, [], lambda path: None
        self.url = f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_):
        pass

    def outage(self, answer, seconds, begins_at):
        """Every request gets `answer` for so long, from the first whose path `begins_at` accepts."""
        began = []

        def fault(path):
            if not began and begins_at(path):
                began.append(time.monotonic())
            return answer if began and time.monotonic() < began[0] + seconds else None

        self.calls.clear()
        self.fault = fault
        return began


@pytest.fixture
def ceph_bucket(s3_server):
    return CephBucket(s3_server)


@pytest.fixture
def gateway(s3_server):
    with serving(Gateway(s3_server.port)) as server:
        yield server


def s3_error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode()


def noise(cols=3 * 4096):
    return np.random.default_rng(1).integers(1, 4, (300, cols), np.uint8)


def geotiff(folder, cells):
    return Path(save(str(folder / f"{uuid.uuid4().hex}.tif"), cells))


def store_check(cluster):
    return cluster.run("store", "check", "--config", cluster.config_file("control-0"), check=False)


def keys_by_process(folder, monkeypatch, keys, first_line, **more):
    """Makes the profile `helper`, whose process runs `first_line` and then prints the keys."""
    answer = json.dumps({"Version": 1, "AccessKeyId": keys[0], "SecretAccessKey": keys[1], **more})
    (folder / "helper.sh").write_text(f"{first_line}\necho '{answer}'\n")
    (folder / "aws").write_text(f"[profile helper]\ncredential_process = sh {folder}/helper.sh\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(folder / "aws"))
