"""Just enough HTTP/1.1 to send thousands of requests a second from one process, and an empty server to prove it."""

import asyncio
import ctypes
import functools
import re
import socket
import urllib.parse
from typing import NamedTuple, cast

LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
END_OF_HEAD = re.compile(rb"\r\n\r\n")
TEXT_BYTES = re.compile(rb"\r\nfile-bytes: *(\d+)", re.IGNORECASE)
ZSTD = ctypes.CDLL("libzstd.so.1")
LAYER_BYTES = 26_000  # The answer for a window in one year. A farm's is smaller.

# Every connection reads into this, so a body that nobody wants is never copied.
BUFFER = memoryview(bytearray(1 << 20))


class Reply(NamedTuple):
    status: int
    size: int
    body: bytes  # Empty unless it was wanted, or tells of an error.
    head: bytes


def without_chunks(body: bytearray) -> bytes | None:
    """None until the last chunk has come."""
    if not body.endswith(b"0\r\n\r\n"):
        return None
    chunks: list[bytearray] = []
    start = 0
    while (end_of_line := body.find(b"\r\n", start)) >= 0:
        if not (size := int(body[start:end_of_line], 16)):
            return b"".join(chunks)
        start = end_of_line + 2 + size + 2
        chunks.append(body[end_of_line + 2 : start - 2])
    return None


def decoded(head: bytes, body: bytes) -> bytes:
    if not body or b"\r\ncontent-encoding: zstd" not in head.lower():
        return body
    text = ctypes.create_string_buffer(int(TEXT_BYTES.findall(head)[0]))
    if ZSTD.ZSTD_decompress(text, ctypes.c_size_t(len(text)), body, ctypes.c_size_t(len(body))) != len(text):
        raise SystemExit("An answer cannot be decompressed.")
    return text.raw


class Peer(asyncio.BufferedProtocol):
    """Reads one message at a time."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.wants_body = True
        self._expect_head()

    def _expect_head(self) -> None:
        self.head, self.body, self.size, self.has_head = b"", bytearray(), 0, False
        self.length: int | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        data = BUFFER[:nbytes]
        if not self.has_head:
            data = memoryview(self.head + data) if self.head else data
            end = END_OF_HEAD.search(data)
            self.head = bytes(data[: end.end()] if end else data)
            if not end:
                return
            length = LENGTH.search(self.head)
            self.has_head, self.length, data = True, int(length[1]) if length else None, data[end.end() :]
            self.wants_body |= not length or not self.head.startswith(b"HTTP/1.1 2")
        self.size += len(data)
        if self.wants_body:
            self.body += data
        body = without_chunks(self.body) if self.length is None else bytes(self.body) if self.size >= self.length else None
        if body is not None:
            self.on_message(body)
            self._expect_head()

    def on_message(self, body: bytes) -> None:
        raise NotImplementedError


class Connection(Peer):
    reply: asyncio.Future[Reply]

    def ask(self, request: bytes, wants_body: bool) -> asyncio.Future[Reply]:
        self.reply, self.wants_body = asyncio.get_running_loop().create_future(), wants_body
        self.transport.write(request)
        return self.reply

    def on_message(self, body: bytes) -> None:
        if b"\r\nconnection: close" in self.head.lower():
            self.transport.close()
        if not self.reply.done():
            self.reply.set_result(Reply(int(self.head[9:12]), self.size, decoded(self.head, body), self.head))

    def connection_lost(self, exc: Exception | None) -> None:
        if hasattr(self, "reply") and not self.reply.done():
            self.reply.set_exception(exc or ConnectionResetError())


class Connections:
    """To one node. A request that finds none free opens another."""

    def __init__(self, server: str, most: int, connect_seconds: float | None = None) -> None:
        address = urllib.parse.urlsplit(server)
        if address.scheme != "http":
            raise SystemExit(f"{server} is not plain HTTP, which this benchmark needs.")
        self.address, self.connect_seconds = address, connect_seconds
        self.free: list[Connection] = []
        self.room = asyncio.Semaphore(most)

    async def ask(self, method: str, path: str, headers: str, body: bytes = b"", wants_body: bool = True) -> Reply:
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {self.address.netloc}\r\nAccept-Encoding: zstd\r\n{headers}"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        async with self.room:
            while self.free and self.free[-1].transport.is_closing():
                self.free.pop()
            connection = self.free.pop() if self.free else await self._connect()
            try:
                reply = await connection.ask(head.encode() + body, wants_body)
            except BaseException:
                connection.transport.abort()
                raise
            self.free.append(connection)
            return reply

    async def _connect(self) -> Connection:
        host, port = str(self.address.hostname), self.address.port or 80
        return (await asyncio.wait_for(asyncio.get_running_loop().create_connection(Connection, host, port), self.connect_seconds))[1]

    def close(self) -> None:
        while self.free:
            self.free.pop().transport.close()


@functools.cache
def blank_answer(years: int) -> bytes:
    return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (years * LAYER_BYTES) + b" " * (years * LAYER_BYTES)


class EmptyServer(Peer):
    """Answers each query at once, with as many bytes as its years could have."""

    def on_message(self, body: bytes) -> None:
        self.transport.write(blank_answer(1 + body.count(b",", 0, body.index(b"]"))))


def serve_blanks(listener: socket.socket) -> None:
    async def serve() -> None:
        await (await asyncio.get_running_loop().create_server(EmptyServer, sock=listener, backlog=4096)).serve_forever()

    asyncio.run(serve())
