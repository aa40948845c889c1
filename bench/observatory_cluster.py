"""Gives a cluster the maps, places and accounts that it lacks, and reads what its processes use."""

import contextlib
import json
import multiprocessing
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import Client
from observatory_load import map_name
from observatory_places import Country

CORES = len(os.sched_getaffinity(0))


def run(*words: object, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, env=env)
    if done.returncode != 0:
        sys.exit(f"{' '.join(map(str, words[:3]))} failed: {done.stderr}")
    return done.stdout


@dataclass(frozen=True)
class Programs:
    tested: Path
    maker: Path  # Of the maps.

    def has_queries(self) -> bool:
        return bool(re.search(r"^ +query ", run(self.tested, "--help"), re.MULTILINE))

    def write_map(self, path: Path, side: int, year: int, *more: str) -> None:
        size = f"{side}x{side}"
        run(self.maker, "synth", path, "--overwrite", "--preset", "country", "--size", size, "--year", year, *more)

    def import_map(self, folder: Path, side: int, year: int) -> None:
        run(self.maker, "synth", "--to", folder, "--preset", "country", "--size", f"{side}x{side}", "--year", year)


@dataclass(frozen=True)
class Cluster:
    servers: list[str]
    token: str  # An admin's.
    folder: Path | None  # If it runs on this machine.

    def client(self) -> Client:
        return Client(self.servers, self.token, timeout=120)

    def env(self) -> dict[str, str]:
        return {**os.environ, "PATCHCENSUS_SERVER": ",".join(self.servers), "PATCHCENSUS_TOKEN": self.token}

    def in_parallel(self, method: str, path_and_bodies: Iterable[tuple[str, object]]) -> list[bytes]:
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(lambda each: self.client().fetch(method, *each), path_and_bodies))

    def add_maps(self, programs: Programs, country: Country, years: Sequence[int], scratch: Path) -> int:
        """Returns how many were missing."""
        known = {each["name"] for each in self.client().call("GET", "/v1/maps")["maps"]}
        can_make_them = "--year" in run(programs.tested, "synth", "--help")

        def add(year: int) -> None:
            if can_make_them:
                synth = {"preset": "country", "size": [country.side] * 2, "year": year}
                client = self.client()
                client.wait(client.post("/v1/maps", {"name": map_name(country, year), "synth": synth}))
            else:
                programs.write_map(path := scratch / f"{year}.tif", country.side, year)
                run(programs.tested, "import", path, "--name", map_name(country, year), env=self.env())
                path.unlink()

        with ThreadPoolExecutor(3) as pool:
            return len(list(pool.map(add, (year for year in years if map_name(country, year) not in known))))

    def add_places(self, country: Country, programs: Programs, scratch: Path) -> None:
        def store(name: str, geojson: str) -> None:
            (path := scratch / f"{name}.geojson").write_text(geojson)
            run(programs.tested, "regions", "add", name, path, env=self.env())
            path.unlink()

        known = {each["name"] for each in self.client().call("GET", "/v1/regions")["regions"]}
        for kind, places in ("states", country.states), ("towns", [town.place for town in country.towns]):
            if (name := f"{country.name}-{kind}") not in known:
                store(name, country.geojson(places))
        missing = [number for number in country.farm_sets if f"{country.name}-farms{number}" not in known]
        with ProcessPoolExecutor(min(CORES, 8), multiprocessing.get_context("fork")) as pool, ThreadPoolExecutor(4) as senders:
            texts = pool.map(farms_as_geojson, [country] * len(missing), missing)
            list(senders.map(store, (f"{country.name}-farms{number}" for number in missing), texts))

    def open_sets(self, country: Country, year: int) -> float:
        """Picks one place from each set on each node, as earlier visitors would have. Returns the longest wait."""
        firsts = [country.states[0], country.towns[0].place, *(next(country.farms_in_set(n)) for n in country.farm_sets)]

        def longest_wait(server: str) -> float:
            client, waits = Client([server], self.token, timeout=120), []
            for place in firsts:
                began = time.monotonic()
                client.fetch("POST", "/v1/query", {"raster": map_name(country, year), "regions": place.stored_in, "region": place.name})
                waits.append(time.monotonic() - began)
            return max(waits)

        with ThreadPoolExecutor(len(self.servers)) as pool:
            return max(pool.map(longest_wait, self.servers))

    def wait_for_indexes(self, names: Sequence[str], seconds: float) -> list[float]:
        """Until the maps are indexed, or that has stood still for ten seconds. Returns each one's share."""
        give_up, most, rose = time.monotonic() + seconds, 0.0, time.monotonic()
        while True:
            warm = [each["warm"] for each in self.client().call("GET", "/v1/maps")["maps"] if each["name"] in names]
            if sum(warm) > most:
                most, rose = sum(warm), time.monotonic()
            if min(warm) >= 1 or time.monotonic() > min(give_up, rose + 10):
                return warm
            time.sleep(0.5)

    @contextlib.contextmanager
    def tokens_for(self, accounts: Sequence[str], role: str = "analyst") -> Iterator[dict[str, str]]:
        requests = (("/v1/tokens", {"user": account, "role": role}) for account in accounts)
        made = list(map(json.loads, self.in_parallel("POST", requests)))
        try:
            yield {account: each["token"] for account, each in zip(accounts, made, strict=True)}
        finally:
            self.in_parallel("DELETE", ((f"/v1/tokens/{each['id']}", None) for each in made))

    def cancel(self, jobs: Iterable[str]) -> None:
        def cancel_one(job: str) -> None:
            with contextlib.suppress(SystemExit):  # It may have ended just now.
                self.client().fetch("POST", f"/v1/jobs/{job}/cancel")

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(cancel_one, jobs))

    def usage(self) -> "Usage":
        metrics = self.client().fetch("GET", "/metrics").decode()
        used = re.search(r"^\w*ledger_used_bytes\S* (\S+)", metrics, re.MULTILINE)
        ledger_bytes = float(used[1]) if used else 0
        if not self.folder:
            return Usage(time.monotonic(), Counter(), ledger_bytes, None)
        return Usage(time.monotonic(), cpu_ticks(self.folder), ledger_bytes, bytes_in(self.folder / "store"))


@dataclass(frozen=True)
class Usage:
    time: float
    cpu_ticks: Counter[str]  # By kind of process.
    ledger_bytes: float
    store_bytes: int | None


def farms_as_geojson(country: Country, number: int) -> str:
    return country.geojson(country.farms_in_set(number))


def bytes_in(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(f"{parent}/{name}").st_size
    return total


def cpu_ticks(folder: Path) -> Counter[str]:
    """A node's descendants, living or ended, count as its sandboxes, but for etcd and NATS."""
    stats: dict[int, tuple[str, int, int]] = {}
    children = defaultdict(list)
    for path in (process / "stat" for process in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            fields = rest.split()
            stats[int(path.parent.name)] = name, int(fields[11]) + int(fields[12]), int(fields[13]) + int(fields[14])
            children[int(fields[1])].append(int(path.parent.name))
    ticks: Counter[str] = Counter()

    def count(pid: int, kind: str, role: str) -> None:
        name, own, of_ended_children = stats[pid]
        ticks[{"etcd": "etcd", "nats-server": "NATS"}.get(name, kind)] += own
        ticks[f"{role} sandboxes"] += of_ended_children
        for child in children[pid]:
            count(child, f"{role} sandboxes", role)

    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        if node["pids"] and node["pids"][0] in stats:
            count(node["pids"][0], node["role"], node["role"])
    return ticks


def cluster_in_environment(folder: Path | None = None) -> Cluster | None:
    servers = os.environ.get("PATCHCENSUS_SERVER")
    return Cluster(servers.split(","), os.environ["PATCHCENSUS_TOKEN"], folder) if servers else None


@contextlib.contextmanager
def local_cluster(program: Path, folder: Path, workers: int, options: Sequence[str]) -> Iterator[Cluster]:
    """A folder that is used again keeps its maps and its first settings."""
    settings = ["--workers", workers, "--set", f"worker_cores={max(1, CORES // workers)}", *options]
    try:
        run(program, "cluster", "up", "--dir", folder, *([] if (folder / "cluster.json").exists() else settings))
        roster = json.loads((folder / "cluster.json").read_text())
        yield Cluster(roster["servers"], roster["token"], folder)
    finally:
        subprocess.run([program, "cluster", "down", "--dir", folder], capture_output=True)
