#!/usr/bin/python3
"""`density`, `focal` and `morphology` against landschaft, on a real map that is mirrored up to size.

    python3 -m venv /tmp/peers && /tmp/peers/bin/pip install landschaft==1.52.0
    bench/moving_windows.py MAP.tif --forest 10,95 --python /tmp/peers/bin/python

Both start from the same GeoTIFF on the same cores, and they take turns. We also write our map, and
landschaft only holds its own in memory. Its time is also given without that of Python's imports.
The last column is the mean of each one's values.
For morphology, the side is the edge width, and that mean is the percentage of cells that are core.
"""

import argparse
import os
import tempfile
from pathlib import Path

import numpy as np
from all_metrics import mirrored
from harness import PROGRAM
from osgeo import gdal
from peers import measure, spread

LANDSCHAFT = """
import sys, time, landschaft, numpy as np, rasterio
started = time.perf_counter()
raster, metric, side, forest, cores = sys.argv[1:]
if metric in ("fad", "mspa", "spa"):
    file = rasterio.open(raster)
    kinds = np.ones(256, np.uint8)
    kinds[[int(code) for code in forest.split(",")]] = 2
    if file.nodata is not None:
        kinds[int(file.nodata)] = 0
if metric == "mspa":
    classes = landschaft.mspa(kinds[file.read(1)], edge_width=int(side), n_threads=int(cores))
    values = 100 * np.isin(np.asarray(classes)[::7, ::7], (17, 117))
elif metric == "spa":
    values = 100 * (np.asarray(landschaft.spa(kinds[file.read(1)], 6, n_threads=int(cores)).map)[::7, ::7] == 17)
elif metric == "fad":
    values = np.asarray(landschaft.fad(kinds[file.read(1)], int(side), n_threads=int(cores)).density)
    values = values[::7, ::7][values[::7, ::7] <= 100]
else:
    maps = landschaft.window_metrics(raster, int(side), what=[f"lsm_l_{metric}"], n_threads=int(cores))
    values = np.asarray(maps[metric])[::7, ::7]
print(np.nanmean(values), time.perf_counter() - started)
"""

# The metric, the window's side, the map's side, and whether landschaft is quick enough to run always.
RACES = [("fad", 27, 16_000, True), ("fad", 223, 16_000, True), ("shdi", 51, 2000, True),
         ("ed", 51, 2000, True), ("mesh", 51, 2000, True), ("shdi", 51, 6000, False), ("ed", 51, 6000, False),
         ("ed", 501, 6000, False), ("mspa", 1, 16_000, True), ("spa", 1, 16_000, True)]


def our_mean(path, metric):
    values = gdal.Open(str(path)).ReadAsArray()[::7, ::7].astype(float)
    if metric in ("mspa", "spa"):
        return 100 * np.mean(values == 17)
    return np.nanmean(values[values <= 100] if metric == "fad" else values)


def race(raster, metric, side, with_peer, args):
    cores, out = sorted(os.sched_getaffinity(0))[-args.cores:], raster.with_name("out.tif")
    kind, *asked = ["density", "--forest", args.forest] if metric == "fad" else ["focal", "--metric", metric]
    commands = {"patchcensus": [PROGRAM, kind, raster, out, *asked, "--side", side, "--overwrite"]}
    if metric in ("mspa", "spa"):
        commands["patchcensus"] = [PROGRAM, "morphology", raster, out, "--forest", args.forest,
                                   "--edge-width", side, "--overwrite"]
    if (with_peer or args.slow and side < 100) and args.python:
        commands["landschaft"] = [args.python, "-c", LANDSCHAFT, raster, metric, side, args.forest, len(cores)]
    runs = {who: [] for who in commands}
    for _ in range(args.runs):
        for who, command in commands.items():
            runs[who].append(measure(command, cores))
    for who, taken in runs.items():
        is_ours = who == "patchcensus"
        mean = our_mean(out, metric) if is_ours else float(taken[0].output.split()[0])
        row = [metric, side, raster.stem, who, spread([run.seconds for run in taken]),
               "" if is_ours else spread([float(run.output.split()[1]) for run in taken]),
               spread([run.cpu_seconds for run in taken]), round(max(run.peak_mb for run in taken)), f"{mean:.6g}"]
        print("|", " | ".join(map(str, row)), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("raster", type=Path, metavar="GEOTIFF")
    parser.add_argument("--forest", required=True, metavar="CLASSES")
    parser.add_argument("--python", help="an interpreter that has landschaft")
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--slow", action="store_true", help="run landschaft on 36 M cells too, for minutes")
    parser.add_argument("--only", nargs="+", metavar="METRIC", help="by default, every race is run")
    args = parser.parse_args()
    print("| Metric | Side | Map | Program | Wall s | Less imports | CPU s | Peak MB | Mean |\n" + "|---" * 9 + "|")
    with tempfile.TemporaryDirectory() as folder:
        for metric, side, map_side, with_peer in RACES:
            if args.only and metric not in args.only:
                continue
            raster = Path(folder) / f"{map_side}.tif"
            if not raster.exists():
                mirrored(args.raster, map_side, raster)
            race(raster, metric, side, with_peer, args)


if __name__ == "__main__":
    main()
