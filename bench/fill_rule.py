#!/usr/bin/python3
"""Counts how often the question about fill is wrong, on random crops of real maps.

    bench/fill_rule.py --program build/patchcensus --seed 1 MAP.tif...

Each crop is given to `run` as it is, and again with padding outside a random shape. It keeps the map's codes, or gets
three classes of a user's own, or becomes a mask. See journal/fill.md.
"""

import argparse
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from osgeo import gdal, osr
from scipy import ndimage

gdal.UseExceptions()
Cells = NDArray[np.int16]
Plane = NDArray[np.float64]
Inside = NDArray[np.bool_]
Random = np.random.Generator

# The paddings that each kind of codes is tried with.
PADDINGS = {"own": (0, 255, 200), "1 to 3": (0, 0, 4), "0 to 2": (0, 0, 3), "mask": (0, 0, 2), "tens": (0, 10, 30)}
CLASSES = {"0 to 2": (0, 1, 2), "mask": (0, 1), "tens": (10, 20, 30)}


def turned(x: Plane, y: Plane, angle: float) -> tuple[Plane, Plane]:
    return x * np.cos(angle) + y * np.sin(angle), y * np.cos(angle) - x * np.sin(angle)


def noise(shape: tuple[int, ...], random: Random) -> Plane:
    coarse = random.normal(size=(12, 12))
    return ndimage.zoom(coarse, (shape[0] / 12, shape[1] / 12), order=1)


def outline(x: Plane, y: Plane, random: Random) -> Inside:
    angle = np.arctan2(y, x)
    radius = 1 + sum(random.uniform(0, 0.3) / n * np.cos(n * angle + random.uniform(0, 7)) for n in range(2, 30))
    return np.hypot(x, y) < 0.8 * radius


def scene(x: Plane, y: Plane, random: Random) -> Inside:
    angle = np.radians(random.uniform(3, 45))
    along, across = turned(x, y, angle)
    return np.maximum(abs(along), abs(across)) < 1 / (np.cos(angle) + np.sin(angle))


def polygon(x: Plane, y: Plane, random: Random) -> Inside:
    sides = random.integers(3, 8)
    angles = 2 * np.pi * (np.arange(sides) + random.uniform(0, 0.5, sides)) / sides
    return np.all([turned(x, y, angle)[0] < random.uniform(0.5, 0.9) for angle in angles], axis=0)


def corridor(x: Plane, y: Plane, random: Random) -> Inside:
    along, across = turned(x, y, random.uniform(0, np.pi))
    return abs(across - 0.3 * np.sin(3 * along)) < random.uniform(0.15, 0.4)


def mosaic(x: Plane, y: Plane, random: Random) -> Inside:
    across = random.integers(2, max(5, min(len(x) // 40, 25)))
    tiles = np.minimum((x + 1) * across // 2, across - 1) * across + np.minimum((y + 1) * across // 2, across - 1)
    return ~np.isin(tiles, random.integers(across**2, size=random.integers(1, 3)))


# x and y run from -1 to 1. The rule was chosen on the first six shapes.
SHAPES: dict[str, Callable[[Plane, Plane, Random], Inside]] = {
    "disc": lambda x, y, random: np.hypot(x, y) < random.choice([1, 0.8]),
    "outline": outline,
    "scene": scene,
    "frame": lambda x, y, random: np.maximum(abs(x), abs(y)) < random.uniform(0.6, 0.97),
    "margin": lambda x, y, random: x < random.uniform(0, 0.9),
    "corner": lambda x, y, random: turned(x, y, random.uniform(0.3, 1.2))[0] < random.uniform(0, 0.7),
    "polygon": polygon,
    "corridor": corridor,
    "parts": lambda x, y, random: (noise(x.shape, random) > 0) & (np.hypot(x, y) < 1),
    "notch": lambda x, y, random: (x < random.uniform(-0.3, 0.4)) | (y < random.uniform(-0.3, 0.4)),
    "border": lambda x, y, random: x + 0.12 * noise(x.shape, random) < random.uniform(-0.3, 0.6),
    "mosaic": mosaic,
}


@dataclass
class Trial:
    source: str
    codes: str
    shape: str  # Or "sound".
    padding: int | None
    cells: Cells


def recoded(crop: Cells, codes: str, random: Random) -> Cells:
    """Each class goes to a random group, and no group stays empty."""
    if codes == "own":
        return crop
    classes, numbers = np.unique(crop, return_inverse=True)
    groups = random.permutation(len(classes)) % (2 if codes == "mask" else 3) + (codes in ("1 to 3", "tens"))
    groups *= 10 if codes == "tens" else 1
    return groups[numbers].reshape(crop.shape).astype("int16")


def crops_of(path: Path, sides: list[int], random: Random) -> Iterator[Cells]:
    """Those without no-data whose commonest class has under 98% of the cells."""
    raster = gdal.Open(str(path))
    band = raster.GetRasterBand(1)
    whole = band.ReadAsArray()
    for _ in range(20_000):
        side = random.choice(sides)
        rows, cols = (min(int(side * random.uniform(0.8, 1.2)), most) for most in whole.shape)
        row, col = random.integers(whole.shape[0] - rows + 1), random.integers(whole.shape[1] - cols + 1)
        crop = whole[row:row + rows, col:col + cols]
        if not (crop == band.GetNoDataValue()).any() and np.unique(crop, return_counts=True)[1].max() < 0.98 * crop.size:
            yield crop.astype("int16")


def trials_of(path: Path, count: int, sides: list[int], shapes: list[str], random: Random) -> Iterator[Trial]:
    for number, crop in zip(range(count), crops_of(path, sides, random), strict=False):
        codes = list(PADDINGS)[number % len(PADDINGS)]
        cells = recoded(crop, codes, random)
        yield Trial(path.stem, codes, "sound", None, cells)
        shape, padding = random.choice(shapes), int(random.choice(PADDINGS[codes]))
        y, x = np.meshgrid(*(np.linspace(-1, 1, side) for side in cells.shape), indexing="ij")
        inside = SHAPES[shape](x, y, random)[::random.choice([1, -1]), ::random.choice([1, -1])]
        clip = np.where(inside, cells, padding).astype("int16")
        if (clip != padding).any():
            yield Trial(path.stem, codes, shape, padding, clip)


def question_about(trial: Trial, program: str, path: Path) -> str:
    rows, cols = trial.cells.shape
    raster = gdal.GetDriverByName("GTiff").Create(str(path), cols, rows, 1, gdal.GDT_Int16, ["TILED=YES"])
    raster.SetProjection(osr.GetUserInputAsWKT("EPSG:3035"))
    raster.SetGeoTransform((4e6, 30, 0, 3e6, 0, -30))
    raster.GetRasterBand(1).WriteArray(trial.cells)
    del raster
    done = subprocess.run([program, "run", path, "--metrics=np", "--threads=1"], capture_output=True, text=True, check=False)
    path.unlink()
    if done.returncode != 0 and "--fill" not in done.stderr:
        raise RuntimeError(done.stderr)
    return done.stderr if done.returncode != 0 else ""


def errors_in(trial: Trial, question: str) -> dict[str, bool]:
    if trial.padding is None:
        return {"sound, but asked": bool(question)}
    return {"clipped, but counted": not question, "asked about another": bool(question) and f"--fill {trial.padding} " not in question}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("maps", nargs="+", type=Path)
    parser.add_argument("--program", default="patchcensus")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crops", type=int, default=120, help="of each map")
    parser.add_argument("--sides", type=int, nargs="+", default=[100, 300, 300, 900])
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    asked = parser.parse_args()
    random = np.random.default_rng(asked.seed)
    tried: Counter[tuple[str, str]] = Counter()
    wrong: Counter[tuple[str, str]] = Counter()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(4) as pool:
        for path in asked.maps:
            trials = list(trials_of(path, asked.crops, asked.sides, asked.shapes, random))
            verdicts = [pool.submit(question_about, each, asked.program, Path(folder, f"{i}.tif")) for i, each in enumerate(trials)]
            for trial, verdict in zip(trials, verdicts, strict=True):
                groups = ["all", f"codes {trial.codes}", f"map {trial.source}"]
                if trial.padding is not None:
                    groups += [f"shape {trial.shape}", f"padding {'is' if trial.padding in CLASSES.get(trial.codes, ()) else 'is not'} a class"]
                for kind, is_wrong in errors_in(trial, verdict.result()).items():
                    tried.update((kind, group) for group in groups)
                    wrong.update((kind, group) for group in groups if is_wrong)
    for key, count in sorted(tried.items()):
        print(f"{key[0]:22}{key[1]:36}{wrong[key]:5} of {count:5}{wrong[key] / count:8.1%}")


if __name__ == "__main__":
    main()
