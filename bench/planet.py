#!/usr/bin/python3
"""The planet, on the cluster of PATCHCENSUS_SERVER and PATCHCENSUS_TOKEN, whose store is on S3.

    bench/planet.py import warm cells jobs regions windows --store s3://BUCKET/PREFIX --log FILE
    bench/planet.py tiles --tiles s3://maps/planet/ --size 966000x386400 --log FILE

Steps:
  import   Synthesize the planet, and take its first answer.
  warm     Wait until the map has --copies, or for --warm-for seconds, with a job now and then.
  jobs     Run --jobs habitat jobs.
  regions  Run a quarter as many by 200 countries.
  cells    Run each of those questions from the cells, without the index.
  windows  Compare windows with `verify`, which reads their packs from --store. One goes round the
           Earth, and so crosses the antimeridian.
  tiles    Import --tiles, which `patchcensus synth --tiles` has written at this --size. Compare it
           with the same planet synthesized on the cluster, and a window with `verify` on the tiles.

Labeling the planet's cells is dear, so the jobs take turns at a few questions. The cluster caches no
result, and all answers to one question must be the same. That includes those already in the log, so
one run's step `cells` also checks later runs with the same --seed and --size.

S3 is reached with GDAL's AWS_* variables. Prints lines of JSON.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from day import new_client, take
from day_jobs import CELL_M, as_clients_send, borders, habitat

PACK_SIDE = 4096
NORTH, SOUTH = 84, -60
STEPS = ("import", "warm", "jobs", "regions", "cells", "windows", "tiles")


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("steps", nargs="+", metavar="STEP", choices=STEPS)
    add("--size", default="4320000x1728000", help="COLSxROWS")
    add("--name", default="planet")
    add("--store", help="the cluster's own")
    add("--tiles", help="a folder on S3 that the cluster may import from")
    add("--jobs", type=int, default=20)
    add("--gap", type=float, default=1, help="seconds between jobs")
    add("--questions", type=int, default=4, help="different reclasses")
    add("--seed", type=int, default=random.randrange(10**9), help="of the questions")
    add("--log", type=Path, required=True, help="gets a line of JSON for each job")
    add("--copies", type=float, default=1)
    add("--warm-for", type=float, default=300)
    args = parser.parse_args()
    args.size = [int(side) for side in args.size.split("x")]
    return args


def countries(dice):
    """200 polygons of 2,000 vertices each, which cover the map."""
    size = (360 / CELL_M, (NORTH - SOUTH) / CELL_M)
    collection = borders(dice, size, 20, 10, vertices=2000)
    for feature in collection["features"]:
        rings = feature["geometry"]["coordinates"]
        rings[0] = [(x, y + (NORTH + SOUTH) / 2) for x, y in rings[0]]
    return collection


def read_s3(path):
    scheme = "http" if os.environ.get("AWS_HTTPS") == "NO" else "https"
    user = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**os.environ)
    command = ["curl", "-sSf", "--retry", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", user]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    return subprocess.check_output([*command, f"{scheme}://{os.environ['AWS_S3_ENDPOINT']}/{path}"])


def keys_in(bucket, prefix):
    """The objects and folders whose keys begin so."""
    query = f"delimiter=%2F&prefix={urllib.parse.quote(prefix, safe='')}"
    listing = read_s3(f"{bucket}?{query}").decode()
    return re.findall(r"<(?:Key|CommonPrefixes><Prefix)>([^<]*)", listing)


class Planet:
    def __init__(self, args):
        self.args, self.dice, self.began = args, random.Random(args.seed), time.time()
        self.habitats = [habitat(self.dice) for _ in range(args.questions)]
        self.turns = itertools.cycle(self.habitats)
        self.by_country = {**habitat(self.dice), "regions": countries(self.dice)}
        args.log.touch()
        earlier = map(json.loads, args.log.read_text().splitlines())
        self.answers = {record["question"]: record["answer"] for record in earlier}

    def note(self, what, **facts):
        facts = {"what": what, "at": time.time() - self.began, **facts}
        facts = {name: round(x, 2) if isinstance(x, float) else x for name, x in facts.items()}
        print(json.dumps(facts), flush=True)

    def about(self, name=None):
        return new_client().call("GET", f"/v1/maps/{name or self.args.name}")

    def count(self, what, job, name=None, **how):
        """Returns the digest. `how` holds options that must not change the answer."""
        name = name or self.args.name
        question = hashlib.sha256(json.dumps([name, self.args.size, job]).encode()).hexdigest()
        request = json.dumps({"raster": name, **as_clients_send(job), **how}).encode()
        record, about = take({"what": what, "question": question}, request), self.about(name)
        if record["answer"] != self.answers.setdefault(question, record["answer"]):
            sys.exit(f"WRONG ANSWER: job {record['id']} differs from an earlier one")
        with self.args.log.open("a") as log:
            print(json.dumps(record), file=log)
        facts = {key: record[key] for key in ("id", "wait", "digest")}
        facts |= {key: record["run"][key] for key in ("core_seconds", "cache_misses", "tasks", "retries")}
        store_gb = record["run"]["store_bytes_read"] / 1e9
        self.note(what, **facts, store_gb=store_gb, warm=about["warm"], copies=about["copies"])
        return record["digest"]

    def import_map(self, name, source):
        """Later notes are timed from its end."""
        client, self.began = new_client(), time.time()
        job_id = client.post("/v1/maps", {"name": name, "overwrite": True, **source})
        client.wait(job_id)
        self.note(f"import of {name}", job=job_id, bytes=self.about(name)["bytes"])
        self.began = time.time()

    def synthesize(self, name):
        self.import_map(name, {"synth": {"preset": "planet", "size": self.args.size}})

    def do_import(self):
        self.synthesize(self.args.name)
        self.count("first", next(self.turns))

    def do_warm(self):
        until, is_warm = time.time() + self.args.warm_for, False
        for second in itertools.count(1):
            about = self.about()
            if about["warm"] == 1 and not is_warm:
                is_warm = True
                self.note("warm")
            if (is_warm and about["copies"] >= self.args.copies) or time.time() > until:
                return
            if second % (10 if is_warm else 30) == 0:
                self.count("warming", next(self.turns))
            time.sleep(1)

    def do_jobs(self):
        for _ in range(self.args.jobs):
            time.sleep(self.args.gap)
            self.count("habitat", next(self.turns))

    def do_regions(self):
        for _ in range(self.args.jobs // 4):
            time.sleep(self.args.gap)
            self.count("countries", self.by_country)

    def do_cells(self):
        for job in (*self.habitats, self.by_country):
            self.count("from cells", job, tile=1024)

    def windows(self):
        """Four whole packs and their rim on the land that lies across the antimeridian at 60 N."""
        cols, rows = self.args.size
        row = rows * (NORTH - 60) // (NORTH - SOUTH)
        side = 2 * PACK_SIDE + 200
        corner = max(0, row // PACK_SIDE * PACK_SIDE - 100)
        return [[0, corner, side, side], [cols - side, corner, side, side], [0, row, cols, 24]]

    def verify(self, raster, window, name=None):
        job = {**habitat(self.dice), "window": window}
        digest = self.count("window", job, name)
        expected = harness.local_result("verify", raster, job)
        harness.require_same({"digest": digest}, {"digest": expected["digest"]}, job)
        self.note("verified", window=window, digest=digest)

    def do_windows(self):
        bucket, _, prefix = self.args.store.removeprefix("s3://").partition("/")
        attempts = keys_in(bucket, f"{prefix}/maps/{self.about()['version']}/")
        (stored,) = (each for each in attempts if keys_in(bucket, each + "manifest"))
        across = -(-self.args.size[0] // PACK_SIDE)

        def download(start):
            for key in keys_in(bucket, stored + start):
                (Path(folder) / Path(key).name).write_bytes(read_s3(f"{bucket}/{key}"))

        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(32) as pool:
            download("manifest")
            for col, row, cols, rows in self.windows():
                xs = range(col // PACK_SIDE, (col + cols - 1) // PACK_SIDE + 1)
                ys = range(row // PACK_SIDE, (row + rows - 1) // PACK_SIDE + 1)
                list(pool.map(download, [f"{y * across + x}-" for y in ys for x in xs]))
                self.verify(folder, [col, row, cols, rows])

    def do_tiles(self):
        job = habitat(self.dice)
        self.import_map("tiles", {"url": self.args.tiles})
        digest = self.count("first", job, "tiles")
        self.verify(self.args.tiles, self.windows()[-1], "tiles")
        self.synthesize("twin")
        twin = self.count("first", job, "twin")
        harness.require_same({"digest": digest}, {"digest": twin}, job)
        self.note("the same", digest=digest)


if __name__ == "__main__":
    planet = Planet(parse_arguments())
    for step in planet.args.steps:
        getattr(planet, f"do_{step}")()
