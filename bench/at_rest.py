#!/usr/bin/env python3
"""What the control nodes use while many workers have nothing to do, and then the wait for a census.

The workers are processes on this machine, each of which claims --cores. A thousand take about 15 GB of memory.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import observatory_report as report
from harness import PROGRAM
from observatory_cluster import local_cluster, run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--settle", type=float, default=45, help="seconds before the measurement")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    arguments = parser.parse_args()
    program, options = arguments.program, ["--set", f"worker_cores={arguments.cores}"]
    with tempfile.TemporaryDirectory() as scratch, local_cluster(program, Path(scratch, "cluster"), arguments.workers, options) as cluster:
        time.sleep(arguments.settle)
        before = cluster.usage()
        time.sleep(arguments.seconds)
        after = cluster.usage()
        land, size = Path(scratch, "land.tif"), ["--size", "20000x20000"]
        run(program, "synth", land, *size)
        run(program, "synth", "--name", "land", *size, env=cluster.env())
        expected, client, waits = json.loads(run(program, "run", land, "--format", "json"))["digest"], cluster.client(), []
        for _ in range(20):
            began = time.monotonic()
            client.wait(job := client.submit("land", {}))
            waits.append(time.monotonic() - began)
            if client.result(job)["digest"] != expected:
                raise SystemExit(f"WRONG ANSWER for the job {job}")
    print(f"A census of 400 M cells: p50 {report.seconds(waits, 0.5)} s, worst {report.seconds(waits, 1)} s")
    cores = {kind: used / (after.time - before.time) for kind, used in report.cpu_seconds(before, after).items()}
    print(", ".join(f"{kind} {used:.2f}" for kind, used in sorted(cores.items())))
    each = sum(used for kind, used in cores.items() if not kind.startswith("worker")) / len(cluster.servers)
    print(f"At rest with {arguments.workers} workers of {arguments.cores} cores, each control node uses {each:.3f} cores")


if __name__ == "__main__":
    main()
