#!/usr/bin/env python3
"""The observatory's mix, and a whole-map job after another, while workers are slow, lost or replaced.

  none         no fault
  slow-worker  one worker stands still for 90 ms of every 100
  slow-lane    so does one NATS server
  half-lost    half of the workers are killed
  zone-lost    a control node and a third of the workers are killed; the clients use the other nodes
  zone-cut     the same, but they fall silent and their connections stay open
  grow         a quarter of the workers begin, and the rest join with empty caches
  replace      every 3 s a worker gets SIGTERM, and comes back with an empty cache
  reads-hang   on half of the workers, every read of a map hangs (this needs gcc)

Each scenario takes its turn on one local cluster, whose workers have caches of their own. The fault begins after
the warm-up. A wrong answer ends the run with an error.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import resource
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import observatory_report as report
from harness import PROGRAM, Client
from observatory_check import Checker, choose_sample
from observatory_cluster import Cluster, Programs, local_cluster, run
from observatory_load import Load, Target, map_name
from observatory_mix import Askers, arrivals, the_mix
from observatory_places import Country

SHIM = Path(__file__).resolve().parents[1] / "tests/promises/checker/shim.c"


class Faults:
    """Each fault lasts until `over` is set."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder, self.over = program, folder, threading.Event()
        self.workers = [name for name in self._pids() if name.startswith("worker")]
        self.zone = ["control-2", *self.workers[2::3]]
        self.half = self.workers[len(self.workers) // 2 :]
        self.late = self.workers[max(1, len(self.workers) // 4) :]

    def _pids(self) -> dict[str, list[int]]:
        return {node["name"]: node["pids"] for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]}

    def _signal(self, names: Sequence[str], number: int) -> list[int]:
        pids = [pid for name in names for pid in self._pids()[name]]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def _end(self, names: Sequence[str], number: int) -> None:
        for pid in self._signal(names, number):
            while os.path.exists(f"/proc/{pid}/exe"):
                time.sleep(0.01)

    def _start(self, names: Sequence[str], env: dict[str, str] | None = None) -> None:
        run(self.program, "cluster", "start", "--dir", self.folder, *names, env=env)

    def _start_empty(self, names: Sequence[str]) -> None:
        for name in names:
            shutil.rmtree(self.folder / "nodes" / name / "cache")
        self._start(names)

    def _slow_down(self, pid: int) -> None:
        while not self.over.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(pid, signal.SIGCONT)

    def _lane(self) -> int:
        return next(pid for pid in self._pids()["control-2"] if "nats" in Path(f"/proc/{pid}/comm").read_text())

    def _replace(self) -> None:
        began = time.monotonic()
        for turn, name in enumerate(itertools.cycle(self.workers), 1):
            self._end([name], signal.SIGTERM)
            self._start_empty([name])
            if self.over.wait(began + 3 * turn - time.monotonic()):
                return

    def prepare(self, scenario: str) -> Callable[[], object]:
        """Returns what begins the fault."""
        if scenario == "grow":
            self._end(self.late, signal.SIGTERM)
        if scenario == "reads-hang":
            run("gcc", "-O1", "-shared", "-fPIC", "-o", shim := self.folder / "shim.so", SHIM, "-ldl")
            self._end(self.half, signal.SIGTERM)
            self._start(self.half, {**os.environ, "LD_PRELOAD": str(shim), "CHECK_FLAGS": str(self.folder / "flag")})
        begin: dict[str, Callable[[], object]] = {
            "none": lambda: None,
            "slow-worker": lambda: self._slow_down(self._pids()[self.workers[0]][0]),
            "slow-lane": lambda: self._slow_down(self._lane()),
            "half-lost": lambda: self._end(self.half, signal.SIGKILL),
            "zone-lost": lambda: self._end(self.zone, signal.SIGKILL),
            "zone-cut": lambda: self._signal(self.zone, signal.SIGSTOP),
            "grow": lambda: self._start_empty(self.late),
            "replace": self._replace,
            "reads-hang": (self.folder / "flag.reads").touch,
        }
        return begin[scenario]

    def mend(self) -> None:
        (self.folder / "flag.reads").unlink(missing_ok=True)
        self._signal(self.zone, signal.SIGCONT)
        run(self.program, "cluster", "up", "--dir", self.folder)


def job_waits(client: Client, raster: str, digest: str, over: threading.Event) -> list[float]:
    waits = []
    while not over.wait(0.2):
        began = time.monotonic()
        client.wait(job := client.submit(raster, {"no_reuse": True}))
        waits.append(time.monotonic() - began)
        if client.result(job)["digest"] != digest:
            raise SystemExit(f"WRONG ANSWER for the job {job}")
    return waits


def measure(arguments: argparse.Namespace, cluster: Cluster, checker: Checker, digest: str, scenario: str) -> None:
    country, dice = checker.country, checker.dice
    askers = Askers(country, arguments.years, dice, asks_for_mesh=not arguments.no_mesh)
    names = [map_name(country, year) for year in askers.years]
    faults = Faults(arguments.program, arguments.dir)
    begin = faults.prepare(scenario)
    time.sleep(min(arguments.settle, 6))  # Until the control nodes have heard who is there.
    cluster.wait_for_indexes(names, arguments.settle)
    cluster.open_sets(country, askers.years[-1])
    questions = the_mix(askers, arrivals(arguments.rate, -arguments.warm_up, arguments.seconds, dice), peak_begins=arguments.seconds * 2 / 3)
    servers = cluster.servers[:2] if scenario.startswith("zone") else cluster.servers
    with cluster.tokens_for(sorted({question.account for question in questions})) as tokens:
        load = Load(Target(country, servers, tokens, has_queries=True), questions, choose_sample(questions, arguments.check, dice), senders=2)
        with ThreadPoolExecutor(2) as pool:
            fault = pool.submit(lambda: faults.over.wait(arguments.warm_up) or begin())
            jobs = pool.submit(job_waits, Client(servers, cluster.token, timeout=120), names[-1], digest, faults.over)
            try:
                outcomes = load.run()
            finally:
                faults.over.set()
        fault.result()
        faults.mend()
    asked = [pair for pair in zip(questions, outcomes, strict=True) if pair[0].due >= 0]
    report.print_failures(asked)
    print(checker.check(questions, outcomes, arguments.check))
    larger = report.all_waits(report.those(asked, lambda question: question.kind in ("state", "country")))
    headline = report.headline(f"{scenario}, up to a town", report.up_to_a_town(asked), 0.99)
    print(f"{headline}; larger places p99 {report.seconds(larger, 0.99)}; the worst job {report.seconds(jobs.result(), 1)}", flush=True)


def main() -> None:
    known = [line.split()[0] for line in str(__doc__).splitlines() if line.startswith("  ")]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=known, default=known, metavar="NAME")
    add("--side", type=int, default=15_500)
    add("--years", type=int, default=40)
    add("--rate", type=float, default=100, help="questions a second")
    add("--seconds", type=float, default=20)
    add("--warm-up", type=float, default=3)
    add("--settle", type=float, default=60, help="the most seconds to wait for the workers' indexes")
    add("--check", type=int, default=2, help="answers of each kind; every job is checked")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--no-mesh", action="store_true", help="leave mesh_cbc out of the mix")
    add("--workers", type=int, default=8)
    add("--program", type=Path, default=PROGRAM)
    add("--dir", type=Path, help="keeps the cluster, with its maps, for further runs")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print(f"Seed {arguments.seed}")
    country, programs, dice = Country(arguments.side), Programs(arguments.program, arguments.program), random.Random(arguments.seed)
    askers = Askers(country, arguments.years, dice)
    years = askers.years
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        arguments.dir = (arguments.dir or scratch / "cluster").resolve()
        programs.write_map(scratch / "last.tif", country.side, years[-1])
        digest = json.loads(run(arguments.program, "run", scratch / "last.tif", "--format", "json"))["digest"]
        with local_cluster(arguments.program, arguments.dir, arguments.workers, ["--set", "shared_cache="]) as cluster:
            cluster.add_maps(programs, country, years, scratch)
            cluster.add_places(country, programs, scratch)
            for scenario in arguments.scenarios:
                measure(arguments, cluster, Checker(programs, askers, scratch, scratch / "imported"), digest, scenario)


if __name__ == "__main__":
    main()
