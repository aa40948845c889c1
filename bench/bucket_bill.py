#!/usr/bin/python3
"""Counts the requests to the bucket, and the processor time, of what a cluster's users do.

    [PATCHCENSUS=program] bench/bucket_bill.py [--side 32000] [--times 200]

Each row includes what the cluster would have spent at rest meanwhile, which `durable_jobs.py rest` measures.
"""

import argparse
import contextlib
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import harness
from far_bucket import DOLLARS_A_MILLION, FarBucket


@contextlib.contextmanager
def counting(what: str, times: float, cluster: harness.LocalCluster, bucket: FarBucket) -> Iterator[None]:
    bucket.take_counts()
    cores, began = cluster.cpu_seconds(), time.monotonic()
    yield
    counts = {kind: round(count / times, 2) for kind, count in bucket.take_counts().items()}
    dollars = sum(DOLLARS_A_MILLION[kind] * count for kind, count in counts.items())
    print(f"{what}: {counts}, ${dollars:.2f} a million times; {(cluster.cpu_seconds() - cores) / times:.3f} core-seconds; "
          f"{time.monotonic() - began:.0f} s in all", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--side", type=int, default=32000)
    parser.add_argument("--times", type=int, default=200)
    options = parser.parse_args()
    side, bucket, dice = options.side, FarBucket(0.02), random.Random()

    def town() -> dict[str, object]:
        return {**harness.fresh_job(dice), "window": [dice.randrange(side - 1000), dice.randrange(side - 1000), 1000, 1000]}

    with tempfile.TemporaryDirectory() as folder, harness.LocalCluster(Path(folder, "cluster"), 2, *bucket.options) as cluster:
        client = harness.Client(cluster.servers, cluster.token, 0, timeout=300)
        with counting("importing a billion cells, and a first census", side * side / 1e9, cluster, bucket):
            harness.patchcensus("synth", "--name", "land", "--size", f"{side}x{side}", env=cluster.env)
            client.wait(client.submit("land", {}))
        print(harness.patchcensus("maps", env=cluster.env))
        with counting("the minute after it, in which the map is indexed", side * side / 1e9, cluster, bucket):
            time.sleep(60)
        with counting("a query of a million cells", options.times, cluster, bucket):
            for _ in range(options.times):
                client.fetch("POST", "/v1/query", {"raster": "land", **town()})
        with counting("the same as a job", options.times, cluster, bucket):
            for _ in range(options.times):
                client.wait(job := client.submit("land", town()))
                client.fetch("GET", f"/v1/jobs/{job}/result")


if __name__ == "__main__":
    main()
