#!/usr/bin/python3
"""Metrics by `run`, against other programs, on a real map that is mirrored up to a given size.

    python3 -m venv /tmp/peers
    /tmp/peers/bin/pip install landschaft==1.52.0 pylandstats==3.1.0 connected-components-3d==4.1.1
    bench/all_metrics.py MAP.tif --python /tmp/peers/bin/python

Each contestant is a fresh process that starts from the same GeoTIFF on the same cores, and they take
turns. Every value that both report is compared. Without --python, only patchcensus runs.
"""

import argparse
import csv
import io
import os
import sys
import tempfile
from pathlib import Path

import numpy as np
from harness import PROGRAM
from osgeo import gdal
from peers import measure, spread

PEERS = Path(__file__).with_name("peer_metrics.py")

WEIGHTS = "--radius 100m --contrast 10:20=0.5 --similarity 10:20=0.5"

# For each race, our options and the peer.
RACES = {
    "landscapemetrics": (
        "--convention landscapemetrics --metrics default,cores,circle,contig,enn,gyrate",
        "landschaft",
    ),
    "radius": ("--radius 100m --metrics prox_mn,connect", "landschaft"),
    "shapes": ("--metrics np,ed,lpi,mesh,area_mn,frac_mn", "pylandstats"),
    "count": ("--metrics np,lpi", "connected-components-3d"),
    "enn": ("--metrics enn", None),
    "measures": (f"{WEIGHTS} --metrics default,cores,measures", None),
    "everything": (f"{WEIGHTS} --metrics everything", None),  # With the medians too.
}

# landscapemetrics has faults in these, which landschaft copies.
NOT_COMPARED = ("circle", "nlsi", "pladj")


def mirrored(raster, side, path):
    """Copies meet as mirror images, so that patches go on across the joins."""
    source = gdal.Open(str(raster))
    cells, no_data = source.ReadAsArray(), source.GetRasterBand(1).GetNoDataValue()
    options = ["TILED=YES", "COMPRESS=DEFLATE", "BIGTIFF=IF_SAFER", "NUM_THREADS=ALL_CPUS"]
    copy = gdal.GetDriverByName("GTiff").Create(str(path), side, side, 1, gdal.GDT_Byte, options)
    copy.SetGeoTransform(source.GetGeoTransform())
    copy.SetProjection(source.GetProjection())
    if no_data is not None:
        copy.GetRasterBand(1).SetNoDataValue(no_data)
    rows, cols = (np.pad(np.arange(n), (0, side), "symmetric")[:side] for n in cells.shape)
    for top in range(0, side, 1024):
        copy.GetRasterBand(1).WriteArray(cells[rows[top : top + 1024]][:, cols], 0, top)
    return path


def values_in(text):
    rows = csv.DictReader(io.StringIO(text))
    return {
        (row["class"].removesuffix(".0").removesuffix("NA"), row["metric"]): float(row["value"])
        for row in rows
        if row["value"] not in ("", "NA") and not row["metric"].startswith(NOT_COMPARED)
    }


def race(name, raster, cores, args):
    """Prints a row for each contestant, and says whether they agreed."""
    options, peer = RACES[name]
    ours = [PROGRAM, "run", raster, "--format", "csv", "--threads", len(cores), *options.split()]
    commands = {"patchcensus": ours}
    if args.python and peer:
        commands[peer] = [args.python, PEERS, name, raster, len(cores)]
    runs = {who: [] for who in commands}
    for _ in range(args.runs):
        for who, command in commands.items():
            runs[who].append(measure(command, cores))
    found = values_in(runs["patchcensus"][0].output)
    differences = {}
    for who, taken in runs.items():
        for run in taken:
            values = values_in(run.output)
            differences.update({
                key: (found.get(key), value) for key, value in values.items()
                if not np.isclose(found.get(key, np.nan), value, rtol=1e-6)
            })
        row = [name, who, len(cores), spread([run.seconds for run in taken]),
               spread([run.cpu_seconds for run in taken]), round(max(run.peak_mb for run in taken)),
               len(values)]
        print("|", " | ".join(map(str, row)), "|", flush=True)
    if differences:
        print(f"{len(differences)} values differ, such as", list(differences.items())[:4])
    return not differences


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("raster", type=Path, metavar="GEOTIFF")
    parser.add_argument("--python", help="an interpreter that has the peers")
    parser.add_argument("--side", type=int, default=16_000, help="of the mirrored map, in cells")
    parser.add_argument("--races", nargs="+", choices=RACES, default=list(RACES))
    parser.add_argument("--cores", nargs="+", type=int, default=[len(os.sched_getaffinity(0))])
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        raster = mirrored(args.raster, args.side, Path(folder) / "mirrored.tif")
        print("| Metrics | Program | Cores | Wall s | CPU s | Peak MB | Values |\n" + "|---" * 7 + "|")
        allowed = sorted(os.sched_getaffinity(0))
        agreed = [race(name, raster, allowed[-n:], args) for name in args.races for n in args.cores]
    sys.exit(None if all(agreed) else "The programs disagreed.")


if __name__ == "__main__":
    main()
