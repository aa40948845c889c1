"""The atlas's cluster: its bucket, its maps, which later runs use again, and its workers with their small caches."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from atlas_world import YEARS, World, collection
from far_bucket import CLOUD, Call, FarBucket
from observatory_cluster import CORES, Cluster, cpu_ticks, run

WORKERS = 4
CACHED_SHARE = 1 / 30
MIB = 1 << 20

# A program without the setting `memory_cache_bytes` keeps a third of its budget, which is 128 MiB a core and this.
SMALL_TASK_BYTES, USUAL_TASK_BYTES = 64 * MIB, 384 * MIB


def core_seconds(pid: int) -> float:
    """Linux names a process's clock after its pid."""
    return time.clock_gettime(~pid << 3 | 2)


@contextlib.contextmanager
def ceph(folder: Path) -> Iterator[list[str]]:
    """The options for a new Ceph on this machine."""
    command = [sys.executable, str(Path(__file__).parent.parent / "tests/support/s3_server.py"), str(folder), "--size-gib", "100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            found = json.loads(next(server.stdout or iter([])))
            keys = ["--s3-access-key", found["access_key"], "--s3-secret-key", found["secret_key"]]
            yield ["--store", f"s3://{found['bucket']}/atlas", "--s3-endpoint", found["endpoint"], *keys]
        finally:
            server.terminate()


class Atlas:
    def __init__(self, program: Path, world: World, folder: Path, store: FarBucket | list[str], worker_cores: int, settings: Sequence[str]) -> None:
        """`store` is our bucket, or the options for another."""
        self.program, self.world, self.folder, self.worker_cores, self.settings = program, world, folder, worker_cores, settings
        self.bucket = store if isinstance(store, FarBucket) else None
        self.store_options = store.options if isinstance(store, FarBucket) else store
        self.has_indexes = bool(re.search(r"^ +index ", run(program, "--help"), re.MULTILINE))
        self.cell_bytes = 0
        self.pids: dict[str, list[int]] = {}

    @contextlib.contextmanager
    def _running(self, settings: dict[str, object]) -> Iterator[Cluster]:
        settings = {"shared_cache": "", "import_url_prefixes": json.dumps([self.world.folder.as_uri() + "/"]), **settings}
        words = [word for each in [*(f"{name}={value}" for name, value in settings.items()), *self.settings] for word in ("--set", each)]
        try:
            run(self.program, "cluster", "up", "--dir", self.folder, "--workers", WORKERS, *self.store_options, *words)
            roster = json.loads((self.folder / "cluster.json").read_text())
            self.pids = {role: [pid for node in roster["nodes"] if node["role"] == role for pid in node["pids"]] for role in ("worker", "control")}
            yield Cluster(roster["servers"], roster["token"], self.folder)
        finally:
            subprocess.run([self.program, "cluster", "down", "--dir", self.folder], capture_output=True)
            for worker in self.folder.glob("nodes/worker*"):
                shutil.rmtree(worker)

    def prepare(self) -> str:
        """Imports and indexes whatever is missing, without the bucket's delays."""
        began = time.monotonic()
        with self._running({"worker_cores": max(1, CORES // WORKERS), "cache_bytes": 0, "task_memory_bytes": USUAL_TASK_BYTES}) as cluster:
            client = cluster.client()

            def add(year: int) -> None:
                with self.world.published(year) as tiles:
                    run(self.program, "import", tiles.as_uri() + "/", "--name", self.world.name(year), env=cluster.env())

            known = {each["name"] for each in client.call("GET", "/v1/maps")["maps"]}
            with ThreadPoolExecutor(3) as pool:
                list(pool.map(add, (year for year in YEARS if self.world.name(year) not in known)))
            if not client.call("GET", "/v1/regions")["regions"]:
                (path := self.world.folder / "countries.geojson").write_text(json.dumps(collection(self.world.countries())))
                run(self.program, "regions", "add", "countries", path, env=cluster.env())
            imported = time.monotonic()
            if self.has_indexes:
                sets = ["--region-set", "countries"] if "--region-set" in run(self.program, "index", "--help") else []
                run(self.program, "index", *map(self.world.name, YEARS), *sets, "--wait", env=cluster.env())
            listed = sum(each["bytes"] for each in cluster.client().call("GET", "/v1/maps")["maps"])
            spent = sum(cpu_ticks(self.folder).values()) / os.sysconf("SC_CLK_TCK")
            indexing = f"indexed in {time.monotonic() - imported:.0f} s" if self.has_indexes else "this program stores no indexes"
        self.cell_bytes = self.bucket.stored_bytes(".cells") if self.bucket else listed
        stored = f", and the store {self.bucket.stored_bytes() / self.cell_bytes:.2f} times that" if self.bucket else ""
        return f"Imported in {imported - began:.0f} s; {indexing}; {spent:.0f} core-s. The cells take {self.cell_bytes / 1e9:.2f} GB{stored}."

    def _caches(self) -> tuple[int, int, dict[str, object]]:
        """A worker's bytes on disk and in memory, and the settings for them."""
        share = int(CACHED_SHARE * self.cell_bytes / WORKERS)
        if "memory_cache_bytes" in json.loads((self.folder / "config/worker.json").read_text())["settings"]:
            memory, settings = share // 4, {"memory_cache_bytes": share // 4}
        else:
            memory, settings = self.worker_cores * (SMALL_TASK_BYTES + 128 * MIB) // 3, {"task_memory_bytes": SMALL_TASK_BYTES}
        disk = max(share - memory, share // 2)
        return disk, memory, {**settings, "cache_bytes": disk}

    def describe_workers(self) -> str:
        disk, memory, _ = self._caches()
        return (
            f"{WORKERS} workers of {self.worker_cores} cores, on {CORES}. Each caches {disk / 1e6:.0f} MB on disk and {memory / 1e6:.0f} MB"
            f" in memory: together 1/{self.cell_bytes / WORKERS / (disk + memory):.1f} of the cells."
        )

    @contextlib.contextmanager
    def with_empty_caches(self) -> Iterator[Cluster]:
        """Every node starts anew, so that the control nodes remember nothing either."""
        with self._running({"worker_cores": self.worker_cores, **self._caches()[2]}) as cluster:
            if self.bucket:
                self.bucket.set(**CLOUD)
            try:
                yield cluster
            finally:
                if self.bucket:
                    self.bucket.set()

    def spent(self) -> dict[str, float]:
        """The core-seconds so far. The control nodes' include etcd and NATS."""
        pids = self.pids | {"bucket": self.bucket.pids if self.bucket else []}
        return {role: sum(map(core_seconds, each)) for role, each in pids.items()}


class Meter:
    """What the cluster and the bucket did from its making until `stop`."""

    def __init__(self, atlas: Atlas) -> None:
        self.atlas, self.start, self._spent = atlas, time.monotonic(), atlas.spent()
        self._mark = atlas.bucket.mark() if atlas.bucket else 0
        self.calls: list[Call] = []

    def stop(self) -> "Meter":
        self.seconds = time.monotonic() - self.start
        self.core_seconds = Counter({role: seconds - self._spent[role] for role, seconds in self.atlas.spent().items()})
        self.calls = self.atlas.bucket.calls(self._mark) if self.atlas.bucket else []
        return self
