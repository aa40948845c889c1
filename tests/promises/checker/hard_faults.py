"""Faults that need a trial of their own: they take long, or are meant for three control nodes."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from checker.faults import copy_disk, fault
from checker.owners import SERIALS
from checker.rig import PATIENCE, must, run
from checker.truth import SMALL

HARD_KINDS = ["workers-die-while-busy", "packs-hang-for-good", "manifest-hangs-for-good", "old-disks-after-store-outage",
              "read-only-control-in-demand", "lonely-control-in-demand", "read-only-workers"]
COSTLY = {"raster": "big", "connectivity": 8, "tile": 3}


def _must_end(episode, client, jobs, promise, what):
    with client.within(PATIENCE):
        for job in filter(None, map(client.wait, jobs)):
            client.download(job)
        return True
    episode.rig.write("stall", promise=promise, what=f"{client.user}'s jobs did not end within {PATIENCE} s of {what}")
    return False


@fault("workers-die-while-busy")
def die_while_busy(episode):
    """Half of the workers die, which halves the number of pools. Another user never lets the others run dry."""
    rig, load, is_over = episode.rig, episode.load, False

    def keep_busy(client):
        with client.within(3 * PATIENCE):
            while not is_over:
                client.wait(client.submit(COSTLY))

    with ThreadPoolExecutor(12) as pool:
        for _ in range(12):
            pool.submit(keep_busy, load.user("neighbour"))
        try:
            jobs = [load.prober.submit(COSTLY) for _ in range(4)]
            time.sleep(0.5)
            rig.kill(nodes := rig.workers[len(rig.workers) // 2:])
            _must_end(episode, load.prober, jobs, "16", "the death of half of the busy workers")
            yield
            rig.start(nodes)
        finally:
            is_over = True


def _register_hang(name, ending):
    @fault(name, survivable=False)
    def hang(episode):
        """Opening those files of one map never returns. Its jobs are cancelled, and nobody restarts the workers afterwards."""
        rig, client, serial = episode.rig, episode.load.prober, next(SERIALS)
        sick = f"sick-{serial}"
        rig.write("change", serial=serial, kind="map", name=sick, user=None, state="unknown")
        version = client.wait(client.submit({"import": sick}, {"name": sick, "url": f"{rig.trial.site.url}big.tif"}, "/v1/maps"))["version"]
        rig.kill(rig.workers)  # So that they have read nothing of it yet.
        for node in rig.workers:
            rig.flag(node, ".stuck").symlink_to(f"*{version}*{ending}")
        rig.start(rig.workers)
        rig.heals("a restart of the workers")
        jobs = [client.submit({**COSTLY, "raster": sick}) for _ in rig.workers]
        time.sleep(3)
        yield
        for job in jobs:
            client.insist("POST", f"/v1/jobs/{job['id']}/cancel")
        for node in rig.workers:
            rig.flag(node, ".stuck").unlink()
        time.sleep(16)  # A worker takes a step to hang after 15 s.
        jobs = [client.submit({**COSTLY, "tile": 9}) for _ in rig.workers]
        if not _must_end(episode, client, jobs, "17", f"the repair of {name}"):
            rig.kill(rig.workers)  # Or the next fault would wait for ever.
            rig.start(rig.workers)


_register_hang("packs-hang-for-good", ".cells")
_register_hang("manifest-hangs-for-good", "manifest")


@contextlib.contextmanager
def _results_read_only(rig, nodes):
    """A node that could write nothing at all would accept no job."""
    for node in nodes:
        rig.flag(node, ".unwritable").symlink_to(f"{rig.trial.store}/results/*")
    yield
    for node in nodes:
        rig.flag(node, ".unwritable").unlink()


@contextlib.contextmanager
def _cut_off_from_workers(rig, nodes):
    """It keeps the ledger, the store and its clients."""
    [node] = nodes
    others = ", ".join(str(each.ports["engine_port"]) for each in rig.controls if each is not node)
    must("nft", "-f", "-", input=f"""
        add rule inet cut leaving meta skgid {node.group} tcp dport {{ {others} }} ct mark set 1
        add rule inet cut leaving meta skgid != {node.group} tcp dport {node.ports["engine_port"]} ct mark set 1
        add rule inet cut arriving ct mark 1 drop\n""")
    yield
    must("nft", "flush table inet cut")


def _register_in_demand(name, crippled, needs_root):
    @fault(name, needs_root=needs_root)
    def in_demand(episode):
        """A control node that can end no job gets five a second, as the first of a client's servers does."""
        rig, nodes, is_over = episode.rig, episode.controls(1), False
        regular = episode.load.user("regular")
        regular.nodes = [rig.controls.index(nodes[0])]

        def submit():
            return regular.submit({"raster": SMALL[0], "connectivity": 8})

        def keep_submitting():
            with regular.within(3 * PATIENCE):
                while not is_over:
                    jobs.append(submit())
                    time.sleep(0.2)

        with ThreadPoolExecutor(1) as pool, crippled(rig, nodes):
            jobs = []
            pool.submit(keep_submitting)
            try:
                time.sleep(8)
                _must_end(episode, episode.load.user("regular"), jobs[:], "16", name)
                yield
            finally:
                is_over = True
                regular.deadline = 0


_register_in_demand("read-only-control-in-demand", _results_read_only, False)
_register_in_demand("lonely-control-in-demand", _cut_off_from_workers, True)


@fault("read-only-workers")
def read_only_workers(episode):
    with _results_read_only(episode.rig, episode.workers()):
        time.sleep(5)
        ask = {"raster": SMALL[0], "connectivity": 8, "patches": True, "labels": "id"}
        client = episode.load.prober
        _must_end(episode, client, [client.submit(ask) for _ in range(4)], "16", "a read-only store under some workers")
        yield


@contextlib.contextmanager
def store_covered(rig):
    """Under every control node."""
    inside = [["nsenter", "--mount", "--target", node.process.pid] for node in rig.controls if node.process]
    for words in inside:
        run(*words, "mount", "-t", "tmpfs", "cover", rig.trial.store)
    yield
    for node in (node for node in rig.controls if node.process):
        run("nsenter", "--mount", "--target", node.process.pid, "umount", "--lazy", rig.trial.store)


@fault("old-disks-after-store-outage", survivable=False, needs_root=True)
def old_disks_after_outage(episode):
    """The store cannot note what is acknowledged meanwhile. Only a node that led throughout is sure to have all of it."""
    rig, leader = episode.rig, episode.rig.leader()
    others = [node for node in rig.controls if leader and node is not leader[0]]
    with store_covered(rig):
        time.sleep(1)
        for node in others:
            copy_disk(node)
        time.sleep(4)
        rig.kill(others)
        has_led = rig.leader() == leader
        rig.kill(rig.controls)
    for node in others if has_led else ():
        shutil.rmtree(node.dir)
        node.dir.with_suffix(".old").rename(node.dir)
    episode.notes["nodes"] = [node.name for node in others if has_led]
    rig.start(others)
    time.sleep(3)
    yield
    rig.start(rig.controls)
