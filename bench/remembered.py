#!/usr/bin/python3
"""What a worker's caches save, against an older program: bench/remembered.py OLD_PROGRAM LAND...

A land is a GeoTIFF to mirror, or a preset of `synth`. Each program has a cluster of one worker, and they take turns
at the same jobs. A figure is the mean of the tasks' processor time, in ms, over the last quarter of a row's jobs.
"""

import contextlib
import json
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from harness import PROGRAM, fresh_job, options_of
from kinds_land import Land
from observatory_cluster import cpu_ticks, local_cluster, run
from observatory_places import ring_around
from osgeo import gdal

from regions import save

SIDE = 16_000


def rows_for(land: Land, dice: random.Random) -> dict[str, tuple[int, Callable[[], list[object]]]]:
    """Each has a number of jobs, and makes the options of one."""
    habitat = options_of({"connectivity": 8, "reclass": {code: i % 2 for i, code in enumerate(land.classes)}})

    def new() -> list[object]:
        return list(options_of(fresh_job(dice, land.classes)))

    def polygon() -> Path:
        ring = ring_around((dice.uniform(0.3, 0.7) * SIDE, dice.uniform(0.3, 0.7) * SIDE), SIDE**2 / 7, 12, dice)
        path = land.folder / f"{dice.random()}.fgb"
        return Path(save(path, [np.array(ring)], np.array([SIDE, SIDE], float), gdal.Open(str(land.file))))

    def window() -> str:
        return ",".join(map(str, [dice.randrange(SIDE // 2), dice.randrange(SIDE // 2), SIDE // 2, SIDE // 2]))

    return {
        "A whole map, a new reclass": (20, new),
        "New windows, a known reclass": (60, lambda: [*habitat, "--window", window()]),
        "New polygons, a known reclass": (60, lambda: [*habitat, "--regions", polygon()]),
        "Districts, a new reclass": (16, lambda: [*new(), "--regions", land.districts]),
        "100,000 plots": (4, lambda: [*habitat, "--regions", land.plots]),
        "A grid of 1 km": (4, lambda: [*habitat, "--grid", 100]),
    }


def wait_for_chores(folder: Path) -> None:
    while True:
        before = cpu_ticks(folder)["worker"]
        time.sleep(0.1)
        if cpu_ticks(folder)["worker"] - before < 2:
            return


def race(programs: list[Path], land: Land, stack: contextlib.ExitStack) -> None:
    folders = [land.folder / f"cluster{number}" for number in range(2)]
    envs = [stack.enter_context(local_cluster(*pair, 1, ["--control-nodes", "1"])).env() for pair in zip(programs, folders, strict=True)]
    for program, env in zip(programs, envs, strict=True):
        run(program, "import", land.file, "--name", "map", env=env)
    for name, (count, options) in rows_for(land, random.Random(land.seed)).items():
        turns = []
        for _ in range(count):
            words, results = options(), []
            for program, env, folder in zip(programs, envs, folders, strict=True):
                wait_for_chores(folder)
                results.append(json.loads(run(program, "submit", "map", "--wait", "--format", "json", *words, env=env)))
            old, new = ([each["digest"] for each in result.get("regions", [result])] for result in results)
            if old != new:
                sys.exit(f"The programs disagree on {words}.")
            turns.append([1000 * result["run"]["core_seconds"] for result in results])
        old_ms, new_ms = map(statistics.mean, zip(*turns[-count // 4 :], strict=True))
        print(f"| {name} | {Path(land.source).stem} | {old_ms:.1f} | {new_ms:.1f} | {new_ms / old_ms:.2f} |", flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    for source in sys.argv[2:]:
        with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as clusters:
            race([Path(sys.argv[1]), Path(PROGRAM)], Land(source, "metres", SIDE, random.randrange(10**6), Path(scratch)), clusters)
