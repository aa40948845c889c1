"""A stand-in for a bucket, in memory and in a process of its own, which delays and counts each call."""

import asyncio
import bisect
import itertools
import multiprocessing
import random
import socket
from urllib.parse import parse_qsl, unquote, urlsplit

KINDS = ("PUT", "LIST", "GET", "DELETE")
DOLLARS_A_MILLION = {"PUT": 5.0, "LIST": 5.0, "GET": 0.4, "DELETE": 0.0}
PAGE = 1000


class FarBucket:
    def __init__(self, delay_seconds: float) -> None:
        self.delay_seconds = delay_seconds
        self.has_tail = multiprocessing.RawValue("b")  # Then a call takes 20 to 100 ms, and one in 100 takes 1 to 2 s.
        self._counts = multiprocessing.RawArray("q", len(KINDS))
        self.further_seconds = multiprocessing.RawValue("d")  # Of delay, which may change at any time.
        self.bytes_sent = multiprocessing.RawValue("q")
        self._objects: dict[str, bytes] = {}
        self._keys: list[str] = []
        listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.options = ["--store", "s3://bucket", "--s3-endpoint", endpoint, "--s3-access-key", "a", "--s3-secret-key", "b"]
        multiprocessing.Process(target=lambda: asyncio.run(self._serve(listener)), daemon=True).start()

    def take_counts(self) -> dict[str, int]:
        counts = dict(zip(KINDS, self._counts, strict=True))
        self._counts[:] = [0] * len(KINDS)
        return counts

    async def _serve(self, listener: socket.socket) -> None:
        await (await asyncio.start_server(self._converse, sock=listener)).serve_forever()

    async def _converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                await asyncio.sleep(self._delay())
                method, target, _ = first.split()
                status, answer = self._answer(method, target, headers, body)
                self.bytes_sent.value += len(answer)
                writer.write(f"HTTP/1.1 {status} -\r\nContent-Length: {len(answer)}\r\n\r\n".encode() + answer)
        except (EOFError, OSError):
            writer.close()

    def _delay(self) -> float:
        if not self.has_tail.value:
            return self.delay_seconds + float(self.further_seconds.value)
        return random.uniform(1, 2) if random.random() < 0.01 else random.uniform(0.02, 0.1)

    def _answer(self, method: str, target: str, headers: dict[str, str], body: bytes) -> tuple[int, bytes]:
        url = urlsplit(target)
        key = unquote(url.path).removeprefix("/bucket").removeprefix("/")
        self._counts[KINDS.index(method if key else "LIST")] += 1
        if not key:
            return 200, self._page(dict(parse_qsl(url.query))).encode()
        if method == "PUT":
            source = unquote(headers.get("x-amz-copy-source", "")).removeprefix("/bucket/")
            if source and source not in self._objects:
                return 404, b"<Error><Code>NoSuchKey</Code></Error>"
            if key not in self._objects:
                bisect.insort(self._keys, key)
            self._objects[key] = self._objects[source] if source else body
            return 200, b"<CopyObjectResult></CopyObjectResult>" if source else b""
        if key not in self._objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if method == "DELETE":
            del self._objects[key], self._keys[bisect.bisect_left(self._keys, key)]
            return 200, b""
        if "range" in headers:
            first, last = map(int, headers["range"].removeprefix("bytes=").split("-"))
            return 206, self._objects[key][first : last + 1]
        return 200, self._objects[key]

    def _page(self, query: dict[str, str]) -> str:
        prefix, entries = query.get("prefix", ""), []
        start = query.get("continuation-token", prefix)
        ending = "<IsTruncated>false</IsTruncated>"
        for count in itertools.count():
            at = bisect.bisect_left(self._keys, start)
            if at == len(self._keys) or not (key := self._keys[at]).startswith(prefix):
                break
            if count == PAGE:
                ending = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{key}</NextContinuationToken>"
                break
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                entries.append(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
                start = f"{prefix}{folder}0"
            else:
                entries.append(f"<Contents><Key>{key}</Key><Size>{len(self._objects[key])}</Size></Contents>")
                start = key + "\0"
        return f"<ListBucketResult>{ending}{''.join(entries)}</ListBucketResult>"
