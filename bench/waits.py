#!/usr/bin/python3
"""The wait of whole-map jobs on a running cluster, wherever it is.

It reads PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN. Each job has a reclass that the cluster has not
seen. Jobs follow one another, so a fault made meanwhile hits one in flight; with --gap, each finds
the cluster idle, as an analyst's does. Afterwards each answer is checked against the same job in
tiles, which labels the cells and uses no graph.
"""

import argparse
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import harness


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("map")
    parser.add_argument("--jobs", type=int, default=300)
    parser.add_argument("--seconds", type=float, help="go on for this long instead")
    parser.add_argument("--gap", type=float, help="seconds before each job, then from a new client")
    parser.add_argument("--burst", action="store_true", help="all at once, with windows meanwhile")
    parser.add_argument("--check-every", type=int, default=1, metavar="N", help="0 for none")
    parser.add_argument("--job", type=json.loads, default={}, help="more fields, as JSON")
    parser.add_argument("--log", help="a file for one line of JSON about each job")
    return parser.parse_args()


def new_client(first=0):
    servers = os.environ["PATCHCENSUS_SERVER"].split(",")
    return harness.Client(servers, os.environ["PATCHCENSUS_TOKEN"], first)


def take(client, name, job):
    record = {"job": job, "at": time.time()}
    job_id = client.submit(name, job)
    record["acknowledged"] = time.time() - record["at"]
    record["result"] = client.result(job_id)
    return {**record, "wait": time.time() - record["at"]}


def one_by_one(args, new_job):
    client, records, started = new_client(), [], time.time()
    while time.time() - started < args.seconds if args.seconds else len(records) < args.jobs:
        if args.gap:
            time.sleep(args.gap)
            client = new_client(len(records))
        records.append(take(client, args.map, new_job()))
    return records


def small_windows(name, new_job, stop):
    client, records = new_client(), []
    cols, rows = client.call("GET", f"/v1/maps/{name}")["size"]
    while not stop.wait(0.02):
        window = [random.randrange(cols - 2000), random.randrange(rows - 2000), 2000, 2000]
        records.append(take(client, name, {**new_job(), "window": window}))
    return records


def all_at_once(args, new_job):
    stop, started = threading.Event(), time.time()
    with ThreadPoolExecutor(args.jobs + 1) as pool:
        windows = pool.submit(small_windows, args.map, new_job, stop)
        records = list(pool.map(lambda i: take(new_client(i), args.map, new_job()), range(args.jobs)))
        seconds = time.time() - started
        stop.set()
    busy = sum(record["result"]["run"]["core_seconds"] for record in records) / seconds
    print(f"all done in {seconds:.2f} s, keeping {busy:.1f} cores busy with useful work")
    print("acknowledged:", harness.spread([record["acknowledged"] for record in records]))
    print(f"{len(windows.result())} windows:", harness.spread([w["wait"] for w in windows.result()]))
    return records, windows.result()


def check(name, records):
    def check_one(record):
        _, expected = new_client(random.randrange(9)).timed(name, {**record["job"], "tile": 1024})
        harness.require_same(record["result"], expected, record["job"])

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(check_one, records))
    print(f"{len(records)} answers checked.")


def main():
    args = parse_arguments()
    dice = random.Random()

    def new_job():
        return {**harness.fresh_job(dice), **args.job}

    records, windows = all_at_once(args, new_job) if args.burst else (one_by_one(args, new_job), [])
    runs = [record["result"]["run"] for record in records]
    print(f"{len(records)} jobs, wait:", harness.spread([record["wait"] for record in records]))
    for field in ("seconds", "core_seconds", "tasks", "retries", "store_bytes_read"):
        print(f"run.{field}:", harness.spread([run[field] for run in runs]), flush=True)
    if args.log:
        with open(args.log, "w", encoding="utf-8") as log:
            for record, run in zip(records, runs):
                brief = {"digest": record["result"]["digest"], "run": run}
                print(json.dumps({**record, "result": brief}), file=log)
    if args.check_every:
        slowest = sorted(records, key=lambda record: -record["wait"])
        check(args.map, slowest[:5] + slowest[5 :: args.check_every] + windows)


if __name__ == "__main__":
    main()
