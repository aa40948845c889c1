#!/usr/bin/python3
"""How much longer jobs wait while a node fails, and while it comes back.

A steady stream of jobs goes through the command line and the Python package, each from a new
client that tries the control nodes in a random order. Every answer is compared with `run`'s. The
cluster and its S3 store live in namespaces of their own, so this needs root, nftables and Ceph.

A job's extra wait is its wait less the median of the same kind of job with no fault. PATCHCENSUS
names another program to measure, and PYTHONPATH another version of the package.
"""

import argparse
import json
import random
import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path += [str(ROOT / "tests"), str(ROOT / "python")]

import harness
import patchcensus
from faults.rig.injector import PATIENCE_SECONDS
from faults.rig.machine import isolating_prefix
from recovery_faults import CONTROL_FAULTS, STORE_FAULTS, WORKER_FAULTS, Site

FAULTS = {"none": lambda site: lambda: None, **CONTROL_FAULTS, **STORE_FAULTS, **WORKER_FAULTS}
FIRST_JOBS = "first-jobs-after-partition"
KINDS = {"habitat": 4, "window": 4, "table": 1, "grid": 1}  # And how often each comes.


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one; it keeps the logs and each wait")
    parser.add_argument("--faults", nargs="+", choices=[*FAULTS, FIRST_JOBS],
                        default=[*FAULTS, FIRST_JOBS])
    parser.add_argument("--size", default="24576x16384")
    parser.add_argument("--rate", type=float, default=8, help="jobs a second")
    parser.add_argument("--busy", type=float, default=0.7, help="of capacity, for workers' faults")
    parser.add_argument("--seconds", type=float, default=8, help="of a fault, and of its repair")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def habitat_job(kind, size, dice):
    habitat = dice.sample(harness.CLASSES, dice.randint(1, 5))
    job = {"connectivity": dice.choice([4, 8]),
           "reclass": {str(code): 1 if code in habitat else 2 for code in harness.CLASSES}}
    if kind == "window":
        job["window"] = [dice.randrange(side - 2000) for side in size] + [2000, 2000]
    if kind == "grid":
        job["grid"] = 8192
    return job


def digests_of(document):
    return [each["digest"] for each in document.get("regions", [document])]


class Load:
    def __init__(self, site, raster, size):
        self.site, self.dice = site, random.Random(1)
        jobs = [(kind, habitat_job(kind, size, self.dice))
                for kind, count in KINDS.items() for _ in range(count)]
        self.questions = [
            (kind, job, digests_of(harness.local_result("run", raster, job, "--threads", 4)))
            for kind, job in jobs]

    def by_command(self, servers, job, keeps_table):
        environment = self.site.environment(servers)
        options = harness.options_of(job) + ["--keep-patches"] * keeps_table
        text = harness.patchcensus("submit", "map", "--wait", "--format", "json", *options,
                                   env=environment)
        return digests_of(json.loads(text))

    def by_python(self, servers, job, keeps_table):
        client = patchcensus.Client(servers, self.site.cluster.token)
        reclass = {int(code): group for code, group in job["reclass"].items()}
        options = {**job, "reclass": reclass, "patches": keeps_table}
        return digests_of(client.run("map", progress=False, **options).document)

    def take_one(self, question=None, servers=None):
        kind, job, expected = question or self.dice.choice(self.questions)
        ask = self.dice.choice([self.by_command, self.by_python])
        servers = servers or self.dice.sample(self.site.cluster.servers, 3)
        record = {"kind": kind, "client": ask.__name__, "first": servers[0], "at": time.time()}
        try:
            digests = ask(servers, job, kind == "table")
        except (SystemExit, patchcensus.Error) as error:
            record["error"] = str(error)
        else:
            if digests != expected:
                sys.exit(f"WRONG ANSWER for {job}: {digests} against {expected}")
        return {**record, "wait": time.time() - record["at"]}

    def capacity(self, seconds):
        """The jobs a second that many clients get done, when each sends one after another."""
        end = time.time() + seconds

        def count(_):
            return sum(1 for _ in iter(lambda: time.time() < end and self.take_one(), False))

        with ThreadPoolExecutor(24) as pool:
            return sum(pool.map(count, range(24))) / (time.time() - end + seconds)

    def start_steadily(self, pool, rate, seconds):
        """Jobs start on time, however many are still waiting."""
        started, futures = time.time(), []
        while len(futures) < rate * seconds:
            time.sleep(max(0, started + len(futures) / rate - time.time()))
            futures.append(pool.submit(self.take_one))
        return futures


def episode(load, fault, rate, seconds):
    """The jobs that met the fault, and those that started after its repair."""
    load.site.wait_for_health(PATIENCE_SECONDS)
    with ThreadPoolExecutor(2000) as pool:
        during = load.start_steadily(pool, rate, 1)
        times = {"struck": time.time()}
        repair = FAULTS[fault](load.site)
        during += load.start_steadily(pool, rate, seconds)
        times["repaired"] = time.time()
        repair()
        after = load.start_steadily(pool, rate, seconds)
    return {"fault": fault, "rate": rate, **times,
            "during": [each.result() for each in during],
            "after": [each.result() for each in after]}


def first_jobs_episode(load, seconds):
    """On an idle cluster, one job of each kind goes to a node as soon as it is ready again."""
    site = load.site
    site.wait_for_health(PATIENCE_SECONDS)
    node = site.follower()
    times = {"struck": time.time()}
    repair = site.cut(node.machine, site.machines())
    time.sleep(seconds)
    times["repaired"] = time.time()
    repair()
    server = site.wait_until_ready(node)
    one_of_each = {question[0]: question for question in load.questions}.values()
    with ThreadPoolExecutor() as pool:
        after = list(pool.map(lambda question: load.take_one(question, [server]), one_of_each))
    return {"fault": FIRST_JOBS, "rate": 0, **times, "during": [], "after": after}


def report(harmed, unharmed):
    calm = unharmed["during"] + unharmed["after"]
    usual = {kind: statistics.median(job["wait"] for job in calm if job["kind"] == kind)
             for kind in KINDS}
    jobs = harmed["during"] + harmed["after"]

    def worst(some):
        return max((job["wait"] - usual[job["kind"]] for job in some), default=0)

    def p99(some):
        return harness.percentile([job["wait"] for job in some], 0.99)

    print(f"{harmed['fault']:26} {harmed['rate']:6.1f} {len(jobs):5} {worst(harmed['during']):9.2f}"
          f" {worst(harmed['after']):9.2f} {p99(jobs) - p99(calm):9.2f}"
          f" {sum('error' in job for job in jobs):6}", flush=True)


def measure(args, site):
    raster = args.folder / "map.tif"
    harness.patchcensus("synth", raster, "--size", args.size, "--preset", "continent")
    site.wait_for_health(PATIENCE_SECONDS)
    harness.patchcensus("import", raster, "--name", "map", env=site.environment())
    load = Load(site, raster, [int(side) for side in args.size.split("x")])
    raster.unlink()
    for _ in range(40):
        load.take_one()  # This fills the caches.
    print(f"{'':39} {'worst extra wait':>19}")
    print(f"{'fault':26} jobs/s  jobs    during     after  p99 more errors")
    light = [fault for fault in args.faults if fault not in WORKER_FAULTS and fault != "none"]
    heavy = [fault for fault in args.faults if fault in WORKER_FAULTS]
    with open(args.folder / "waits.jsonl", "w", encoding="utf-8") as log:
        for faults in filter(None, (light, heavy)):
            rate = args.busy * load.capacity(args.seconds) if faults is heavy else args.rate
            unharmed = None
            for fault in ["none", *faults]:
                outcome = (first_jobs_episode(load, args.seconds) if fault == FIRST_JOBS
                           else episode(load, fault, rate, args.seconds))
                unharmed = unharmed or outcome
                print(json.dumps(outcome), file=log, flush=True)
                report(outcome, unharmed)


def main():
    args = parse_arguments()
    if not args.inside:
        if not (isolating_prefix() and shutil.which("radosgw")):
            sys.exit("This needs root, namespaces and Ceph's radosgw.")
        sys.exit(subprocess.call([*isolating_prefix(), sys.executable, *sys.argv, "--inside"]))
    args.folder = args.folder.resolve()
    args.folder.mkdir(parents=True)
    with Site(args.folder) as site:
        measure(args, site)


if __name__ == "__main__":
    main()
