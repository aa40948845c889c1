"""A cluster with whatever this machine allows around it: a network, disks, clocks and a store."""

import contextlib
import shutil

from faults.rig.machine import Clocks, Disk, succeeds
from faults.rig.network import Network
from faults.rig.nodes import Cluster
from faults.rig.store_proxy import StoreProxy
from support.s3_server import S3Server

WHY_MISSING = {"network": "root, namespaces and nftables", "delay": "root, iptables and NFQUEUE",
               "disks": "root and a mount namespace", "clocks": "root and libfaketime",
               "store disk": "root and a mount namespace", "s3": "Ceph's radosgw",
               "packs": "whole packs in a folder", "caches": "whole packs and Ceph's radosgw",
               "queries": "queries, whole packs and Ceph's radosgw",
               "elastic": "pools that follow the number of workers",
               "trash": "a folder as the store, and a trash that keeps things",
               "impatient": "a short deadline for jobs", "tight": "little memory for tasks"}


class Rig(contextlib.ExitStack):
    """`has` names the parts that are there. Faults say which one they need."""

    def __init__(self, program, folder, shape, isolated):
        super().__init__()
        self.folder = folder
        self.has = {None}
        self._program, self._shape, self._isolated = program, shape, isolated
        self.cluster = self.network = self.clocks = self.proxy = None
        self.store = folder / "cluster" / "store"
        self.disks = {}

    def assemble(self):
        options = [word for name, value in self._shape.settings.items()
                   for word in ("--set", f"{name}={value}")]
        if self._isolated and not self._shape.shared_cache:
            options += ["--set", "shared_cache="]  # Each cache must lie on its worker's own disk.
        self.cluster = Cluster(self._program, self.folder / "cluster", self._shape.workers,
                               options + self._prepare_store(), self._launcher)
        self.callback(self.cluster.kill, self.cluster.nodes)
        if self._shape.grain_side == 0:
            self.has.add("packs" if "folder" in self.has else "caches")
        if self._shape.trash_seconds and "folder" in self.has:
            self.has.add("trash")
        if self._shape.queries and "caches" in self.has:
            self.has.add("queries")
        if self._shape.elastic:
            self.has.add("elastic")
        self.has.add(self._shape.strain)
        if self._isolated:
            self._prepare_isolated_parts()
        self.cluster.start(self.cluster.nodes)

    def cache_folders(self):
        """Each worker's own, and the one that workers on one machine share."""
        return [owner / "cache"
                for owner in (self.cluster.folder, *(node.dir for node in self.cluster.workers))]

    def _prepare_store(self):
        if not (self._shape.s3 and shutil.which("radosgw")):
            self.has.add("folder")
            return []
        self.callback(shutil.rmtree, self.folder / "s3", ignore_errors=True)
        server = self.enter_context(S3Server(self.folder / "s3"))
        self.proxy = StoreProxy(server.port)
        self.has.add("s3")
        return ["--store", f"s3://{server.bucket}/store", "--s3-endpoint", self.proxy.endpoint,
                "--s3-access-key", server.access_key, "--s3-secret-key", server.secret_key]

    def _prepare_isolated_parts(self):
        self.disks = {node.name: Disk(node.dir) for node in self.cluster.controls}
        self.disks["workers"] = Disk(self.cluster.workers[0].dir.parent)
        if self._shape.shared_cache:
            self.disks["shared cache"] = Disk(self.cache_folders()[0])
        self.has.add("disks")
        if "folder" in self.has:
            self.disks["store"] = Disk(self.store)
            self.has.add("store disk")
        if succeeds(["nft", "list", "ruleset"]):
            self.network = Network(self.cluster.nodes)
            self.has |= {"network", "delay"} if self.network.can_delay else {"network"}
        if self._shape.clocks and Clocks.LIBRARY:
            self.clocks = Clocks(self.folder / "clocks")
            self.has.add("clocks")

    def _launcher(self, node):
        group = ["setpriv", f"--regid={node.machine}", "--clear-groups"] if self._isolated else []
        limit = ["prlimit", f"--data={node.recommended_memory_bytes}"] if self._shape.hostile else []
        return group + limit + (self.clocks.launcher(node.machine) if self.clocks else [])
