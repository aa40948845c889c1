#!/usr/bin/python3
"""Prints the tables of journal/synthetic-landscapes.md: the output of `patchcensus synth` beside real maps.

    bench/landscape_table.py [--size 8000x6000] [--seed 1] [REAL.tif ...]

The maps are measured with scikit-image, which shares no code with what it judges. Each is held in
memory, at about 30 bytes a cell.
"""

import argparse
import ctypes
import tempfile
from pathlib import Path

import numpy as np
from harness import patchcensus
from osgeo import gdal
from skimage.measure import label

OCEAN = 110
PRESETS = ["continent", "typical", "dense", "sparse"]
SIZE_BOUNDS = [1, 2, 4, 16, 64, 256, 1024, 4096, np.inf]
SIZE_NAMES = ["1 cell", "2-3", "4-15", "16-63", "64-255", "256-1,023", "1,024-4,095", "More"]


def read_classes(path, left_out=None):
    """Classes are numbered from 1, and 0 marks no-data and the class that is left out."""
    raster = gdal.Open(str(path))
    band = raster.GetRasterBand(1)
    codes = band.ReadAsArray()
    valid = (band.GetMaskBand().ReadAsArray() != 0) & (codes != left_out)
    return np.where(valid, np.searchsorted(np.unique(codes), codes) + 1, 0).astype(np.uint8)


def run_starts(land):
    starts = np.ones(land.shape, bool)
    starts[:, 1:] = land[:, 1:] != land[:, :-1]
    return starts


def fresh_labels(land):
    """Runs that touch none of their class in the row above. Each costs a labeller a new label."""
    joined = np.zeros(land.shape, bool)
    joined[1:] = land[1:] == land[:-1]
    starts = np.flatnonzero(run_starts(land))
    return np.sum(~np.logical_or.reduceat(joined.ravel(), starts) & (land.ravel()[starts] > 0))


def edge_faces(labels):
    """For each face between two patches, one number that names the pair."""
    pairs = []
    for a, b in [(labels[1:], labels[:-1]), (labels[:, 1:], labels[:, :-1])]:
        edge = (a != b) & (a > 0) & (b > 0)
        a, b = a[edge].astype(np.int64), b[edge].astype(np.int64)
        pairs.append(np.minimum(a, b) << 32 | np.maximum(a, b))
    return np.concatenate(pairs)


def zstd_bits(land, side=256):
    zstd = ctypes.CDLL("libzstd.so.1")
    zstd.ZSTD_compress.restype = ctypes.c_size_t
    packed = ctypes.create_string_buffer(2 * side * side)
    total = 0
    for row in range(0, land.shape[0], side):
        for col in range(0, land.shape[1], side):
            tile = land[row : row + side, col : col + side].tobytes()
            room, size = ctypes.c_size_t(len(packed)), ctypes.c_size_t(len(tile))
            total += zstd.ZSTD_compress(packed, room, tile, size, 3)
    return 8 * total


def mixed_share(land, side=16):
    rows, cols = land.shape[0] // side, land.shape[1] // side
    blocks = land[: rows * side, : cols * side].reshape(rows, side, cols, side)
    low, high = blocks.min(axis=(1, 3)), blocks.max(axis=(1, 3))
    return np.mean((low != high)[low > 0])


def measure(land):
    """One row for each of the three tables."""
    labels, patches = label(land, connectivity=1, return_num=True)
    sizes = np.bincount(labels.ravel())[1:]
    cells, large, faces = sizes.sum(), sizes[sizes >= 100], edge_faces(labels)
    class_cells = np.bincount(land.ravel())[1:]
    fragmentation = {
        "Mean run, cells": f"{cells / np.sum(run_starts(land) & (land > 0)):.1f}",
        "Patches per million cells": f"{patches / cells * 1e6:,.0f}",
        "One-cell patches": f"{np.mean(sizes == 1):.0%}",
        # The estimator for whole numbers of Clauset, Shalizi and Newman (2009).
        "α": f"{1 + len(large) / np.log(large / 99.5).sum():.2f}",
        "Edge faces per cell": f"{len(faces) / cells:.3f}",
        "zstd-3, bits per cell": f"{zstd_bits(land) / cells:.2f}",
    }
    work = {
        "8-way / 4-way patches": f"{label(land, connectivity=2).max() / patches:.2f}",
        "Neighbours per patch": f"{2 * len(np.unique(faces)) / patches:.2f}",
        "Labels per patch": f"{fresh_labels(land) / patches:.2f}",
        "Mixed blocks": f"{mixed_share(land):.0%}",
        "Classes": f"{np.sum(class_cells > 0)}",
        "Classes over 1%": f"{np.sum(class_cells > cells / 100)}",
    }
    shares = np.histogram(sizes, SIZE_BOUNDS)[0] / patches
    return fragmentation, work, {name: f"{x:.2%}" for name, x in zip(SIZE_NAMES, shares)}


def synthesize(arguments, preset):
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "map.tif"
        options = ["--size", arguments.size, "--preset", preset, "--seed", arguments.seed]
        patchcensus("synth", path, *options)
        return read_classes(path, left_out=OCEAN)


def print_table(rows):
    columns = list(next(iter(rows.values())))
    print("| Land |", " | ".join(columns), "|")
    print("|---" + "|--:" * len(columns) + "|")
    for name, row in rows.items():
        print(f"| {name} |", " | ".join(row.values()), "|")
    print()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("real", nargs="*", type=Path, help="real rasters to measure as well")
    parser.add_argument("--size", default="8000x6000")
    parser.add_argument("--seed", default="1")
    arguments = parser.parse_args()
    gdal.UseExceptions()
    maps = {path.stem: measure(read_classes(path)) for path in arguments.real}
    maps |= {f"`{preset}`": measure(synthesize(arguments, preset)) for preset in PRESETS}
    for table in range(3):
        print_table({name: rows[table] for name, rows in maps.items()})


if __name__ == "__main__":
    main()
