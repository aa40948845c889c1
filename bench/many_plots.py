#!/usr/bin/python3
"""What Python and R add to a job of many plots, from a table of polygons to a table of metrics.

For each client it prints the wait, the job's own seconds, and the processor time of the client's
process. The R package must be installed where R finds it. See journal/many-plots.md.
"""

import argparse
import json
import os
import subprocess
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import geopandas
import numpy as np
import patchcensus
from shapely.geometry import Polygon

IN_R = """
suppressMessages({library(patchcensus); library(sf); library(tibble)})
words <- commandArgs(TRUE)
plots <- read_sf("plots.gpkg")
metrics <- if (words[1] != "default") strsplit(words[1], ",")[[1]]
for (place in c("here", "cluster")) for (given in c("table", "file")) {
  map <- if (place == "here") "land" else cluster_map("land")
  regions <- if (given == "table") plots else "plots.gpkg"
  took <- system.time(suppressWarnings(census(map, regions = regions, metrics = metrics)))
  cat(sprintf("R       %-8s %-6s waited %6.2f s, client %6.2f s\\n", place, given, took[[3]], took[[1]] + took[[2]]))
}
"""


def make_plots(count: int, seed: int) -> Any:
    """Octagons of some 130 cells, as the median farm has."""
    facts = patchcensus.run("land", window=[0, 0, 1, 1]).document["run"]["map"]
    x, side, _, y, _, _ = facts["transform"]
    dice = np.random.default_rng(seed)
    turns = np.exp(2j * np.pi * np.arange(8) / 8)
    centres = dice.uniform(20, 7980, (count, 1)) - 1j * dice.uniform(20, 7980, (count, 1))
    rings = x + 1j * y + side * (centres + dice.uniform(4, 10, (count, 8)) * turns)
    shapes = [Polygon(np.column_stack([ring.real, ring.imag])) for ring in rings]
    return geopandas.GeoDataFrame({"name": [f"plot {n}" for n in range(count)]}, geometry=shapes, crs=facts["crs"])


def time_python(place: str, run: Callable[..., Any], given: Any, metrics: str) -> None:
    began, used = time.monotonic(), time.process_time()
    result = run("land", regions=given, metrics=None if metrics == "default" else metrics.split(","))
    rows = len(result.classes) + len(result.landscape)
    print(
        f"Python  {place:8} {'file' if isinstance(given, str) else 'table':6} waited {time.monotonic() - began:6.2f} s,"
        f" client {time.process_time() - used:6.2f} s, job {result.document['run']['seconds']:.2f} s, {rows} rows",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/patchcensus"))
    parser.add_argument("--dir", type=Path, required=True, help="keeps the map and the plots for the next run")
    parser.add_argument("--plots", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--metrics", default="pland,np,ed", help='or "default"')
    parser.add_argument("--clients", default="python,r")
    options = parser.parse_args()
    program = os.environ["PATCHCENSUS"] = str(options.program.resolve())
    options.dir.mkdir(parents=True, exist_ok=True)
    os.chdir(options.dir)
    warnings.simplefilter("ignore")

    def call(*words: str) -> None:
        subprocess.run([program, *words], check=True, capture_output=True)

    if not Path("plots.gpkg").exists():
        call("synth", "land.tif", "--size", "8000x8000", "--seed", str(options.seed))
        call("import", "land.tif", "--to", "land")
        make_plots(options.plots, options.seed).to_file("plots.gpkg")
    call("cluster", "up", "--dir", "cluster", "--workers", "2")
    try:
        roster = json.loads(Path("cluster/cluster.json").read_text())
        os.environ.update(PATCHCENSUS_SERVER=",".join(roster["servers"]), PATCHCENSUS_TOKEN=roster["token"])
        call("import", "land", "--name", "land", "--overwrite")
        if "python" in options.clients.split(","):
            for given in geopandas.read_file("plots.gpkg"), "plots.gpkg":
                time_python("here", patchcensus.run, given, options.metrics)
                time_python("cluster", patchcensus.Client().run, given, options.metrics)
        if "r" in options.clients.split(","):
            subprocess.run(["Rscript", "-", options.metrics], input=IN_R, text=True, check=True)
    finally:
        call("cluster", "down", "--dir", "cluster")


if __name__ == "__main__":
    main()
