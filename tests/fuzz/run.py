"""Runs the fuzz targets side by side:  tests/fuzz/run.py [--seconds N] [--jobs N] [--seed N] [TARGET ...]

Build them first with `cmake --preset fuzz && cmake --build --preset fuzz`. The corpus stays in
build-fuzz/corpus, so each run goes on from the last.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build-fuzz"


def passes(target, seconds, seed):
    corpus = BUILD / "corpus" / target
    corpus.mkdir(parents=True, exist_ok=True)
    command = [BUILD / "fuzz", f"--target={target}", corpus, f"-max_total_time={seconds}", f"-seed={seed}"]
    command += ["-timeout=60", "-print_final_stats=1", f"-artifact_prefix={BUILD}/{target}-"]
    environment = {"UBSAN_OPTIONS": "print_stacktrace=1", **os.environ}
    run = subprocess.run(command, env=environment, stderr=subprocess.PIPE, text=True, errors="replace")
    if run.returncode != 0:
        report = [line for line in run.stderr.splitlines() if not re.match(r"#\d", line)]
        print(f"== {target} failed", *report[:120], sep="\n", flush=True)
        return False
    inputs, edges = re.findall(r"#(\d+)\s+DONE\s+cov: (\d+)", run.stderr)[-1]
    print(f"{target:16} {int(inputs):>12,} inputs {int(edges):>7,} edges", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60, help="for each target")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed", type=int, default=0, help="0 draws a new one")
    parser.add_argument("targets", nargs="*")
    options = parser.parse_args()
    targets = options.targets or subprocess.check_output([BUILD / "fuzz"], text=True).split()
    with ThreadPoolExecutor(options.jobs) as pool:
        failed = list(pool.map(lambda target: passes(target, options.seconds, options.seed), targets)).count(False)
    sys.exit(f"{failed} of {len(targets)} targets failed." if failed else None)


if __name__ == "__main__":
    main()
