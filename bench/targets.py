#!/usr/bin/python3
"""The targets of journal/two-versions.md that one machine can check, a few lines for each.

Maps and a cluster are made in FOLDER on first use, and kept: 45 GB at the full size.
If making one is interrupted, remove FOLDER.
Each job has a new reclass, and each answer is checked against another path.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import harness

CORES = os.cpu_count()
PACK = 4096
DICE = random.Random()


def spec(size, preset):
    return ["--size", size, "--preset", preset, "--seed", 77]


def folder_of(args, size, preset="continent"):
    folder = args.folder / f"{preset}-{size}"
    if not folder.exists():
        harness.patchcensus("synth", "--to", folder, *spec(size, preset))
        os.sync()
    return folder


def cluster_with(args, workers, size, preset="continent"):
    """The kept cluster, which holds that map under the name of its folder."""
    name = folder_of(args, size, preset).name
    if not (imported := args.folder / f"{name}.imported").exists():
        with harness.LocalCluster(args.folder / "cluster", CORES) as cluster:
            harness.patchcensus("synth", "--name", name, *spec(size, preset), env=cluster.env)
        imported.touch()
        os.sync()
    return harness.LocalCluster(args.folder / "cluster", workers)


def fresh_jobs(count, **more):
    return [{**harness.fresh_job(DICE), **more} for _ in range(count)]


def mean_of(results, field):
    return statistics.mean(result["run"][field] for result in results)


def measured_run(folder, job, threads):
    """The result, and the process's peak memory in MB."""
    words = ["run", folder, "--format", "json", "--threads", threads, *harness.options_of(job)]
    with subprocess.Popen([harness.PROGRAM, *map(str, words)], stdout=subprocess.PIPE) as process:
        result = json.load(process.stdout)
        return result, os.wait4(process.pid, 0)[2].ru_maxrss / 1024


def on_cluster(cluster, folder, jobs):
    """The waits and results after one job to warm up, and the results of `run` for the same."""
    client = harness.Client(cluster.servers, cluster.token)
    client.timed(folder.name, {"connectivity": 8})
    time.sleep(1)
    waits, results = zip(*(client.timed(folder.name, job) for job in jobs))
    local = [harness.local_result("run", folder, {**job, "tile": 1000}) for job in jobs[:1]]
    local += [harness.local_result("run", folder, job) for job in jobs[1:]]
    for job, result, expected in zip(jobs, results, local):
        harness.require_same(result, expected, job)
    return waits, results, local[1:]


def peaks(cluster):
    return ", ".join(f"{role} {cluster.memory_mb(role):.0f} MB" for role in ("worker", "control"))


def threads(args):
    """The same jobs at each size: mean seconds, core-seconds for each G cells, peak memory."""
    jobs = fresh_jobs(3)
    for size in args.sizes:
        folder, line = folder_of(args, size), f"run {size}:"
        expected = {0: harness.local_result("run", folder, {**jobs[0], "tile": 1000})}
        for count in (1, CORES):
            results, memory = zip(*(measured_run(folder, job, count) for job in jobs))
            for i, result in enumerate(results):
                harness.require_same(result, expected.setdefault(i, result), jobs[i])
            cost = mean_of(results, "core_seconds") / results[0]["landscape"]["cells"] * 1e9
            seconds = mean_of(results, "seconds")
            line += f" {count}t {seconds:.4f} s {cost:.4f}/G {max(memory):.0f} MB;"
        print(line, f"tiles {expected[0]['run']['seconds']:.2f} s")


def scaling(args):
    """The share of a linear speed-up, beside the ceiling: that of a separate process on each core,
    which shares nothing with the others but the machine. Two cores may be halves of one."""
    (job,) = fresh_jobs(1)
    variants = [("folds", size, job) for size in args.sizes]
    for name, size, variant in [*variants, ("cells", args.size, {**job, "tile": 1024})]:
        folder = folder_of(args, size)
        alone = measured_run(folder, variant, 1)[0]
        shared = [measured_run(folder, variant, CORES)[0] for _ in range(5)]
        with ThreadPoolExecutor(CORES) as pool:
            copies = list(pool.map(lambda _: measured_run(folder, variant, 1)[0], range(CORES)))
        for result in shared + copies:
            harness.require_same(result, alone, variant)
        one, many = alone["run"]["seconds"], mean_of(shared, "seconds")
        print(
            f"scaling, {name} {size}: {one:.3f} s to {many:.4f} s, {one / many / CORES:.0%} of linear, "
            f"ceiling {one / mean_of(copies, 'seconds'):.0%}, "
            f"{mean_of(shared, 'core_seconds'):.2f} core-s, "
            f"balance {many * CORES / mean_of(shared, 'core_seconds'):.3f}"
        )


def cluster(args):
    size = args.sizes[-1]
    with cluster_with(args, CORES, size) as up:
        waits, results, local = on_cluster(up, folder_of(args, size), fresh_jobs(9))
        print(
            f"cluster {size}: wait {statistics.mean(waits[1:]):.3f} s, worst {max(waits):.3f}, "
            f"{mean_of(results[1:], 'core_seconds'):.2f} core-s, {peaks(up)}; "
            f"run {mean_of(local, 'seconds'):.3f} s, {mean_of(local, 'core_seconds'):.2f} core-s"
        )


def workers(args):
    jobs, medians = fresh_jobs(10), []
    for count in args.workers:
        with cluster_with(args, count, args.size) as up:
            waits, _, local = on_cluster(up, folder_of(args, args.size), jobs)
        medians.append(f"{count}: {statistics.median(waits):.3f}/{max(waits):.3f}")
    print("workers, median/worst:", *medians, f"run {mean_of(local, 'seconds'):.3f}")


def download(cluster, raster, job, path):
    """The seconds from submitting a job to holding its table, and the cluster's core-seconds."""
    client = harness.Client(cluster.servers, cluster.token)
    started, cpu_before = time.perf_counter(), cluster.cpu_seconds()
    job_id = client.submit(raster, {**job, "patches": True})
    harness.patchcensus("patches", job_id, path, "--wait", "--overwrite", env=cluster.env)
    spent = time.perf_counter() - started, cluster.cpu_seconds() - cpu_before
    path.unlink()
    return spent


def table(args):
    def stored():
        results = args.folder / "cluster/store/results"
        return {file: file.stat().st_size for file in results.rglob("*") if file.is_file()}

    folder, jobs = folder_of(args, args.size), fresh_jobs(4)
    with cluster_with(args, CORES, args.size) as up:
        _, plain, _ = on_cluster(up, folder, jobs)
        before = stored()
        waits, kept, _ = on_cluster(up, folder, [{**job, "patches": True} for job in jobs])
        added = sum(size for file, size in stored().items() if file not in before)
        seconds, core_seconds = download(up, folder.name, jobs[0], args.folder / "patches.parquet")
    patches = sum(result["landscape"]["patches"] for result in kept)
    print(
        f"table: {mean_of(kept, 'core_seconds'):.2f} core-s against "
        f"{mean_of(plain, 'core_seconds'):.2f}, {added / patches:.2f} bytes a patch, "
        f"wait {statistics.mean(waits):.2f} s; with the download {seconds:.2f} s, {core_seconds:.2f} core-s"
    )


def balance(args):
    """The busiest core's time over the mean: for equal areas, one to a core, and as we run it."""

    def spans(length, parts):
        return pairwise([*(round(length * i / parts / PACK) * PACK for i in range(parts)), length])

    folder, (job,) = folder_of(args, args.sizes[-1]), fresh_jobs(1)
    cols, rows = map(int, args.sizes[-1].split("x"))
    windows = [(a, c, b - a, d - c) for a, b in spans(cols, 8) for c, d in spans(rows, 4)]
    static = [measured_run(folder, {**job, "window": window}, 1)[0] for window in windows]
    slowest = max(result["run"]["core_seconds"] for result in static)
    line = f"balance: static {slowest / mean_of(static, 'core_seconds'):.2f}"
    for name, variant in (("folds", job), ("cells", {**job, "tile": 1024})):
        run = measured_run(folder, variant, CORES)[0]["run"]
        line += f", {name} {run['seconds'] * CORES / run['core_seconds']:.3f}"
    print(line)


def in_tiles(args, preset, tile):
    job = {"connectivity": 4, "tile": tile}
    with cluster_with(args, CORES, args.size, preset) as up:
        folder = folder_of(args, args.size, preset)
        wait, result = harness.Client(up.servers, up.token).timed(folder.name, job)
        print(f"{preset}: {result['run']['tiles']} tiles, {wait:.2f} s, {peaks(up)}")
    harness.require_same(result, harness.local_result("run", folder, {"connectivity": 4}), job)


def ocean(args):
    for preset in ("ocean", "continent"):
        in_tiles(args, preset, 120)


def borders(args):
    """Each cell is a patch, and 12 of a tile's 16 lie on its border."""
    in_tiles(args, "checkerboard", 4)


def main():
    measures = (threads, scaling, cluster, workers, table, balance, ocean, borders)
    rows = {measure.__name__: measure for measure in measures}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("rows", nargs="+", choices=rows)
    parser.add_argument("--size", default="60000x50000", help="where a row has only one")
    sizes = ["20000x15000", "60000x50000", "400000x300000"]
    parser.add_argument("--sizes", nargs="+", default=sizes, help="the largest last")
    parser.add_argument("--workers", nargs="+", type=int, default=[1, 4, 16, 32, 128, 1000])
    parser.add_argument("--seed", type=int, help="for the same jobs as another run")
    args = parser.parse_args()
    DICE.seed(args.seed)
    args.folder.mkdir(parents=True, exist_ok=True)
    for row in args.rows:
        rows[row](args)


if __name__ == "__main__":
    main()
