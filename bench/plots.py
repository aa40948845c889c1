#!/usr/bin/python3
"""Draws the plots of journal/two-versions.md, from the figures below and a log of bench/day.py."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

IMAGES = Path(__file__).resolve().parent.parent / "docs/images"

# From bench/targets.py: the seconds of each run, by workers or by G cells.
MEDIAN_BY_WORKERS = {
    1: (0.184, 0.187),
    4: (0.072, 0.075),
    16: (0.051, 0.048),
    32: (0.048, 0.049),
    128: (0.047, 0.049),
    1000: (0.054, 0.053),
}
WORST_BY_WORKERS = {1: 0.209, 4: 0.084, 16: 0.058, 32: 0.064, 128: 0.060, 1000: 0.069}
ONE_THREAD = {3: (0.181, 0.180, 0.145), 120: (5.46, 5.36, 5.45)}
ALL_THREADS = {3: (0.026, 0.024, 0.029), 120: (0.354, 0.314, 0.356)}


def model(giga_cells, workers):
    leaves = max(min(2 * workers, 35 * giga_cells**0.5), 3 * giga_cells)
    return 0.03 + 0.047 * giga_cells / min(workers, leaves) + 0.1 * (giga_cells / 120) ** 0.5


def draw_runs(axes, runs, label):
    (line,) = axes.plot(list(runs), [sum(each) / len(each) for each in runs.values()], label=label)
    for x, each in runs.items():
        axes.plot([x] * len(each), each, ".", color=line.get_color())


def draw_waits():
    figure, (left, right) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    draw_runs(left, MEDIAN_BY_WORKERS, "median of 10 jobs")
    left.plot(*zip(*WORST_BY_WORKERS.items()), "x", label="worst job")
    left.plot(range(1, 1001), [model(3, count) for count in range(1, 1001)], "k:", label="model")
    left.set(xscale="log", xlabel="workers", ylabel="seconds", ylim=(0, None))
    left.set_title("3 G cells, a cluster on one 32-core machine")

    draw_runs(right, ONE_THREAD, "run, 1 thread")
    draw_runs(right, ALL_THREADS, "run, 32 threads")
    right.plot([120, 120], [0.147, 0.192], "D", label="800 workers on 100 machines")
    sizes = [0.3 * 1.5**step for step in range(24)]
    right.plot(sizes, [model(size, 800) for size in sizes], "k:", label="model, 800 workers")
    right.set(xscale="log", yscale="log", xlabel="G cells", ylabel="seconds", title="By size")
    for axes in (left, right):
        axes.legend()
        axes.grid(alpha=0.3)
    figure.savefig(IMAGES / "waits.png", dpi=90)


def draw_timeline(log):
    records = map(json.loads, log.read_text().splitlines())
    records = [job for job in records if (job["step"], job["kind"]) == ("day", "habitat")]
    records.sort(key=lambda job: job["wait"])
    median = records[len(records) // 2]
    run = median["run"]
    figure, axes = plt.subplots(figsize=(11, 3.6), layout="constrained")
    for row, part in enumerate(run["timeline"], 1):
        axes.barh(row, 1000 * (part["end"] - part["start"]), left=1000 * part["start"], color="C0")
    axes.axvline(1000 * run["seconds"], color="C1", label="the driver has the answer")
    axes.axvline(1000 * median["wait"], color="C3", label="the whole wait, for scale")
    axes.set(xlabel="ms since the driver began", ylabel="the root's parts", xlim=(0, None))
    axes.set(title="The median job: 120 G cells, 800 workers", yticks=[])
    axes.legend(loc="lower right", framealpha=1)
    figure.savefig(IMAGES / "timeline.png", dpi=90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path)
    draw_timeline(parser.parse_args().log)
    draw_waits()
