"""Full disks, damaged files, and control nodes that come back with an empty or an old disk."""

import contextlib
import os
import re
import shutil
import signal
import time
from random import Random

from faults.history import now
from faults.rig.episode import ALONE, FAULTS, PATIENCE_SECONDS, fault
from faults.rig.process_faults import freeze, kill


def _fill(episode, name):
    episode.note("disk_full", name)
    episode.rig.disks[name].fill()
    episode.repairs.callback(episode.rig.disks[name].make_room)


def _cached_files(episode, version=""):
    return [file for folder in episode.rig.cache_folders() for file in folder.glob("*")
            if version in file.name]


def empty_caches(episode, version=""):
    for file in _cached_files(episode, version):
        file.unlink(missing_ok=True)


@fault("full-worker-disks", needs="disks", survivable=True)
def leave_no_room_for_caches(episode):
    empty_caches(episode)
    for name in {"workers", "shared cache"} & episode.rig.disks.keys():
        _fill(episode, name)


def _register_loss_of_warm_workers(verb, harm):
    @fault(f"{verb}-warm-workers", needs="caches", survivable=True, drawn=False)
    def inject_where_the_leaves_run(episode):
        """Half lose their caches, and some of the others are struck meanwhile."""
        cold = episode.share_of_workers(0.5)
        for file in (file for node in cold for file in node.dir.glob("cache/*")):
            file.unlink(missing_ok=True)
        # A job starts at once, but its answer waits for the store's proof, and the target would not.
        for _ in range(3):
            sending = episode.analyst.begin_submitting({"raster": episode.job["raster"]})
            episode.repairs.callback(sending.join)
            sending.join(0.02)
        time.sleep(episode.random.uniform(0, 0.02))
        warm = [node for node in episode.cluster.workers if node not in cold]
        harm(episode, episode.random.sample(warm, episode.random.randint(1, len(warm))))


_register_loss_of_warm_workers("kill", kill)
_register_loss_of_warm_workers("freeze", freeze)


@fault("full-control-disk", needs="disks", survivable=True, group="ledger")
def fill_a_control_disk(episode):
    _fill(episode, episode.any_control().name)


@fault("full-store", needs="store disk", group="store")
def fill_the_store(episode):
    episode.note("store_out", "full")
    _fill(episode, "store")


def _flip_in_place(file, places, random):
    with contextlib.suppress(OSError), open(file, "r+b", buffering=0) as opened:
        for place in places:
            opened.seek(place)
            for byte in opened.read(1):  # None, if the file has shrunk meanwhile.
                opened.seek(place)
                opened.write(bytes([byte ^ 1 << random.randrange(8)]))


def _flip_bits(file, size, random):
    _flip_in_place(file, {random.randrange(size) for _ in range(random.choice([1, 30]))}, random)


def _truncate(file, size, random):
    os.truncate(file, random.choice([0, size - 1, random.randrange(size)]))


def _overwrite(file, content):
    """In place, as a failing disk does it. The cluster may have removed the file meanwhile."""
    with contextlib.suppress(OSError), open(file, "r+b") as opened:
        opened.write(content)
        opened.truncate()


def _damage(files, spoil, random):
    """Returns how many. They are not read, since reading every cache would outlast the target."""
    count = 0
    for file in files:
        with contextlib.suppress(OSError):
            if size := file.stat().st_size:
                spoil(file, size, random)
                count += 1
    return count


def _damage_caches(episode, spoil, of_target=True):
    # What is cached varies from run to run, and must not change which faults a seed draws next.
    random = Random(episode.random.random())
    files = [file for file in _cached_files(episode)
             if (episode.job["version"] in file.name) == of_target]
    damaged = _damage(files, spoil, random)
    if of_target:
        episode.note("cached_files", damaged)


def _damage_store(episode, files, spoil):
    for file in list(files):
        with contextlib.suppress(OSError):
            content = file.read_bytes()
            if _damage([file], spoil, episode.random):
                episode.note("damaged", str(file.relative_to(episode.rig.store)))
                episode.repairs.callback(_overwrite, file, content)


def _hang_reads(episode, pattern, meanwhile):
    """For a second a file of the target's map is a pipe, and whoever opens it then waits for good."""
    file = episode.random.choice(sorted((episode.rig.store / "maps" / episode.job["version"]).rglob(pattern)))
    kept, pipe = (episode.rig.store / name for name in ("kept", "pipe"))
    os.link(file, kept)
    os.mkfifo(pipe)
    pipe.rename(file)
    episode.struck = now()
    meanwhile()
    episode.analyst.submit_and_forget({"raster": episode.job["raster"]})
    time.sleep(1)
    kept.rename(file)


@fault("reads-hang", needs="folder", drawn=False)
def hang_the_reads_of_a_pack(episode):
    _hang_reads(episode, "*.cells", lambda: None)


@fault("manifest-hangs", needs="folder", drawn=False)
def hang_the_steps_of_leads(episode):
    def restart_the_workers():  # So that they read the manifest again.
        episode.note("killed", *(node.name for node in episode.cluster.workers[:20]))
        episode.cluster.kill(episode.cluster.workers)
        episode.cluster.start(episode.cluster.workers)

    _hang_reads(episode, "manifest", restart_the_workers)


def _ask_for_grids(episode):
    """The smaller squares cut every pack and so read cells. The larger ones read folds too."""
    for side in 3000, 5000:
        episode.analyst.submit_and_forget({"raster": episode.job["raster"], "grid": side})


def _register_damage(name, spoil):
    @fault(f"cache-{name}", survivable=True)
    def damage_caches(episode):
        """First all that the target could read, since the rest may outlast it on a busy machine."""
        _damage_caches(episode, spoil)
        episode.struck = episode.struck or now()
        _damage_caches(episode, spoil, of_target=False)
        for name in episode.maps:
            episode.analyst.submit_and_forget({"raster": name})

    @fault(f"stored-map-{name}", needs="folder", survivable=True, group="store")
    def damage_the_map(episode):
        files = (episode.rig.store / "maps" / episode.job["version"]).rglob("*")
        kind = episode.random.choice(["cells", "cells", "manifest"])
        _damage_store(episode, [file for file in files if file.name.endswith(kind)], spoil)
        empty_caches(episode, episode.job["version"])
        # The target, which has a tile size, reads no index.
        episode.analyst.submit_and_forget({"raster": episode.job["raster"]})

    @fault(f"cache-of-regions-{name}", needs="packs", survivable=True, drawn=False)
    def damage_what_regions_read(episode):
        _damage_caches(episode, spoil)
        _ask_for_grids(episode)

    @fault(f"stored-cells-of-regions-{name}", needs="packs", survivable=True, drawn=False)
    def damage_what_the_index_is_built_from(episode):
        version = episode.job["version"]
        _damage_store(episode, (episode.rig.store / "maps" / version).rglob("*.cells"), spoil)
        empty_caches(episode, version)
        _ask_for_grids(episode)

    @fault(f"stored-results-{name}", needs="folder", group="store")
    def damage_earlier_results(episode):
        listed = episode.analyst.call("GET", "/v1/jobs?limit=12").get("answer", {})
        for job in listed.get("jobs", []):
            if job["state"] == "done":
                files = sorted((episode.rig.store / "results" / job["id"]).glob("*/*"))
                _damage_store(episode, episode.random.sample(files, min(1, len(files))), spoil)
                episode.downloads.append(job)


_register_damage("bit-flips", _flip_bits)
_register_damage("truncation", _truncate)


def copy_disk(rig, node):
    """As a snapshot of a running machine would."""
    copy = rig.folder / "old-disks" / node.name
    shutil.rmtree(copy, ignore_errors=True)
    node.signal(signal.SIGSTOP)
    # A write that is under way still ends, and the signal takes a moment to arrive.
    time.sleep(0.05)
    with contextlib.suppress(shutil.Error):
        shutil.copytree(node.dir, copy, ignore=shutil.ignore_patterns("*.tmp"))
    node.signal(signal.SIGCONT)


def _replace_disk(episode, node, old):
    episode.note("old_disk" if old else "empty_disk", node.name)
    for entry in node.dir.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        else:
            entry.unlink()
    if old:
        shutil.copytree(episode.rig.folder / "old-disks" / node.name, node.dir, dirs_exist_ok=True)


def _register_lost_disk(name, old):
    @fault(f"{name}-disk", survivable=True, group="ledger")
    def come_back(episode):
        node = episode.any_control()
        kill(episode, [node])
        _replace_disk(episode, node, old)
        episode.cluster.start([node])

    @fault(f"{name}-disk-with-laggard", group="ledger")
    def tempt_a_forgetful_majority(episode):
        """Jobs that only two nodes hold; then one of those forgets, and the other is away."""
        others = [node for node in episode.cluster.controls if node is not episode.leader]
        laggard, forgetful = episode.random.sample(others, 2)
        kill(episode, [laggard])
        time.sleep(episode.random.uniform(0.5, 1.5))
        kill(episode, [episode.leader, forgetful])
        _replace_disk(episode, forgetful, old)
        episode.cluster.start([laggard, forgetful])
        time.sleep(3)

    @fault(f"{name}-disk-in-blackout", group="ledger")
    def come_back_with_no_quorum_to_ask(episode):
        kill(episode, episode.cluster.controls)
        _replace_disk(episode, episode.any_control(), old)
        for node in episode.random.sample(episode.cluster.controls, len(episode.cluster.controls)):
            episode.cluster.start([node])
            time.sleep(episode.random.uniform(0, 1))

    @fault(f"two-{name}-disks", group=ALONE)
    def leave_one_disk_that_has_everything(episode):
        """The leader is the one node that is sure to have it."""
        others = [node for node in episode.cluster.controls if node is not episode.leader]
        kill(episode, others)
        if episode.cluster.led_since(episode.leader, episode.term):
            for node in others:
                _replace_disk(episode, node, old)
        episode.cluster.start(others)


_register_lost_disk("empty", old=False)
_register_lost_disk("old", old=True)


def _flip_in_records(node, random):
    """Random places would mostly hit unused pages. This aims at every copy of one kind of record:
    at its key, or at the revisions and the value that follow it."""
    database = node.dir / "ledger/member/snap/db"
    content = database.read_bytes()
    kind = random.choice([b"live/maps/", b"live/tokens/", b"ended/", b"history/"])
    keys = list(re.finditer(kind + rb"[ -~]*", content))
    after_key = random.choice([None, random.randrange(8), random.randrange(8, 40)])
    places = [key.start() + 2 if after_key is None else key.end() + after_key for key in keys]
    _flip_in_place(database, [place for place in places if place < len(content)], random)


def _used_bytes(file):
    """etcd reserves 64 MB for each log. Reading all that would outlast the target."""
    with open(file, "rb", buffering=0) as opened:
        end = 0
        with contextlib.suppress(OSError):  # When no data follows.
            while True:
                end = opened.seek(opened.seek(end, os.SEEK_DATA), os.SEEK_HOLE)
        return len(os.pread(opened.fileno(), end, 0).rstrip(b"\0"))


def _flip_anywhere(node, random):
    """In the used part of some of its files: the database, the log, snapshots, certificates."""
    files = sorted(file for file in node.dir.rglob("*") if file.is_file())
    for file in random.sample(files, random.randint(1, len(files))):
        with contextlib.suppress(OSError):
            if used := _used_bytes(file):
                count = random.choice([1, 30])
                _flip_in_place(file, {random.randrange(used) for _ in range(count)}, random)


def _register_flips(name, flip):
    @fault(f"{name}-bit-flips-while-down", survivable=True, group="ledger", drawn=False)
    def come_back_damaged(episode):
        node = episode.any_control()
        kill(episode, [node])
        episode.note("damaged_node", node.name)
        flip(node, episode.random)
        episode.cluster.start([node])

    @fault(f"{name}-bit-flips-while-running", survivable=True, group="ledger", drawn=False)
    def damage_a_running_node(episode):
        """Some damage shows only at the next start. That comes here too, since a later episode
        that needs this node's disk would otherwise be a second fault."""
        node = episode.any_control()
        episode.note("damaged_node", node.name)
        flip(node, episode.random)
        episode.struck = now()
        time.sleep(episode.random.uniform(1, 4))
        kill(episode, [node])
        episode.cluster.start([node])


_register_flips("ledger", _flip_in_records)
_register_flips("control-files", _flip_anywhere)


@fault("two-empty-disks-and-slow-deletes", needs="s3", drawn=False)
def lose_disks_while_garbage_piles_up(episode):
    """The way back leads through the store, and must not wait for it to be tidied."""
    proxy = episode.rig.proxy
    proxy.trouble, proxy.share = "no-deletes", 1.0
    episode.repairs.callback(setattr, proxy, "trouble", None)
    episode.struck = now()
    time.sleep(20)
    proxy.trouble = "slow-deletes"
    time.sleep(15)  # Until the nodes have begun on the whole pile.
    episode.leader, episode.term = episode.cluster.ledger_leader()
    FAULTS["two-empty-disks"].inject(episode)
    deadline = now() + PATIENCE_SECONDS
    while (ailment := episode.cluster.ailment()) and now() < deadline:
        time.sleep(0.1)
    if ailment:
        episode.analyst.target.recorder.write("stall", what=f"Behind slow deletes, {ailment}.")
