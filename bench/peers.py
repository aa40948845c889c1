#!/usr/bin/python3
"""Our census against scikit-image, GRASS r.clump and a tiled labeling on Dask.

    apt-get install python3-skimage python3-gdal python3-dask grass-core

Each contestant is a fresh process that starts from the same GeoTIFF on the same cores, and they
take turns. A peer only has to find each patch's area, while we also measure perimeters, edges and
every default metric. After each run, the peer's sorted areas are compared with our patch table's.
Times are the median, the best and the worst.
"""

import argparse
import contextlib
import importlib.util
import os
import shutil
import statistics
import sys
import tempfile
import threading
import time
from collections import namedtuple
from pathlib import Path
from subprocess import PIPE, Popen

from harness import PROGRAM, patchcensus

LABELERS = Path(__file__).with_name("peer_labelers.py")

Run = namedtuple("Run", "seconds cpu_seconds peak_mb output")


def proportional_mb(pid):
    """Of a process and all its descendants, with shared pages counted once."""
    with contextlib.suppress(OSError, IndexError):
        own = int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) / 1024
        tasks = Path(f"/proc/{pid}/task").iterdir()
        children = [child for task in tasks for child in (task / "children").read_text().split()]
        return own + sum(map(proportional_mb, children))
    return 0


def measure(command, cores):
    """Memory is the largest process's peak, or else the family's, sampled five times a second."""
    samples, ended = [], threading.Event()

    def sample():
        while not ended.wait(0.2):
            samples.append(proportional_mb(process.pid))

    with tempfile.NamedTemporaryFile("r") as usage:
        # A child of ours would inherit our own peak memory as its floor, so GNU time measures it.
        timed = ["time", "-f", "%U %S %M", "-o", usage.name]
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        started = time.perf_counter()
        process = Popen(timed + pinned, stdout=PIPE, stderr=PIPE, text=True)
        threading.Thread(target=sample).start()
        output, complaints = process.communicate()
        seconds = time.perf_counter() - started
        ended.set()
        if process.returncode != 0:
            sys.exit(f"{command} failed: {complaints}")
        user, system, peak_kb = map(float, usage.read().split())
    return Run(seconds, user + system, max([peak_kb / 1024, *samples]), output)


def our_areas(raster, connectivity, folder):
    table = folder / "patches.csv"
    patchcensus("run", raster, "--connectivity", connectivity, "--patches", table)
    with table.open() as rows:
        column = next(rows).split(",").index("cells")
        return sorted(int(row.split(",")[column]) for row in rows)


def areas_in(path):
    return sorted(memoryview(path.read_bytes()).cast("q"))


def contestants_for(raster, args, folder):
    """By name and number of cores. scikit-image and r.clump cannot use a second core."""

    def peer(name, cores):
        return [sys.executable, LABELERS, name, raster, args.connectivity, cores, folder / "areas"]

    def ours(source, cores):
        return [PROGRAM, "run", source, "--connectivity", args.connectivity, "--threads", cores]

    commands = {}
    for cores in sorted({1, args.cores}):
        for name in args.peers:
            if cores == 1 or name == "dask":
                commands[name, cores] = peer(name, cores)
        commands["patchcensus", cores] = ours(raster, cores)
        commands["patchcensus, imported", cores] = ours(folder / "imported", cores)
    return commands


def spread(seconds):
    return f"{statistics.median(seconds):.2f} ({min(seconds):.2f}-{max(seconds):.2f})"


def print_table(runs, agrees):
    print("| Program | Cores | Wall s | CPU s | Labeling alone, wall s | Peak MB | Agrees |")
    print("|---|---|---|---|---|---|---|")
    for who, taken in runs.items():
        row = [
            *who,
            spread([run.seconds for run in taken]),
            spread([run.cpu_seconds for run in taken]),
            spread([float(run.output) for run in taken]) if who in agrees else "",
            round(max(run.peak_mb for run in taken)),
            {True: "yes", False: "NO", None: ""}[agrees.get(who)],
        ]
        print("|", " | ".join(map(str, row)), "|", flush=True)


def compare(raster, args, folder):
    """Says whether every peer agreed with us."""
    allowed = sorted(os.sched_getaffinity(0))
    expected = our_areas(raster, args.connectivity, folder)
    imported = measure([PROGRAM, "import", raster, "--to", folder / "imported"], allowed[-1:])
    print(f"\n{raster.name}, {args.connectivity}-way: {len(expected):,} patches", end="; ")
    print(f"the import took {imported.cpu_seconds:.2f} CPU s\n")
    commands = contestants_for(raster, args, folder)
    runs, agrees = {who: [] for who in commands}, {}
    for _ in range(args.runs):
        for (name, cores), command in commands.items():
            runs[name, cores].append(measure(command, allowed[-cores:]))
            if name in args.peers:
                same = areas_in(folder / "areas") == expected
                agrees[name, cores] = agrees.get((name, cores), True) and same
                (folder / "areas").unlink()
    print_table(runs, agrees)
    return all(agrees.values())


def missing_packages(peers):
    modules = {"python3-gdal": "osgeo", "python3-skimage": "skimage"}
    programs = {"time": "time"}
    if "dask" in peers:
        modules["python3-dask"] = "dask"
    if "grass" in peers:
        programs["grass-core"] = "grass"
    return [name for name, module in modules.items() if not importlib.util.find_spec(module)] + [
        name for name, program in programs.items() if not shutil.which(program)
    ]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    peers = ["scikit-image", "grass", "dask"]
    parser.add_argument("rasters", nargs="+", type=Path, metavar="GEOTIFF")
    parser.add_argument("--peers", nargs="+", choices=peers, default=peers)
    parser.add_argument("--connectivity", type=int, choices=(4, 8), default=4)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="each map, N x N times")
    args = parser.parse_args()
    if missing := missing_packages(args.peers):
        sys.exit(f"Install the peers first: apt-get install {' '.join(missing)}")
    from one_core import repeated  # Only now, as it needs some of those packages.

    agreed = True
    for raster in args.rasters:
        with tempfile.TemporaryDirectory() as folder:
            if args.repeat > 1:
                raster = repeated(raster, args.repeat, Path(folder))
            agreed &= compare(raster.resolve(), args, Path(folder))
    sys.exit(None if agreed else "A peer found other patches than we did.")


if __name__ == "__main__":
    main()
