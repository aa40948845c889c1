"""Holds the answers of stress.py to a labeling by SciPy, and those about large places to `patchcensus verify`."""

import json
import random
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy
from crowd import Outcome
from numpy.typing import NDArray
from observatory_cluster import run
from osgeo import gdal
from scipy import ndimage
from stress_rig import Rig, seed_of

FIELDS = ("class", "patches", "cells", "faces", "largest")
MOST_CELLS_FOR_SCIPY = 4e6
MOST_COMPARED = {"large": 4, "job": 200, "small": 1000}

Rows = list[tuple[int, ...]]

gdal.UseExceptions()


class Query(NamedTuple):
    due: float
    kind: str  # "small" or "large".
    maps: list[str]
    window: list[int]
    connectivity: int


class Layer(NamedTuple):
    kind: str
    name: str
    window: list[int]
    connectivity: int
    rows: Rows


def census(path: Path, window: Sequence[int], connectivity: int) -> Rows:
    cells: NDArray[numpy.uint8] = gdal.Open(str(path)).ReadAsArray(*window)
    rows, padded = [], numpy.pad(cells.astype(numpy.int16), 1, constant_values=-1)
    for code in numpy.unique(cells):
        inside = padded == code
        labels, count = ndimage.label(inside, numpy.ones((3, 3)) if connectivity == 8 else None)
        faces = (inside[1:] != inside[:-1]).sum() + (inside[:, 1:] != inside[:, :-1]).sum()
        rows.append(tuple(map(int, (code, count, inside.sum(), faces, numpy.bincount(labels[inside]).max()))))
    return rows


def rows_of(result: dict[str, Any]) -> Rows:
    return sorted(tuple(each[name] for name in FIELDS) for each in result.get("classes", []) if each["cells"])


def flaw_of(query: Query, outcome: Outcome) -> str:
    """What is wrong with the form of its answer, if anything."""
    if outcome.status not in (0, 200, 429, 503):
        return f"{outcome.status} {outcome.text!r}"
    if outcome.status in (429, 503) and not (outcome.has_retry_after and json.loads(outcome.text).get("detail")):
        return "a refusal without Retry-After or a reason"
    if outcome.is_answered() and outcome.layers != len(query.maps):
        return "a layer more or less"
    if outcome.is_answered() and outcome.text:
        layers = [(each["layer"], sum(row[2] for row in rows_of(each))) for each in json.loads(outcome.text)["layers"]]
        if layers != [(name, query.window[2] * query.window[3]) for name in query.maps]:
            return f"WRONG names or cells {layers}"
    return ""


def judge(rig: Rig, asked: Sequence[tuple[Query, Outcome]], of_jobs: Sequence[Layer]) -> tuple[int, list[str]]:
    """Returns how many layers were compared, and what was broken."""
    dice, layers = random.Random(1), list(of_jobs)
    broken = [f"{flaw} for {query}" for query, outcome in asked if (flaw := flaw_of(query, outcome))]
    for query, outcome in asked:
        if outcome.is_answered() and outcome.text:
            layer = dice.choice(json.loads(outcome.text)["layers"])
            layers.append(Layer(query.kind, layer["layer"], query.window, query.connectivity, rows_of(layer)))
    dice.shuffle(layers)
    chosen = [layer for kind, most in MOST_COMPARED.items() for layer in [each for each in layers if each.kind == kind][:most]]

    def truth_of(layer: Layer) -> Rows:
        path = rig.home / f"truth{seed_of(layer.name)}.tif"
        if layer.window[2] * layer.window[3] <= MOST_CELLS_FOR_SCIPY:
            return census(path, layer.window, layer.connectivity)
        job = json.dumps({"window": layer.window, "connectivity": layer.connectivity})
        return rows_of(json.loads(run(rig.program, "verify", path, "--format", "json", "--job", job)))

    with ThreadPoolExecutor(len(rig.cores["all"])) as pool:
        truths = pool.map(truth_of, chosen)
        return len(chosen), broken + [f"WRONG: {layer}, for {truth}" for layer, truth in zip(chosen, truths, strict=True) if layer.rows != truth]
