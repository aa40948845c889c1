#!/usr/bin/env python3
"""A continent on the cluster in PATCHCENSUS_SERVER, with an admin's PATCHCENSUS_TOKEN. Each job has a new reclass.

  draw       writes 3,000 districts into --dir; only this step needs NumPy and GDAL's Python module
  copy       imports the map into --dir, for the check
  prepare    gives the cluster the map and the districts
  settle     waits for the workers' indexes
  one        --count censuses, one at a time
  burst      250 at once, from as many users
  districts  --count censuses by district, one at a time
  steady     --rate a second for --seconds, with the waits in steps of 5 s; bring faults about meanwhile
  check      compares --count answers of each of those steps with `run` on the copy
"""

import argparse
import json
import random
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from harness import CLASSES, PROGRAM, Client, fresh_job, local_result, spread
from observatory_cluster import Cluster, cluster_in_environment, run

ANALYSTS = 250


@dataclass(frozen=True)
class Answer:
    sent: float
    wait: float
    job: dict[str, Any]
    text: bytes


def digests_of(result: dict[str, Any]) -> list[str]:
    return [each["digest"] for each in result.get("regions", [result])]


def habitat_job(dice: random.Random) -> dict[str, Any]:
    habitat = dice.sample(CLASSES, dice.randint(2, 6))
    return {"connectivity": dice.choice([4, 8]), "reclass": {str(code): 1 if code in habitat else 2 for code in CLASSES}}


class Bench:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.folder, self.dice = arguments, arguments.dir, random.Random()
        self.size = [int(side) for side in arguments.size.split("x")]

    @property
    def cluster(self) -> Cluster:
        return cluster_in_environment() or sys.exit("Set PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN.")

    def draw(self) -> None:
        numpy, regions, gdal = __import__("numpy"), __import__("regions"), __import__("osgeo.gdal").gdal
        run(PROGRAM, "synth", self.folder / "like.tif", "--size", "9x9", "--overwrite")
        size = numpy.array(self.size)
        outlines = regions.districts(size, 3000, numpy.random.default_rng(1))
        regions.save(self.folder / "districts.fgb", outlines, size, gdal.Open(str(self.folder / "like.tif")))

    def copy(self) -> None:
        run(PROGRAM, "synth", "--to", self.folder / "copy", "--size", self.arguments.size)

    def prepare(self) -> None:
        began, client = time.monotonic(), self.cluster.client()
        job = client.post("/v1/maps", {"name": "continent", "synth": {"preset": "continent", "size": self.size}})
        run(PROGRAM, "regions", "add", "districts", self.folder / "districts.fgb", env=self.cluster.env())
        client.wait(job)
        print(f"Imported in {time.monotonic() - began:.0f} s")

    def settle(self) -> None:
        began = time.monotonic()
        print(f"{self.cluster.wait_for_indexes(['continent'], 300)[0]:.0%} indexed after {time.monotonic() - began:.0f} s")

    def _ask(self, token: str, number: int, due: float = 0, **more: str) -> Answer:
        client = Client(self.cluster.servers, token, number, timeout=120)
        job = (habitat_job if self.arguments.habitats else fresh_job)(self.dice) | more
        time.sleep(max(0, due - time.monotonic()))
        sent = due or time.monotonic()
        if self.arguments.queries:
            text = client.fetch("POST", "/v1/query", {"raster": "continent", **job})
        else:
            client.wait(name := client.submit("continent", job))
            text = client.fetch("GET", f"/v1/jobs/{name}/result")
        return Answer(sent, time.monotonic() - sent, job, text)

    def _at_times(self, times: list[float]) -> list[Answer]:
        with self.cluster.tokens_for([f"analyst{number}" for number in range(ANALYSTS)]) as tokens, ThreadPoolExecutor(500) as pool:
            start = time.monotonic() + 1
            return list(pool.map(lambda n: self._ask(tokens[f"analyst{n % ANALYSTS}"], n, start + times[n]), range(len(times))))

    def _report(self, step: str, answers: list[Answer]) -> None:
        step += ", habitats" * self.arguments.habitats + ", as queries" * self.arguments.queries
        results = [json.loads(answer.text) for answer in answers]
        with (self.folder / "answers.jsonl").open("a") as file:
            file.writelines(json.dumps([step, a.job, digests_of(r)]) + "\n" for a, r in zip(answers, results, strict=True))
        costs = (f"{fmean(each['run'].get(key, 0) for each in results):.1f} {key}" for key in ("core_seconds", "tasks", "retries"))
        print(f"{step}: {len(answers)} waits, {spread([answer.wait for answer in answers])}; each {', '.join(costs)}", flush=True)

    def one(self) -> None:
        self._report("one", [self._ask(self.cluster.token, number) for number in range(self.arguments.count)])

    def districts(self) -> None:
        self._report("districts", [self._ask(self.cluster.token, n, regions="districts") for n in range(self.arguments.count)])

    def burst(self) -> None:
        self._report("burst", self._at_times([0] * ANALYSTS))

    def steady(self) -> None:
        seconds = self.arguments.seconds
        answers = self._at_times(sorted(self.dice.uniform(0, seconds) for _ in range(round(seconds * self.arguments.rate))))
        for first in range(0, seconds, 5):
            if waits := [answer.wait for answer in answers if first <= answer.sent - answers[0].sent < first + 5]:
                print(f"{first:4} s: {spread(waits)}")
        self._report("steady", answers)

    def check(self) -> None:
        by_step = defaultdict(list)
        for step, job, digests in map(json.loads, (self.folder / "answers.jsonl").read_text().splitlines()):
            by_step[step].append((job, digests))
        for step, answers in by_step.items():
            sample = self.dice.sample(answers, min(len(answers), self.arguments.count))
            for job, digests in sample:
                regions = ["--regions", self.folder / "districts.fgb"] * ("regions" in job)
                if digests != digests_of(local_result("run", self.folder / "copy", job, *regions)):
                    sys.exit(f"WRONG ANSWER for {job}")
            print(f"{step}: {len(sample)} equal to run", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("steps", nargs="+", choices=["draw", "copy", "prepare", "settle", "one", "burst", "districts", "steady", "check"])
    add("--dir", type=Path, required=True)
    add("--size", default="400000x300000")
    add("--count", type=int, default=5)
    add("--rate", type=float, default=20)
    add("--seconds", type=int, default=30)
    add("--habitats", action="store_true", help="reclasses into two classes, in place of six or more")
    add("--queries", action="store_true", help="in place of jobs")
    arguments = parser.parse_args()
    arguments.dir.mkdir(parents=True, exist_ok=True)
    for step in arguments.steps:
        getattr(Bench(arguments), step)()


if __name__ == "__main__":
    main()
