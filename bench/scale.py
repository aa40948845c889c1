#!/usr/bin/env python3
"""What hundreds of workers cost the control nodes: at rest, for jobs, for queries, and after a NATS server has been frozen.

    cmake --build build --target patchcensus replayed_workers
    bench/scale.py --workers 800 --size 400000x300000 rest lone burst queries freeze

The workers have one imagined core each, on which a large job's leaves are replayed (replayed_workers.cpp).
All else is real. Each large job's answer is compared with that of a true worker. Costs are of all three
control nodes together, and above those of rest if that has been measured.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

from harness import CLASSES, PROGRAM, Client
from observatory_cluster import Cluster, local_cluster, run

JOBS: dict[str, dict[str, Any]] = {
    "habitat": {"connectivity": 8, "reclass": {str(code): 1 if code in (10, 20, 90) else 2 for code in CLASSES}},
    "seven classes": {"connectivity": 8, "reclass": {"20": 10, "70": 60, "100": 30, "110": 90}},
}
SETTINGS = ["pools=64", "cache_bytes=0", "collect_every_seconds=86400", "store_check_objects=0", "index_min_cells=0"]
WORKERS_IN_A_PROCESS = 25
KINDS = {"nats-server": "NATS", "etcd": "etcd"}


class Lab:
    def __init__(self, cluster: Cluster, folder: Path, arguments: argparse.Namespace) -> None:
        self.cluster, self.folder, self.arguments = cluster, folder, arguments
        self.processes: list[subprocess.Popen[str]] = []
        self.at_rest: dict[str, float] = {}
        self.digests: dict[str, str] = {}
        self.tokens: list[str] = []

    def pids(self, role: str) -> list[int]:
        nodes = json.loads((self.folder / "cluster/cluster.json").read_text())["nodes"]
        return [pid for node in nodes if node["role"] == role for pid in node["pids"]]

    def wait_for_workers(self, count: int) -> None:
        give_up = time.monotonic() + 120
        for server in self.cluster.servers:
            while Client([server], self.cluster.token, timeout=60).call("GET", "/readyz")["workers"] != count:
                if time.monotonic() > give_up:
                    raise SystemExit(f"{server} does not hear {count} workers.")
                time.sleep(0.2)

    def ask_the_true_worker(self) -> None:
        """It also makes the map. A folder that is used again has both."""
        if not (known := self.folder / "digests.json").exists():
            run(self.arguments.program, "synth", "--name", "land", "--preset", "continent", "--size", self.arguments.size, env=self.cluster.env())
            known.write_text(json.dumps({name: self.cluster.client().timed("land", job)[1]["digest"] for name, job in JOBS.items()}))
        self.digests = json.loads(known.read_text())
        for pid in self.pids("worker"):
            os.kill(pid, signal.SIGTERM)
        self.wait_for_workers(0)

    @contextlib.contextmanager
    def replayed_workers(self) -> Iterator[None]:
        (answers := self.folder / "answers").mkdir(exist_ok=True)
        program, count = self.arguments.program.parent / "replayed_workers", self.arguments.workers
        with contextlib.ExitStack() as stack:
            for first in range(0, count, WORKERS_IN_A_PROCESS):
                words = [program, self.folder / "cluster/config/worker.json", first, min(WORKERS_IN_A_PROCESS, count - first), answers, self.arguments.core_seconds]
                self.processes.append(stack.enter_context(subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)))
                time.sleep(0.05)
            self.wait_for_workers(count)
            time.sleep(6)  # Until then, the control nodes expect more.
            yield

    def usage(self) -> Counter[str]:
        """In nanoseconds, but for the messages."""
        used = Counter(time=time.monotonic_ns())
        for pid in self.pids("control"):
            kind = KINDS.get(Path(f"/proc/{pid}/comm").read_text().strip(), "node")
            used[kind] += time.clock_gettime_ns(~pid << 3 | 2)
            if kind == "node":
                used["main thread"] += int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0])
        for process in self.processes:
            assert process.stdin and process.stdout
            print(file=process.stdin, flush=True)
            used["messages"] += int(process.stdout.readline())
            used["workers"] += time.clock_gettime_ns(~process.pid << 3 | 2)
        return used

    def cost_since(self, before: Counter[str], count: float) -> tuple[dict[str, float], str]:
        used = self.usage()
        used.subtract(before)
        each = {key: (value - self.at_rest.get(key, 0) * used["time"] / 1e9) / count for key, value in used.items() if key != "time"}
        control_ms = (each["node"] + each["NATS"] + each["etcd"]) / 1e6
        kinds = ", ".join(f"{kind} {each[kind] / 1e6:.2f}" for kind in ("NATS", "etcd", "node", "main thread"))
        return each, f"control {control_ms:.1f} ms ({kinds}), workers {each['workers'] / 1e6:.1f} ms, {each['messages']:.0f} messages"

    def census(self, name: str, user: int, node: int) -> tuple[float, dict[str, Any]]:
        wait, result = Client(self.cluster.servers, self.tokens[user], node, timeout=300).timed("land", JOBS[name])
        if result["digest"] != self.digests[name]:
            raise SystemExit(f"WRONG ANSWER for {name}")
        return wait, result["run"]

    def warm_up(self) -> None:
        """A busy control node cuts a job in another way, so both ways are recorded."""
        for name in JOBS:
            for count in 1, 4, 30:
                with ThreadPoolExecutor(count) as pool:
                    list(pool.map(self.census, [name] * count, range(count), range(count) if count > 4 else [0] * count))

    def time_jobs(self, label: str, name: str, count: int, at_once: int) -> None:
        before, began = self.usage(), time.monotonic()
        with ThreadPoolExecutor(at_once) as pool:
            waits, runs = zip(*pool.map(self.census, [name] * count, range(count), range(count)), strict=True)
        last = time.monotonic() - began if at_once > 1 else max(waits)
        each, cost = self.cost_since(before, count)
        tasks, retries = (sum(one[key] for one in runs) / count for key in ("tasks", "retries"))
        print(f"{label}, {name}: median {median(waits):.2f} s, last {last:.2f} s; a job: {cost}, {each['messages'] / tasks:.1f} for each of {tasks:.0f} tasks, {retries:.1f} retries")
        time.sleep(1)

    def window(self, side: int) -> list[int]:
        cols, rows = map(int, self.arguments.size.split("x"))
        return [random.randrange(cols // 3, cols // 2), random.randrange(rows // 3, rows // 2), side, side]

    def rest(self) -> None:
        time.sleep(self.arguments.rest)
        before = self.usage()
        time.sleep(8)
        self.at_rest, cost = self.cost_since(before, (time.monotonic_ns() - before["time"]) / 1e9)
        print(f"A second of rest: {cost}")

    def lone(self) -> None:
        self.time_jobs("Alone", "habitat", 12, 1)

    def burst(self) -> None:
        for name in JOBS:
            self.time_jobs(f"{self.arguments.jobs} at once", name, self.arguments.jobs, self.arguments.jobs)

    def queries(self) -> None:
        def ask(user: int) -> None:
            client = Client(self.cluster.servers, self.tokens[user], user, timeout=60)
            for _ in range(200):
                client.fetch("POST", "/v1/query", {"raster": "land", "window": self.window(100)})

        before = self.usage()
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(ask, range(12)))
        print(f"A query: {self.cost_since(before, 12 * 200)[1]}")

    def freeze(self) -> None:
        server = next(pid for pid in self.pids("control") if Path(f"/proc/{pid}/comm").read_text() == "nats-server\n")
        os.kill(server, signal.SIGSTOP)
        try:
            time.sleep(4)
        finally:
            os.kill(server, signal.SIGCONT)
        time.sleep(7)
        print(f"A tiny job after a server's freeze: {self.cluster.client().timed('land', {'window': self.window(99)})[0]:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("loads", nargs="+", choices=["rest", "lone", "burst", "queries", "freeze"])
    add("--workers", type=int, default=800)
    add("--size", default="100000x80000", help="the rims, and so the merges, grow with its sides")
    add("--core-seconds", type=float, default=3.3, help="that a large job's leaves take together")
    add("--jobs", type=int, default=250, help="in a burst, each from an account of its own")
    add("--rest", type=float, default=15, help="seconds of rest before that is measured")
    add("--dir", type=Path, help="keeps the map and the recorded answers for the next run")
    add("--program", type=Path, default=PROGRAM)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = arguments.dir or Path(scratch)
        with local_cluster(arguments.program, folder / "cluster", 1, [word for each in SETTINGS for word in ("--set", each)]) as cluster:
            lab = Lab(cluster, folder, arguments)
            lab.ask_the_true_worker()
            with lab.replayed_workers(), cluster.tokens_for([f"analyst{n}" for n in range(max(arguments.jobs, 30))]) as tokens:
                lab.tokens = list(tokens.values())
                if {"lone", "burst"} & set(arguments.loads):
                    lab.warm_up()
                for load in arguments.loads:
                    getattr(lab, load)()


if __name__ == "__main__":
    main()
