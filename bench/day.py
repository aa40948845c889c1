#!/usr/bin/python3
"""An analyst's day: how long each kind of job takes on a cluster, beside its target.

    bench/day.py --workers 16 --size 60000x50000     every step, on a cluster that it starts here
    bench/day.py import warm day check --log FILE    on that of PATCHCENSUS_SERVER and _TOKEN

Jobs come a few seconds apart, each from a new client, in random order of kind and map. Each has a
new reclass and new polygons. Its wait runs from submitting to holding the result's last byte.
As with `patchcensus submit`, polygons are sent as WKB, and a long result comes compressed. The wait
includes decompressing it, but not making the request or parsing the result.

Steps:
  import  Synthesize each map, and take its first answer. Then, for the last one, a minute of jobs.
  warm    Run one untimed job on each map, and give the caches --settle seconds.
  day     Run each kind of job --rounds times.
  burst   Submit --burst habitat jobs at once, with one small window after another meanwhile.
  steady  A minute of jobs of all --kinds that come at random, --rate a second, whoever else waits.
  cold    A minute of jobs after every cache was lost. On your own cluster, empty them just before.
  check   Run each job in the log again, in other tiles and without the index, and compare.
  report  Print the tables for the whole log.

To compare two versions, give them turns with the same --seed and a log each. Any cluster with the
same maps can check a log. The environment variable PATCHCENSUS names the program for --workers.
"""

import argparse
import contextlib
import hashlib
import itertools
import json
import multiprocessing
import operator
import os
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import harness
from day_jobs import KINDS, as_clients_send, make_job
from day_report import print_report

STEPS = ("import", "warm", "day", "burst", "steady", "cold", "check", "report")


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("steps", nargs="*", metavar="STEP", help="all by default")
    add("--workers", type=int, help="start a cluster of this many on this machine")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="for that cluster")
    add("--size", default="400000x300000", help="COLSxROWS of each map")
    add("--preset", default="continent")
    add("--maps", type=int, default=2)
    add("--seed", type=int, default=random.randrange(10**9), help="of the jobs")
    add("--kinds", type=lambda text: text.split(","), default=KINDS, help=",".join(KINDS))
    add("--rounds", type=int, default=5)
    add("--gap", type=float, default=3, help="seconds between jobs")
    add("--minute", type=float, default=60, help="seconds of jobs, in import, steady and cold")
    add("--settle", type=float, default=30)
    add("--burst", type=int, default=250)
    add("--users", type=int, default=1, help="who share the jobs of a burst, or the steady ones")
    add("--rate", type=float, default=1, help="jobs a second, in the step steady")
    add("--cores", type=int, help="of all workers together, for the targets; by default one each")
    add("--give-up", type=float, default=120, help="cancel a timed job after this many seconds")
    add("--log", type=Path, help="gets a line of JSON for each job")
    args = parser.parse_args()
    if unknown := {*args.steps} - {*STEPS} or {*args.kinds} - {*KINDS}:
        parser.error(f"unknown: {', '.join(unknown)}")
    args.size = [int(side) for side in args.size.split("x")]
    return args


def new_client(token=None):
    servers = os.environ["PATCHCENSUS_SERVER"].split(",")
    first = random.randrange(len(servers))
    return harness.Client(servers, token or os.environ["PATCHCENSUS_TOKEN"], first, timeout=60)


def request_of(order, **more):
    job = as_clients_send(make_job(order["kind"], order["seed"], order["size"]))
    return json.dumps({"raster": order["map"], **job, **more}, separators=(",", ":")).encode()


def take(order, request, give_up=None, token=None):
    """Runs a job from a new client, and returns its record. Parsing the result is not timed."""
    client, started = new_client(token), time.perf_counter()
    record = {**order, "at": time.time(), "request_bytes": len(request)}
    job_id = client.post("/v1/jobs", request)
    record |= {"id": job_id, "acknowledged": time.perf_counter() - started}
    if not client.wait(job_id, give_up):
        return {**record, "wait": time.perf_counter() - started}
    record["ended"] = time.perf_counter() - started
    text = client.fetch("GET", f"/v1/jobs/{job_id}/result")
    record |= {"wait": time.perf_counter() - started, "result_bytes": len(text)}
    result = json.loads(text)
    run = result.pop("run")
    for part in (result, *result.get("regions", ())):
        part.pop("warnings", None)  # They differ between versions.
    answer = hashlib.sha256(json.dumps(result, sort_keys=True).encode()).hexdigest()
    return {**record, "run": run, "answer": answer, "digest": result.get("digest")}


def answer_from_cells(record):
    return take(record, request_of(record, tile=1000))["answer"]


def take_on_time(jobs, give_up):
    """Each job is its time to be sent, its order and a token. Each gets a thread."""

    def take_one(due, order, request, token):
        time.sleep(max(0, due - time.time()))
        return take(order, request, give_up, token)

    with ThreadPoolExecutor(len(jobs)) as pool:
        futures = []
        for due, order, token in jobs:
            time.sleep(max(0, due - 2 - time.time()))
            futures.append(pool.submit(take_one, due, order, request_of(order), token))
        return [future.result() for future in futures]


def small_windows(order, start, stop, give_up):
    """Runs in a process of its own, so that the burst's threads do not delay it."""
    records = []
    time.sleep(max(0, start - time.time()))
    while not (records and stop.is_set()):
        order = {**order, "seed": order["seed"] + 1}
        records.append(take(order, request_of(order), give_up))
        time.sleep(0.02)
    return records


class Day:
    def __init__(self, args, cluster):
        self.args, self.cluster = args, cluster
        self.maps = ["{}-{}x{}-{}".format(args.preset, *args.size, i + 1) for i in range(args.maps)]

    def do(self, step):
        if step in ("check", "report"):
            return getattr(self, step)()
        if step == "cold" and self.cluster:
            self.lose_caches()
        self.dice = random.Random(f"{self.args.seed} {step}")
        workers = new_client().call("GET", "/readyz")["workers"]
        self.common = {"step": step, "step_began": time.time(), "workers": workers}
        self.common |= {"cores": self.args.cores or workers, "users": self.args.users}
        return getattr(self, "import_maps" if step == "import" else step)()

    def order(self, kind, name):
        seed = self.dice.getrandbits(48)
        return {**self.common, "kind": kind, "map": name, "seed": seed, "size": self.args.size}

    def rounds(self, maps):
        while True:
            for kind in self.dice.sample(self.args.kinds, len(self.args.kinds)):
                yield self.order(kind, self.dice.choice(maps))

    def write(self, *records):
        with self.args.log.open("a") as log:
            log.writelines(json.dumps(record) + "\n" for record in records)

    def records(self):
        return [json.loads(line) for line in self.args.log.read_text().splitlines()]

    def one_by_one(self, orders, until=float("inf"), requests=()):
        """Unless it is among `requests`, the next one is prepared in the gap."""
        next_at, requests = 0, iter(requests)
        for order in orders:
            request = next(requests, None) or request_of(order)
            if max(next_at, time.time()) > until:
                break
            time.sleep(max(0, next_at - time.time()))
            self.write(record := take(order, request, self.args.give_up))
            print(f"{order['step']}: {order['kind']} {record['wait']:.2f} s", file=sys.stderr)
            next_at = record["at"] + record["wait"] + self.args.gap

    def import_maps(self):
        for seed, name in enumerate(self.maps, 1):
            client, started = new_client(), time.time()
            synth = {"size": self.args.size, "preset": self.args.preset, "seed": seed}
            client.wait(client.post("/v1/maps", {"name": name, "synth": synth, "overwrite": True}))
            order = {**self.order("habitat", name), "import_seconds": time.time() - started}
            record = take(order, request_of(order), self.args.give_up)
            record["first_answer_seconds"] = record["at"] + record["wait"] - started
            self.write({**record, "map_bytes": client.call("GET", f"/v1/maps/{name}")["bytes"]})
        self.one_by_one(self.rounds(self.maps[-1:]), time.time() + self.args.minute)

    def warm(self):
        for name in self.maps:
            order = self.order("habitat", name)
            take(order, request_of(order))
        time.sleep(self.args.settle)

    def day(self):
        count = self.args.rounds * len(self.args.kinds)
        orders = list(itertools.islice(self.rounds(self.maps), count))
        with ProcessPoolExecutor() as pool:  # Drawing the districts takes ten seconds.
            requests = list(pool.map(request_of, orders))
        self.one_by_one(orders, requests=requests)

    def cold(self):
        self.one_by_one(self.rounds(self.maps), time.time() + self.args.minute)

    def lose_caches(self):
        self.cluster.__exit__()
        for cache in [*self.cluster.folder.glob("nodes/worker-*"), self.cluster.folder / "cache"]:
            shutil.rmtree(cache, ignore_errors=True)
        os.environ.update(self.cluster.__enter__().env)

    def burst(self):
        self.all_on_time([(0, self.order("habitat", self.maps[0])) for _ in range(self.args.burst)])

    def steady(self):
        gaps = (self.dice.expovariate(self.args.rate) for _ in itertools.count())
        times = itertools.takewhile(lambda at: at < self.args.minute, itertools.accumulate(gaps))
        self.all_on_time(list(zip(times, self.rounds(self.maps))))

    def all_on_time(self, jobs):
        """Each job is its seconds from the start, and its order. One process could not keep up."""
        admin, give_up, processes = new_client(), self.args.give_up, min(6, len(jobs))
        users = (f"user-{number}" for number in range(self.args.users))
        tokens = [admin.call("POST", "/v1/tokens", {"user": user})["token"] for user in users]
        with multiprocessing.Manager() as manager, ProcessPoolExecutor(processes + 1) as pool:
            start, stop = time.time() + 2, manager.Event()
            window = self.order("small window", self.maps[0])
            windows = pool.submit(small_windows, window, start, stop, give_up)
            jobs = [(start + at, order, token) for (at, order), token in zip(jobs, itertools.cycle(tokens))]
            shares = [jobs[first::processes] for first in range(processes)]
            try:
                for records in pool.map(take_on_time, shares, itertools.repeat(give_up)):
                    self.write(*records)
            finally:
                stop.set()
            self.write(*windows.result())

    def check(self):
        """Every count and metric must be the same to the bit. Equal jobs are run only once."""
        records = [record for record in self.records() if "answer" in record]
        key_of = operator.itemgetter("map", "kind", "seed")
        jobs = {key_of(record): record for record in records}
        with ProcessPoolExecutor(12) as pool:
            expected = dict(zip(jobs, pool.map(answer_from_cells, jobs.values())))
        if wrong := [job for job in records if job["answer"] != expected[key_of(job)]]:
            names = ", ".join(f"{job['id']} ({job['kind']})" for job in wrong)
            sys.exit(f"WRONG ANSWERS, {len(wrong)} of {len(records)}: {names}")
        print(f"All {len(records)} answers are right.")

    def report(self):
        print_report(self.records())


def main():
    args = parse_arguments()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        args.log, cluster = args.log or scratch / "log", None
        if args.workers:
            settings = [word for setting in args.set for word in ("--set", setting)]
            cluster = harness.LocalCluster(scratch / "cluster", args.workers, *settings)
            os.environ.update(stack.enter_context(cluster).env)
        day = Day(args, cluster)
        for step in args.steps or STEPS:
            day.do(step)


if __name__ == "__main__":
    main()
