"""Sends queries from several processes, each at its planned time, whatever has become of the earlier ones.

It stands for a portal behind a load balancer, which asks each node's /readyz every second and passes over a node
after two failures, unless all fail. A query goes to the next node only if its connection breaks, and is never
repeated after a refusal. A wait runs from the planned time, so a late sender can only make the figures worse.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import random
import re
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import NamedTuple

from far_bucket import end_with_parent
from observatory_http import Connections, Reply

MOST_CONNECTIONS = 12_000  # To each node, which takes 16,384.
COSTS = re.compile(rb'"(core_seconds|store_reads|store_bytes|tasks)(?:_read)?": ?([0-9.e+-]+)')


class Request(NamedTuple):
    number: int
    due: float  # By time.monotonic().
    token: str
    visitor: str
    body: bytes
    is_kept: bool = False
    patience: float = 10


@dataclass
class Outcome:
    lateness: float  # Of the sender.
    wait: float = 0
    status: int = 0  # It stays 0 if no answer came.
    size: int = 0
    layers: int = 0
    has_retry_after: bool = False
    text: bytes = b""  # Only if it is kept, or tells of an error.
    costs: dict[str, float] = field(default_factory=dict)  # What the answer's "run" says.
    explanation: bytes = b""  # The end of that, if the query asked for one.

    def is_answered(self) -> bool:
        return self.status == 200


class Sender:
    def __init__(self, servers: Sequence[str], senders: int, pipe: Connection) -> None:
        self.nodes = [Connections(server, MOST_CONNECTIONS // senders, connect_seconds=1) for server in servers]
        self.failures = dict.fromkeys(self.nodes, 0)
        self.pipe = pipe
        self.outcomes: dict[int, Outcome] = {}
        self.open: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        end_with_parent()
        gc.disable()  # A collection would pause the sender for tens of milliseconds.
        asyncio.get_running_loop().add_reader(self.pipe.fileno(), self._take_orders)
        await asyncio.gather(*map(self._watch, self.nodes))

    def _take_orders(self) -> None:
        if (requests := self.pipe.recv()) is None:
            self.reporting = asyncio.create_task(self._report())
            return
        for request in requests:
            self.open.add(task := asyncio.create_task(self._ask(request)))
            task.add_done_callback(self.open.discard)

    async def _report(self) -> None:
        await asyncio.gather(*self.open, return_exceptions=True)
        self.pipe.send(self.outcomes)
        self.outcomes = {}

    async def _watch(self, node: Connections) -> None:
        prober = Connections(node.address.geturl(), 1)
        while True:
            await asyncio.sleep(1)
            status = 0
            with contextlib.suppress(OSError):
                status = (await asyncio.wait_for(prober.ask("GET", "/readyz", ""), 1)).status
            self.failures[node] = 0 if status == 200 else self.failures[node] + 1

    async def _reply_to(self, request: Request) -> Reply | None:
        headers = f"Authorization: Bearer {request.token}\r\n" + f"Patchcensus-Visitor: {request.visitor}\r\n" * bool(request.visitor)
        for node in sorted(self.nodes, key=lambda node: (self.failures[node] >= 2, random.random())):
            with contextlib.suppress(OSError):
                return await node.ask("POST", "/v1/query", headers, request.body)
        return None

    async def _ask(self, request: Request) -> None:
        await asyncio.sleep(request.due - time.monotonic())
        outcome, reply = Outcome(time.monotonic() - request.due), None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(request.due + request.patience):
                reply = await self._reply_to(request)
        outcome.wait = time.monotonic() - request.due
        if reply:
            outcome.status, outcome.size, outcome.layers = reply.status, reply.size, reply.body.count(b'"layer":')
            outcome.has_retry_after = b"\r\nretry-after:" in reply.head.lower()
            outcome.text = reply.body if request.is_kept or reply.status != 200 else b""
            outcome.costs = {name.decode(): float(value) for name, value in COSTS.findall(reply.body, reply.body.rfind(b'"run":'))}
            outcome.explanation = b"".join(reply.body.rpartition(b'"routes":')[1:]) if b'"explain"' in request.body and reply.status == 200 else b""
        self.outcomes[request.number] = outcome


class Crowd(contextlib.AbstractContextManager["Crowd"]):
    def __init__(self, servers: Sequence[str], senders: int) -> None:
        self._pipes: list[Connection] = []
        self._senders = []
        for _ in range(senders):
            ours, theirs = multiprocessing.Pipe()
            process = multiprocessing.get_context("fork").Process(
                target=lambda pipe: asyncio.run(Sender(servers, senders, pipe).run()), args=(theirs,), daemon=True
            )
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._senders.append(process)

    def __exit__(self, *_: object) -> None:
        for sender in self._senders:
            sender.kill()
            sender.join()

    def send(self, requests: Sequence[Request]) -> None:
        """Returns at once."""
        for first, pipe in enumerate(self._pipes):
            pipe.send([request for request in requests if request.number % len(self._pipes) == first])

    def collect(self) -> dict[int, Outcome]:
        """Waits until every request has been answered or given up. Returns the new outcomes, by their numbers."""
        for pipe in self._pipes:
            pipe.send(None)
        return {number: outcome for pipe in self._pipes for number, outcome in pipe.recv().items()}
