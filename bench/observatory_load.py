"""Sends questions from several processes, each at its planned time, whatever has become of the earlier ones.

A wait runs from that planned time, so a late sender can only make the figures worse. Nothing is asked twice:
a refusal counts as one. Only if a connection fails does a question turn to the next node, as our clients do.
"""

import asyncio
import contextlib
import gc
import json
import multiprocessing
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

from observatory_http import Connections, Reply
from observatory_mix import Question
from observatory_places import Country

MOST_CONNECTIONS = 12_000  # In all. A node takes 16,384.


def map_name(country: Country, year: int) -> str:
    return f"{country.name}_{year}"


@dataclass
class Target:
    country: Country
    servers: list[str]
    tokens: dict[str, str]  # By account.
    has_queries: bool  # If not, a question is one job for each year, with its polygons inline.
    inline_farms: bool = False
    patience: float = 30
    _stored: dict[str, str] = field(default_factory=dict)

    def is_picked_from_set(self, question: Question) -> bool:
        is_stored = bool(question.places and question.places[0].stored_in)
        return is_stored and self.has_queries and not (self.inline_farms and question.kind == "farm")

    def members(self, question: Question) -> bytes:
        """The end of the body, after its "raster"."""
        options, inline = dict(question.options), ""
        if question.places:
            place = question.places[0]
            options["region_field"] = "name"
            if self.is_picked_from_set(question):
                options |= {"regions": place.stored_in, "region": place.name}
            elif place.radius_m:
                options["radii"] = [f"{place.radius_m}m"]
                inline = f',"points":{self.country.geojson(question.places)}'
            else:
                inline = f',"regions":{self._geojson(question)}'
        return (inline + ("," if options else "") + json.dumps(options)[1:]).encode()

    def _geojson(self, question: Question) -> str:
        if question.kind not in ("town", "state"):
            return self.country.geojson(question.places)
        if (name := question.places[0].name) not in self._stored:
            self._stored[name] = self.country.geojson(question.places)
        return self._stored[name]


@dataclass
class Outcome:
    lateness: float = 0  # Of the sender.
    wait: float = 0
    failure: str = ""  # Such as "429" or "no answer".
    detail: str = ""
    bytes_received: int = 0
    texts: list[bytes] = field(default_factory=list)  # Only of the sample.
    abandoned_jobs: set[str] = field(default_factory=set)


class Unanswered(Exception):
    """Its arguments are an Outcome's failure and detail."""


def accepted(reply: Reply) -> Reply:
    if reply.status >= 300:
        raise Unanswered(str(reply.status), reply.body[:1000].decode(errors="replace"))
    return reply


class Sender:
    def __init__(self, target: Target, questions: Sequence[Question], numbers: range, sample: set[int]) -> None:
        self.target, self.questions, self.sample = target, questions, sample
        self.members = {number: target.members(questions[number]) for number in numbers}
        most = MOST_CONNECTIONS // numbers.step // len(target.servers)
        self.nodes = [Connections(server, most) for server in target.servers]
        self.outcomes: dict[int, Outcome] = {}

    async def _job(self, node: Connections, headers: str, body: bytes, outcome: Outcome, is_kept: bool) -> Reply:
        status = json.loads(accepted(await node.ask("POST", "/v1/jobs", headers, body)).body)
        outcome.abandoned_jobs.add(job := status["id"])
        while status["state"] == "pending":
            status = json.loads(accepted(await node.ask("GET", f"/v1/jobs/{job}?wait=20", headers)).body)
        outcome.abandoned_jobs.remove(job)
        if status["state"] != "done":
            raise Unanswered("job failed", status.get("reason", ""))
        return accepted(await node.ask("GET", f"/v1/jobs/{job}/result", headers, wants_body=is_kept))

    async def _replies(self, number: int, outcome: Outcome) -> list[Reply]:
        first = len(self.outcomes) % len(self.nodes)
        *others, last = self.nodes[first:] + self.nodes[:first]
        for node in others:
            with contextlib.suppress(ConnectionError):
                return await self._replies_of(node, number, outcome)
        return await self._replies_of(last, number, outcome)

    async def _replies_of(self, node: Connections, number: int, outcome: Outcome) -> list[Reply]:
        question = self.questions[number]
        headers = f"Authorization: Bearer {self.target.tokens[question.account]}\r\n"
        if question.visitor:
            headers += f"Patchcensus-Visitor: {question.visitor}\r\n"
        names = [map_name(self.target.country, year) for year in question.years]

        def body(raster: str | list[str]) -> bytes:
            return b'{"raster":' + json.dumps(raster).encode() + self.members[number]

        if self.target.has_queries:
            return [accepted(await node.ask("POST", "/v1/query", headers, body(names), number in self.sample))]
        jobs = [asyncio.create_task(self._job(node, headers, body(name), outcome, number in self.sample)) for name in names]
        try:
            return await asyncio.gather(*jobs)
        finally:
            for job in jobs:
                job.cancel()

    async def ask(self, number: int, due: float) -> None:
        outcome = self.outcomes[number] = Outcome(lateness=time.monotonic() - due)
        try:
            async with asyncio.timeout_at(due + self.target.patience):
                replies = await self._replies(number, outcome)
            outcome.bytes_received = sum(reply.size for reply in replies)
            outcome.texts = [reply.body for reply in replies] if number in self.sample else []
        except Unanswered as error:
            outcome.failure, outcome.detail = error.args
        except TimeoutError:
            outcome.failure, outcome.detail = "no answer", f"within {self.target.patience:g} s"
        except OSError as error:
            outcome.failure, outcome.detail = "connection", type(error).__name__
        outcome.wait = time.monotonic() - due

    async def on_time(self, start: float) -> None:
        async with asyncio.TaskGroup() as asked:
            for count, number in enumerate(self.members):
                due = start + self.questions[number].due
                # A sender that has fallen behind still reads answers, or it would open ever more connections.
                if (early := due - time.monotonic()) > 0 or count % 32 == 0:
                    await asyncio.sleep(early)
                asked.create_task(self.ask(number, due))
        self._hang_up()

    async def one_by_one(self) -> None:
        for number in self.members:
            await asyncio.sleep(0.05)
            await self.ask(number, time.monotonic())
        self._hang_up()

    def _hang_up(self) -> None:
        for node in self.nodes:
            node.close()


class Load:
    """Makes every request's bytes beforehand. Without `senders`, each question waits for the one before."""

    def __init__(self, target: Target, questions: Sequence[Question], sample: set[int], senders: int | None) -> None:
        self.target, self.questions, self.sample, self.senders = target, questions, sample, senders
        self.pipes: list[Connection] = []
        self.cpu_seconds = 0.0
        for first in range(senders or 1):
            ours, theirs = multiprocessing.Pipe()
            multiprocessing.get_context("fork").Process(target=self._send, args=(first, theirs), daemon=True).start()
            theirs.close()
            self.pipes.append(ours)
        for pipe in self.pipes:
            pipe.recv()

    def _send(self, first: int, pipe: Connection) -> None:
        sender = Sender(self.target, self.questions, range(first, len(self.questions), self.senders or 1), self.sample)
        gc.disable()  # A collection would pause the sender for tens of milliseconds.
        pipe.send("ready")
        start, cpu_seconds = pipe.recv(), time.process_time()
        asyncio.run(sender.on_time(start) if self.senders else sender.one_by_one())
        pipe.send((time.process_time() - cpu_seconds, sender.outcomes))

    def run(self) -> list[Outcome]:
        start = time.monotonic() + 0.05 - self.questions[0].due
        for pipe in self.pipes:
            pipe.send(start)
        outcomes: dict[int, Outcome] = {}
        for pipe in self.pipes:
            cpu_seconds, more = pipe.recv()
            self.cpu_seconds += cpu_seconds
            outcomes |= more
        return [outcomes[number] for number in range(len(self.questions))]
