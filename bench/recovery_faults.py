"""The cluster that recovery.py measures, and its faults. Each fault returns its own repair."""

import contextlib
import functools
import json
import os
import shutil
import signal
import sys
import time

import harness
from faults.rig.machine import Disk
from faults.rig.network import DROP, Network
from faults.rig.nodes import Cluster, Node
from support.s3_server import S3Server

WORKERS, POOLS = 20, 4
CLIENTS = 0  # The "machine" of whatever runs under no other group.
FIRST_POOL, STORE = 62000, 63000


def _configure(folder):
    """Each worker gets a cache of its own. Release 0.1 must also be told the number of pools."""
    for file in folder.glob("*.json"):
        config = json.loads(file.read_text())
        config["settings"].pop("shared_cache", None)
        if config["settings"]["pools"] > 0:
            config["settings"]["pools"] = POOLS
        file.write_text(json.dumps(config))


class Site(contextlib.ExitStack):
    """Three control nodes, the workers and a store. To the network, each pool is one machine."""

    def __init__(self, folder):
        super().__init__()
        self.callback(shutil.rmtree, folder / "s3", ignore_errors=True)
        store = self.enter_context(S3Server(folder / "s3"))
        options = ["--store", f"s3://{store.bucket}/store",
                   "--s3-endpoint", f"http://127.0.0.1:{store.port}",
                   "--s3-access-key", store.access_key, "--s3-secret-key", store.secret_key]
        self.cluster = Cluster(harness.PROGRAM, folder / "cluster", WORKERS, options,
                               lambda node: ["setpriv", f"--regid={node.machine}", "--clear-groups"])
        _configure(self.cluster.folder / "config")
        self.callback(self.cluster.kill, self.cluster.nodes)
        for number, worker in enumerate(self.cluster.workers):
            worker.machine = FIRST_POOL + number % POOLS
        # Real nodes have a disk each, and do not wait for one another's writes.
        for disk in [node.dir for node in self.cluster.controls] + [self.cluster.folder / "workers"]:
            Disk(disk)
        self.network = Network(
            [*self.cluster.nodes, Node("store", None, None, STORE, {"s3_port": store.port})])
        self.cluster.start(self.cluster.nodes)

    def environment(self, servers=None):
        return {**os.environ, "PATCHCENSUS_SERVER": ",".join(servers or self.cluster.servers),
                "PATCHCENSUS_TOKEN": self.cluster.token}

    def wait_for_health(self, seconds):
        give_up = time.monotonic() + seconds
        while ailment := self.cluster.ailment():
            if time.monotonic() > give_up:
                sys.exit(f"The cluster did not recover: {ailment}")
            time.sleep(0.2)

    def wait_until_ready(self, node):
        """Returns its address."""
        server = f"http://127.0.0.1:{node.ports['api_port']}"
        harness.Client([server], self.cluster.token).call("GET", "/readyz")
        return server

    def leader(self):
        """Of etcd. Every control node also runs one lane."""
        return self.cluster.ledger_leader()[0]

    def follower(self):
        leader = self.leader()
        return next(node for node in self.cluster.controls if node is not leader)

    def some_workers(self, share):
        return self.cluster.workers[: max(1, round(share * len(self.cluster.workers)))]

    def kill(self, nodes):
        self.cluster.kill(nodes)
        return lambda: self.cluster.start(nodes)

    def freeze(self, nodes):
        for node in nodes:
            node.signal(signal.SIGSTOP)
        return lambda: [node.signal(signal.SIGCONT) for node in nodes]

    def freeze_server(self, program):
        pid = self.leader().server(program)
        os.kill(pid, signal.SIGSTOP)
        return lambda: os.kill(pid, signal.SIGCONT)

    def cut(self, machine, others, action=DROP):
        others = [other for other in others if other != machine]
        self.network.harm_packets(
            [pair for other in others for pair in ((machine, other), (other, machine))], action)
        return self.network.heal

    def machines(self):
        return [*{node.machine for node in self.cluster.nodes}, STORE]


def _strike(harm, choose, site):
    return harm(site, choose(site))


_HARMS = {
    "kill": lambda site, node: site.kill([node]),
    "freeze": lambda site, node: site.freeze([node]),
    # Clients still reach a node that is isolated, but not one that is unplugged.
    "isolate": lambda site, node: site.cut(node.machine, site.machines()),
    "unplug": lambda site, node: site.cut(node.machine, [*site.machines(), CLIENTS]),
}
CONTROL_FAULTS = {
    **{f"{name}-{choose.__name__}": functools.partial(_strike, harm, choose)
       for name, harm in _HARMS.items() for choose in (Site.follower, Site.leader)},
    "freeze-etcd-leader-only": lambda site: site.freeze_server("etcd"),
    "freeze-nats-only": lambda site: site.freeze_server("nats-server"),
}

_REFUSE = "reject with tcp reset"
STORE_FAULTS = {
    "store-silent-for-control": lambda site: site.cut(site.leader().machine, [STORE]),
    "store-refuses-control": lambda site: site.cut(site.leader().machine, [STORE], _REFUSE),
    "store-silent-for-pool": lambda site: site.cut(FIRST_POOL + 1, [STORE]),
    "store-refuses-pool": lambda site: site.cut(FIRST_POOL + 1, [STORE], _REFUSE),
}

WORKER_FAULTS = {
    "kill-10%-of-workers": lambda site: site.kill(site.some_workers(0.1)),
    "freeze-5%-of-workers": lambda site: site.freeze(site.some_workers(0.05)),
}
