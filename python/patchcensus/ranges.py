"""Downloads a file by ranges, from all control nodes at once."""

import itertools
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import requests

from .connection import CHANGED_MEANWHILE, OUTAGE_SECONDS, Connection
from .errors import Error, Unavailable

RANGE_BYTES = 16 << 20
CONNECTIONS_PER_SERVER = 2
MOST_CONNECTIONS = 8


def download_by_ranges(connection: Connection, path: str) -> Iterator[bytes]:
    """The file's bytes, in order. Only a few ranges are fetched ahead of the caller."""
    is_over = threading.Event()  # Or a thread that sits out an outage would keep Python from exiting.
    # Only once its body has come do we know that the head is whole.
    with _ask_for_range(connection, path, 0, 1, is_over, stream=False) as response:
        size, version = int(response.headers["File-Bytes"]), _version_in(response)
    count = min(CONNECTIONS_PER_SERVER * len(connection.servers), MOST_CONNECTIONS)
    numbers, own = itertools.count(), threading.local()

    def connect() -> None:
        own.connection = connection.starting_further(next(numbers))

    def fetch(first: int) -> list[bytes]:
        return _fetch_range(own.connection, path, first, min(first + RANGE_BYTES, size), version, is_over)

    pool = ThreadPoolExecutor(count, initializer=connect)
    pending: deque[Future[list[bytes]]] = deque()
    try:
        for first in range(0, size, RANGE_BYTES):
            pending.append(pool.submit(fetch, first))
            if len(pending) > count:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()
    finally:
        is_over.set()
        pool.shutdown(wait=False, cancel_futures=True)


def _fetch_range(
    connection: Connection, path: str, first: int, end: int, version: str, is_over: threading.Event
) -> list[bytes]:
    """If a node breaks off, the next is asked for the rest.

    Where the cause is a damaged part, the rest begins with that part, and the node names it.
    """
    pieces: list[bytes] = []
    fruitless_tries = 0
    while True:
        before, cause = first, "it was cut short"
        with _ask_for_range(connection, path, first, end, is_over) as response:
            if _version_in(response) != version:
                raise Error(CHANGED_MEANWHILE)
            try:
                for piece in response.iter_content(1 << 20):
                    pieces.append(piece)
                    first += len(piece)
            except requests.RequestException as error:
                cause = str(error)
        if first == end:
            return pieces
        fruitless_tries = 0 if first > before else fruitless_tries + 1
        if first > end or fruitless_tries > len(connection.servers):
            # A library may drop the last bytes before a break, so ask a node to look for damage.
            connection.ask("GET", path + "?check=1", takes_seconds=600).close()
            raise Unavailable(f"The download keeps breaking off; try it again later ({cause}).")
        connection = connection.starting_further(1)


def _version_in(response: requests.Response) -> str:
    return response.headers.get("ETag", "").removeprefix("W/")


def _ask_for_range(
    connection: Connection, path: str, first: int, end: int, is_over: threading.Event, stream: bool = True
) -> requests.Response:
    wanted = f"{first}-{end - 1}"
    response = connection.ask(
        "GET", path, takes_seconds=2, retry_seconds=OUTAGE_SECONDS, unless=is_over,
        stream=stream, headers={"Range": f"bytes={wanted}"},
    )
    if not response.headers.get("Content-Range", "").startswith(f"bytes {wanted}/"):
        response.close()
        raise Error(f"{response.url} ignores the Range header; let any proxy in between pass it on.")
    return response
