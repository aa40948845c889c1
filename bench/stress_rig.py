"""A cluster of separate processes on the stand-in for a bucket. It must run inside the namespaces that stress.py makes.

A *fixture* is a stopped cluster with its bucket. It is made once, and each scenario starts from a copy in memory.
"""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from far_bucket import FarBucket
from observatory_cluster import run

COLS, ROWS, YEARS = 32768, 16384, 10  # Each map takes 40 MB in the store. Ten make a series.
TOWN = 1024  # The side of the squares that questions are about.
STORE_PORT = 9000
CONTROLS = [f"control-{number}" for number in range(3)]
WORKERS = [f"worker-{number}" for number in range(6)]
CLIENTS = "clients"
USUAL_CACHE_BYTES = 480 << 20


def map_name(series: int, year: int) -> str:
    return f"s{series:03}-y{year}"


def seed_of(name: str) -> int:
    """A map has the cells of a seed that differs from that of its neighbours in place and in time."""
    return (int(name[1:4]) + int(name[6:])) % YEARS


def group_of(name: str) -> int:
    """Each node has a group id of its own, by which the firewall knows its packets."""
    return 0 if name == CLIENTS else (100 if name in CONTROLS else 1000) + int(name.split("-")[1])


class Rig:
    def __init__(self, program: Path, home: Path, out: Path, worker_cores: int | None) -> None:
        """The workers get so many of the cores together, or with 0 half of them. With None, nothing is pinned."""
        self.program, self.home, self.out, self.disks = program, home, out, out / "disks"
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.deaths: list[str] = []
        self._spent: dict[tuple[str, str], float] = {}
        cores = sorted(os.sched_getaffinity(0))
        first = len(cores) - (worker_cores or len(cores) // 2)
        self.cores = {"all": cores, "rig": cores[: max(2, first - 3)], "control": cores[max(1, first - 3) : first], "worker": cores[first:]}
        if worker_cores is None:
            self.cores = dict.fromkeys(self.cores, cores)
        os.sched_setaffinity(0, self.cores["rig"])
        self.disks.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "none", self.disks)
        run("ip", "link", "set", "lo", "up")

    def _start_bucket(self) -> None:
        self.bucket = FarBucket(0, self.disks / "bucket", STORE_PORT, len(self.cores["rig"][:4]))

    def store(self, **trouble: float) -> None:
        self.bucket.set(least_seconds=0.02, most_seconds=0.05, **trouble)

    def configure(self, **settings: object) -> None:
        for path in (self.disks / "config").glob("*.json"):
            config = json.loads(path.read_text())
            config["settings"].update(settings)
            path.write_text(json.dumps(config))
        self.ports = {each["name"]: each["api_port"] for each in config["control"]}
        self.servers = [f"http://127.0.0.1:{self.ports[name]}" for name in CONTROLS]
        self.token = (self.disks / "config/token").read_text()

    def small_caches(self) -> dict[str, int]:
        """The settings for 80 MiB on disk and 64 MiB in memory."""
        has_own_setting = "memory_cache_bytes" in json.loads((self.disks / "config/worker.json").read_text())["settings"]
        return {"cache_bytes": 80 << 20, "memory_cache_bytes" if has_own_setting else "task_memory_bytes": 64 << 20}

    def workers(self) -> list[str]:
        return [name for name in self.nodes if name not in CONTROLS]

    def start(self, *names: str) -> None:
        for name in names:
            kind, config = name.split("-")[0], self.disks / "config"
            words = ["--config", config / f"{name}.json"] if name in CONTROLS else ["--config", config / "worker.json", "--name", name]
            prefix = ["taskset", "-c", ",".join(map(str, self.cores[kind])), "setpriv", f"--regid={group_of(name)}", "--clear-groups"]
            command = [*prefix, self.program, kind, *words, "--dir", self.disks / "nodes" / name]
            with open(self.out / f"{name}.log", "ab") as log:
                self.nodes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)

    def stop(self, *names: str, kill: bool = False, wipe: bool = False) -> None:
        self.deaths += [f"{name} died with {process.returncode}" for name, process in self.nodes.items() if process.poll() is not None]
        self.core_seconds()
        processes = {name: self.nodes.pop(name) for name in names}
        for process in processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL) if kill else process.terminate()
        for name, process in processes.items():
            if process.wait(60) and not kill:
                self.deaths.append(f"{name} ended with {process.returncode} on SIGTERM")
            if wipe:
                shutil.rmtree(self.disks / "nodes" / name, ignore_errors=True)

    def restart(self, name: str) -> None:
        self.stop(name)
        self.start(name)
        self.wait_until_ready()

    def cut(self, senders: Iterable[str], controls: Iterable[str], store: bool = False) -> None:
        """Drops the packets that those nodes send to these control nodes' ports, and perhaps to the store's."""
        ports = [self.ports[name] + offset for name in controls for offset in range(4)] + [STORE_PORT] * store
        groups = ",".join(str(group_of(name)) for name in senders)
        rules = (
            "table ip cut { chain leaving { type filter hook output priority 0; "
            f"meta skgid {{{groups}}} tcp dport {{{','.join(map(str, ports))}}} meta mark set 1; }}\n"
            "chain arriving { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def heal(self) -> None:
        run("nft", "delete table ip cut")

    def leader(self) -> str:
        for name in CONTROLS:
            tls, url = self.disks / "nodes" / name / "tls", f"https://127.0.0.1:{self.ports[name] + 2}/v3/maintenance/status"
            status = json.loads(run("curl", "-sk", "-m", 5, "--cert", tls / "ledger.pem", "--key", tls / "ledger-key.pem", "-d", "{}", url))
            if status["leader"] == status["header"]["member_id"]:
                return name
        raise RuntimeError("The ledger has no leader.")

    def api(self, path: str, body: object = None, server: int = 0, token: str = "", timeout: float = 30, key: str = "") -> tuple[int, Any]:
        """The status is 0 if no answer came."""
        headers = {"Authorization": f"Bearer {token or self.token}", **({"Idempotency-Key": key} if key else {})}
        request = urllib.request.Request(self.servers[server] + path, None if body is None else json.dumps(body).encode(), headers)
        try:
            with urllib.request.urlopen(request, timeout=timeout) as answer:
                status, text = answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            status, text = refusal.code, refusal.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
        return status, json.loads(text) if text.startswith(b"{") else text.decode()

    def readiness(self) -> list[int]:
        return [self.api("/readyz", server=server, timeout=1)[0] for server in range(3)]

    def refused_queries(self) -> float:
        texts = (str(self.api("/metrics", server=server, timeout=3)[1]) for server in range(3))
        return sum(float(count) for text in texts for count in re.findall(r'queries_total\{outcome="refused"\} (\S+)', text))

    def wait_until_ready(self, seconds: float = 60) -> None:
        """Until every control node votes and hears every worker."""
        end = time.monotonic() + seconds
        for server in range(3):
            while (answer := self.api("/readyz?votes", server=server, timeout=2))[0] != 200 or answer[1]["workers"] < len(self.workers()):
                if time.monotonic() > end:
                    return self.deaths.append(f"control-{server} did not heal in {seconds} s: {answer}")
                time.sleep(0.1)

    def core_seconds(self) -> dict[str, float]:
        """So far, of "worker", "control" and "rig", and of "all" that ran on our cores, strangers too."""
        sessions = {process.pid: name.split("-")[0] for name, process in list(self.nodes.items())}
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                fields = (folder / "stat").read_text().rpartition(")")[2].split()
                self._spent[sessions.get(int(fields[3]), "rig"), folder.name] = (int(fields[11]) + int(fields[12])) / 100
        total: dict[str, float] = defaultdict(float)
        for (kind, _), seconds in list(self._spent.items()):
            total[kind] += seconds
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name.startswith("cpu") and name[3:] and int(name[3:]) in self.cores["all"]:
                total["all"] += (sum(map(int, ticks[:3])) + int(ticks[7])) / 100  # With what the machine's host has taken.
        return total

    def command(self, *words: object) -> str:
        return run(self.program, *words, env={**os.environ, "PATCHCENSUS_SERVER": ",".join(self.servers), "PATCHCENSUS_TOKEN": self.token})

    def open(self, fixture: str) -> None:
        run("cp", "-a", *(self.home / fixture / each for each in ("config", "nodes", "bucket")), self.disks)
        self._start_bucket()
        self.configure()

    def _save(self, fixture: str) -> None:
        self.stop(*self.workers())
        self.stop(*CONTROLS)
        self.bucket.close()
        shutil.rmtree(draft := self.home / f"{fixture}.draft", ignore_errors=True)
        draft.mkdir()
        run("cp", "-a", *(self.disks / each for each in ("config", "nodes", "bucket")), draft)
        draft.rename(self.home / fixture)

    def _add_series(self, numbers: Sequence[int]) -> None:
        """Copies of the first series, each made by an import whose one corrected cell is as it was."""

        def add(name: str) -> None:
            self.command("import", self.home / f"cell{seed_of(name)}.tif", "--from", map_name(0, seed_of(name)), "--name", name)

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(add, itertools.starmap(map_name, itertools.product(numbers, range(YEARS)))))

    def _warm_caches(self) -> None:
        """Waits for the indexes. Then it asks about every town, since a cache may hold only what has been asked for."""
        if re.search(r"^ +index ", run(self.program, "--help"), re.MULTILINE):
            for series in range(2):
                self.command("index", *(map_name(series, year) for year in range(YEARS)), "--wait")
        end = time.monotonic() + 120
        while min(each.get("warm", 1) for each in self.api("/v1/maps")[1]["maps"]) < 1 and time.monotonic() < end:
            time.sleep(1)
        time.sleep(15)  # For the second copies.

        def ask(series: int, col: int, row: int) -> None:
            names = [map_name(series, year) for year in range(YEARS)]
            for raster in names, *names:
                self.api("/v1/query", {"raster": raster, "window": [col, row, TOWN, TOWN], "metrics": ["np"]}, col // TOWN % 3)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda town: ask(*town), itertools.product(range(2), range(0, COLS, TOWN), range(0, ROWS, TOWN))))

    def make_small(self) -> None:
        """Two series, and six workers whose caches hold them."""
        self._start_bucket()
        run(self.program, "cluster", "up", "--dir", self.disks, "--workers", 1, *self.bucket.options)
        (self.disks / "config/token").write_text(json.loads((self.disks / "cluster.json").read_text())["token"])
        run(self.program, "cluster", "down", "--dir", self.disks)
        self.configure(cache_bytes=USUAL_CACHE_BYTES, shared_cache="")
        self.start(*CONTROLS, *WORKERS)
        self.wait_until_ready()

        def add(seed: int) -> None:
            recipe = ["--size", f"{COLS}x{ROWS}", "--preset", "typical", "--seed", seed]
            self.command("synth", "--name", map_name(0, seed), *recipe)
            run(self.program, "synth", truth := self.home / f"truth{seed}.tif", "--overwrite", *recipe)
            run("gdal_translate", "-q", "-srcwin", 0, 0, 1, 1, truth, self.home / f"cell{seed}.tif")

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(add, range(YEARS)))
        self._add_series([1])
        self._warm_caches()
        self._save("small")

    def make_large(self) -> None:
        """220 series, which are 88 GB to the cluster and 0.4 GB to the bucket. The caches are empty."""
        self.open("small")
        for folder in (self.disks / "nodes").glob("worker-*"):
            shutil.rmtree(folder)
        self.configure(cache_bytes=0)
        self.start(*CONTROLS, *(f"worker-{number}" for number in range(8)))
        self.wait_until_ready()
        self._add_series(range(2, 220))
        self.stop(*self.workers(), wipe=True)
        self._save("large")
