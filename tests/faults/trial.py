"""One cluster from start to verdict: load, a list of faults, the audit, and the judge."""

import json
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from random import Random

from faults.clients.client import OutOfTime, Target
from faults.clients.load import Load
from faults.clients.questions import SMALL_MAPS, synth_source
from faults.history import Recorder, read_events
from faults.hostile.periods import Hostile
from faults.judge.verdict import judge
from faults.reference import Reference
from faults.rig.episode import FAULTS
from faults.rig.injector import KINDS, PATIENCE_SECONDS, Injector, Stalled, record_the_dead, wait_for_health
from faults.rig.machine import isolating_prefix
from faults.rig.rig import WHY_MISSING, Rig
from faults.rig.strain_faults import STALL_SECONDS, TIGHT_TASK_BYTES

# One user's quotas must be less than the store, which has 8 GiB. All other limits are the defaults.
QUOTAS_FOR_A_SMALL_STORE = {
    "max_map_bytes_per_user": 2 << 30, "max_result_bytes_per_user": 2 << 30,
    "max_upload_bytes_per_user": 1 << 30, "max_trash_bytes_per_user": 1 << 30,
    "max_ledger_bytes": 256 << 20, "collect_every_seconds": 1}

# By the part of the rig that a fault of rig/strain_faults.py needs. Their queues are long.
STRAINED_SETTINGS = {
    "impatient": {"job_stall_seconds": STALL_SECONDS, "max_pending_jobs_per_user": 100},
    "tight": {"task_memory_bytes": TIGHT_TASK_BYTES, "max_pending_jobs_per_user": 100, "fan_in": 256}}


@dataclass
class Shape:
    workers: int = 10
    worker_cores: int = 1
    analysts: int = 8
    pause_seconds: float = 0.4
    grain_side: int = 256
    fan_in: int = 4
    s3: bool = False
    clocks: bool = False
    sweeps: bool = False
    queries: bool = False
    elastic: bool = False  # The pools follow the number of workers, which faults change.
    shared_cache: bool = False
    hostile: bool = False  # Attacks take the place of faults, and memory is limited.
    analyses: bool = False  # They are the targets. The first two maps must be of one size.
    trash_seconds: int = 0  # A backup is whole only for so long.
    strain: str = None
    maps: tuple = SMALL_MAPS

    @property
    def settings(self):
        """Deep trees from small maps, a ceiling that the flood reaches, and an eager collector."""
        if self.hostile:
            return QUOTAS_FOR_A_SMALL_STORE
        pools = {} if self.elastic else {"pools": max(1, self.workers // 4)}
        return {"grain_side": self.grain_side, "fan_in": self.fan_in, **pools,
                "worker_cores": self.worker_cores, "max_pending_jobs_per_user": 8,
                "collect_every_seconds": 1, "trash_expiry_seconds": self.trash_seconds,
                **STRAINED_SETTINGS.get(self.strain, {})}

    def kinds(self):
        """The faults that make sense on this shape. Those on imports have trials to themselves."""
        absent = {"folder", "store disk"} if self.s3 else {"s3"}
        absent |= set() if self.clocks else {"clocks"}
        absent |= set() if self.elastic else {"elastic"}
        absent |= set() if self.trash_seconds else {"trash"}
        absent |= set() if self.queries and self.s3 else {"queries"}
        absent |= STRAINED_SETTINGS.keys() - {self.strain}
        absent |= {"packs"} if self.grain_side or self.s3 else set()
        absent |= {"caches"} if self.grain_side or not self.s3 else set()
        return [kind for kind in KINDS if kind not in FAULTS
                or not (FAULTS[kind].needs in absent or FAULTS[kind].on_import)]


PACKED_MAPS = ("continent:12400x8300", *SMALL_MAPS[1:])
PAIRED_MAPS = ("continent:8400x400", "typical:8400x400", *SMALL_MAPS[1:])
SHAPES = {"plain": Shape(), "wide": Shape(workers=24, grain_side=128, fan_in=8),
          "s3": Shape(s3=True), "clocks": Shape(clocks=True), "trash": Shape(trash_seconds=3600),
          # Whole packs, as in production: only these are counted from their indexes.
          "packs": Shape(grain_side=0, maps=PACKED_MAPS),
          # With S3 too, workers fetch their shards ahead of the jobs.
          "s3-packs": Shape(grain_side=0, maps=PACKED_MAPS, s3=True, sweeps=True),
          "elastic": Shape(grain_side=0, maps=PACKED_MAPS, sweeps=True, elastic=True,
                           shared_cache=True),
          "s3-elastic": Shape(grain_side=0, maps=PACKED_MAPS, s3=True, sweeps=True, elastic=True),
          "cores": Shape(workers=5, worker_cores=3),
          # A worker of eight cores is in two pools.
          "s3-cores": Shape(workers=4, worker_cores=8, grain_side=0, maps=PACKED_MAPS, s3=True,
                            sweeps=True, elastic=True),
          "analyses": Shape(maps=PAIRED_MAPS, analyses=True),
          "s3-analyses": Shape(workers=5, worker_cores=2, grain_side=0, maps=PAIRED_MAPS, s3=True,
                               analyses=True),
          "queries": Shape(workers=6, analysts=3, queries=True),
          "s3-queries": Shape(workers=6, analysts=3, queries=True, grain_side=0, maps=PACKED_MAPS, s3=True),
          "impatient": Shape(workers=6, grain_side=0, maps=PACKED_MAPS, elastic=True,
                             strain="impatient"),
          # Some questions about the three maps with the most patches need more than its tasks have.
          "tight": Shape(workers=4, worker_cores=8, grain_side=0, strain="tight",
                         maps=tuple(text for text in SMALL_MAPS
                                    if not text.startswith(("dense", "percolation", "checkerboard")))),
          "hostile": Shape(workers=6, grain_side=0, maps=PACKED_MAPS, hostile=True),
          "thousand": Shape(workers=1000, grain_side=48, fan_in=16, pause_seconds=1.0),
          "thousand-packs": Shape(workers=1000, grain_side=0, fan_in=16, pause_seconds=1.0,
                                  maps=PACKED_MAPS, s3=True, sweeps=True)}


def run_trial(program, folder, shape, kinds, seed):
    """Returns the verdict. `folder` keeps it, the history and the logs."""
    folder = Path(folder).resolve()
    folder.mkdir(parents=True)
    order = {"program": str(program), "shape": shape, "kinds": kinds, "seed": seed,
             "isolated": bool(isolating_prefix())}
    (folder / "order.json").write_text(json.dumps(order))
    subprocess.run([*isolating_prefix(), sys.executable, Path(__file__).parent, "inside", folder],
                   check=True)
    return json.loads((folder / "verdict.json").read_text())


def run_inside(folder):
    order = json.loads((folder / "order.json").read_text())
    shape = SHAPES[order["shape"]]
    recorder = Recorder(folder / "history.jsonl", faults_recorded=True)
    reference = Reference(order["program"], folder / "maps")
    with Rig(order["program"], folder, shape, order["isolated"]) as rig:
        rig.assemble()
        lacking = {kind: part for kind in order["kinds"] if kind in FAULTS
                   for part in FAULTS[kind].parts if part not in rig.has}
        kinds = [kind for kind in order["kinds"] if kind not in lacking]
        _run_load(rig, shape, kinds, order["seed"], recorder, reference)
    verdict = judge(read_events(folder / "history.jsonl"), reference)
    verdict["folder"] = str(folder)
    verdict["skipped"] = [f"Skipped {kind}, which needs {WHY_MISSING[part]}."
                          for kind, part in lacking.items()]
    (folder / "verdict.json").write_text(json.dumps(verdict))
    for bulk in ("maps", "old-disks"):
        shutil.rmtree(folder / bulk, ignore_errors=True)


def _run_load(rig, shape, kinds, seed, recorder, reference):
    wait_for_health(rig.cluster, recorder, "starting")
    load = Load(Target(rig.cluster.servers, rig.cluster.token, recorder), reference, seed)
    for text in shape.maps:
        load.import_map(synth_source(text, seed))
    load.ask_for_everything()
    if shape.hostile:
        trouble = Hostile(rig, load, shape)  # It starts the load anew for each period.
    else:
        trouble = Injector(rig, load, Random(seed), shape.analyses)
        load.start(shape.analysts, shape.pause_seconds, shape.sweeps, shape.queries)
    try:
        trouble.run(kinds)
    except Stalled:
        rig.cluster.save_stacks()
    except OutOfTime:
        recorder.write("stall", what="A healthy cluster did not start a job.")
    finally:
        load.finish(PATIENCE_SECONDS)
        record_the_dead(rig.cluster, recorder, disk_full=False)
