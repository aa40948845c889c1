#!/usr/bin/python3
"""The jobs that read every cell or return every patch, on the cluster of PATCHCENSUS_SERVER and _TOKEN.

    bench/heavy_jobs.py MAP table density enn metrics

MAP is a synthetic continent. Each job has a new reclass, and its answer is checked afterwards:

  table       Every patch, downloaded as Parquet. Its rows must give the result's digest. This
              needs numpy and pyarrow.
  density     The summary of forest density. Two windows that cut the map unevenly must add up to it.
  change      The transitions from MAP to the map --after. They are checked in the same way.
  enn         Nearest neighbours. Other tiles must give the same result.
  metrics     Every metric but the medians, with a radius of 100 m. It is checked in the same way.
  everything  The same with the medians, which take several passes.

Prints a line of JSON for each job.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from day import new_client
from day_jobs import LAND, habitat

NEIGHBOURS = {"radius": "100m", "contrast": {"1:2": 0.5}, "similarity": {"1:2": 0.5}}
MEASURED = {
    "enn": {"metrics": ["enn"]},
    "metrics": {"metrics": ["default", "cores", "measures"], **NEIGHBOURS},
    "everything": {"metrics": ["everything"], **NEIGHBOURS},
}


def note(what, wait, result, **more):
    run = {key: result["run"][key] for key in ("seconds", "core_seconds", "tasks", "retries")}
    store_mb = result["run"]["store_bytes_read"] // 10**6
    print(json.dumps({"what": what, "wait": round(wait, 2), **run, "store_mb": store_mb, **more}),
          flush=True)


def digest_of_table(path):
    """As docs/reference/interface.md defines it. Another program's reader decodes the rows."""
    import numpy as np
    from pyarrow import parquet

    def mix(z):
        z += 0x9E3779B97F4A7C15
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            z ^= z >> shift
            z *= factor
        return z ^ z >> 31

    def sum_of(group):
        rows = parquet.ParquetFile(path, metadata=footer).read_row_group(
            group, ["class", "row", "col", "cells", "faces"], use_threads=False)
        code, row, col, cells, faces = (each.to_numpy().astype(np.uint64) for each in rows.columns)
        return int(mix(mix(mix(row << 32 | col) + cells) + (faces << 16) + code).sum())

    footer = parquet.read_metadata(path)
    with ThreadPoolExecutor() as pool:
        return f"{sum(pool.map(sum_of, range(footer.num_row_groups))) % 2**64:016x}", footer.num_rows


def table(name, dice):
    with tempfile.TemporaryDirectory() as folder:
        client, path, started = new_client(), Path(folder, "patches.parquet"), time.perf_counter()
        job_id = client.submit(name, {**harness.fresh_job(dice), "patches": True})
        result = client.result(job_id)
        ended = time.perf_counter() - started
        harness.patchcensus("patches", job_id, path)
        wait = time.perf_counter() - started
        digest, rows = digest_of_table(path)
        if digest != result["digest"]:
            sys.exit(f"WRONG TABLE of job {job_id}: {digest} against {result['digest']}")
        note("table", wait, result, ended=round(ended, 2), rows=rows, bytes=path.stat().st_size,
             checked=round(time.perf_counter() - started, 2))


def time_and_add_up(name, job, counts):
    """`counts` gives a Counter of a result, which must be the sum of those of two windows."""
    client = new_client()
    wait, result = client.timed(name, job)
    note(job["kind"], wait, result)
    cols, rows = client.call("GET", f"/v1/maps/{name}")["size"]
    cut = random.randrange(1, cols)
    west, east = (counts(client.timed(name, {**job, "window": window})[1])
                  for window in ([0, 0, cut, rows], [cut, 0, cols - cut, rows]))
    if west + east != counts(result):
        sys.exit(f"WRONG ANSWER for {job}: {west} and {east} against {counts(result)}")


def density(name, dice):
    job = {"kind": "density", "forest": dice.sample(LAND, 3), "side": 27}
    time_and_add_up(name, job, lambda result: Counter(
        {each["name"]: each["cells"] for each in result["density_classes"]}))


def change(name, after, dice):
    job = {"kind": "change", "raster": [name, after], **harness.fresh_job(dice)}
    time_and_add_up(name, job, lambda result: Counter(
        {(each["from"], each["to"]): each["cells"] for each in result["transitions"]}))


def measured(kind, name, dice):
    job = {**habitat(dice), **MEASURED[kind]}
    wait, result = new_client().timed(name, job)
    note(kind, wait, result)
    wait, again = new_client().timed(name, {**job, "tile": 1000})
    harness.require_same(again, result, job)
    note(f"{kind} in other tiles", wait, again)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("map")
    parser.add_argument("kinds", nargs="+", choices=["table", "density", "change", *MEASURED])
    parser.add_argument("--after", metavar="MAP")
    parser.add_argument("--seed", type=int)
    args = parser.parse_args()
    dice = random.Random(args.seed)
    for kind in args.kinds:
        if kind in MEASURED:
            measured(kind, args.map, dice)
        elif kind == "change":
            change(args.map, args.after, dice)
        else:
            {"table": table, "density": density}[kind](args.map, dice)


if __name__ == "__main__":
    main()
