"""Times a planner's questions on one imported map: edits, roads, a ranking, points, a mapping unit and a mask.

    bench/edits.py --dir /tmp/planner [--side 50000] [--workers 4] [--python] [--only rank,at]

Each repeat has new shapes, most of which lie in a few towns. The first answer of each way is compared with that
from the GeoTIFF, which uses no index and remembers nothing.
"""

import argparse
import json
import math
import os
import random
import sys
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import LocalCluster, patchcensus

Job = dict[str, Any]
Way = Callable[[Job], Any]


class Planner:
    """Draws shapes in the map's cells, and saves them in its CRS."""

    def __init__(self, folder: Path, side: int) -> None:
        self.folder, self.side, self.dice = folder, side, random.Random(time.time_ns())
        self.map = json.loads(patchcensus("run", folder / "map", "--window=0,0,1,1", "--format=json"))["run"]["map"]
        self.towns = [(self.dice.uniform(0, side), self.dice.uniform(0, side)) for _ in range(30)]

    def place(self) -> tuple[float, float]:
        if self.dice.random() < 0.3:
            return self.dice.uniform(0, self.side), self.dice.uniform(0, self.side)
        x, y = self.dice.choices(self.towns, [1 / rank for rank in range(1, 31)])[0]
        return self.dice.gauss(x, self.side / 40) % self.side, self.dice.gauss(y, self.side / 40) % self.side

    def parcel(self) -> list[tuple[float, float]]:
        (x, y), radius = self.place(), self.dice.uniform(5, 40)
        return [(x + radius * math.cos(i % 6), y + radius * math.sin(i % 6)) for i in range(7)]

    def road(self, segments: int) -> list[tuple[float, float]]:
        points, heading = [self.place()], self.dice.uniform(0, math.tau)
        for _ in range(segments):
            heading += self.dice.gauss(0, 0.05)
            points.append((points[-1][0] + 40 * math.cos(heading), points[-1][1] + 40 * math.sin(heading)))
        return points

    def districts(self) -> list[list[tuple[float, float]]]:
        step, jitter = self.side / 17, self.dice.uniform
        at = {(i, j): ((i + jitter(-0.2, 0.2)) * step, (j + jitter(-0.2, 0.2)) * step) for i in range(18) for j in range(18)}
        return [[at[i, j], at[i + 1, j], at[i + 1, j + 1], at[i, j + 1], at[i, j]] for i in range(17) for j in range(17)]

    def save(self, kind: str, shapes: list[list[tuple[float, float]]]) -> Path:
        t = self.map["transform"]
        features = []
        for number, shape in enumerate(shapes):
            points = [[t[0] + x * t[1], t[3] + y * t[5]] for x, y in shape]
            geometry = {"type": kind, "coordinates": {"Point": points[0], "Polygon": [points]}.get(kind, points)}
            features.append({"type": "Feature", "properties": {"name": str(number), "class": 10}, "geometry": geometry})
        crs = {"type": "name", "properties": {"name": self.map["crs"]}}
        path = self.folder / f"{kind}.geojson"
        path.write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
        return path

    def questions(self) -> dict[str, Callable[[], Job]]:
        def some(kind: str, count: int, make: Callable[[], Any]) -> Path:
            return self.save(kind, [make() for _ in range(count)])

        return {
            "unchanged": lambda: {"max_classes": self.dice.randrange(20, 10**6)},
            "parcels": lambda: {"edits": some("Polygon", 200, self.parcel)},
            "road": lambda: {"edits": some("LineString", 1, lambda: self.road(self.side // 50))},
            "mesh": lambda: {
                "barriers": some("LineString", 10_000, lambda: self.road(10)),
                "regions": self.save("Polygon", self.districts()),
                "metrics": "mesh_cbc",
            },
            "rank": lambda: {"kind": "rank", "regions": some("Polygon", 2000, self.parcel), "to_class": 10, "metrics": "eca,np,mesh"},
            "at": lambda: {"at": some("Point", 10_000, lambda: [self.place()]), "patches": True},
            "mmu": lambda: {"mmu": f"{self.dice.uniform(0.491, 0.5)}ha"},
            "neighbour": lambda: {"mmu": f"{self.dice.uniform(0.491, 0.5)}ha", "mmu_fill": "neighbour"},
            "mask": lambda: {"mask": f"{self.folder}/mask:..<{self.dice.uniform(41, 49)}"},
        }


def flags(job: Job, table: str) -> list[str]:
    return [table if name == "patches" else f"--{name.replace('_', '-')}={value}" for name, value in job.items()]


def run_on(raster: Path) -> Way:
    table = f"--patches={raster.parent}/table.csv"
    return lambda job: patchcensus("run", raster, *flags(job, table), "--overwrite", "--format=json")


def in_python(raster: Path) -> Way:
    sys.path.append(str(Path(__file__).resolve().parents[1] / "python"))
    library = __import__("patchcensus")
    return lambda job: library.run(raster, progress=False, **job).document


def on_cluster(cluster: LocalCluster, folder: Path) -> Way:
    for name in "map", "mask":
        patchcensus("import", folder / name, "--name", name, "--overwrite", env=cluster.env)
    for _ in range(60):  # Until the workers have built the map's indexes.
        if json.loads(patchcensus("maps", "--format=json", env=cluster.env))["maps"][0]["warm"] == 1:
            break
        time.sleep(1)

    def ask(job: Job) -> Any:
        verb = ["query"] if job.keys() <= {"edits", "max_classes"} else ["submit", "--wait"]
        job = job | ({"mask": Path(job["mask"]).name} if "mask" in job else {})
        return patchcensus(*verb, "map", *flags(job, "--keep-patches"), "--format=json", env=cluster.env)

    return ask


def measure(name: str, question: Callable[[], Job], way: Way, plain: Way, repeats: int) -> None:
    waits, work = [], []
    for repeat in range(repeats):
        job = question()
        started = time.perf_counter()
        answer = way(job)
        waits.append(time.perf_counter() - started)
        result = json.loads(answer) if isinstance(answer, str) else answer
        work.append(result["run"]["core_seconds"])
        if repeat == 0 and result | {"run": 0} != json.loads(plain(job)) | {"run": 0}:
            sys.exit(f"WRONG ANSWER for {name}: {job}")
    print(f"{name}: {' '.join(f'{each:.2f}' for each in waits)} s, {min(work):.1f} core-s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--side", type=int, default=50_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=0, help="also on a local cluster, whose workers divide the cores")
    parser.add_argument("--python", action="store_true", help="also through the Python package")
    parser.add_argument("--only", default="")
    options = parser.parse_args()
    folder = options.dir.resolve()
    if not (folder / "mask").exists():
        folder.mkdir(parents=True, exist_ok=True)
        for seed, name in enumerate(["map", "mask"], 1):
            size = f"{options.side}x{options.side}"
            patchcensus("synth", folder / f"{name}.tif", "--size", size, "--preset=typical", "--seed", seed)
            patchcensus("import", folder / f"{name}.tif", "--to", folder / name)
    questions = Planner(folder, options.side).questions()

    def measure_all(title: str, way: Way) -> None:
        for name in options.only.split(",") if options.only else questions:
            measure(f"{title} {name}", questions[name], way, run_on(folder / "map.tif"), options.repeats)

    measure_all("run", run_on(folder / "map"))
    if options.python:
        warnings.simplefilter("ignore")  # Some shapes lie partly off the map.
        measure_all("python", in_python(folder / "map"))
    if options.workers:
        cores = max(1, len(os.sched_getaffinity(0)) // options.workers)
        with LocalCluster(folder / "cluster", options.workers, "--set", f"worker_cores={cores}") as cluster:
            measure_all("cluster", on_cluster(cluster, folder))


if __name__ == "__main__":
    main()
