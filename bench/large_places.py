#!/usr/bin/env python3
"""What one year of the observatory's costly questions takes: states, the country, mesh_cbc, an edit and a ranking.

    bench/large_places.py --dir /tmp/observatory [--side 155000] [--only "state;rank"]

They are asked one at a time, of the cluster in PATCHCENSUS_SERVER or else of a local one, as in bench/observatory.py.
Each row has the mean of the workers' processor time and of the tasks, and the median and the worst wait.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import PROGRAM
from observatory_cluster import Cluster, Programs, local_cluster
from observatory_load import map_name
from observatory_mix import OFFICIAL_RECLASS, Askers
from observatory_places import Country, Place

Job = dict[str, Any]


def questions(askers: Askers) -> dict[str, Callable[[], Job]]:
    country, dice = askers.country, askers.dice
    known, mesh = {"reclass": OFFICIAL_RECLASS}, {"metrics": ["default", "mesh_cbc"]}

    def farms(count: int) -> list[Place]:
        return [country.farm(number) for number in dice.sample(range(country.farm_count), count)]

    def within(places: list[Place]) -> Job:
        return {"regions": json.loads(country.geojson(places))}

    def edit() -> Job:
        shapes = within(farms(1))["regions"]
        shapes["features"][0]["properties"]["class"] = 10
        return {"edits": shapes}

    return {
        "country, new legend": askers.own_legend,
        "country, known legend": lambda: known | {"max_classes": dice.randrange(20, 10**6)},
        "state, new legend": lambda: askers.own_legend() | within([dice.choice(country.states)]),
        "state, known legend": lambda: known | within(country.states[:1]) | {"max_classes": dice.randrange(20, 10**6)},
        "state, mesh_cbc": lambda: known | mesh | within([dice.choice(country.states)]),
        "state, known legend, mesh_cbc": lambda: known | mesh | within(country.states[:1]) | {"max_classes": dice.randrange(20, 10**6)},
        "farm, mesh_cbc, new legend": lambda: askers.own_legend() | mesh | within(farms(1)),
        "town, mesh_cbc, new legend": lambda: askers.own_legend() | mesh | within([dice.choice(country.towns).place]),
        "edit": lambda: known | edit(),
        "rank": lambda: known | within(farms(2000)) | {"kind": "rank", "to_class": 10, "metrics": ["eca", "np", "mesh"]},
    }


def measure(name: str, make: Callable[[], Job], cluster: Cluster, raster: str, count: int) -> None:
    client, waits, runs = cluster.client(), [], []
    warm_up = 3 if "known" in name else 0
    for _ in range(warm_up + (1 if name == "rank" else count)):
        job = make() | {"raster": raster}
        began = time.monotonic()
        if name == "rank":
            submitted = client.post("/v1/jobs", job)
            client.wait(submitted)
            text = client.fetch("GET", f"/v1/jobs/{submitted}/result")
        else:
            text = client.fetch("POST", "/v1/query", job)
        waits.append(time.monotonic() - began)
        runs.append(json.loads(text)["run"])
    work, tasks = (statistics.mean(run[key] for run in runs[warm_up:]) for key in ("core_seconds", "tasks"))
    waits = waits[warm_up:]
    print(f"{name}: {1000 * work:.0f} core-ms, {tasks:.0f} tasks; {statistics.median(waits):.3f} s, {max(waits):.3f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, help="keeps the local cluster, with its map")
    parser.add_argument("--side", type=int, default=155_000)
    parser.add_argument("--year", type=int, default=2010)
    parser.add_argument("--count", type=int, default=10, help="of each question")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--only", default="", help="the rows whose names hold one of these texts, between semicolons")
    options = parser.parse_args()
    country = Country(options.side)
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        if servers := os.environ.get("PATCHCENSUS_SERVER"):
            cluster = Cluster(servers.split(","), os.environ["PATCHCENSUS_TOKEN"], None)
        else:
            cluster = stack.enter_context(local_cluster(options.program, options.dir or Path(scratch) / "cluster", 8, []))
        raster = map_name(country, options.year)
        cluster.add_maps(Programs(options.program, options.program), country, [options.year], Path(scratch))
        cluster.wait_for_indexes([raster], 600)
        askers = Askers(country, 1, random.Random(options.seed))
        for name, make in questions(askers).items():
            askers.dice.seed(f"{options.seed} {name}")
            if any(word in name for word in options.only.split(";")):
                measure(name, make, cluster, raster, options.count)


if __name__ == "__main__":
    main()
