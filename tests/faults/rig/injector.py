"""Runs episodes: submit a long job, inject a fault as it runs, hold, repair, and see the cluster heal."""

import time
from datetime import datetime

from faults.clients.questions import AIMED_ANALYSES
from faults.history import now
from faults.report import CALM
from faults.rig import (disk_faults, import_faults, membership_faults,  # noqa: F401 (they fill FAULTS)
                        mount_faults, query_faults, restore_faults, strain_faults)
from faults.rig.episode import ALONE, FAULTS, PATIENCE_SECONDS, Episode, Fault

TARGET_TILES = 3_000_000
COMBINATIONS = {"two-at-once": 2, "four-at-once": 4}
# Two faults, for long enough that retries run out, connections are given up and back-offs grow.
LONG_OUTAGE, LONG_OUTAGE_SECONDS = "long-outage", 35
DRAWN = {**COMBINATIONS, LONG_OUTAGE: 2}
KINDS = [*FAULTS, *DRAWN]


class Stalled(Exception):
    """The cluster did not come back, so further faults would show nothing."""


class Injector:
    def __init__(self, rig, load, random, aims_at_analyses):
        self._rig, self._load, self._random = rig, load, random
        self._aims_at_analyses = aims_at_analyses
        self._analyst = load.analyst("aim")
        self._recorder = load.target.recorder

    def run(self, kinds):
        for number, kind in enumerate(kinds):
            if number % 8 == 0:
                self._copy_disks(kinds[number:], every_node=number == 0)
            if number % 5 == 0:
                self._episode(CALM)
            # A job that ends before the blow lands has tested nothing.
            any(self._episode(kind) for _ in range(4))

    def _copy_disks(self, kinds, every_node):
        if any("old-disk" in kind or kind in DRAWN for kind in kinds):
            controls = self._rig.cluster.controls
            for node in controls if every_node else [self._random.choice(controls)]:
                disk_faults.copy_disk(self._rig, node)
            wait_for_health(self._rig.cluster, self._recorder, "copying a disk")

    def _faults_of(self, kind):
        if kind == CALM:
            return {CALM: Fault(lambda _: None, survivable=True)}
        if kind in FAULTS:
            return {kind: FAULTS[kind]}
        by_group = {}
        names = [name for name in FAULTS if FAULTS[name].drawn]
        names = self._random.sample(names, len(names))
        # Few trials have an S3 store, so make use of it.
        names.sort(key=lambda name: FAULTS[name].needs != "s3")
        for name in names:
            if FAULTS[name].needs in self._rig.has and FAULTS[name].group != ALONE:
                by_group.setdefault(FAULTS[name].group or name, name)
        return {name: FAULTS[name] for name in list(by_group.values())[:DRAWN[kind]]}

    def _target_request(self):
        first, second, *_ = self._load.maps
        if not self._aims_at_analyses:
            return first.request(self._random, TARGET_TILES, whole=True)
        question = self._random.choice(AIMED_ANALYSES)
        is_change = question.get("kind") == "change"
        return {"raster": [first.name, second.name] if is_change else first.name, **question}

    def _aim(self, on_import):
        cluster = self._rig.cluster
        leader, term = cluster.ledger_leader()
        self._load.target.deadline = now() + PATIENCE_SECONDS
        if on_import:
            job = self._load.aimed_strip.begin_import(self._analyst)
        else:
            job = self._analyst.submit(self._target_request())
        job = self._analyst.wait_for_start(job)
        self._load.target.deadline = float("inf")
        if not job or "id" not in job:
            raise Stalled
        if not on_import:
            time.sleep(self._random.choice([0, 0.01, 0.03, 0.08]))
        driver = cluster.control_named(job.get("driver")) or leader
        maps = [known.name for known in self._load.maps]
        return Episode(self._rig, self._random, self._load, self._analyst, maps, job, driver,
                       leader, term)

    def _episode(self, kind):
        """Whether the target was still pending after the first blow."""
        faults = self._faults_of(kind)
        on_import = any(fault.on_import for fault in faults.values())
        episode = self._aim(on_import)
        start = now()
        with episode.repairs:
            for fault in faults.values():
                fault.inject(episode)
                episode.struck = episode.struck or now()
            self._hold(episode, kind, len(faults) == 1 and fault.survivable)
        restart_the_dead(self._rig.cluster, self._recorder, "disk_full" in episode.notes)
        self._recorder.write("fault", kind=kind, parts=list(faults), target=episode.job["id"],
                             start=start, struck=episode.struck, end=now(), **episode.notes)
        if not self._ends_within(episode, PATIENCE_SECONDS):
            self._recorder.write("stall", what=f"After {list(faults)}, {episode.job} did not end.")
            raise Stalled
        wait_for_health(self._rig.cluster, self._recorder, list(faults),
                        "disk_full" in episode.notes)
        if on_import:
            self._ask_about_the_import()
        else:
            self._analyst.download(episode.job, once=True)
        missed = (episode.notes.get("cached_files") == [0]
                  or not all(episode.notes.get("import_held", [])))
        return was_pending_at(episode.job, episode.struck) and not missed

    def _ask_about_the_import(self):
        self._load.target.deadline = now() + PATIENCE_SECONDS
        self._load.aimed_strip.ask(self._analyst)
        self._load.target.deadline = float("inf")

    def _hold(self, episode, kind, survivable):
        for job in episode.downloads:
            self._analyst.download(job, once=True)
        if kind == LONG_OUTAGE:
            time.sleep(LONG_OUTAGE_SECONDS)
            return
        seconds = PATIENCE_SECONDS if survivable else self._random.choice([0.3, 1, 2, 3, 6])
        if not self._ends_within(episode, seconds) and survivable:
            self._recorder.write("stall", what=f"During {kind}, {episode.job} did not end.")
        if kind != CALM:
            # The rest of the load meets the fault too, and timers have time to fire.
            time.sleep(max(0, episode.struck + min(seconds, self._random.uniform(0.5, 2)) - now()))

    def _ends_within(self, episode, seconds):
        deadline = now() + seconds
        while episode.job["state"] == "pending" and now() < deadline:
            call = self._analyst.call("GET", f"/v1/jobs/{episode.job['id']}?wait=0.2")
            if "state" in call.get("answer", {}):
                episode.job = call["answer"]
            else:
                time.sleep(0.05)
        return episode.job["state"] != "pending"


def was_pending_at(job, moment):
    return datetime.fromisoformat(job["ended"]).timestamp() > moment


def record_the_dead(cluster, recorder, disk_full):
    """A death that was no fault's doing goes into the history."""
    for node in cluster.ended_unasked():
        recorder.write("exit", node=node.name, status=node.process.returncode,
                       disk_full=disk_full and node.process.returncode > 0)
        cluster.kill([node])


def restart_the_dead(cluster, recorder, disk_full):
    """As a service manager would."""
    record_the_dead(cluster, recorder, disk_full)
    cluster.start(cluster.nodes)


def wait_for_health(cluster, recorder, after, disk_full=False):
    deadline = now() + PATIENCE_SECONDS
    while ailment := cluster.ailment():
        if now() > deadline:
            recorder.write("stall", what=f"Long after {after}, {ailment}.")
            raise Stalled
        restart_the_dead(cluster, recorder, disk_full)
        time.sleep(0.1)
