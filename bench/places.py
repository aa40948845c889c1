#!/usr/bin/env python3
"""The processor time of one place in one map, by kind of place and legend.

It needs the running local cluster of `observatory.py prepare --dir FOLDER`. Each question asks for all years. Towns are taken
in turn, so on a cluster that has just started, each is new to the workers under its legend.
"""

import argparse
import json
import random
import statistics
import time
from pathlib import Path

from observatory_cluster import Cluster, cpu_ticks
from observatory_load import Target, map_name
from observatory_mix import OFFICIAL_RECLASS, Askers
from observatory_places import Country

COUNTS = {"farm": 200, "circle": 100, "sketch": 100, "town": 30}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--side", type=int, default=15500)
    parser.add_argument("--years", type=int, default=40)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--kinds", nargs="+", default=list(COUNTS))
    parser.add_argument("--legends", nargs="+", default=["official", "none", "new"])
    arguments = parser.parse_args()
    roster = json.loads((arguments.folder / "cluster.json").read_text())
    client = Cluster(roster["servers"], roster["token"], arguments.folder).client()
    country = Country(arguments.side)
    askers = Askers(country, arguments.years, random.Random(arguments.seed))
    target = Target(country, roster["servers"], {}, has_queries=True)
    opening = b'{"raster":' + json.dumps([map_name(country, year) for year in askers.years]).encode()
    print("| Place | Legend | Workers' us a map | Of those, in tasks | Control nodes' | Median wait, ms |\n|---|---|--:|--:|--:|--:|")
    for kind in arguments.kinds:
        for legend in arguments.legends:
            before, waits, in_tasks = cpu_ticks(arguments.folder), [], 0.0
            for number in range(COUNTS[kind]):
                question = askers.about(kind, country.towns[number % len(country.towns)])
                legends = {"official": {"reclass": OFFICIAL_RECLASS}, "none": {}, "new": askers.own_legend()}
                question.options = legends[legend]
                body, began = json.loads(opening + target.members(question)), time.monotonic()
                text = client.fetch("POST", "/v1/query", body)
                waits.append(time.monotonic() - began)
                in_tasks += 1e6 * json.loads(text)["run"]["core_seconds"] / COUNTS[kind] / arguments.years
            ticks = cpu_ticks(arguments.folder) - before
            worker, control = (1e4 * ticks[role] / len(waits) / arguments.years for role in ("worker", "control"))
            print(f"| {kind} | {legend} | {worker:,.0f} | {in_tasks:,.0f} | {control:,.0f} | {1000 * statistics.median(waits):.1f} |", flush=True)


if __name__ == "__main__":
    main()
