#!/usr/bin/python3
"""One core: a whole census from a GeoTIFF, against scikit-image labeling cells already in memory.

Our time is that of the whole process: starting, loading GDAL, decoding, every default metric and
printing. Theirs is label + bincount alone. The two take turns, and every answer is compared.
On a small map most of our time is starting, so the map is also timed repeated N x N.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import PROGRAM
from osgeo import gdal, gdal_array
from skimage.measure import label


def with_scikit_image(cells, nodata, connectivity):
    """Seconds, and the answer: the patches, their cells, and the cells of the largest."""
    started = time.perf_counter()
    labels = label(cells, background=nodata, connectivity=connectivity // 4)
    sizes = np.bincount(labels.ravel())[1:]
    return time.perf_counter() - started, (len(sizes), sizes.sum(), sizes.max())


def with_patchcensus(raster, connectivity):
    options = f"--threads 1 --format json --connectivity {connectivity}".split()
    started = time.perf_counter()
    output = subprocess.run([PROGRAM, "run", raster, *options], capture_output=True, check=True)
    seconds = time.perf_counter() - started
    land = json.loads(output.stdout)["landscape"]
    return seconds, (land["patches"], land["cells"], land["largest"])


def race(contestants, runs):
    """Each contestant's seconds, less a first run that warms the caches."""
    seconds = {name: [] for name in contestants}
    for _ in range(runs + 1):
        answers = {}
        for name, contestant in contestants.items():
            taken, answers[name] = contestant()
            seconds[name].append(taken)
        if len(set(answers.values())) > 1:
            sys.exit(f"The answers differ: {answers}")
    return {name: taken[1:] for name, taken in seconds.items()}


def print_table(seconds, cell_count):
    peer = statistics.median(seconds["scikit-image, from memory"])
    print(f"{'':28}{'best s':>8}{'median':>8}{'worst':>8}{'M cells/s':>11}{'speed-up':>10}")
    for name, taken in seconds.items():
        median = statistics.median(taken)
        print(
            f"{name:28}{min(taken):8.3f}{median:8.3f}{max(taken):8.3f}"
            f"{cell_count / median / 1e6:11.0f}{peer / median:10.2f}"
        )


def compare_rules(name, raster, runs):
    """In turns, since two separate races differ by more than the rules do."""
    pairs = [[with_patchcensus(raster, rule)[0] for rule in (4, 8)] for _ in range(runs)]
    four, eight = map(statistics.median, zip(*pairs))
    print(f"{name}: 8-way {eight:.4f} s against 4-way {four:.4f} s, {eight / four - 1:+.1%}")


def repeated(raster, times, folder):
    """The same cells, side by side, in one deflated GeoTIFF."""
    source = gdal.Open(str(raster))
    draft = gdal_array.OpenArray(np.tile(source.ReadAsArray(), (times, times)), source)
    if (nodata := source.GetRasterBand(1).GetNoDataValue()) is not None:
        draft.GetRasterBand(1).SetNoDataValue(nodata)
    options = ["TILED=YES", "BLOCKXSIZE=512", "BLOCKYSIZE=512", "COMPRESS=DEFLATE"]
    gdal.Translate(str(folder / "repeated.tif"), draft, creationOptions=options)
    return folder / "repeated.tif"


def compare(args, raster, imported):
    dataset = gdal.Open(str(raster))
    cells, nodata = dataset.ReadAsArray(), dataset.GetRasterBand(1).GetNoDataValue()
    nodata = int(cells.max()) + 1 if nodata is None else int(nodata)
    subprocess.run([PROGRAM, "import", raster, "--to", imported], check=True)
    rule = args.connectivity
    contestants = {
        "scikit-image, from memory": lambda: with_scikit_image(cells, nodata, rule),
        "patchcensus, GeoTIFF": lambda: with_patchcensus(raster, rule),
        "patchcensus, imported": lambda: with_patchcensus(imported, rule),
    }
    print_table(race(contestants, args.runs), cells.size)
    compare_rules("GeoTIFF", raster, args.runs)
    compare_rules("imported", imported, 10 * args.runs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("raster", type=Path, help="a land-cover GeoTIFF")
    parser.add_argument("--connectivity", type=int, choices=(4, 8), default=4)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--repeat", type=int, nargs="+", default=[1, 3], metavar="N")
    args = parser.parse_args()
    if not args.raster.exists():
        parser.error(f"{args.raster} does not exist; name a land-cover GeoTIFF")

    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    for times in args.repeat:
        print(f"\n{args.raster.name}, {times} x {times}, {args.connectivity}-way, {args.runs} runs")
        with tempfile.TemporaryDirectory() as folder:
            raster = args.raster if times == 1 else repeated(args.raster, times, Path(folder))
            compare(args, raster, Path(folder) / "imported")


if __name__ == "__main__":
    main()
