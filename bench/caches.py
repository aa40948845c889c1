#!/usr/bin/python3
"""Measures the workers' caches on a bucket that takes 60 ms a call. PATCHCENSUS names the program.

farms    Farms in all years: the first wait on empty caches, and the workers' time for one on warm caches.
import   What the first job after an import reads from the store, and the workers' time until all is indexed.
small    The cost of a steady load, if the caches hold only a part of the maps. Here a call takes 2 ms.
growth   The packs that are fetched when the workers grow fourfold.
from     The cost of `import --from` with one small edit, until the new map is indexed.
"""

import argparse
import json
import os
import random
import shutil
import signal
import statistics
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from far_bucket import FarBucket
from harness import PROGRAM, Client, LocalCluster, patchcensus
from observatory_cluster import run

SIDE = 8192


class Trial:
    def __init__(self, cluster: LocalCluster, years: int) -> None:
        self.cluster = cluster
        self.client = Client(cluster.servers, cluster.token, timeout=120)
        self.names = [f"land_{year}" for year in range(years)]
        self.workers = [f"worker-{number}" for number in range(cluster.workers)]
        self.dice = random.Random(1)

    def import_maps(self, names: Sequence[str], side: int = SIDE) -> None:
        for first in range(0, len(names), 8):
            sources = [{"name": name, "synth": {"preset": "typical", "size": [side, side], "seed": seed}}
                       for seed, name in enumerate(names[first:first + 8], first)]
            for job in [self.client.post("/v1/maps", source) for source in sources]:
                self.client.wait(job)

    def worker_seconds(self) -> float:
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.cluster.pids("worker"))

    def cached(self, pattern: str) -> list[Path]:
        return list(self.cluster.folder.glob(f"nodes/*/cache/{pattern}"))

    def settle(self) -> None:
        before = -1
        while before != (before := len(self.cached("*"))):
            time.sleep(8)

    def kill_and_empty(self, workers: Sequence[str]) -> None:
        for node in self.cluster.description()["nodes"]:
            if node["name"] in workers:
                os.kill(node["pids"][0], signal.SIGKILL)
        time.sleep(6)  # Until they are known to be gone.
        for name in workers:
            shutil.rmtree(self.cluster.folder / "nodes" / name / "cache", ignore_errors=True)

    def start(self, workers: Sequence[str]) -> None:
        patchcensus("cluster", "start", "--dir", self.cluster.folder, *workers)

    def farm(self) -> tuple[float, list[int], str]:
        window = [self.dice.randrange(SIDE - 30), self.dice.randrange(SIDE - 30), 30, 30]
        began = time.monotonic()
        answer = self.client.call("POST", "/v1/query", {"raster": self.names, "window": window})
        return time.monotonic() - began, window, answer["layers"][-1]["digest"]


def farms(trial: Trial) -> None:
    trial.import_maps(trial.names)
    trial.settle()
    warm = [each["warm"] for each in trial.client.call("GET", "/v1/maps")["maps"]]
    print(f"{warm.count(1)} of {len(warm)} maps are indexed.")
    asked = []
    for _ in range(3):
        trial.kill_and_empty(trial.workers)
        trial.start(trial.workers)
        asked.append(trial.farm())
    print("On empty caches, the first with a cold control node too, s:", *(f"{each[0]:.2f}" for each in asked))
    asked += [trial.farm() for _ in range(50)]
    trial.settle()
    before = trial.worker_seconds()
    asked += [trial.farm() for _ in range(300)]
    print(f"Warm, the workers take {(trial.worker_seconds() - before) / 0.3:.1f} ms for a farm.")
    last = trial.cluster.folder.parent / "last.tif"
    patchcensus("synth", last, "--preset", "typical", "--size", f"{SIDE}x{SIDE}", "--seed", len(trial.names) - 1)
    for _, window, digest in asked[:3] + asked[-10:]:
        assert json.loads(patchcensus("verify", last, "--window", ",".join(map(str, window)), "--format", "json"))["digest"] == digest


def first_job(trial: Trial) -> None:
    trial.import_maps(["land"], 4 * SIDE)
    before = trial.worker_seconds()
    wait, first = trial.client.timed("land", {})[:2]
    stored = trial.client.call("GET", "/v1/maps/land")["bytes"]
    print(f"The first job took {wait:.2f} s, and read {first['run']['store_bytes_read'] / stored:.0%} of the map from the store.")
    trial.settle()
    print(f"It and {len(trial.cached('*.index?'))} indexes took {trial.worker_seconds() - before:.1f} core-seconds.")
    assert trial.client.timed("land", {})[1]["digest"] == first["digest"]


def small(trial: Trial) -> None:
    trial.import_maps(trial.names)
    trial.settle()
    digests: dict[str, str] = {}
    weights = [1 / rank for rank in range(1, len(trial.names) + 1)]
    for half in "first", "second":
        before, runs = trial.worker_seconds(), []
        for name in trial.dice.choices(trial.names, weights, k=150):
            result = trial.client.timed(name, {})[1]
            assert digests.setdefault(name, result["digest"]) == result["digest"]
            runs.append(result["run"])
        print(f"In the {half} 150 jobs, the workers took {trial.worker_seconds() - before:.0f} core-seconds, of which the jobs",
              f"{sum(each['core_seconds'] for each in runs):.0f}. A job fetched",
              f"{statistics.mean(each['store_bytes_read'] for each in runs) / 1e6:.2f} MB.")


def growth(trial: Trial) -> None:
    newcomers = trial.workers[len(trial.workers) // 4:]
    trial.kill_and_empty(newcomers)
    trial.import_maps(["land"], 3 * SIDE)
    trial.settle()
    expected, old = trial.client.timed("land", {})[1]["digest"], set(trial.cached("*.cells*"))
    trial.start(newcomers)
    trial.settle()
    fetched = sum(path.stat().st_size for path in set(trial.cached("*.cells*")) - old)
    print(f"They fetched {fetched / trial.client.call('GET', '/v1/maps/land')['bytes']:.1f} times the map.")
    assert trial.client.timed("land", {})[1]["digest"] == expected


def corrected(trial: Trial) -> None:
    folder, env = trial.cluster.folder.parent, trial.cluster.env
    trial.client.wait(trial.client.post("/v1/maps", {"name": "land", "synth": {"preset": "country", "size": [6 * SIDE] * 2}}))
    trial.settle()
    square = {"type": "Polygon", "coordinates": [[[-52.5, -13.5], [-52.49, -13.5], [-52.49, -13.49], [-52.5, -13.49], [-52.5, -13.5]]]}
    (edit := folder / "edit.geojson").write_text(json.dumps({"type": "Feature", "properties": {"class": 10}, "geometry": square}))
    before, began = trial.worker_seconds(), time.monotonic()
    run(PROGRAM, "import", "--edits", edit, "--from", "land", "--name", "new", env=env)
    print(f"The import took {time.monotonic() - began:.1f} s.")
    trial.settle()
    print(f"With the indexes, the workers took {trial.worker_seconds() - before:.1f} core-seconds.")
    answers = (run(PROGRAM, "query", *words, "--format", "json", env=env) for words in (["new"], ["land", "--edits", str(edit)]))
    assert len({json.loads(answer)["digest"] for answer in answers}) == 1


# With the workers, the cores of each, and the bytes of its cache.
SCENARIOS: dict[str, tuple[Callable[[Trial], None], int, int, int]] = {
    "farms": (farms, 1, 4, 1 << 32), "import": (first_job, 8, 1, 1 << 32),
    "small": (small, 2, 2, 80 << 20), "growth": (growth, 16, 1, 1 << 32), "from": (corrected, 1, 4, 1 << 32),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--years", type=int, default=40)
    options = parser.parse_args()
    scenario, workers, cores, cache_bytes = SCENARIOS[options.scenario]
    bucket = FarBucket(0.002 if options.scenario == "small" else 0.06)
    settings = ["--set", f"worker_cores={cores}", "--set", f"cache_bytes={cache_bytes}", "--control-nodes", 1]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/cluster", workers, *bucket.options, *settings) as cluster:
        scenario(Trial(cluster, options.years))


if __name__ == "__main__":
    main()
