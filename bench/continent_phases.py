#!/usr/bin/python3
"""Says where the time goes in the main job: a continent's census, on one-core workers and a bucket of 20 to 50 ms.

Each phase gets a line: its wait, when half, 90% and all of the workers had finished, and how they spent the time
until the 90%. Every census has a new reclass. It needs perf and root, and 45 GB of disk at the full size.
"""

import argparse
import json
import os
import random
import re
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from atlas_cluster import core_seconds
from continent import ANALYSTS
from far_bucket import FarBucket, bytes_of
from harness import PROGRAM, Client, fresh_job, percentile, require_same
from observatory_cluster import CORES, Cluster, local_cluster, run
from time_shares import TimeShares

CACHE_BYTES = 36 * 10**9  # Of all workers, which share one disk.

Found = TypeVar("Found")


class Phases:
    def __init__(self, cluster: Cluster, folder: Path, bucket: FarBucket) -> None:
        self.cluster, self.bucket, self.dice = cluster, bucket, random.Random()
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.workers = [node["pids"][0] for node in nodes if node["role"] == "worker"]
        self.controls = [pid for node in nodes if node["role"] == "control" for pid in node["pids"]]

    def measure(self, name: str, work: Callable[[], Found]) -> Found:
        with TimeShares(self.workers, len(self.workers)) as shares:
            mark, began, spent = self.bucket.mark(), time.monotonic(), sum(map(core_seconds, self.controls))
            found = work()
            wait, spent, calls = time.monotonic() - began, sum(map(core_seconds, self.controls)) - spent, self.bucket.calls(mark)
        print(
            f"{name}: {wait:.3f} s; {shares.describe_phase()}; control {spent:.2f} core-s;"
            f" {len(calls)} calls, {sum(call.end - call.start for call in calls) / wait:.1f} open, {bytes_of(calls) / 1e6:.0f} MB read",
            flush=True,
        )
        return found

    def census(self, job: dict[str, Any] | None = None, token: str = "", number: int = 0) -> tuple[float, dict[str, Any]]:
        client = Client(self.cluster.servers, token or self.cluster.token, number, timeout=120)
        return client.timed("continent", job or fresh_job(self.dice))

    def burst(self) -> None:
        with self.cluster.tokens_for([f"analyst{number}" for number in range(ANALYSTS)]) as tokens, ThreadPoolExecutor(ANALYSTS) as pool:
            done = self.measure("burst", lambda: list(pool.map(self.census, [None] * ANALYSTS, tokens.values(), range(ANALYSTS))))
        print(f"{ANALYSTS} at once: half/90%/last", "/".join(f"{percentile([wait for wait, _ in done], share):.2f}" for share in (0.5, 0.9, 1)), "s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--size", default="400000x300000")
    parser.add_argument("--workers", type=int, default=max(1, CORES * 7 // 8))
    parser.add_argument("--count", type=int, default=20, help="of the warm censuses")
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    bucket, program = FarBucket(processes=1 + CORES // 10), arguments.program
    bucket.set(least_seconds=0.02, most_seconds=0.05)
    options = [*bucket.options, "--set", "shared_cache=", "--set", "worker_cores=1", "--set", f"cache_bytes={CACHE_BYTES // arguments.workers}"]
    with tempfile.TemporaryDirectory() as folder, local_cluster(program, Path(folder), arguments.workers, options) as cluster:
        phases = Phases(cluster, Path(folder), bucket)
        phases.measure("import", lambda: run(program, "synth", "--name", "continent", "--size", arguments.size, env=cluster.env()))
        began = time.monotonic()
        if re.search(r"^ +index ", run(program, "--help"), re.MULTILINE):
            run(program, "index", "continent", "--wait", env=cluster.env())
        else:
            print(f"{cluster.wait_for_indexes(['continent'], 70)[0]:.1%} of the map is indexed in the workers' caches.")
        time.sleep(5)
        indexed = time.monotonic() - began
        waits = [phases.census()[0] for _ in range(arguments.count)]
        job = fresh_job(phases.dice)
        _, warm = phases.measure("warm", lambda: phases.census(job))
        phases.burst()
        _, computed = phases.measure("from cells", lambda: phases.census(job | {"no_reuse": True, "tile": 1024}))
        require_same(warm, computed, job)
        print(f"The wait for the indexes took {indexed:.0f} s. The map takes {bucket.stored_bytes('.cells') / 1e9:.1f} GB.")
        print(f"{arguments.count} warm censuses: slowest {max(waits):.3f} s, median {percentile(waits, 0.5):.3f} s")


if __name__ == "__main__":
    main()
