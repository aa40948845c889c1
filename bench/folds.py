#!/usr/bin/python3
"""What the index costs and saves on one machine: its bytes, its building, and jobs of each kind.

    bench/folds.py FOLDER continent continent:degrees dense@8192 build-samples/clc.tif

A map is a preset of `synth`, or a real raster, which is mirrored to 32,768 or SIDE cells. FOLDER keeps
them as GeoTIFFs for the next run. Times are core-milliseconds for a G cells on one thread, and
every answer is checked against the GeoTIFF's. Set PATCHCENSUS to measure another program.
"""

import argparse
import json
import random
import resource
import shutil
from pathlib import Path

import numpy as np
from harness import fresh_job, local_result, patchcensus, require_same
from osgeo import gdal, osr
from regions import districts, save

SEEDS = 4
FORMAT = ["TILED=YES", "BLOCKXSIZE=512", "BLOCKYSIZE=512", "COMPRESS=DEFLATE", "ZLEVEL=1",
          "NUM_THREADS=ALL_CPUS"]


def mirror(sample, side, path):
    source = gdal.Open(sample)
    cells = source.ReadAsArray()[:side, :side]
    cells = np.pad(cells, [(0, side - length) for length in cells.shape], "symmetric")
    target = gdal.GetDriverByName("GTiff").Create(path, side, side, 1, gdal.GDT_Byte, FORMAT)
    target.SetProjection("EPSG:3035")
    target.SetGeoTransform((-5 * side, 10, 0, 5 * side, 0, -10))
    target.WriteArray(cells)
    if (nodata := source.GetRasterBand(1).GetNoDataValue()) is not None:
        target.GetRasterBand(1).SetNoDataValue(nodata)


def geotiff(name, side, folder):
    source, _, degrees = name.partition(":")
    path = str(folder / f"{Path(source).stem}-{degrees}-{side}.tif")
    if Path(path).exists():
        return path
    if Path(source).is_file():
        mirror(source, side, path)
    else:
        patchcensus("synth", path, "--preset", source, "--size", f"{side}x{side}")
    if degrees:  # As WorldCover's are, in central Europe.
        dataset = gdal.Open(path, gdal.GA_Update)
        dataset.SetProjection(osr.SRS_WKT_WGS84_LAT_LONG)
        dataset.SetGeoTransform((6, 1 / 12_000, 0, 51, 0, -1 / 12_000))
    return path


def habitat(dice, classes):
    chosen = dice.sample(classes, dice.randint(1, len(classes) // 2))
    return {"connectivity": dice.choice([4, 8]),
            "reclass": {code: 1 if code in chosen else 2 for code in classes}}


def kinds_of_job(side, classes, outlines):
    """Each makes a job and further options from some dice."""
    kinds = {
        "habitat": lambda dice: (habitat(dice, classes),),
        "plain": lambda dice: ({"connectivity": dice.choice([4, 8])},),
        "light": lambda dice: (fresh_job(dice, classes),),
        "window": lambda dice: ({**habitat(dice, classes),
                                 "window": [*dice.sample(range(side // 4), 2), *[side * 3 // 4] * 2]},),
        "districts": lambda dice: (habitat(dice, classes), "--regions", outlines),
        "grid": lambda dice: ({**habitat(dice, classes), "grid": 1000},),
    }
    return kinds if len(classes) > 6 else {"plain": kinds["plain"]}


def children_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def core_seconds(raster, job, *more):
    result = local_result("run", raster, job, *more, "--threads", 1)
    return result, result["run"]["core_seconds"]


def measure(source, side, folder, wanted, import_options):
    imported, per_g = folder / "imported", 1e12 / side**2
    shutil.rmtree(imported, ignore_errors=True)
    before = children_seconds()
    patchcensus("import", source, "--to", imported, "--threads", 8, *import_options)
    row = {"import": (children_seconds() - before) * per_g,
           "bytes": sum(file.stat().st_size for file in imported.glob("index/*")) / side**2}
    for fold in imported.glob("index/*.index*"):
        fold.unlink()
    plain, seconds = core_seconds(imported, {"connectivity": 8})
    row["build"] = seconds * per_g
    row["tiff"] = core_seconds(source, {"connectivity": 8})[1] * per_g

    like, size = gdal.Open(source), np.array([side, side], float)
    outlines = save(folder / "districts.fgb",
                    districts(size, round(side / 6300) ** 2, np.random.default_rng(1)), size, like)
    classes = [each["class"] for each in plain["classes"]]
    for kind, make in kinds_of_job(side, classes, outlines).items():
        if kind not in wanted or (kind == "districts" and like.GetSpatialRef().IsGeographic()):
            continue
        row[kind] = 0
        for seed in range(SEEDS):
            job = make(random.Random(seed))
            result, seconds = core_seconds(imported, *job)
            require_same({"digest": None, **result}, {"digest": None, **local_result("run", source, *job)}, job)
            row[kind] += seconds * per_g / SEEDS
    outlines.unlink()
    return row


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("maps", nargs="+", metavar="MAP[:degrees][@SIDE]")
    parser.add_argument("--kinds", default="habitat,plain,light,window,districts,grid")
    parser.add_argument("--for-regions", action="store_true", help="import with chips")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    for text in options.maps:
        name, _, side = text.partition("@")
        side = int(side or 32768)
        row = measure(geotiff(name, side, options.folder), side, options.folder, options.kinds.split(","),
                      ["--for-regions"] * options.for_regions)
        print(Path(name).name, json.dumps({key: float(f"{value:.3g}") for key, value in row.items()}),
              flush=True)


if __name__ == "__main__":
    main()
