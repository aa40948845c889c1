#!/usr/bin/python3
"""Measures what a tiny durable job costs on a bucket of 20 ms a call, and what a cluster at rest does.

    [PATCHCENSUS=program] bench/durable_jobs.py [alone rest tail leader rate tokens] [--seconds 15]

It starts three control nodes and a stand-in for the bucket, and also works with version 0.3.0.
Each job is a new window with a new reclass, and a sample of each part is compared with `verify`.
`rest` takes seven minutes, so it runs only if it is named.
"""

import argparse
import os
import random
import signal
import ssl
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from json import loads
from pathlib import Path
from typing import Any, NamedTuple

import harness
from far_bucket import CLOUD, DOLLARS_A_MILLION, PAGE, FarBucket

SIDE = 4096
SECONDS_A_MONTH = 30 * 86400


class Sample(NamedTuple):
    acknowledged: float
    held: float
    job: dict[str, Any]
    result: bytes


def ask(servers: list[str], token: str, until: float, pause: float = 0, as_query: bool = False) -> list[Sample]:
    """One client's jobs, one after another. Only the last keeps its result."""
    dice = random.Random()
    client, samples = harness.Client(servers, token, dice.randrange(3), timeout=30), []
    while True:
        job = {**harness.fresh_job(dice), "window": [dice.randrange(SIDE - 256), dice.randrange(SIDE - 256), 256, 256]}
        began = acknowledged = time.monotonic()
        if as_query:
            result = client.fetch("POST", "/v1/query", {"raster": "land", **job})
        else:
            job_id = client.submit("land", job)
            acknowledged = time.monotonic()
            client.wait(job_id)
            result = client.fetch("GET", f"/v1/jobs/{job_id}/result")
        now = time.monotonic()
        samples.append(Sample(acknowledged - began, now - began, job, result if now > until else b""))
        time.sleep(pause)
        if now > until:
            return samples


def crowd(servers: list[str], tokens: list[str], **how: Any) -> list[Sample]:
    with ThreadPoolExecutor(len(tokens)) as pool:
        return [sample for each in pool.map(partial(ask, servers, **how), tokens) for sample in each]


class Bench:
    def __init__(self, cluster: harness.LocalCluster, bucket: FarBucket, land: Path, options: argparse.Namespace) -> None:
        self.cluster, self.bucket, self.land, self.options = cluster, bucket, land, options
        harness.patchcensus("synth", land, "--size", f"{SIDE}x{SIDE}", "--preset", "typical")
        harness.patchcensus("import", land, "--name", "land", env=cluster.env)
        self.tokens = self.add_tokens(range(200))
        self.load(8, seconds=2)

    def add_tokens(self, numbers: range) -> list[str]:
        def add(number: int) -> str:
            admin = harness.Client(self.cluster.servers, self.cluster.token, number, timeout=60)
            return admin.call("POST", "/v1/tokens", {"user": f"user{number}"})["token"]

        with ThreadPoolExecutor(96) as pool:
            return list(pool.map(add, numbers))

    def load(self, clients: int, seconds: float = 0, **how: Any) -> list[Sample]:
        until = time.monotonic() + (seconds or self.options.seconds)
        return crowd(self.cluster.servers, self.tokens[:clients], until=until, **how)

    def report(self, what: str, samples: list[Sample]) -> None:
        for sample in [each for each in samples if each.result][:10]:
            if loads(sample.result)["digest"] != harness.local_result("verify", self.land, sample.job)["digest"]:
                raise SystemExit(f"WRONG ANSWER for {sample.job}")
        acknowledged, held = [1000 * each.acknowledged for each in samples], [1000 * each.held for each in samples]
        print(f"{what}: {len(samples)} asked; acknowledged in {harness.percentile(acknowledged, 0.5):.0f} ms, "
              f"held in {harness.percentile(held, 0.5):.0f} (p99 {harness.percentile(held, 0.99):.0f})", flush=True)

    def alone(self) -> None:
        time.sleep(4)
        self.bucket.take_counts()
        samples = self.load(1, pause=1)
        counts = self.bucket.take_counts()
        self.report("alone", samples)
        print(f"  {sum(counts.values()) / len(samples):.1f} calls each, with those of a second's pause:", counts)

    def rest(self) -> None:
        kept = 0
        while kept < self.options.kept:
            kept += len(self.load(50, seconds=2))
        time.sleep(270 + kept / 50)  # Each node looks once at each new result.
        self.bucket.take_counts()
        cores = self.cluster.cpu_seconds()
        time.sleep(seconds := 120)
        counts = self.bucket.take_counts()
        dollars = sum(DOLLARS_A_MILLION[kind] * count for kind, count in counts.items()) / 1e6 * SECONDS_A_MONTH / seconds
        hourly = 3 * (kept / PAGE + 20) * DOLLARS_A_MILLION["LIST"] / 1e6 * SECONDS_A_MONTH / 3600
        print(f"at rest with {kept} results: ${dollars:.2f} a month, and ${hourly:.2f} for an hourly round; "
              f"{(self.cluster.cpu_seconds() - cores) / seconds:.2f} cores; in {seconds} s: {counts}")

    def tail(self) -> None:
        self.bucket.set(**CLOUD)
        self.load(10, seconds=5)
        self.report("a store of 20 to 100 ms, with 1% at 1 to 2 s", self.load(10, 2 * self.options.seconds))
        self.bucket.set_delay(0.02)

    def pids_of_leader(self) -> list[int]:
        addresses = loads((self.cluster.folder / "config/control-0.json").read_text())["control"]
        for node, address in zip(self.cluster.description()["nodes"], addresses, strict=False):
            words = Path(f"/proc/{max(node['pids'], key=is_etcd)}/cmdline").read_text().split("\0")
            flags = dict(word.partition("=")[::2] for word in words)
            tls = ssl.create_default_context(cafile=flags["--trusted-ca-file"])
            tls.load_cert_chain(flags["--cert-file"], flags["--key-file"])
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
            status = loads(direct.open(f"https://127.0.0.1:{address['ledger_port']}/v3/maintenance/status", b"{}").read())
            if status["leader"] == status["header"]["member_id"]:
                return node["pids"]
        raise SystemExit("The ledger has no leader.")

    def leader(self) -> None:
        def throttle() -> None:
            while not over.is_set():
                for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(seconds)

        has_queries = "  query " in harness.patchcensus("--help")
        for as_query in [False, True][: 1 + has_queries]:
            pids, over = self.pids_of_leader(), threading.Event()
            with ThreadPoolExecutor(1) as pool:
                pool.submit(throttle)
                try:
                    samples = self.load(12, pause=0.1, as_query=as_query)
                finally:
                    over.set()
            self.report(f"{'queries' if as_query else 'jobs'} with the leader's node at a tenth of its speed", samples)
            print("  it still leads" if self.pids_of_leader() == pids else "  it has handed over")
            time.sleep(0 if as_query or not has_queries else max(0, 33 - self.options.seconds))

    def rate(self) -> None:
        self.bucket.take_counts()
        began, cores = time.monotonic(), self.cluster.cpu_seconds()
        # A few users are far busier than the rest.
        tokens = random.choices(self.tokens, [(rank + 1) ** -0.7 for rank in range(200)], k=self.options.clients)
        with ProcessPoolExecutor(8) as pool:
            work = partial(crowd, self.cluster.servers, until=began + self.options.seconds)
            samples = [sample for each in pool.map(work, [tokens[n::8] for n in range(8)]) for sample in each]
        seconds, cores = time.monotonic() - began, self.cluster.cpu_seconds() - cores
        calls = sum(self.bucket.take_counts().values())
        self.report(f"{self.options.clients} clients", samples)
        print(f"  {len(samples) / seconds:.0f} jobs a second, each with {1000 * cores / len(samples):.1f} ms of processor "
              f"time and {calls / len(samples):.1f} calls")

    def many_tokens(self) -> None:
        self.report("with 200 tokens", self.load(1, seconds=5))
        self.add_tokens(range(200, 9000))
        time.sleep(2)
        self.report("with 9,000 tokens", self.load(1, seconds=5))


def is_etcd(pid: int) -> bool:
    return Path(f"/proc/{pid}/comm").read_text() == "etcd\n"


PARTS = {"alone": Bench.alone, "rest": Bench.rest, "tail": Bench.tail, "leader": Bench.leader, "rate": Bench.rate,
         "tokens": Bench.many_tokens}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", default=[name for name in PARTS if name != "rest"])
    parser.add_argument("--seconds", type=float, default=15, help="of each part")
    parser.add_argument("--clients", type=int, default=480, help="for `rate`")
    parser.add_argument("--kept", type=int, default=1000, help="results, for `rest`")
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    if not PARTS.keys() >= set(options.parts):
        parser.error(f"the parts are {', '.join(PARTS)}")
    bucket = FarBucket(0.02)
    with tempfile.TemporaryDirectory() as folder:
        with harness.LocalCluster(Path(folder, "cluster"), options.workers, *bucket.options) as cluster:
            bench = Bench(cluster, bucket, Path(folder, "land.tif"), options)
            for name in options.parts:
                PARTS[name](bench)


if __name__ == "__main__":
    main()
