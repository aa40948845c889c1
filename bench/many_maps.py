"""What thousands of maps cost the control nodes: small queries at a steady rate, and a job each second.

    bench/many_maps.py FOLDER --maps 5000

The cluster in FOLDER keeps its maps, so that two programs (PATCHCENSUS=...) can be timed in turns.
"""

import argparse
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Client, LocalCluster, percentile, require_same

SIDE = 128
OWNERS = 4


def add_maps(cluster: LocalCluster, count: int) -> None:
    admin = Client(cluster.servers, cluster.token, timeout=30)
    present = {each["name"] for each in admin.call("GET", "/v1/maps")["maps"]}
    tokens = [admin.call("POST", "/v1/tokens", {"user": f"owner-{n}"})["token"] for n in range(OWNERS)]

    def add(first: int) -> None:
        client = Client(cluster.servers, tokens[first % OWNERS], first, timeout=30)
        for number in range(first, count, 24):
            if f"map-{number}" not in present:
                synth = {"size": [SIDE, SIDE + number % 1000], "seed": number}
                client.wait(client.post("/v1/maps", {"name": f"map-{number}", "synth": synth}))

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(add, range(24)))


def cpu_seconds(cluster: LocalCluster) -> dict[str, float]:
    """Of the control nodes' processes, by their names."""
    seconds: dict[str, float] = {}
    for pid in cluster.pids("control"):
        name = Path(f"/proc/{pid}/comm").read_text().strip()
        name = name if name in ("etcd", "nats-server") else "control"
        seconds[name] = seconds.get(name, 0) + time.clock_gettime(~pid << 3 | 2)
    return seconds


def measure(cluster: LocalCluster, maps: int, rate: int, seconds: int) -> str:
    dice, own = random.Random(), threading.local()

    def ask(due: float, is_job: bool) -> float:
        if not hasattr(own, "client"):
            own.client = Client(cluster.servers, cluster.token, dice.randrange(3), timeout=30)
        number = int(maps * dice.random() ** 2)  # A few maps are far busier than the rest.
        request = {"raster": f"map-{number}", "window": [dice.randrange(64), dice.randrange(64), 64, 64]}
        if is_job:
            result = own.client.result(own.client.post("/v1/jobs", request))
            require_same(own.client.call("POST", "/v1/query", request), result, request)
        else:
            own.client.fetch("POST", "/v1/query", request)
        return time.perf_counter() - due

    before, start = cpu_seconds(cluster), time.perf_counter()
    with ThreadPoolExecutor(64) as pool:
        asked = []
        for number in range(rate * seconds):
            due = start + number / rate
            time.sleep(max(0, due - time.perf_counter()))
            asked.append(pool.submit(ask, due, number % rate == 0))
    waits = [each.result() for number, each in enumerate(asked) if number % rate]
    after = cpu_seconds(cluster)
    costs = ", ".join(f"{name} {1000 * (after[name] - before[name]) / len(asked):.1f}" for name in sorted(after))
    return f"p50 {1000 * percentile(waits, 0.5):.1f} ms, p99 {1000 * percentile(waits, 0.99):.1f} ms; core-ms a query: {costs}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder")
    parser.add_argument("--maps", type=int, default=5000)
    parser.add_argument("--rate", type=int, default=100, help="queries a second")
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    with LocalCluster(options.folder, 2) as cluster:
        add_maps(cluster, options.maps)
        for phase in "first", "warm":
            print(phase, measure(cluster, options.maps, options.rate, options.seconds), flush=True)


if __name__ == "__main__":
    main()
