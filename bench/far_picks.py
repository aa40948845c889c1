#!/usr/bin/env python3
"""Picks of farms from sets that do not fit a control node's memory, beside windows, with a distant store."""

import argparse
import random
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import observatory_report as report
from far_bucket import FarBucket, bytes_of
from harness import PROGRAM
from observatory_check import Checker, choose_sample
from observatory_cluster import Programs, local_cluster, run
from observatory_load import Load, Target
from observatory_mix import Askers, Question, arrivals
from observatory_places import Country

WARM_UP_SECONDS = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--sets", type=int, default=60, help="copies of one, of 75,000 farms")
    parser.add_argument("--delay", type=float, default=0.15, help="seconds for each call to the store")
    parser.add_argument("--rate", type=float, default=140, help="questions a second, of which half are picks")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    bucket, country, programs = FarBucket(arguments.delay), Country(15_500), Programs(arguments.program, arguments.program)
    askers = Askers(country, 1, random.Random(), asks_for_mesh=False)

    def pick() -> Question:
        question = askers.farm_in_all_years()
        return replace(question, places=[replace(question.places[0], stored_in=f"farms{askers.dice.randrange(arguments.sets)}")])

    times = arrivals(arguments.rate, -WARM_UP_SECONDS, arguments.seconds, askers.dice)
    questions = [replace(askers.dice.choice([pick, askers.tiny_window])(), due=due, account="portal") for due in times]
    options = [*bucket.options, "--control-nodes", "1"]
    with tempfile.TemporaryDirectory() as folder, local_cluster(arguments.program, Path(folder, "cluster"), 1, options) as cluster:
        cluster.add_maps(programs, country, askers.years, Path(folder))
        (farms := Path(folder, "farms.geojson")).write_text(country.geojson(country.farms_in_set(0)))
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda number: run(arguments.program, "regions", "add", f"farms{number}", farms, env=cluster.env()), range(arguments.sets)))
        target = Target(country, cluster.servers, {"portal": cluster.token}, has_queries=True)
        mark = bucket.mark()
        outcomes = Load(target, questions, choose_sample(questions, 5, askers.dice), 1).run()
        print(f"The store sent {bytes_of(bucket.calls(mark)) / 1e6:.0f} MB, with the warm-up.")
        print(Checker(programs, askers, Path(folder), Path(folder, "imported")).check(questions, outcomes, 5))
    for kind in sorted({question.kind for question in questions}):
        asked = [pair for pair in zip(questions, outcomes, strict=True) if pair[0].due >= 0 and pair[0].kind == kind]
        waits = report.answered(asked)
        print(f"{kind}: {len(waits)} of {len(asked)} answered, p50 {report.seconds(waits, 0.5)} s, p99 {report.seconds(waits, 0.99)} s")


if __name__ == "__main__":
    main()
