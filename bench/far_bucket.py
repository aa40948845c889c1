"""A stand-in for a bucket on 127.0.0.1, which delays each call as a distant one would, and logs it.

Several processes serve it, so it takes many thousands of reads a second. It checks no signatures. Its objects lie
in a folder, which a later run may open again. Equal objects are kept once, so copies of a map take no room.
"""

import asyncio
import atexit
import contextlib
import ctypes
import hashlib
import multiprocessing
import os
import random
import re
import shutil
import socket
import sqlite3
import struct
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, cast
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape

KINDS = ("PUT", "LIST", "GET", "DELETE")
DOLLARS_A_MILLION = {"PUT": 5.0, "LIST": 5.0, "GET": 0.4, "DELETE": 0.0}
PAGE = 1000
BYTES_A_SECOND = 100e6  # Of one connection, unless calls take no time at all.
RECORD = struct.Struct("ddqHB?")
HEADER = re.compile(r"\r\n(content-length|range|x-amz-copy-source): *([^\r]*)", re.IGNORECASE)


class Conditions(ctypes.Structure):
    """How the bucket behaves. Whatever is not given is zero."""

    _fields_ = (
        ("least_seconds", ctypes.c_double),
        ("most_seconds", ctypes.c_double),
        ("slow_share", ctypes.c_double),  # So many calls take from `least_slow_seconds` to 2 s instead.
        ("least_slow_seconds", ctypes.c_double),
        ("throttled_share", ctypes.c_double),  # So many calls get 503 SlowDown.
        ("most_calls", ctypes.c_double),  # So do those beyond this many a second.
        ("is_silent", ctypes.c_bool),  # No call is ever answered.
        ("is_down", ctypes.c_bool),  # Each call's connection is closed.
        ("paid_until", ctypes.c_double),  # The servers' own account of `most_calls`.
    )


# What a cloud's bucket gives a machine in the same region.
CLOUD = {"least_seconds": 0.02, "most_seconds": 0.1, "slow_share": 0.01, "least_slow_seconds": 1}


class Call(NamedTuple):
    start: float  # By time.monotonic().
    end: float
    size: int  # Of the answer's body.
    status: int
    kind: str
    is_whole_pack: bool


class Answer(NamedTuple):
    status: int
    body: bytes = b""
    headers: str = ""


def refusal(status: int, code: str) -> Answer:
    return Answer(status, f"<Error><Code>{code}</Code></Error>".encode())


class Objects:
    """A table of keys, and a file for each distinct content. Several processes may use one folder."""

    def __init__(self, folder: Path) -> None:
        self.blobs = folder / "blobs"
        self.blobs.mkdir(parents=True, exist_ok=True)
        self.table = sqlite3.connect(folder / "keys.sqlite", timeout=60, isolation_level=None)
        self.table.executescript(
            "pragma journal_mode = wal; pragma synchronous = off;"
            "create table if not exists objects (key text primary key, blob text, size integer) without rowid;"
            "create index if not exists users on objects (blob);"
        )

    def find(self, key: str) -> tuple[str, int] | None:
        return self.table.execute("select blob, size from objects where key = ?", (key,)).fetchone()

    @contextlib.contextmanager
    def _replacing(self, key: str) -> Iterator[None]:
        with self.table:
            self.table.execute("begin immediate")
            old = self.find(key)
            yield
            if old and not self.table.execute("select 1 from objects where blob = ?", old[:1]).fetchone():
                (self.blobs / old[0]).unlink()

    def put(self, key: str, body: bytes) -> Answer:
        blob, draft = hashlib.sha256(body).hexdigest(), self.blobs / f"draft{os.getpid()}"
        draft.write_bytes(body)
        with self._replacing(key):
            draft.unlink() if (self.blobs / blob).exists() else draft.rename(self.blobs / blob)
            self.table.execute("replace into objects values (?, ?, ?)", (key, blob, len(body)))
        return Answer(200)

    def copy(self, key: str, source: str) -> Answer:
        with self._replacing(key):
            if not (found := self.find(source)):
                return refusal(404, "NoSuchKey")
            self.table.execute("replace into objects values (?, ?, ?)", (key, *found))
        return Answer(200, b"<CopyObjectResult></CopyObjectResult>")

    def delete(self, key: str) -> Answer:
        with self._replacing(key):
            self.table.execute("delete from objects where key = ?", (key,))
        return Answer(200)

    def get(self, key: str, wanted: str) -> Answer:
        if not (found := self.find(key)):
            return refusal(404, "NoSuchKey")
        blob, size = found
        start, end = 0, size
        if wanted:
            first, last = wanted.removeprefix("bytes=").split("-")
            start = int(first) if first else max(0, size - int(last))
            end = min(size, int(last) + 1) if first and last else size
            if start >= size:
                return refusal(416, "InvalidRange")
        try:
            file = os.open(f"{self.blobs}/{blob}", os.O_RDONLY)
        except FileNotFoundError:
            return refusal(500, "InternalError")  # Another process has just replaced it, so the client should ask again.
        body = os.pread(file, end - start, start)
        os.close(file)
        return Answer(206, body, f"Content-Range: bytes {start}-{end - 1}/{size}\r\n") if wanted else Answer(200, body)

    def page(self, query: dict[str, str]) -> Answer:
        prefix = query.get("prefix", "")
        entries: list[str] = []
        start, ending = query.get("continuation-token", prefix), "<IsTruncated>false</IsTruncated>"
        while row := self.table.execute("select key, size from objects where key >= ? order by key limit 1", (start,)).fetchone():
            key, size = row
            if not key.startswith(prefix):
                break
            if len(entries) == PAGE:
                ending = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{escape(key)}</NextContinuationToken>"
                break
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                entries.append(f"<CommonPrefixes><Prefix>{escape(prefix + folder)}/</Prefix></CommonPrefixes>")
                start = f"{prefix}{folder}0"  # The character after the slash.
            else:
                entries.append(f"<Contents><Key>{escape(key)}</Key><Size>{size}</Size></Contents>")
                start = key + "\1"
        return Answer(200, f"<ListBucketResult>{ending}{''.join(entries)}</ListBucketResult>".encode())


class Conversation(asyncio.Protocol):
    def __init__(self, objects: Objects, conditions: Conditions, log: int) -> None:
        self.objects, self.conditions, self.log = objects, conditions, log
        self.received = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.received += data
        if (end_of_head := self.received.find(b"\r\n\r\n")) < 0:
            return
        head = self.received[:end_of_head].decode()
        headers = {name.lower(): value for name, value in HEADER.findall(head)}
        if len(self.received) < end_of_head + 4 + int(headers.get("content-length", 0)):
            return
        body, self.received = bytes(self.received[end_of_head + 4 :]), bytearray()
        method, target, _ = head.split(" ", 2)
        self._serve(method, target, headers, body)

    def _serve(self, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        now, (path, _, query) = time.monotonic(), target.partition("?")
        key = unquote(path).removeprefix("/bucket").removeprefix("/")
        kind = KINDS.index(method if key else "LIST")
        if self.conditions.is_silent or self.conditions.is_down:
            os.write(self.log, RECORD.pack(now, now, 0, 0, kind, False))
            return self.transport.abort() if self.conditions.is_down else None
        if self._is_throttled(now):
            answer = refusal(503, "SlowDown")
        elif not key:
            answer = self.objects.page(dict(parse_qsl(query)))
        elif method == "GET":
            answer = self.objects.get(key, headers.get("range", ""))
        elif method == "DELETE":
            answer = self.objects.delete(key)
        elif source := headers.get("x-amz-copy-source"):
            answer = self.objects.copy(key, unquote(source).removeprefix("/bucket/"))
        else:
            answer = self.objects.put(key, body)
        end = now + self._delay(len(answer.body))
        is_whole_pack = method == "GET" and answer.status == 200 and key.endswith(".cells")
        os.write(self.log, RECORD.pack(now, end, len(answer.body), answer.status, kind, is_whole_pack))
        asyncio.get_running_loop().call_at(end, self._send, answer)

    def _send(self, answer: Answer) -> None:
        head = f"HTTP/1.1 {answer.status} -\r\n{answer.headers}Content-Length: {len(answer.body)}\r\n\r\n"
        if not self.transport.is_closing():
            self.transport.write(head.encode() + answer.body)

    def _is_throttled(self, now: float) -> bool:
        """A bucket of tokens that holds a second's calls. The processes share it without a lock, which is near enough."""
        conditions = self.conditions
        if random.random() < conditions.throttled_share or (conditions.most_calls and conditions.paid_until > now):
            return True
        if conditions.most_calls:
            conditions.paid_until = max(conditions.paid_until, now - 1) + 1 / conditions.most_calls
        return False

    def _delay(self, size: int) -> float:
        conditions = self.conditions
        if random.random() < conditions.slow_share:
            return random.uniform(conditions.least_slow_seconds, 2)
        delay = random.uniform(conditions.least_seconds, conditions.most_seconds)
        return delay and delay + size / BYTES_A_SECOND


def end_with_parent() -> None:
    """For a child process's event loop, so that a benchmark that is killed leaves no server behind."""
    if parent := multiprocessing.parent_process():
        asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 0)


class FarBucket:
    def __init__(self, delay_seconds: float = 0, folder: Path | None = None, port: int = 0, processes: int = 2) -> None:
        if not folder:
            atexit.register(shutil.rmtree, folder := Path(tempfile.mkdtemp()), ignore_errors=True)
        self.folder, self._conditions = folder, multiprocessing.RawValue(Conditions)
        self.set_delay(delay_seconds)
        Objects(folder).table.close()
        self._log, self._counted = tempfile.TemporaryFile("a+b"), 0
        self._servers = []
        for _ in range(processes):
            with socket.create_server(("127.0.0.1", port), backlog=4096, reuse_port=True) as listener:
                port = listener.getsockname()[1]
                server = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(self._serve(listener)), daemon=True)
                server.start()
                self._servers.append(server)
        self.pids = [cast(int, server.pid) for server in self._servers]
        endpoint = f"http://127.0.0.1:{port}"
        self.options = ["--store", "s3://bucket", "--s3-endpoint", endpoint, "--s3-access-key", "a", "--s3-secret-key", "b"]

    async def _serve(self, listener: socket.socket) -> None:
        end_with_parent()
        objects, loop = Objects(self.folder), asyncio.get_running_loop()
        server = await loop.create_server(lambda: Conversation(objects, self._conditions, self._log.fileno()), sock=listener, backlog=4096)
        await server.serve_forever()

    def close(self) -> None:
        for server in self._servers:
            server.kill()
            server.join()

    def set(self, **conditions: float) -> None:
        """Replaces all conditions, at any time."""
        ctypes.pointer(self._conditions)[0] = Conditions(**conditions)

    def set_delay(self, seconds: float) -> None:
        self.set(least_seconds=seconds, most_seconds=seconds)

    def mark(self) -> int:
        """The place in the log at which later calls will be found."""
        size = os.fstat(self._log.fileno()).st_size
        return size - size % RECORD.size

    def calls(self, since: int, until: int | None = None) -> list[Call]:
        records = RECORD.iter_unpack(os.pread(self._log.fileno(), (self.mark() if until is None else until) - since, since))
        return [Call(start, end, size, status, KINDS[kind], is_pack) for start, end, size, status, kind, is_pack in records]

    def take_counts(self) -> dict[str, int]:
        """Of the calls since the last counts were taken."""
        since, self._counted = self._counted, self.mark()
        counts = Counter(call.kind for call in self.calls(since, self._counted))
        return {kind: counts[kind] for kind in KINDS}

    def stored_bytes(self, ending: str = "") -> int:
        """Of the objects whose keys end so."""
        with contextlib.closing(Objects(self.folder).table) as table:
            return int(table.execute("select total(size) from objects where key like ?", (f"%{ending}",)).fetchone()[0])


def bytes_of(calls: Iterable[Call]) -> int:
    return sum(call.size for call in calls)
