#!/usr/bin/python3
"""The observatory's mix on workers whose caches are too small, and a bucket of 60 ms. PATCHCENSUS names the program.

By default, the caches are as large against the maps as 8 of 23 GB are against 40 years of 24 G cells.
The steps run in turn, on one cluster. Each sends the mix, and says what the workers fetched, built and evicted.

steady       Nothing else happens.
empty        All workers have just returned with empty caches.
half         Half of the workers are killed as the load begins. They return afterwards.
growth       A quarter of the workers are warm, and the others join, empty, as the load begins.
collection   As many maps again are imported meanwhile.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from far_bucket import FarBucket, bytes_of
from harness import Client, LocalCluster, patchcensus

STEPS = ("steady", "empty", "half", "growth", "collection")
CACHE_BYTES_PER_CELL = 8 * 23e9 / (40 * 24e9)


class Rehearsal:
    def __init__(self, cluster: LocalCluster, bucket: FarBucket, options: argparse.Namespace) -> None:
        self.cluster, self.bucket, self.options = cluster, bucket, options
        self.workers = [f"worker-{number}" for number in range(cluster.workers)]
        self.seed = options.seed

    def files(self) -> dict[Path, int]:
        sizes = {}
        for path in self.cluster.folder.glob("nodes/*/cache/*"):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
        return {path: size for path, size in sizes.items() if path.suffix != ".tmp"}

    def settle(self) -> None:
        before = None
        while before != (before := self.files()):
            time.sleep(8)

    def observatory(self, mode: str, meanwhile: Callable[[], object] = str) -> None:
        self.seed += 1
        options, at_first, mark = self.options, self.files(), self.bucket.mark()
        words = [mode, "--side", options.side, "--years", options.years, "--rate", options.rate, "--seconds", options.seconds,
                 "--seed", self.seed, "--settle", 0, "--warm-up", 0, "--senders", 1, "--check", 1, "--patience", 10]
        self.bucket.take_counts()
        command = [sys.executable, str(Path(__file__).with_name("observatory.py")), *map(str, words)]
        seen = dict(at_first)
        with ThreadPoolExecutor() as pool:
            tasks: list[Future[object]] = [pool.submit(subprocess.check_call, command, env=self.cluster.env), pool.submit(meanwhile)]
            while not all(task.done() for task in tasks):
                seen |= self.files()
                time.sleep(1)
        for task in tasks:
            task.result()
        at_last = self.files()
        print(f"Fetched: {bytes_of(self.bucket.calls(mark)) / 1e6:.0f} MB in {self.bucket.take_counts()['GET']} reads")
        print("Added, MB:", by_kind(seen | at_last, at_first), "| evicted:", by_kind(seen, at_last), "| held:", by_kind(at_last, {}))

    def kill(self, workers: Sequence[str]) -> None:
        for node in self.cluster.description()["nodes"]:
            if node["name"] in workers:
                os.kill(node["pids"][0], signal.SIGKILL)

    def kill_and_empty(self, workers: Sequence[str]) -> None:
        self.kill(workers)
        time.sleep(6)  # Until they are known to be gone.
        for name in workers:
            shutil.rmtree(self.cluster.folder / "nodes" / name / "cache", ignore_errors=True)

    def start(self, workers: Sequence[str]) -> None:
        patchcensus("cluster", "start", "--dir", self.cluster.folder, *workers)

    def steady(self) -> None:
        self.observatory("mix")

    def empty(self) -> None:
        self.kill_and_empty(self.workers)
        self.start(self.workers)
        self.observatory("mix")

    def half(self) -> None:
        lost = self.workers[len(self.workers) // 2 :]
        self.observatory("mix", lambda: self.kill(lost))
        self.start(lost)

    def growth(self) -> None:
        newcomers = self.workers[len(self.workers) // 4 :]
        self.kill_and_empty(newcomers)
        self.settle()
        self.observatory("mix", lambda: self.start(newcomers))

    def collection(self) -> None:
        def add(year: int) -> None:
            client = Client(self.cluster.servers, self.cluster.token, timeout=120)
            synth = {"preset": "country", "size": [self.options.side] * 2, "year": year, "seed": 2}
            client.wait(client.post("/v1/maps", {"name": f"new_{year}", "synth": synth}))

        def add_all() -> None:
            began = time.monotonic()
            with ThreadPoolExecutor(3) as pool:
                list(pool.map(add, range(1985, 1985 + self.options.years)))
            print(f"The imports took {time.monotonic() - began:.0f} s.")

        self.observatory("mix", add_all)


def by_kind(files: dict[Path, int], but: dict[Path, int]) -> str:
    sums: Counter[str] = Counter()
    for path in files.keys() - but.keys():
        sums["parts" if "+part-" in path.name else path.suffix.strip(".0123456789")] += files[path]
    return ", ".join(f"{kind} {size / 1e6:.0f}" for kind, size in sorted(sums.items())) or "nothing"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEPS)
    for name, default in {"side": 49000, "years": 4, "workers": 8, "cores": 2, "rate": 20, "seconds": 30, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--room", type=float, default=1, help="a factor for the size of the caches")
    parser.add_argument("--delay", type=float, default=0.06, help="of the bucket during the steps, in seconds")
    options = parser.parse_args()
    cache_bytes = int(options.room * CACHE_BYTES_PER_CELL * options.years * options.side**2 / options.workers)
    bucket = FarBucket(0)
    settings = ["--set", f"worker_cores={options.cores}", "--set", f"cache_bytes={cache_bytes}", "--control-nodes", 1]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/c", options.workers, *bucket.options, *settings) as cluster:
        rehearsal = Rehearsal(cluster, bucket, options)
        rehearsal.observatory("prepare")
        rehearsal.settle()
        bucket.set_delay(options.delay)
        for step in options.steps:
            print(f"\n== {step}", flush=True)
            getattr(rehearsal, step)()


if __name__ == "__main__":
    main()
