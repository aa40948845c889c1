#!/usr/bin/python3
"""What regions cost, beside the plain census of the same imported map.

    build/patchcensus synth --to continent --size 60000x50000 --preset continent
    bench/regions.py continent 60000x50000

The polygons are made here: districts that cover the map, with wiggly borders, and round plots.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import PROGRAM, patchcensus
from osgeo import gdal, ogr

REGROUPED = ("--reclass", "20=10,30=10,40=50")


def districts(size, count, random):
    """A jittered lattice. Neighbours share each border, which has a vertex every 20 cells or so."""
    across = round((count * size[0] / size[1]) ** 0.5)
    down = round(count / across)
    step = size / (across, down)
    corners = np.stack(np.meshgrid(range(across + 1), range(down + 1), indexing="ij"), -1) * step
    corners[1:-1, 1:-1] += random.uniform(-0.25, 0.25, (across - 1, down - 1, 2)) * step
    along = np.linspace(0, 1, max(4, int(step[0] / 20)))[:, None]

    def border(a, b):
        if a > b:
            return border(b, a)[::-1]
        line = corners[a] + along * (corners[b] - corners[a])
        sway = np.sin(along * np.pi) ** 2 * np.sin(along * (9 + hash((a, b)) % 13))
        return line + 0.04 * sway * (corners[b] - corners[a])[::-1] * (1, -1)

    for i in range(across):
        for j in range(down):
            around = [(i, j), (i + 1, j), (i + 1, j + 1), (i, j + 1), (i, j)]
            yield np.concatenate([border(a, b)[:-1] for a, b in zip(around, around[1:])])


def plots(size, count, random):
    """Of 25 cells' radius."""
    angles = np.linspace(0, 2 * np.pi, 16, endpoint=False)
    for centre in random.uniform(0, size, (count, 2)):
        yield centre + 25 * np.c_[np.cos(angles), np.sin(angles)]


def save(path, outlines, size, like):
    """A synthetic map of any size is centred on the origin of its CRS."""
    dataset = ogr.GetDriverByName("FlatGeobuf").CreateDataSource(str(path))
    layer = dataset.CreateLayer("regions", like.GetSpatialRef(), ogr.wkbPolygon)
    layer.CreateField(ogr.FieldDefn("name", ogr.OFTInteger))
    _, width, _, _, _, height = like.GetGeoTransform()
    for number, outline in enumerate(outlines):
        ring = ((outline - size / 2) * (width, height)).tolist()
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["name"] = number
        shape = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        feature.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(shape)))
        layer.CreateFeature(feature)
    return path


def measure(command, output):
    """Processor seconds, the wait, and peak MB, which is never less than this script's own."""
    started = time.perf_counter()
    with open(output, "w") as file:
        child = subprocess.Popen(
            [str(word) for word in command], stdout=file, stderr=subprocess.DEVNULL
        )
        _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, command
    return usage.ru_utime + usage.ru_stime, time.perf_counter() - started, usage.ru_maxrss / 1024


def jobs_for(size, folder):
    patchcensus("synth", folder / "like.tif", "--size", "16x16", "--preset", "typical")
    like, random = gdal.Open(str(folder / "like.tif")), np.random.default_rng(1)

    def regions(shapes, count):
        path = folder / f"{shapes.__name__}-{count}.fgb"
        return "--regions", save(path, shapes(size, count, random), size, like)

    many = regions(districts, 3000)
    return {
        "plain, from folds": (),
        "plain, regrouped": REGROUPED,
        "plain, from cells": ("--tile", 1024),
        "6 provinces": regions(districts, 6),
        "3,000 districts": many,
        "3,000 districts, 4 metrics": (*many, "--metrics", "np,area_mn,ed,lpi"),
        "3,000 districts, regrouped": (*many, *REGROUPED),
        "3,000 districts, from cells": (*many, "--tile", 1024),
        "grid of 1,024 cells": ("--grid", 1024),
        "grid of 1,000 cells": ("--grid", 1000),
        "grid of 4,096 cells": ("--grid", 4096),
        "100 plots": regions(plots, 100),
        "100,000 plots": regions(plots, 100_000),
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("map", help="an imported synthetic map")
    parser.add_argument("size", type=lambda text: np.array(text.split("x"), float))
    parser.add_argument("--threads", default=8)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        result, jobs = Path(scratch, "result.json"), jobs_for(options.size, Path(scratch))
        run = PROGRAM, "run", options.map, "--threads", options.threads, "--format", "json"
        runs = {name: [] for name in jobs}
        for _ in range(options.repeats):
            for name, job in jobs.items():
                runs[name].append((*measure((*run, *job), result), result.stat().st_size / 1e6))
    print("| job | core seconds | worst | wait, s | peak MB | result MB |\n|---|--:|--:|--:|--:|--:|")
    for name, found in runs.items():
        cores, wait, peak, size = map(statistics.median, zip(*found))
        worst = max(found)[0]
        print(f"| {name} | {cores:.2f} | {worst:.2f} | {wait:.2f} | {peak:.0f} | {size:.1f} |")


if __name__ == "__main__":
    main()
