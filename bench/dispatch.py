#!/usr/bin/env python3
"""What it costs to get tasks to workers: the control nodes' use at rest, lone jobs, and a burst of jobs.

    bench/dispatch.py --workers 1000 --cores 8 --size 20000x20000 --rest 30
    bench/dispatch.py --workers 32 --cores 1 --size 120000x100000

The workers are processes on this machine, each of which claims --cores. Every job has a new reclass,
and its answer is compared with that of `run`.
"""

import argparse
import json
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import observatory_report as report
from harness import PROGRAM, Client, fresh_job, options_of
from observatory_cluster import Cluster, Usage, local_cluster, run


def control_seconds(before: Usage, after: Usage) -> dict[str, float]:
    return {kind: used for kind, used in sorted(report.cpu_seconds(before, after).items()) if kind in ("control", "etcd", "NATS")}


def time_jobs(cluster: Cluster, jobs: list[dict[str, Any]], at_once: int) -> list[str]:
    """Prints the waits, and returns the digests."""

    def one(number: int) -> tuple[float, dict[str, Any]]:
        return Client(cluster.servers, cluster.token, number % len(cluster.servers), timeout=120).timed("land", jobs[number])

    before = cluster.usage()
    with ThreadPoolExecutor(at_once) as pool:
        waits, results = zip(*pool.map(one, range(len(jobs))), strict=True)
    used = ", ".join(f"{kind} {1000 * seconds / len(jobs):.0f}" for kind, seconds in control_seconds(before, cluster.usage()).items())
    tasks, retries, core_seconds = (sum(result["run"][key] for result in results) / len(jobs) for key in ("tasks", "retries", "core_seconds"))
    print(
        f"{at_once} at once: p50 {report.seconds(waits, 0.5)} s, worst {report.seconds(waits, 1)}; "
        f"each {tasks:.0f} tasks, {retries:.1f} retries, {core_seconds:.2f} core-s; ms of {used}"
    )
    return [result["digest"] for result in results]


def time_rest(cluster: Cluster, seconds: float) -> None:
    time.sleep(seconds)
    before = cluster.usage()
    time.sleep(seconds / 3)
    after = cluster.usage()
    cores = {kind: used / (after.time - before.time) / len(cluster.servers) for kind, used in control_seconds(before, after).items()}
    print(f"At rest, each control node uses {sum(cores.values()):.3f} cores:", ", ".join(f"{kind} {used:.3f}" for kind, used in cores.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--workers", type=int, default=8)
    add("--cores", type=int, default=4)
    add("--size", default="60000x50000")
    add("--rest", type=float, default=0, help="seconds of rest before that is measured")
    add("--jobs", type=int, default=20, help="one after another, and then as many at once")
    add("--program", type=Path, default=PROGRAM)
    arguments = parser.parse_args()
    program, options, dice = arguments.program, ["--set", f"worker_cores={arguments.cores}", "--set", "index_min_cells=0"], random.Random()
    with tempfile.TemporaryDirectory() as scratch:
        jobs = [fresh_job(dice) for _ in range(2 * arguments.jobs)]
        land = ["--preset", "continent", "--size", arguments.size]
        with local_cluster(program, Path(scratch, "cluster"), arguments.workers, options) as cluster:
            run(program, "synth", "--name", "land", *land, env=cluster.env())
            cluster.wait_for_indexes(["land"], 120)
            if arguments.rest:
                time_rest(cluster, arguments.rest)
            digests = time_jobs(cluster, jobs[: arguments.jobs], 1) + time_jobs(cluster, jobs[arguments.jobs :], arguments.jobs)
        run(program, "synth", "--to", folder := Path(scratch, "land"), *land)
        for job, digest in zip(jobs, digests, strict=True):
            if json.loads(run(program, "run", folder, "--format", "json", *options_of(job)))["digest"] != digest:
                raise SystemExit(f"WRONG ANSWER for {job}")


if __name__ == "__main__":
    main()
