#!/usr/bin/python3
"""Times every kind of job, beside its floor, an older program and the fastest peer.

    bench/kinds.py                                        open and urban land, in metres and in degrees
    bench/kinds.py MAP.tif --only 'enn|cores.*' --sides 16000 --cores 1 32 --old OLD_PROGRAM
    bench/kinds.py --only 'census|grid|plots' --ways import python r http

    python3 -m venv /tmp/peers
    /tmp/peers/bin/pip install landschaft==1.52.0 pylandstats==3.1.0 connected-components-3d==4.1.1
    bench/kinds.py MAP.tif --only all-metrics --ways file --units metres --peers /tmp/peers/bin/python

The ways: `import` and `file` are the command line on an imported map and on the GeoTIFF, where the
peers run too. `python` and `r` are the clients, which must be installed. `http` is a job on a local
cluster, and `root` is the same with only the control node's processor time.

The contestants take turns, each on its own import. The older program's values must be the same
to the bit, and a peer's to six digits.
"""

import argparse
import contextlib
import csv
import functools
import itertools
import json
import math
import os
import re
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

import harness
from kinds_land import GRIDS, Land
from kinds_rows import FOLD, INFLATE, KINDS, LABEL, Kind
from peers import Run, measure

OURS = str(harness.PROGRAM)
WAYS = ["import", "file", "python", "r", "http", "root"]
CLIENTS = {
    "python": [sys.executable, "-c", "import json, sys, patchcensus; patchcensus.run(sys.argv[1], **json.loads(sys.argv[2])).classes"],
    "r": ["Rscript", "-e", "a <- commandArgs(TRUE); x <- do.call(patchcensus::census, c(a[1], jsonlite::fromJSON(a[2])))"],
}

# landscapemetrics has faults in these, which landschaft copies.
NOT_COMPARED = ("circle", "nlsi", "pladj")


class Contestant:
    """One program with one land, which it imports when it first needs to."""

    def __init__(self, program: str, land: Land, stack: contextlib.ExitStack) -> None:
        self.program, self.land, self.stack = program, land, stack
        self.folder = Path(tempfile.mkdtemp(dir=land.folder))

    def choose(self) -> None:
        harness.PROGRAM = self.program

    @functools.cached_property
    def imported(self) -> Path:
        self.choose()
        harness.patchcensus("import", self.land.file, "--to", self.folder / "map")
        return self.folder / "map"

    @functools.cached_property
    def cluster(self) -> harness.LocalCluster:
        self.choose()
        cluster = harness.LocalCluster(self.folder / "cluster", len(os.sched_getaffinity(0)), "--control-nodes", 1)
        self.stack.enter_context(cluster)
        self.stack.callback(self.choose)
        harness.patchcensus("import", self.land.file, "--name", "map", env=cluster.env)
        return cluster

    def on_cluster(self, job: dict[str, object], way: str) -> Run:
        cluster = self.cluster
        root_clock = ~cluster.pids("control")[0] << 3 | 2
        clock = cluster.cpu_seconds if way == "http" else lambda: time.clock_gettime(root_clock)
        before = clock()
        seconds, result = harness.Client(cluster.servers, cluster.token).timed("map", job)
        values = "\n".join(json.dumps(each["metrics"]) for each in result.get("classes", []))
        return Run(seconds, clock() - before, cluster.memory_mb("control" if way == "root" else "worker"), values)

    def run(self, kind: Kind, way: str, cores: list[int]) -> Run:
        job = kind.job | reclass_of(kind, self.land)
        if way in ("http", "root"):
            return self.on_cluster(job, way)
        raster = self.land.file if way == "file" or kind.command == "import" else self.imported
        out = Path(tempfile.mkdtemp(dir=self.folder))
        words = [word.format(land=self.land, out=out / "out", habitat=self.land.classes[1]) for word in kind.words.split()]
        if way in CLIENTS:
            command = [*CLIENTS[way], raster, json.dumps(job | ({"regions": words[1]} if words else {}))]
        else:
            asked = [] if kind.command == "import" else ["--job", json.dumps(job), "--format", "csv"]
            command = [self.program, kind.command, raster, *words, *asked]
        run = measure(command, cores)
        shutil.rmtree(out)
        return run


def reclass_of(kind: Kind, land: Land) -> dict[str, object]:
    return {"reclass": {land.classes[1]: 1, "*": 2}} if kind.is_habitat else {}


def goes_that_way(kind: Kind, way: str) -> bool:
    if way in ("import", "file"):
        return True
    return kind.command == "run" and (not kind.words or (way in CLIENTS and kind.words.startswith("--regions")))


def floor_seconds(kind: Kind, way: str, land: Land, gigahertz: float) -> float:
    cycles = kind.floor
    if way == "file" and kind.command != "import":
        cycles = (LABEL if cycles == FOLD else cycles) + INFLATE
    harness.PROGRAM = OURS
    runs, patches = land.runs_and_patches(reclass_of(kind, land))
    return (cycles.cell * land.side**2 + cycles.run * runs + cycles.patch * patches) / gigahertz / 1e9


def values_in(text: str) -> dict[tuple[str, str], float]:
    return {
        (row["class"].removesuffix(".0").removesuffix("NA"), row["metric"]): float(row["value"])
        for row in csv.DictReader(text.splitlines())
        if row.get("value", "") not in ("", "NA") and not row["metric"].startswith(NOT_COMPARED)
    }


def differences(who: str, output: str, ours: str) -> list[object]:
    if who != "peer":
        return list(set(output.splitlines()) - set(ours.splitlines()))
    theirs = values_in(output)
    known = values_in(ours) if theirs else {}
    return [key for key, value in theirs.items() if not math.isclose(known.get(key, math.nan), value, rel_tol=1e-6, abs_tol=1e-8)]


def figures(runs: list[Run]) -> list[str]:
    """Medians, with the worst run in brackets."""
    if not runs:
        return [""] * 3
    waits, core_seconds, peaks, _ = zip(*runs, strict=True)
    return [*(f"{statistics.median(each):.2f} ({max(each):.2f})" for each in (core_seconds, waits)), f"{max(peaks):.0f}"]


def time_land(land: Land, args: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    """Prints its rows, and says whether all contestants agreed."""
    ours, old = (Contestant(program, land, stack) for program in (OURS, args.old))
    agreed = True
    for (name, kind), way, count in itertools.product(KINDS.items(), args.ways, args.cores):
        if not re.fullmatch(args.only, name) or not goes_that_way(kind, way):
            continue
        cores = sorted(os.sched_getaffinity(0))[0 if way in ("http", "root") else -count :]
        runs: dict[str, list[Run]] = {"ours": [], "old": [], "peer": []}
        for _ in range(args.turns):
            runs["ours"].append(ours.run(kind, way, cores))
            with contextlib.suppress(SystemExit):  # It may lack this kind of job.
                runs["old"] += [old.run(kind, way, cores)] if args.old else []
            if args.peers and kind.peer and way == "file" and land.unit == "metres":
                script = Path(__file__).with_name("peer_metrics.py")
                runs["peer"].append(measure([args.peers, script, kind.peer, land.file, count, land.classes[1]], cores))
        floor = f"{floor_seconds(kind, way, land, args.gigahertz):.3f}"
        print("", name, land, way, len(cores), floor, *itertools.chain(*map(figures, runs.values())), "", sep="|", flush=True)
        for who, taken in runs.items():
            if wrong := [each for run in taken for each in differences(who, run.output, runs["ours"][0].output)]:
                print(f"DIFFERENT: {len(wrong)} values of {who}, such as {str(wrong[0])[:200]}")
                agreed = False
    return agreed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lands", nargs="*", default=["typical", "dense"], help="GeoTIFFs to mirror, or presets of synth")
    parser.add_argument("--only", default=".*", metavar="REGEX", help=f"some of: {' '.join(KINDS)}")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=["import"])
    parser.add_argument("--units", nargs="+", choices=GRIDS, default=list(GRIDS))
    parser.add_argument("--sides", nargs="+", type=int, default=[1000, 8000], help="of the maps, in cells")
    parser.add_argument("--cores", nargs="+", type=int, default=[1], help="a cluster uses them all")
    parser.add_argument("--old", metavar="PROGRAM", help="another patchcensus")
    parser.add_argument("--peers", metavar="PYTHON", help="an interpreter that has the peers")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="for the synthetic land and the polygons")
    parser.add_argument("--gigahertz", type=float, default=3, help="for the floors")
    args = parser.parse_args()
    heads = [f"{who}{figure}" for who in ("Our ", "Old ", "Peer's ") for figure in ("core-s", "wait", "MB")]
    print("", "Kind", "Land", "Way", "Cores", "Floor", *heads, "\n" + "|---" * 14 + "|", sep="|")
    agreed = []
    for source, unit, side in itertools.product(args.lands, args.units, args.sides):
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
            harness.PROGRAM = OURS
            agreed.append(time_land(Land(source, unit, side, args.seed, Path(folder)), args, stack))
    sys.exit(None if all(agreed) else "The programs disagreed.")


if __name__ == "__main__":
    main()
