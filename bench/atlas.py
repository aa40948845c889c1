#!/usr/bin/python3
"""A world atlas: any place in every year, from a distant bucket and small caches. See docs/explanation/atlas.md.

  mix      the whole mix of questions at --rate, in an open loop
  alone    questions on untouched ground, one at a time
  peak     the highest rate at which places of up to 10 km have a p99 under 1 s
  maps     the whole map and a stored country, in nine years, under new legends
  prepare  only imports and indexes the maps

The modes run in turn, each on a cluster that has just started with empty caches. The headline figure is on the
last line. A wrong answer ends the run with an error.
"""

import argparse
import contextlib
import json
import math
import os
import random
import resource
import signal
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import atlas_report as report
from atlas_check import check, choose_sample
from atlas_cluster import WORKERS, Atlas, Meter, ceph
from atlas_mix import ACCOUNTS, COUNTRY, KINDS, UP_TO_10_KM, WIDE, Planner, Question
from atlas_world import World
from crowd import Crowd, Outcome, Request
from far_bucket import FarBucket
from harness import PROGRAM, percentile
from observatory_check import differences
from observatory_cluster import CORES
from observatory_mix import arrivals
from time_shares import TimeShares


class Size(NamedTuple):
    side: int
    rate: float
    seconds: float
    warm_up: float
    alone: int  # So many questions go one at a time.
    check: int


SIZES = {
    "tiny": Size(side=4500, rate=10, seconds=2, warm_up=0.5, alone=4, check=2),  # Only to try the script.
    "small": Size(side=40_960, rate=15, seconds=25, warm_up=3, alone=100, check=10),  # For four cores.
    "full": Size(side=147_456, rate=100, seconds=40, warm_up=5, alone=300, check=50),  # For 32.
}
PATIENCE_SECONDS, PATIENCE_FOR_MAPS_SECONDS = 10, 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("modes", nargs="+", choices=["mix", "alone", "peak", "maps", "prepare"])
    add("--program", type=Path, default=PROGRAM, help="the one to measure")
    add("--size", choices=SIZES, default="small", help="small suits four cores and full suits 32; it sets the next six")
    add("--side", type=int, help="of the maps, in cells")
    add("--rate", type=float, help="questions a second; peak begins its search there")
    add("--seconds", type=float)
    add("--warm-up", type=float, help="seconds of load before those")
    add("--alone", type=int, help="so many questions go one at a time")
    add("--check", type=int, help="answers of each kind up to 10 km, and a tenth as many of the others")
    add("--dir", type=Path, help="keeps the maps and the store for further runs; give each release its own")
    add("--land", type=Path, help="a real map of about 20 M cells to mirror, in place of synthetic land")
    add("--job", type=json.loads, default={}, metavar="JSON", help='further options for each question, such as {"metrics": ["mesh_cbc"]}')
    add("--seed", type=int, default=random.randrange(10**6), help="of the questions; by default a new one")
    add("--worker-cores", type=int, default=max(1, 3 * CORES // 4 // WORKERS), help="of each of the four workers")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of the cluster, which --dir keeps")
    add("--ceph", action="store_true", help="a new Ceph in place of the stand-in; it adds no delays and counts no reads")
    add("--explain", type=int, default=0, metavar="N", help="also print the timelines of the N slowest places of up to 10 km")
    add("--profile", action="store_true", help="also say where the workers' time goes in the mix; this needs perf and root")
    arguments = parser.parse_args()
    for name, usual in SIZES[arguments.size]._asdict().items():
        if getattr(arguments, name) is None:
            setattr(arguments, name, usual)
    if arguments.side < 4096 or min(arguments.rate, arguments.seconds, arguments.alone) <= 0:
        parser.error("--side is at least 4096, and --rate, --seconds and --alone are above 0.")
    return arguments


class Askers(NamedTuple):
    atlas: Atlas
    crowd: Crowd
    tokens: dict[str, str]
    explains: bool

    def requests(self, questions: Sequence[Question], sample: set[int], patience: float = PATIENCE_SECONDS) -> list[Request]:
        bodies = [json.dumps(question.request(self.atlas.world) | ({"explain": True} if self.explains else {})).encode() for question in questions]
        return [
            Request(number, question.due, self.tokens[question.account], question.visitor, body, number in sample, patience)
            for number, (question, body) in enumerate(zip(questions, bodies, strict=True))
        ]

    def ask_alone(self, request: Request) -> tuple[Outcome, Meter]:
        meter = Meter(self.atlas)
        self.crowd.send([request._replace(due=time.monotonic())])
        return self.crowd.collect()[request.number], meter.stop()


class Bench:
    def __init__(self, arguments: argparse.Namespace, atlas: Atlas) -> None:
        self.arguments, self.atlas, self.dice = arguments, atlas, random.Random(arguments.seed)
        self.planner = Planner(atlas.world, self.dice, arguments.job)

    @contextlib.contextmanager
    def _from_empty_caches(self) -> Iterator[Askers]:
        """The accounts are admins, because the answers to other users do not say what was read."""
        with self.atlas.with_empty_caches() as cluster, cluster.tokens_for(ACCOUNTS, "admin") as tokens, Crowd(cluster.servers, 1 + CORES // 16) as crowd:
            yield Askers(self.atlas, crowd, tokens, self.arguments.explain > 0)

    def _check(self, asked: report.Asked) -> None:
        slowest = sorted(report.up_to_10_km(asked), key=lambda each: -each[1].wait)[: self.arguments.explain]
        for question, outcome in slowest:
            print(f"{question.kind} at {question.due:.1f} s, {len(question.years)} years: {outcome.wait:.3f} s, status {outcome.status}")
            for step in json.JSONDecoder().raw_decode("{" + outcome.explanation.decode())[0]["timeline"] if outcome.explanation else []:
                print(f"  {step.pop('start'):.3f} +{step.pop('seconds'):.3f}", *step.values())
        print(check(self.atlas.program, self.atlas.world, asked, self.dice))

    def _send_mix(self, rate: float, seconds: float, checked: int) -> tuple[report.Asked, Meter]:
        questions = self.planner.the_mix(arrivals(rate, -self.arguments.warm_up, seconds, self.dice))
        with self._from_empty_caches() as askers:
            requests = askers.requests(questions, choose_sample(questions, checked, self.dice))
            zero = time.monotonic() + 0.2 + len(requests) / 20_000 + self.arguments.warm_up
            askers.crowd.send([request._replace(due=zero + request.due) for request in requests])
            shares = TimeShares(self.atlas.pids["worker"], WORKERS * self.atlas.worker_cores)
            time.sleep(max(0, zero - time.monotonic()))
            meter = Meter(self.atlas)
            with shares if self.arguments.profile else contextlib.nullcontext():
                time.sleep(max(0, zero + seconds - time.monotonic()))
                meter.stop()
            outcomes = askers.crowd.collect()
        if self.arguments.profile:
            print(f"Workers: {shares.shares()}. Each used {', '.join(f'{each:.0f}' for each in shares.used())} core-s.")
        if not (asked := [(question, outcomes[number]) for number, question in enumerate(questions) if question.due >= 0]):
            sys.exit("No question fell within --seconds; raise that or --rate.")
        return asked, meter

    def mix(self) -> None:
        asked, meter = self._send_mix(self.arguments.rate, self.arguments.seconds, self.arguments.check)
        print(*report.table(asked), sep="\n")
        print(f"{'all, measured outside':49}{report.measured_cost(meter, len(asked))}")
        cores = ", ".join(f"{role} {seconds / meter.seconds:.1f}" for role, seconds in meter.core_seconds.items())
        print(
            f"{fmean(question.is_untouched for question, _ in asked):.0%} on untouched ground. Busy cores: {cores}."
            f" Open reads: {sum(call.end - call.start for call in meter.calls) / meter.seconds:.0f}."
            f" The senders were {percentile([outcome.lateness for _, outcome in asked], 0.99):.3f} s late at p99."
        )
        self._check(asked)
        print(report.headline(f"Up to 10 km at {self.arguments.rate:g} a second", report.up_to_10_km(asked)))

    def alone(self) -> None:
        kinds = self.dice.choices(UP_TO_10_KM, [KINDS[kind] for kind in UP_TO_10_KM], k=self.arguments.alone)
        self.planner.place(questions := [*map(self.planner.question, kinds + [WIDE] * (self.arguments.alone // 50))], untouched_share=1)
        with self._from_empty_caches() as askers:
            done = list(map(askers.ask_alone, askers.requests(questions, choose_sample(questions, self.arguments.check, self.dice))))
        asked = [(question, outcome) for question, (outcome, _) in zip(questions, done, strict=True)]
        for outcome, meter in done:
            outcome.costs = report.measured_cost(meter)._asdict()
        print(*report.table(asked), sep="\n")
        small = sorted(done[: len(kinds)], key=lambda each: each[0].wait)
        for name, part in ("The quicker half", small[: math.ceil(len(small) / 2)]), ("The slowest 5%", small[-math.ceil(len(small) / 20) :]):
            meters = [meter for _, meter in part]
            on_bucket = fmean(report.seconds_with_open_calls(each.calls, each.start, each.start + each.seconds) for each in meters)
            print(
                f"{name}: {fmean(outcome.wait for outcome, _ in part):.3f} s, of which {on_bucket:.3f} with a read open, in"
                f" {fmean(report.round_trips(each.calls) for each in meters):.1f} round trips;"
                f" {fmean(map(report.has_waited_for_slow_call, meters)):.0%} waited for a slow read."
            )
        self._check(asked)
        reads = fmean(outcome.costs["store_reads"] for outcome, _ in small)
        print(report.headline(f"Up to 10 km, alone, in {reads:.1f} reads", report.up_to_10_km(asked)))

    def peak(self) -> None:
        """Doubles or halves the rate until the verdict changes, and then halves the gap twice."""
        met, missed, rate = 0.0, math.inf, self.arguments.rate
        while missed > 1.2 * met and self.arguments.rate / 16 < rate < self.arguments.rate * 64:
            seconds = self.arguments.seconds * min(1, 2 * self.arguments.rate / rate) / 2  # So that the ground lasts.
            asked, _ = self._send_mix(rate, seconds, self.arguments.check // 5)
            print(report.headline(f"{rate:.0f} a second, {fmean(each.is_untouched for each, _ in asked):.0%} untouched", report.up_to_10_km(asked)))
            self._check(asked)
            met, missed = (rate, missed) if report.wait_at(report.up_to_10_km(asked), 0.99) < 1 else (met, rate)
            rate = 2 * met if missed == math.inf else missed / 2 if not met else math.sqrt(met * missed)
        print(f"The highest rate with a p99 under 1 s: {met:.0f} a second")

    def maps(self) -> None:
        """Each kind is asked from empty caches, then under another legend, and then the same with every table passed over."""
        print(report.HEAD)
        firsts = []
        for kind in COUNTRY, "whole map":
            cold, warm = (self.planner.under_new_legend(kind) for _ in range(2))
            questions = [cold, warm, replace(warm, options=warm.options | {"no_reuse": True})]
            with self._from_empty_caches() as askers:
                done = list(map(askers.ask_alone, askers.requests(questions, {0, 1, 2}, PATIENCE_FOR_MAPS_SECONDS)))
            for name, question, (outcome, meter) in zip(("cold", "again", "computed"), questions, done, strict=True):
                outcome.costs = report.measured_cost(meter)._asdict()
                print(report.row(f"{kind}, {name}", [(question, outcome)]), *report.failures([(question, outcome)]))
            firsts.append((cold, done[0][0]))
            if all(outcome.is_answered() for outcome, _ in done[1:]):
                if wrong := list(differences(*(json.loads(outcome.text)["layers"] for outcome, _ in done[1:]))):
                    sys.exit("\n".join([f"WRONG ANSWER: {warm.options} differs with no_reuse", *wrong[:10]]))
        print("Tables may have answered all but the computed rows." if self.atlas.has_indexes else "Every row is computed.")
        self._check(firsts if self.arguments.check else [])
        print(f"The whole map in nine years, from empty caches: {report.seconds(report.wait_at(firsts[-1:], 1), ' s')}")

    def prepare(self) -> None:
        """Every run begins with that."""


def main() -> None:
    arguments = parse_arguments()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder, program = (arguments.dir or scratch).resolve(), Path(arguments.program).resolve()
        world = World(folder / "world", arguments.side)
        print(f"{world.draw(program, arguments.land)}; seed {arguments.seed}", flush=True)
        store = stack.enter_context(ceph(scratch / "ceph")) if arguments.ceph else FarBucket(0, folder / "bucket", processes=1 + CORES // 10)
        atlas = Atlas(program, world, (scratch if arguments.ceph else folder) / "cluster", store, arguments.worker_cores, arguments.set)
        print(atlas.prepare(), atlas.describe_workers(), sep="\n", flush=True)
        for mode in arguments.modes:
            getattr(Bench(arguments, atlas), mode)()
            sys.stdout.flush()


if __name__ == "__main__":
    main()
