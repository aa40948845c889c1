"""Servers on loopback that misbehave on request."""

import contextlib
import hashlib
import re
import select
import socket
import socketserver
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from .busy_cluster import MIB


class Site(ThreadingHTTPServer):
    """Serves `files` by ranges. `before(name, first byte)` may change them, and `shift` moves a range."""

    daemon_threads = True
    sends_etag = True
    shift = 0
    forbidden = ()
    body_of_a_refusal = b""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Ranges)
        self.files, self.before = {}, lambda name, first: None
        self.dates = {}  # When a file was last changed, if the site is to say so.
        self.url = f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_):
        pass


class Ranges(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        site, name = self.server, self.path.lstrip("/")
        asked = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        site.before(name, int(asked[1]) if asked else 0)
        status, headers, body = 404, {}, site.body_of_a_refusal
        if name in site.forbidden:
            status = 403
        elif name in site.files:
            status, body = 200, site.files[name]
            if site.sends_etag:
                headers["ETag"] = f'"{hashlib.md5(body).hexdigest()}"'
            if name in site.dates:
                headers |= {"Date": self.date_time_string(), "Last-Modified": self.date_time_string(site.dates[name])}
            if asked:
                shift = site.shift if int(asked[1]) > 0 else 0
                first, last = int(asked[1]) - shift, min(int(asked[2]), len(body) - 1) - shift
                headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
                status, body = 206, body[first : last + 1]
        self.send_response_only(status)
        for key, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(key, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET


@contextlib.contextmanager
def serving(server):
    with server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


class Link(socketserver.ThreadingTCPServer):
    """Passes connections on to a port of this machine, until it is cut."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.is_cut = port, False

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far:
            while not self.is_cut:
                for side in select.select([near, far], [], [], 0.05)[0]:
                    if self.is_cut or not (data := side.recv(1 << 16)):
                        return
                    self.pass_on(data, far if side is near else near)

    def pass_on(self, data, to):
        to.sendall(data)


@contextlib.contextmanager
def serving_page(page, port=0):
    with ThreadingHTTPServer(("127.0.0.1", port), page) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def site_with(content):
    class Page(BaseHTTPRequestHandler):
        def do_GET(self):
            first, last = map(int, re.findall(r"\d+", self.headers.get("Range", f"0-{len(content)}")))
            body = content[first:last + 1] if self.path.endswith(".tif") else b""
            self.send_response(404 if not body else 206 if "Range" in self.headers else 200)
            self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(content)}")
            self.send_header("Content-Length", len(body))
            self.send_header("ETag", '"only"')
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    return Page


@contextlib.contextmanager
def web_server(megabytes_of_body=0):
    """Answers 404 on loopback. Yields its port, and the heads of the requests that it has had."""
    heads, listener = [], socket.create_server(("127.0.0.1", 0))

    def serve():
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                with client, contextlib.suppress(OSError):
                    client.settimeout(10)
                    head = b""
                    while b"\r\n\r\n" not in head and (more := client.recv(65536)):
                        head += more
                    heads.append(head)
                    client.sendall(b"HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n")
                    for _ in range(megabytes_of_body):
                        client.sendall(bytes(MIB))

    threading.Thread(target=serve, daemon=True).start()
    try:
        yield listener.getsockname()[1], heads
    finally:
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


class Bucket:
    """A small S3 server in memory. `fault(method, key or prefix, access_key)` may return (status, code)."""

    def __init__(self):
        self.objects, self.fault = {}, lambda method, name, access_key: None
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, answer = bucket.answer(self.command, urlsplit(self.path), self.headers, body)
                with contextlib.suppress(OSError):
                    self.send_response(status)
                    self.send_header("Content-Length", str(len(answer)))
                    self.end_headers()
                    self.wfile.write(answer)

            do_PUT = do_DELETE = do_GET

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        self.server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.options = ("--store", "s3://bucket", "--s3-endpoint", f"http://127.0.0.1:{self.server.server_port}",
                        "--s3-access-key", "first", "--s3-secret-key", "secret")  # fmt: skip

    def answer(self, method, url, headers, body):
        def error(status, code):
            return status, f"<Error><Code>{code}</Code></Error>".encode()

        name = unquote(url.path).removeprefix("/bucket").removeprefix("/")
        query = {word: values[0] for word, values in parse_qs(url.query).items()}
        access_key = headers["Authorization"].split("Credential=")[1].split("/")[0]
        if fault := self.fault(method, name or query.get("prefix", ""), access_key):
            return error(*fault)
        if not name:
            return 200, self.listing(query)
        if method == "DELETE":
            self.objects.pop(name, None)
            return 204, b""
        if method == "PUT" and not headers["x-amz-copy-source"]:
            self.objects[name] = body
            return 200, b""
        found = self.objects.get(unquote(headers["x-amz-copy-source"] or name).removeprefix("/bucket/"))
        if found is None:
            return error(404, "NoSuchKey")
        if method == "PUT":
            self.objects[name] = found
            return 200, b"<CopyObjectResult></CopyObjectResult>"
        if headers["Range"]:
            first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
            return (206, found[first : last + 1]) if first < len(found) else error(416, "InvalidRange")
        return 200, found

    def listing(self, query):
        prefix, entries = query.get("prefix", ""), set()
        for name, content in self.objects.copy().items():
            folder, slash, _ = name.removeprefix(prefix).partition("/")
            if name.startswith(prefix) and slash and "delimiter" in query:
                entries.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            elif name.startswith(prefix):
                entries.add(f"<Contents><Key>{name}</Key><Size>{len(content)}</Size></Contents>")
        return f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(entries))}</ListBucketResult>".encode()
