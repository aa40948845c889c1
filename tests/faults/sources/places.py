"""One folder, offered as a disk, a web site and a bucket, that ask a Fault before every access."""

import contextlib
import email.utils
import hashlib
import os
import re
import socketserver
import subprocess
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from faults.sources.faults import Fault

BUCKET = "maps"
KEYS_PER_PAGE = 5


class Places(contextlib.ExitStack):
    def __init__(self, scratch):
        super().__init__()
        self.folder = scratch / BUCKET
        self.folder.mkdir()
        self.fault = Fault()
        self.ranges_served = []  # The length of each.
        self._shim, self._socket = scratch / "failing_disk.so", scratch / "disk"
        subprocess.run(["g++", "-shared", "-fPIC", "-o", self._shim,
                        Path(__file__).with_name("failing_disk.cpp")], check=True)
        self._serve(_DiskServer(str(self._socket), _Disk))
        self.endpoint = f"127.0.0.1:{self._serve(_WebServer(('127.0.0.1', 0), _Web)).server_port}"

    def _serve(self, server):
        server.places = self
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.callback(server.server_close)
        self.callback(server.shutdown)
        return server

    def url(self, place):
        return {"file": f"file://{self.folder}/", "http": f"http://{self.endpoint}/{BUCKET}/",
                "s3": f"s3://{BUCKET}/"}[place]

    def environment(self):
        """With this, a process meets the faults of the disk, and finds the bucket."""
        return {"LD_PRELOAD": str(self._shim), "FAILING_FOLDER": f"{self.folder}/",
                "FAILING_SOCKET": str(self._socket), "ASAN_OPTIONS": "verify_asan_link_order=0",
                "AWS_S3_ENDPOINT": self.endpoint, "AWS_HTTPS": "NO", "AWS_VIRTUAL_HOSTING": "FALSE",
                "AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any", "no_proxy": "127.0.0.1"}


class _DiskServer(socketserver.ThreadingUnixStreamServer):
    request_queue_size = 256
    daemon_threads = True


class _WebServer(ThreadingHTTPServer):
    request_queue_size = 256


class _Disk(socketserver.BaseRequestHandler):
    def handle(self):
        with self.server.places.fault.access() as trouble, contextlib.suppress(OSError):
            self.request.send({"error": b"e", "cut": b"e", "short": b"s"}.get(trouble, b"-"))


def _etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


class _Web(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path).removeprefix(f"/{BUCKET}").removeprefix("/")
        with self.server.places.fault.access() as trouble:
            if trouble == "error":
                status, headers, body = self._refusal(503, "SlowDown")
            elif key:
                status, headers, body = self._object(key, trouble == "short")
            else:
                status, headers, body = self._listing(dict(urllib.parse.parse_qsl(url.query)))
        self.send_response_only(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body[: len(body) // 2] if trouble == "cut" else body)
        self.close_connection |= trouble == "cut"

    do_HEAD = do_GET

    @staticmethod
    def _refusal(status, code):
        body = f'<?xml version="1.0"?><Error><Code>{code}</Code><Message>No.</Message></Error>'
        return status, {}, body.encode()

    def _object(self, key, short):
        path = self.server.places.folder / key
        if not path.is_file():
            return self._refusal(404, "NoSuchKey")
        content = path.read_bytes()
        headers = {"ETag": _etag(content),
                   "Last-Modified": email.utils.formatdate(path.stat().st_mtime, usegmt=True)}
        if self.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
            return self._refusal(412, "PreconditionFailed")
        asked = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not asked:
            return 200, headers, content
        first, last = map(int, asked.groups())
        part = content[first : last + 1]
        if not part:
            return self._refusal(416, "InvalidRange")
        part = part[: (len(part) + 1) // 2] if short else part
        headers["Content-Range"] = f"bytes {first}-{first + len(part) - 1}/{len(content)}"
        self.server.places.ranges_served.append(len(part))
        return 206, headers, part

    def _listing(self, query):
        """Its pages are short, so that a fault can fall between two of them."""
        folder = self.server.places.folder
        after = query.get("marker") or query.get("continuation-token", "")
        keys = sorted(os.path.relpath(path, folder) for path in folder.rglob("*") if path.is_file())
        keys = [key for key in keys if key.startswith(query.get("prefix", "")) and key > after]
        page = keys[: int(query.get("max-keys", 1000)) * KEYS_PER_PAGE // 1000 or 1]
        body = f"<Prefix>{query.get('prefix', '')}</Prefix>"
        body += f"<IsTruncated>{str(page != keys).lower()}</IsTruncated>"
        if page != keys:
            body += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        for key in page:
            content = (folder / key).read_bytes()
            body += (f"<Contents><Key>{key}</Key><Size>{len(content)}</Size><ETag>{_etag(content)}</ETag>"
                     "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>")
        return 200, {}, f'<?xml version="1.0"?><ListBucketResult>{body}</ListBucketResult>'.encode()
