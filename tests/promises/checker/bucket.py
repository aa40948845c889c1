"""A bucket in memory, whose calls may be late, and which can show any node a copy of itself for a moment.

Only in a bucket do nodes repeat slow calls, write stamps without a look, and keep cells in their caches.
tests/faults has a real S3 server, but that cannot be copied between two calls.
"""

import json
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

from checker.faults import Episode, fault
from checker.record import now

Objects = dict[str, bytes]

BUCKET_KINDS = ("control-flickers", "workers-flicker", "all-on-an-old-copy", "restart-on-an-old-copy", "late-calls")
FOLDER_KINDS = ("control-loses-store", "control-store-hangs", "store-away-from-warm-controls")
KEY_KINDS = ("keys-run-out", "keys-are-withdrawn")
_LIFE_OF_KEYS = 6
_FIRST_KEY, _USUALLY_LATE = "FOUNDER", 0.005
_ABSENT = 404, b"<Error><Code>NoSuchKey</Code></Error>"


class Bucket(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Call)
        self.live: Objects = {}
        self.copies: dict[str, Objects] = {}  # By the name of a node's configuration.
        self.late_share = _USUALLY_LATE
        self.gives_keys, self.keys_withdrawn_at = True, 0.0
        self.counts: Counter[str] = Counter()
        self.options = ["--store=s3://bucket", f"--s3-endpoint=http://127.0.0.1:{self.server_port}"]
        self.options += [f"--s3-access-key={_FIRST_KEY}", "--s3-secret-key=none"]
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: Any) -> None:
        """Killed nodes leave broken connections."""

    @staticmethod
    def give_each_its_own_key(config: Path) -> None:
        for file in config.glob("*.json"):
            file.write_text(file.read_text().replace(_FIRST_KEY, file.stem))

    def give_temporary_keys(self, rig: Any) -> None:
        """As a container's agent does. A key is the name of its node's configuration, and the time of its making."""
        for file in rig.config.glob("*.json"):
            config = json.loads(file.read_text())
            config["store"] |= {"access_key": "", "secret_key": "", "find_keys": True}
            file.write_text(json.dumps(config))
        for node in rig.nodes:
            url = f"http://127.0.0.1:{self.server_port}/keys/{node.name if node.ports else 'worker'}"
            node.variables.append(f"AWS_CONTAINER_CREDENTIALS_FULL_URI={url}")


def _listing(objects: Objects, query: dict[str, str]) -> bytes:
    prefix, entries = query["prefix"], set()
    for key, content in (each for each in objects.copy().items() if each[0].startswith(prefix)):
        folder, slash, _ = key.removeprefix(prefix).partition("/")
        if slash and "delimiter" in query:
            entries.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
        else:
            entries.add(f"<Contents><Key>{key}</Key><Size>{len(content)}</Size></Contents>")
    return f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(entries))}</ListBucketResult>".encode()


class _Call(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Bucket

    def log_message(self, *_: Any) -> None:
        pass

    def _serve(self) -> None:
        body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        if len(body) < length:
            raise ConnectionAbortedError
        self._dawdle()
        status, answer = self._give_keys() if self.path.startswith("/keys/") else self._admit(body)
        self._dawdle()
        self.wfile.write(f"HTTP/1.1 {status} -\r\nContent-Length: {len(answer)}\r\n\r\n".encode() + answer)

    do_GET = do_PUT = do_DELETE = _serve

    def _dawdle(self) -> None:
        if random.random() < self.server.late_share:
            time.sleep(random.uniform(0.1, 1.5))

    def _give_keys(self) -> tuple[int, bytes]:
        if not self.server.gives_keys:
            return 500, b""
        self.server.counts["keys given"] += 1
        keys = {"AccessKeyId": f"{self.path.removeprefix('/keys/')}_{now()}", "SecretAccessKey": "none", "Token": "none"}
        keys["Expiration"] = datetime.fromtimestamp(now() + _LIFE_OF_KEYS, UTC).isoformat()
        return 200, json.dumps(keys).encode()

    def _admit(self, body: bytes) -> tuple[int, bytes]:
        caller, _, made = re.findall(r"Credential=([^/]+)", self.headers["Authorization"])[0].partition("_")
        if made and float(made) < max(now() - _LIFE_OF_KEYS, self.server.keys_withdrawn_at):
            self.server.counts["keys refused"] += 1
            return 400, b"<Error><Code>ExpiredToken</Code></Error>"
        if caller in self.server.copies and self.command == "PUT" and self.path.startswith("/bucket/uploads/"):
            self.server.counts["pieces of uploads that strayed"] += 1
        return self._act(self.server.copies.get(caller, self.server.live), body)

    def _act(self, objects: Objects, body: bytes) -> tuple[int, bytes]:
        url = urlsplit(self.path)
        if not (key := unquote(url.path).removeprefix("/bucket").removeprefix("/")):
            return 200, _listing(objects, dict(parse_qsl(url.query, keep_blank_values=True)))
        if source := unquote(self.headers.get("x-amz-copy-source", "")).removeprefix("/bucket/"):
            if (content := objects.get(source)) is None:
                return _ABSENT
            objects[key] = content
            self.server.counts[f"copies from {source.partition('/')[0]}"] += 1
            return 200, b"<CopyObjectResult></CopyObjectResult>"
        if self.command == "PUT":
            objects[key] = body
            return 200, b""
        if (content := objects.pop(key, None) if self.command == "DELETE" else objects.get(key)) is None:
            return _ABSENT
        if wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            self.server.counts["reads within packs"] += key.startswith("maps/") and wanted[1] != "0"
            return 206, content[int(wanted[1]) : int(wanted[2]) + 1]
        return 200, content if self.command == "GET" else b""


def _flicker(episode: Episode, names: list[str]) -> None:
    """Half of the calls that are late land on the other side."""
    bucket, end = episode.rig.trial.bucket, now() + 8
    while now() < end:
        for copies in dict.fromkeys(names, bucket.live.copy()), {}:
            bucket.copies = copies
            time.sleep(episode.random.choice([0.003, 0.01, 0.03, 0.1, 0.5]))


@fault(BUCKET_KINDS[0])
def control_flickers(episode: Episode) -> Iterator[None]:
    _flicker(episode, [node.name for node in episode.minority()])
    yield


@fault(BUCKET_KINDS[1])
def workers_flicker(episode: Episode) -> Iterator[None]:
    _flicker(episode, ["worker"])
    yield


def _on_an_old_copy(episode: Episode, restarted: list[Any]) -> Iterator[None]:
    """The copy lacks a job that was confirmed. Whatever is confirmed on it is lost with it."""
    rig, bucket = episode.rig, episode.rig.trial.bucket
    copy = bucket.live.copy()
    episode.load.probe()
    rig.kill(restarted)
    bucket.copies = dict.fromkeys(["worker", *(node.name for node in rig.controls)], copy)
    rig.start(restarted)
    time.sleep(4)
    yield
    bucket.copies = {}


@fault(BUCKET_KINDS[2], False)
def all_on_an_old_copy(episode: Episode) -> Iterator[None]:
    yield from _on_an_old_copy(episode, [])


@fault(BUCKET_KINDS[3], False)
def restart_on_an_old_copy(episode: Episode) -> Iterator[None]:
    yield from _on_an_old_copy(episode, episode.rig.nodes)


@fault(BUCKET_KINDS[4])
def late_calls(episode: Episode) -> Iterator[None]:
    bucket = episode.rig.trial.bucket
    bucket.late_share = 0.05
    time.sleep(5)
    yield
    bucket.late_share = _USUALLY_LATE


@fault(KEY_KINDS[0], False)
def keys_run_out(episode: Episode) -> Iterator[None]:
    bucket = episode.rig.trial.bucket
    bucket.gives_keys = False
    episode.rig.kill(nodes := episode.minority() + episode.workers())
    episode.rig.start(nodes)
    time.sleep(_LIFE_OF_KEYS + 2)
    yield
    bucket.gives_keys = True


@fault(KEY_KINDS[1])
def keys_are_withdrawn(episode: Episode) -> Iterator[None]:
    for _ in range(3):
        episode.rig.trial.bucket.keys_withdrawn_at = now()
        time.sleep(episode.random.uniform(0.1, 2))
    yield
