"""The clients of stress.py, the phases of a scenario, and their figures."""

import contextlib
import functools
import itertools
import json
import math
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from crowd import Crowd, Outcome, Request
from far_bucket import Call, bytes_of
from harness import percentile
from observatory_cluster import run
from stress_judge import Layer, Query, census, judge, rows_of
from stress_rig import COLS, ROWS, TOWN, YEARS, Rig, map_name

LARGE_SHARE, LARGE_SIDE = 0.005, 9000
KEPT_A_SECOND = 100  # Of the answers, for the judge.
PLANNED_SECONDS = 0.1  # Queries go to the senders so far ahead.
HEAD = f"{'phase':26}    s asked/s    p50    p99 unansw. (429/503/silent) | large unansw. | worst job | calls/s  MB/s | cores: workers control rig others | late"


@dataclass
class Traffic:
    """A scenario may change it at any time."""

    rate: float
    series: int = 2  # Questions are about the first so many.
    is_zipf: bool = True  # Whether the towns of all series are drawn by Zipf's law, or evenly.

    def query(self, due: float, dice: random.Random) -> Query:
        across, down = COLS // TOWN, ROWS // TOWN
        towns = across * down * self.series
        town = (int((towns + 1) ** dice.random()) - 1) * 1_000_003 % towns if self.is_zipf else dice.randrange(towns)
        side = dice.randrange(*dice.choices([(700, 1400), (100, 500), (16, 64)], [0.1, 0.3, 0.6])[0])
        kind, count = "small", dice.choices([1, 2, YEARS], [0.3, 0.25, 0.45])[0]
        if dice.random() < LARGE_SHARE:
            kind, side, count = "large", LARGE_SIDE, 1
        first = dice.randrange(YEARS - count + 1)
        maps = [map_name(town // (across * down), year) for year in range(first, first + count)]
        places = (town % across, COLS), (town // across % down, ROWS)
        corner = [max(0, min(place * TOWN + dice.randrange(TOWN) - side // 2, size - side)) for place, size in places]
        return Query(due, kind, maps, [*corner, side, side], 4 if dice.random() < 0.1 else 8)


@dataclass
class Job:
    due: float
    request: dict[str, Any]
    id: str = ""
    wait: float = math.inf
    result: dict[str, Any] | None = None


@dataclass
class Phase:
    name: str
    start: float
    seconds: float
    goal_p99: float | None  # Of the small queries that are answered.
    goal_unanswered: float
    calls: list[Call]
    core_seconds: dict[str, float]
    outcomes: list[Outcome] = field(default_factory=list)  # Of the small queries.

    def holds(self, due: float) -> bool:
        return 0 <= due - self.start < self.seconds

    def waits(self) -> list[float]:
        return [outcome.wait for outcome in self.outcomes if outcome.is_answered()]

    def wait_at(self, share: float) -> float:
        return percentile(self.waits() or [math.inf], share)

    def unanswered(self) -> float:
        return 1 - len(self.waits()) / max(1, len(self.outcomes))

    def is_missed(self) -> bool:
        return self.goal_p99 is not None and (self.wait_at(0.99) > self.goal_p99 or self.unanswered() > self.goal_unanswered)


class Trial:
    def __init__(self, rig: Rig, traffic: Traffic, seed: int) -> None:
        self.rig, self.traffic, self.seed = rig, traffic, seed
        self.phases: list[Phase] = []
        self.queries: list[Query] = []
        self.jobs: list[Job] = []
        self.broken: list[str] = []
        self.own_figure: Callable[[], tuple[str, bool]] | None = None  # A further goal: its words, and whether it is met.
        self._threads: list[threading.Thread] = []
        self._is_over = threading.Event()
        self._tokens = {user: rig.api("/v1/tokens", {"user": user})[1]["token"] for user in ("portal", "analyst")}
        self._crowd = Crowd(rig.servers, len(rig.cores["rig"][:4]))
        self.spawn(self._send_queries)
        self.spawn(self._submit_jobs)

    def spawn(self, work: Callable[[], None]) -> None:
        def guarded() -> None:
            try:
                work()
            except (Exception, SystemExit) as error:
                self.broken.append(f"The rig failed: {error!r}")

        self._threads.append(thread := threading.Thread(target=guarded, daemon=True))
        thread.start()

    def _send_queries(self) -> None:
        dice, due = random.Random(self.seed), time.monotonic() + PLANNED_SECONDS
        while not self._is_over.wait(PLANNED_SECONDS / 4):
            requests = []
            while due < time.monotonic() + PLANNED_SECONDS:
                query = self.traffic.query(due, dice)
                body = {"raster": query.maps, "window": query.window, "connectivity": query.connectivity, "metrics": ["pland", "np", "ed", "lpi"]}
                is_kept = dice.random() * self.traffic.rate < KEPT_A_SECOND or query.kind == "large"
                requests.append(Request(len(self.queries), due, self._tokens["portal"], str(dice.randrange(50_000)), json.dumps(body).encode(), is_kept))
                self.queries.append(query)
                due += dice.expovariate(self.traffic.rate)
            self._crowd.send(requests)

    def _insist(self, path: str, body: object = None, token: str = "", key: str = "") -> tuple[int, Any]:
        """Asks one node after another until one neither refuses nor stays silent."""
        end, server = time.monotonic() + 240, random.randrange(3)
        while (answer := self.rig.api(path, body, server % 3, token, 5, key))[0] in (0, 429, 503) and time.monotonic() < end:
            server += 1
            time.sleep(0.3)
        return answer

    def _finish_job(self, path: str, request: object, key: str, token: str = "") -> str:
        status, state = self._insist(path, request, token, key)
        while status in (200, 202) and state["state"] == "pending":
            status, state = self._insist(f"/v1/jobs/{state['id']}?wait=3", token=token)
        if state.get("state") != "done":
            self.broken.append(f"The job {key} was refused, lost or failed: {status} {state}")
        return state.get("id", "")

    def _submit_jobs(self) -> None:
        """One small job a second, which is repeated with its key until it is acknowledged."""

        def finish(job: Job, key: str) -> None:
            job.id = self._finish_job("/v1/jobs", job.request, key, self._tokens["analyst"])
            job.wait = time.monotonic() - job.due
            job.result = self._insist(f"/v1/jobs/{job.id}/result", token=self._tokens["analyst"])[1]

        dice = random.Random(self.seed)
        while not self._is_over.wait(1):
            name = map_name(dice.randrange(self.traffic.series), dice.randrange(YEARS))
            self.jobs.append(Job(time.monotonic(), {"raster": name, "window": [dice.randrange(COLS - 600), dice.randrange(ROWS - 600), 600, 600]}))
            self.spawn(functools.partial(finish, self.jobs[-1], f"job{len(self.jobs)}"))

    def publish(self, every: float) -> None:
        """Replaces the map `daily` again and again. Once that is confirmed, every node must answer from the new version."""
        truths, window, path = [], [4000, 4000, 200, 200], self.rig.out / "daily.tif"
        for seed in range(50, 55):
            recipe = ["--size", "8192x8192", "--preset", "typical", "--seed", seed, "--only", ",".join(map(str, window))]
            run(self.rig.program, "synth", path, "--overwrite", *recipe)
            truths.append(census(path, window, 8))
        for number in itertools.count():
            began, synth = time.monotonic(), {"size": [8192, 8192], "preset": "typical", "seed": 50 + number % 5}
            self._finish_job("/v1/maps", {"name": "daily", "overwrite": True, "synth": synth}, f"daily{began}")
            for server in range(3):
                status, answer = self.rig.api("/v1/query", {"raster": "daily", "window": window}, server, timeout=3)
                if status not in (0, 429, 503) and rows_of(answer) != truths[number % 5]:
                    self.broken.append(f"WRONG: control-{server} gave {status}, and not version {number} of the daily map")
            if self._is_over.wait(max(0, began + every - time.monotonic())):
                return

    @contextlib.contextmanager
    def phase(self, name: str, seconds: float, p99: float | None = None, unanswered: float = 0.01) -> Iterator[None]:
        """It lasts at least so long. With `p99` it has a goal: that for the small queries that are answered, and that share for the rest."""
        began, mark, spent = time.monotonic(), self.rig.bucket.mark(), self.rig.core_seconds()
        yield
        time.sleep(max(0, began + seconds - time.monotonic()))
        used = {kind: total - spent[kind] for kind, total in self.rig.core_seconds().items()}
        self.phases.append(Phase(name, began, time.monotonic() - began, p99, unanswered, self.rig.bucket.calls(mark), used))

    def wait(self, name: str, seconds: float, p99: float | None = None, unanswered: float = 0.01) -> None:
        with self.phase(name, seconds, p99, unanswered):
            pass

    def _audit(self) -> None:
        """Every node must list each acknowledged job once, as done, and no other."""
        for server in range(3):
            listed: list[dict[str, str]] = []
            page: dict[str, Any] = {"next": ""}
            while "next" in page:
                after = f"&after={page['next']}" if page["next"] else ""
                page = self.rig.api(f"/v1/jobs?limit=500{after}", server=server, token=self._tokens["analyst"])[1]
                listed += page.get("jobs", [])
            if sorted((job["id"], job["state"]) for job in listed) != sorted((job.id, "done") for job in self.jobs):
                self.broken.append(f"control-{server} lists {len(listed)} jobs, for {len(self.jobs)} that were submitted")

    def _print_phase(self, phase: Phase, asked: list[tuple[Query, Outcome]]) -> None:
        phase.outcomes, large = ([outcome for query, outcome in asked if query.kind == kind and phase.holds(query.due)] for kind in ("small", "large"))
        statuses, seconds = Counter(outcome.status for outcome in phase.outcomes), phase.seconds
        workers, control, rig, everything = (phase.core_seconds[kind] / seconds for kind in ("worker", "control", "rig", "all"))
        print(
            f"{phase.name:26} {seconds:4.0f} {len(phase.outcomes) / seconds:7.0f} {phase.wait_at(0.5):6.3f} {phase.wait_at(0.99):6.2f}"
            f" {phase.unanswered():7.1%} {f'({statuses[429]}/{statuses[503]}/{statuses[0]})':16} |"
            f" {sum(not outcome.is_answered() for outcome in large):6}/{len(large):<6} |"
            f" {max((job.wait for job in self.jobs if phase.holds(job.due)), default=0):9.1f} |"
            f" {len(phase.calls) / seconds:7.0f} {bytes_of(phase.calls) / seconds / 1e6:5.0f} |"
            f" {workers:14.1f} {control:7.1f} {rig:3.1f} {max(0, everything - workers - control - rig):6.1f} |"
            f" {percentile([outcome.lateness for outcome in phase.outcomes] or [0], 0.99):4.2f}{'  MISSED' * phase.is_missed()}"
        )
        reasons = Counter(json.loads(outcome.text).get("detail", "")[:150] for outcome in phase.outcomes if outcome.status in (429, 503))
        for reason, count in reasons.most_common(2):
            print(f"      {count} x {reason}")

    def _figure(self) -> tuple[str, bool]:
        missed = [phase for phase in self.phases if phase.is_missed()]
        parts, is_met = [], not missed
        if missed or not self.own_figure:
            with_goals = missed or [phase for phase in self.phases if phase.goal_p99]
            worst = max(with_goals, key=lambda phase: (round(phase.unanswered(), 2), phase.wait_at(0.99)))
            parts.append(
                f"in '{worst.name}', {worst.unanswered():.1%} unanswered and a p99 of {worst.wait_at(0.99):.2f} s"
                f" (the goal is {100 * worst.goal_unanswered:g}% and {worst.goal_p99} s)"
            )
        if self.own_figure:
            text, is_own_met = self.own_figure()
            parts, is_met = [*parts, text], is_met and is_own_met
        return "; ".join(parts), is_met

    def end(self) -> int:
        """Judges and reports the trial. Returns the exit status."""
        self._is_over.set()
        self._threads[0].join()
        outcomes, end = self._crowd.collect(), time.monotonic() + 90
        for thread in self._threads:
            thread.join(max(0, end - time.monotonic()))
        self.rig.wait_until_ready()
        self._audit()
        self.rig.stop(*self.rig.nodes, kill=True)
        os.sched_setaffinity(0, self.rig.cores["all"])
        asked = [(query, outcomes[number]) for number, query in enumerate(self.queries)]
        of_jobs = [Layer("job", job.request["raster"], job.request["window"], 8, rows_of(job.result)) for job in self.jobs if job.result is not None]
        compared, broken = judge(self.rig, asked, of_jobs)
        self.broken += broken + self.rig.deaths
        print(HEAD)
        for phase in self.phases:
            self._print_phase(phase, asked)
        print(f"{len(asked)} queries and {len(self.jobs)} jobs; {compared} answers compared; broken: {len(self.broken)}")
        for each in self.broken[:6]:
            print(f"  {each[:600]}")
        text, is_met = self._figure()
        print(f"{'BROKEN' if self.broken else 'Met' if is_met else 'MISSED'}: {text}")
        return 2 if self.broken else 0 if is_met else 1
