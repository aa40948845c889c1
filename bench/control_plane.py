#!/usr/bin/python3
"""Times what a job costs besides its computing: admission, polling, waking and takeover.

    bench/control_plane.py [--pending 3500] [--at-once 250]

It starts a local cluster of four workers in a temporary folder, and uses a map so small that
labeling it takes no time.
"""

import argparse
import os
import signal
import statistics
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness


class Bench:
    def __init__(self, cluster):
        self.cluster = cluster
        self.command("synth", "--name", "tiny", "--size", "64x64", "--preset", "typical")

    def command(self, *words):
        harness.patchcensus(*words, env=self.cluster.env)

    def client(self, node):
        """It asks that node and no other."""
        client = harness.Client([self.cluster.servers[node]], self.cluster.token)

        def ask(path, body=None):
            key = {"Idempotency-Key": uuid.uuid4().hex}
            return client.call("POST" if body else "GET", path, body, key)

        return ask

    def nodes(self, prefix):
        nodes = self.cluster.description()["nodes"]
        return [node for node in nodes if node["name"].startswith(prefix)]

    def signal(self, prefix, number):
        for node in self.nodes(prefix):
            for pid in node["pids"]:
                os.kill(pid, number)

    def core_seconds(self):
        """Of all the control nodes' processes, by program."""
        used = {}
        for pid in self.cluster.pids("control"):
            name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(") ")
            ticks = sum(map(int, rest.split()[11:13]))
            used[name] = used.get(name, 0) + ticks / os.sysconf("SC_CLK_TCK")
        return used


def timed(action):
    started = time.perf_counter()
    action()
    return time.perf_counter() - started


def report(what, seconds):
    median, worst = statistics.median(seconds), max(seconds)
    print(
        f"{what:58} median {1000 * median:7.1f} ms, worst {1000 * worst:7.1f} ms of {len(seconds)}"
    )


def submit(ask):
    return ask("/v1/jobs", {"raster": "tiny"})["id"]


def finish(ask, job):
    assert ask(f"/v1/jobs/{job}?wait=600")["state"] == "done"


def one_at_a_time(bench):
    here, there = bench.client(0), bench.client(1)
    jobs, acknowledged = [], []
    for _ in range(200):
        acknowledged.append(timed(lambda: jobs.append(submit(here))))
        finish(here, jobs[-1])
    report("acknowledged", acknowledged)
    report(
        "done, waiting on the same node",
        [timed(lambda: finish(here, submit(here))) for _ in range(200)],
    )
    report(
        "done, waiting on another node",
        [timed(lambda: finish(there, submit(here))) for _ in range(50)],
    )
    report("the result read", [timed(lambda: here(f"/v1/jobs/{job}/result")) for job in jobs])
    report(
        "patchcensus submit --wait",
        [timed(lambda: bench.command("submit", "tiny", "--wait")) for _ in range(50)],
    )


def all_at_once(bench, count):
    gun = threading.Barrier(count)

    def submit_at_the_gun(ask):
        gun.wait()
        return timed(lambda: submit(ask))

    with ThreadPoolExecutor(count) as pool:
        seconds = list(pool.map(submit_at_the_gun, [bench.client(0) for _ in range(count)]))
    report(f"acknowledged, {count} at once on one node", seconds)


def report_load(bench, what):
    before = bench.core_seconds()
    time.sleep(5)
    load = {
        name: round((used - before[name]) / 5, 2) for name, used in bench.core_seconds().items()
    }
    print(f"cores busy on three control nodes, {what}: {load}")


def drain(ask):
    while ask("/v1/cluster")["queue"]["pending"]:
        time.sleep(0.1)


def long_queue(bench, pending, at_once):
    report_load(bench, "idle")
    bench.signal("worker", signal.SIGSTOP)
    ask = bench.client(0)
    jobs = [submit(ask) for _ in range(pending - at_once)]
    all_at_once(bench, at_once)
    report_load(bench, f"{pending} pending")
    report(
        f"a status, {pending} pending",
        [timed(lambda: ask(f"/v1/jobs/{job}")) for job in jobs[-100:]],
    )
    bench.signal("worker", signal.SIGCONT)
    print(f"that queue drained in {timed(lambda: drain(ask)):.1f} s")
    print("needless takeovers:", sum(ask(f"/v1/jobs/{job}")["takeovers"] for job in jobs))


def frozen_driver(bench):
    seconds = []
    for turn in range(9):
        driver, other = bench.client(turn % 3), bench.client((turn + 1) % 3)
        bench.signal("worker", signal.SIGSTOP)
        job = submit(driver)
        bench.signal(f"control-{turn % 3}", signal.SIGSTOP)
        bench.signal("worker", signal.SIGCONT)
        seconds.append(timed(lambda: finish(other, job)))
        bench.signal("control", signal.SIGCONT)
        time.sleep(3)
    print("done after its driver froze, in seconds:", *(f"{each:.2f}" for each in sorted(seconds)))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--pending", type=int, default=3500)
    parser.add_argument("--at-once", type=int, default=250)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        room = ("--set", "max_pending_jobs_per_user=4000")
        with harness.LocalCluster(Path(scratch, "cluster"), 4, *room) as cluster:
            bench = Bench(cluster)
            one_at_a_time(bench)
            all_at_once(bench, options.at_once)
            drain(bench.client(0))
            long_queue(bench, options.pending, options.at_once)
            frozen_driver(bench)


if __name__ == "__main__":
    main()
