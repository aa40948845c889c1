#!/usr/bin/python3
"""Runs builds of bucket_reads.cpp in turn, on a stand-in for a bucket that is sound, slow or throttling.

    bucket_reads.py PROGRAM...
"""

import itertools
import subprocess
import sys

from far_bucket import CLOUD, FarBucket, Objects

SECONDS = 4
FAR = {"least_seconds": 0.02, "most_seconds": 0.1}
CASES: dict[str, tuple[int, dict[str, float]]] = {
    "cloud, 8 callers": (8, CLOUD),
    "cloud, 64 callers": (64, CLOUD),
    "20% SlowDown": (8, {**FAR, "throttled_share": 0.2}),
    "SlowDown over 300/s": (32, {**FAR, "most_calls": 300}),
}


def main() -> None:
    bucket = FarBucket(processes=3)
    Objects(bucket.folder).put("maps/pack", bytes(1 << 20))
    for (name, (callers, conditions)), program in itertools.product(CASES.items(), sys.argv[1:]):
        bucket.set(**conditions)
        bucket.take_counts()
        figures = subprocess.check_output([program, bucket.options[3], str(callers), "8", str(SECONDS)], text=True)
        print(f"{name}, {program}: {figures.strip()}, {bucket.take_counts()['GET'] / SECONDS:.0f} calls/s", flush=True)
    bucket.close()


if __name__ == "__main__":
    main()
