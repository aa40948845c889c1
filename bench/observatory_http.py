"""Just enough HTTP/1.1 to send thousands of requests a second from one process, and an empty server to prove it."""

import asyncio
import json
import re
import socket
import urllib.parse

LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
CLOSES = re.compile(rb"\r\nconnection: *close", re.IGNORECASE)
BUFFER_BYTES = 1 << 22
LAYER_BYTES = 26_000  # One year's answer.


async def read_message(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    head = await reader.readuntil(b"\r\n\r\n")
    if length := LENGTH.search(head):
        return head, await reader.readexactly(int(length[1]))
    chunks = []
    while size := int(await reader.readuntil(b"\r\n"), 16):
        chunks.append((await reader.readexactly(size + 2))[:-2])
    await reader.readexactly(2)
    return head, b"".join(chunks)


class Connections:
    """To one node. A request that finds none free opens another."""

    def __init__(self, server: str, most: int) -> None:
        address = urllib.parse.urlsplit(server)
        if address.scheme != "http":
            raise SystemExit(f"{server} is not plain HTTP, which this benchmark needs.")
        self.address = address
        self.free: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.room = asyncio.Semaphore(most)

    async def ask(self, method: str, path: str, headers: str, body: bytes = b"") -> tuple[int, bytes]:
        async with self.room:
            while self.free and self.free[-1][0].at_eof():
                self.free.pop()[1].close()
            reader, writer = self.free.pop() if self.free else await self._connect()
            head = (
                f"{method} {path} HTTP/1.1\r\nHost: {self.address.netloc}\r\n{headers}"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
            )
            try:
                writer.write(head.encode() + body)
                answer_head, answer = await read_message(reader)
            except BaseException:
                writer.transport.abort()
                raise
            if CLOSES.search(answer_head):
                writer.close()
            else:
                self.free.append((reader, writer))
            return int(answer_head[9:12]), answer

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(self.address.hostname, self.address.port or 80, limit=BUFFER_BYTES)

    def close(self) -> None:
        while self.free:
            self.free.pop()[1].close()


def serve_blanks(listener: socket.socket) -> None:
    """Answers each query at once, with as many bytes as its years would have."""

    async def converse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                size = LAYER_BYTES * len(json.loads((await read_message(reader))[1])["raster"])
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size + b" " * size)
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()

    async def serve() -> None:
        await (await asyncio.start_server(converse, sock=listener, backlog=4096)).serve_forever()

    asyncio.run(serve())
