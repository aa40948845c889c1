#!/usr/bin/python3
"""Two versions of `run` take turns at every kind of job, from a GeoTIFF and from an import.

    bench/versions.py OLD NEW continent --size 60000x50000
    bench/versions.py OLD NEW MAP.tif --degrees

The land is a synthetic preset, or a real map that is mirrored until it has the size. Each version
reads its own import. Each digest and figure of a job must be the same in every result that has it.
"""

import argparse
import json
import math
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import day_jobs
import harness
import numpy as np
import regions
from folds import children_seconds
from osgeo import gdal, gdal_array, osr

FAILED = (math.nan,) * 3


def mirror(source_path, size, degrees, path):
    """Centred on the origin, as a synthetic map is. Returns the classes."""
    source = gdal.Open(source_path)
    cells = source.ReadAsArray()[: size[1], : size[0]]
    padding = [(0, want - have) for want, have in zip(size[::-1], cells.shape)]
    mosaic = gdal_array.OpenArray(np.pad(cells, padding, mode="symmetric"))
    side = 1 / 12000 if degrees else source.GetGeoTransform()[1]
    mosaic.SetGeoTransform((-side * size[0] / 2, side, 0, side * size[1] / 2, 0, -side))
    mosaic.SetProjection(osr.SRS_WKT_WGS84_LAT_LONG if degrees else source.GetProjection())
    if (nodata := source.GetRasterBand(1).GetNoDataValue()) is not None:
        mosaic.GetRasterBand(1).SetNoDataValue(nodata)
    options = "TILED=YES BLOCKXSIZE=512 BLOCKYSIZE=512 COMPRESS=DEFLATE NUM_THREADS=ALL_CPUS"
    gdal.Translate(str(path), mosaic, creationOptions=options.split())
    return [code for code in np.unique(cells).tolist() if code != nodata]


def make_land(args, path):
    """Writes the GeoTIFF, and returns a habitat job that suits its classes."""
    if Path(args.land).is_file():
        classes = mirror(args.land, args.size, args.degrees, path)
        return {"connectivity": 8, "reclass": {code: 1 + i % 2 for i, code in enumerate(classes)}}
    size = "{}x{}".format(*args.size)
    subprocess.run([args.new, "synth", path, "--size", size, "--preset", args.land], check=True)
    return day_jobs.habitat(random.Random(args.seed))


def save_districts(dice, size, raster, path):
    features = day_jobs.FIELDS["districts"](dice, size)["regions"]["features"]
    size = np.array(size)
    rings = (np.array(feature["geometry"]["coordinates"][0]) for feature in features)
    outlines = (ring / day_jobs.CELL_M + size / 2 for ring in rings)
    return regions.save(path, outlines, size, gdal.Open(str(raster)))


def options_by_kind(args, habitat_job, raster):
    dice, habitat = random.Random(args.seed), harness.options_of(habitat_job)
    districts = save_districts(dice, args.size, raster, raster.with_suffix(".fgb"))
    return {
        "plain": [],
        "habitat": habitat,
        "window": harness.options_of(habitat_job | day_jobs.FIELDS["window"](dice, args.size)),
        "districts": [*habitat, "--regions", districts],
        "grid": [*habitat, "--grid", 1000],
        "medians": [*habitat, "--medians"],
        "cores": [*habitat, "--edge-depth", 10],
    }


def measure(command, folder):
    """The wait, core-seconds and peak MB, which are not numbers if the program fails."""
    # Without GNU time between us and the program, the peak would include this script's memory.
    command = ["time", "-f", "%M", "-o", folder / "peak", *command]
    started, before = time.perf_counter(), children_seconds()
    with open(folder / "output", "w") as output:
        done = subprocess.run([*map(str, command)], stdout=output, stderr=subprocess.PIPE, text=True)
    wait, cores = time.perf_counter() - started, children_seconds() - before
    if done.returncode != 0:
        print(f"{command[5]} failed: {done.stderr.strip()[-200:]}")
        return FAILED
    return wait, cores, int((folder / "peak").read_text()) / 1024


def leaves_of(part, path=""):
    """Each value of a result with its path, but for those that describe the run."""
    if not isinstance(part, (dict, list)):
        yield path, part
        return
    for key, child in part.items() if isinstance(part, dict) else enumerate(part):
        if key not in ("run", "warnings"):
            yield from leaves_of(child, f"{path}/{key}")


def differences(path, known):
    """Adds a result's values to those that are known, and returns the paths of any that differ."""
    values = dict(leaves_of(json.loads(path.read_text())))
    digests = [key for key in values if key.endswith("/digest")]
    assert digests and (not known or all(key in known for key in digests))
    return {key for key, value in values.items() if known.setdefault(key, value) != value}


def print_table(figures):
    """Medians, with the worst wait in brackets."""
    print("job | old s | new s | old core-s | new core-s | old MB | new MB")
    for row, by_version in figures.items():
        waits, cores, peaks = zip(*(zip(*turns) for turns in by_version.values()))
        columns = [f"{statistics.median(each):.3f} ({max(each):.3f})" for each in waits]
        columns += [f"{statistics.median(each):.3f}" for each in cores]
        columns += [f"{statistics.median(each):.0f}" for each in peaks]
        print(row, *columns, sep=" | ")


def compare(args, folder):
    raster, programs = folder / "land.tif", {"old": args.old, "new": args.new}
    kinds = options_by_kind(args, make_land(args, raster), raster)
    figures = defaultdict(lambda: defaultdict(list))
    known, different = defaultdict(dict), defaultdict(set)
    threads = ["--threads", args.threads] if args.threads else []
    for _ in range(args.turns):
        for version, program in programs.items():
            shutil.rmtree(folder / version, ignore_errors=True)
            command = [program, "import", raster, "--to", folder / version]
            figures["import"][version].append(measure(command, folder))
            os.sync()  # Or writing it to the disk would slow the next job.
    for source in ("file", "import"):
        for kind in args.kinds or kinds:
            for version, program in [*programs.items()] * args.turns:
                land = raster if source == "file" else folder / version
                command = [program, "run", land, "--format", "json", *kinds[kind], *threads]
                figures[f"{kind}, {source}"][version].append(found := measure(command, folder))
                if found is not FAILED:
                    different[kind] |= differences(folder / "output", known[kind])
    print_table(figures)
    print(f"GeoTIFF: {raster.stat().st_size / 1e6:.0f} MB")
    for version in programs:
        stored = sum(path.stat().st_size for path in (folder / version).rglob("*") if path.is_file())
        print(f"The {version} import: {stored / 1e6:.0f} MB")
    for kind, paths in different.items():
        if paths:
            print(f"DIFFERENT for {kind}: {len(paths)} values, such as {min(paths)}")
    failed = any(FAILED in by_version["new"] for by_version in figures.values())
    return not failed and not any(different.values())


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("old", help="a patchcensus program")
    parser.add_argument("new", help="another")
    parser.add_argument("land", help="a preset of `synth`, or a land-cover GeoTIFF")
    parser.add_argument("--size", default="36000x28000", type=lambda s: [*map(int, s.split("x"))])
    parser.add_argument("--degrees", action="store_true", help="put a real map on a lon/lat grid")
    parser.add_argument("--kinds", nargs="+", help="only these jobs, such as plain habitat")
    parser.add_argument("--threads", type=int, help="for the jobs; imports use every core")
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1, help="for the jobs")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(0 if compare(args, Path(folder)) else 1)


if __name__ == "__main__":
    main()
