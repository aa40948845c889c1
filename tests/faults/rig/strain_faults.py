"""Legal work that strains a cluster: long queues, long tasks, and jobs that need much memory.

Each needs a shape with the settings for it. Only the sweep runs them, since each takes up to a minute.
Most first bring about the strain, and then make a job of their own the target.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from random import Random

from faults.history import now
from faults.rig.episode import PATIENCE_SECONDS, fault
from faults.rig.process_faults import kill

PACK_SIDE = 4096
STALL_SECONDS = 10  # On the impatient shape.
HANG_SECONDS = 15  # After which a silent task is taken to hang.
TIGHT_TASK_BYTES = 48 << 20  # An eighth of the default.
_PLACES = {"metres": ("EPSG:5070", "0, 30, 0, 0, 0, -30"), "degrees": ("EPSG:4326", "10, 1e-4, 0, 60, 0, -1e-4")}
_VRT = """<VRTDataset rasterXSize="{}" rasterYSize="{}"><SRS>{}</SRS><GeoTransform>{}</GeoTransform>
  <VRTRasterBand dataType="Byte" band="1" subClass="VRTRawRasterBand">
    <SourceFilename relativeToVRT="1">cells.raw</SourceFilename></VRTRasterBand></VRTDataset>"""


def _strain(name, needs, **traits):
    return fault(name, needs=needs, drawn=False, **traits)


def _import_bricks(episode, cols, rows, classes, brick=(1, 1), unit="metres"):
    """A map of random bricks, whose rows are laid half a brick apart. Returns its name."""
    name = f"bricks-{episode.job['id']}"
    folder = episode.rig.folder / "maps" / name
    folder.mkdir()
    (wide, high), random = brick, Random(1)
    to_class = bytes(byte % classes for byte in range(256))
    with open(folder / "cells.raw", "wb") as cells:
        for layer in range(rows // high):
            codes = random.randbytes(cols // wide + 1).translate(to_class)
            row = bytes(code for code in codes for _ in range(wide))
            cells.write(row[layer % 2 * wide // 2:][:cols] * high)
    (folder / "map.vrt").write_text(_VRT.format(cols, rows, *_PLACES[unit]))
    subprocess.run([episode.cluster.program, "import", folder / "map.vrt", "--to", folder / "map", "--threads", "2"],
                   check=True, capture_output=True)
    if not episode.load.analyst("curator").import_map(name, {"file": str(folder / "map")}, folder / "map"):
        raise RuntimeError(f"The import of {name} failed; the history says why.")
    return name


def _stored_packs(episode, name):
    """From west to east."""
    version = episode.analyst.insist("GET", f"/v1/maps/{name}")["answer"]["version"]
    packs = (episode.rig.store / "maps" / version).rglob("*.cells")
    return sorted(packs, key=lambda file: int(file.name.partition("-")[0]))


def _same_rectangles(count, cols, rows, name_bytes=1):
    ring = [[0, 0], [30 * cols, 0], [30 * cols, -30 * rows], [0, -30 * rows], [0, 0]]
    features = [{"type": "Feature", "properties": {"name": f"{number:0{name_bytes}}"},
                 "geometry": {"type": "Polygon", "coordinates": [ring]}} for number in range(count)]
    return {"type": "FeatureCollection", "crs": {"properties": {"name": "map"}}, "features": features}


def _by_rectangles(name, count, cols, rows, metric="np"):
    return {"raster": name, "regions": _same_rectangles(count, cols, rows), "region_field": "name", "metrics": [metric]}


def _submit_for_now(episode, analyst, request, count=1):
    """They are cancelled as the episode ends. Any other failure is held against the cluster."""
    for job in [analyst.submit(request) for _ in range(count)]:
        episode.repairs.callback(analyst.insist, "POST", f"/v1/jobs/{job['id']}/cancel")


def _keep_the_workers_busy(episode, analyst):
    """For minutes."""
    _submit_for_now(episode, analyst, {"raster": episode.maps[0], "tile": 2}, 12)


def _aim_at(episode, request):
    episode.struck = now()
    episode.job = episode.analyst.wait_for_start(episode.analyst.submit(request))


def _note_memory(episode, node, peak_bytes, limit_bytes):
    episode.analyst.target.recorder.write("memory", node=node.name, peak_bytes=peak_bytes, limit_bytes=limit_bytes)


@contextlib.contextmanager
def _slow(files):
    """Whoever opens one of them waits until the end of this, or for 45 s."""
    with contextlib.ExitStack() as leases:
        for file in files:
            opened = leases.enter_context(open(file, "rb"))
            fcntl.fcntl(opened, fcntl.F_SETSIG, signal.SIGURG)  # Which, unlike SIGIO, does not end this process.
            give_up = now() + PATIENCE_SECONDS
            while not _takes_lease(opened):
                if now() > give_up:
                    raise RuntimeError(f"{file} is kept open, or its file system has no leases.")
                time.sleep(0.1)
        yield


def _takes_lease(opened):
    with contextlib.suppress(OSError):
        fcntl.fcntl(opened, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        return True
    return False


@_strain("speckled-map", "impatient", survivable=True)
def have_an_index_built_that_is_too_large(episode):
    """Its fold would take 1.5 GB to build, and no job has to ask for it."""
    name = _import_bricks(episode, PACK_SIDE, PACK_SIDE, 30, brick=(4, 2), unit="degrees")
    _aim_at(episode, {"raster": name})
    give_up = now() + PATIENCE_SECONDS
    while now() < give_up and not any(list(folder.glob(f"*{episode.job['version']}*.index?"))
                                      for folder in episode.rig.cache_folders()):
        time.sleep(0.2)
    for node in episode.cluster.workers:
        _note_memory(episode, node, node.peak_memory_bytes(), node.recommended_memory_bytes)


@_strain("blink-before-a-queue", "impatient")
def make_a_retry_wait_for_longer_than_the_deadline(episode):
    """The store fails for a moment, and the task that met that goes to the end of its user's queue."""
    name = _import_bricks(episode, 2048, 2048, 4, brick=(8, 8))  # A small job would pass the queue.
    (file,) = _stored_packs(episode, name)
    kept, broken = episode.rig.store / "kept", episode.rig.store / "broken"
    os.link(file, kept)
    broken.symlink_to("/proc/self/mem")  # Reading it gives EIO.
    broken.rename(file)
    episode.note("store_out", "for a moment")
    _aim_at(episode, {"raster": name, "tile": 64})
    time.sleep(0.5)
    _keep_the_workers_busy(episode, episode.analyst)
    time.sleep(1)
    kept.rename(file)
    time.sleep(2 * STALL_SECONDS)


@_strain("long-leaf", "impatient", survivable=True)
def compute_for_longer_than_the_deadline(episode):
    name = _import_bricks(episode, PACK_SIDE, PACK_SIDE, 4, brick=(8, 8))
    _submit_for_now(episode, episode.analyst, _by_rectangles(name, 500, PACK_SIDE, PACK_SIDE, "enn_mn"))
    time.sleep(HANG_SECONDS + 2 * STALL_SECONDS)
    _aim_at(episode, {"raster": episode.maps[0], "tile": 64})


@_strain("pool-is-lost-while-busy", "impatient", survivable=True)
def halve_the_pools_while_no_worker_is_idle(episode):
    """Six workers make two pools, and four make one."""
    _aim_at(episode, {"raster": episode.maps[0], "tile": 3})
    _keep_the_workers_busy(episode, episode.load.analyst("flood"))
    kill(episode, episode.random.sample(episode.cluster.workers, 2))


@_strain("heavy-tasks-fill-the-lanes", "impatient", survivable=True)
def queue_gigabytes_of_polygons(episode):
    cols = 64 * PACK_SIDE
    name = _import_bricks(episode, cols, 20, 2, brick=(16, 2))
    flood = episode.load.analyst("flood")
    # Long names are cheaper than vertices, and as heavy in a task.
    flood.insist("PUT", f"/v1/regions/{name}", _same_rectangles(15_000, cols, 20, name_bytes=200))
    _submit_for_now(episode, flood, {"raster": name, "regions": name, "metrics": ["np"], "tile": 20}, 48)
    time.sleep(10)  # Each waiting task gets copies meanwhile.
    _aim_at(episode, {"raster": episode.maps[1], "window": [0, 0, 64, 64]})
    # A lane drops tasks once they take a gigabyte, but only by chance those of the target.
    for node in episode.cluster.controls:
        _note_memory(episode, node, node.peak_memory_bytes(["nats-server"]) - node.peak_memory_bytes([]), 1 << 30)


@_strain("many-large-roots", "tight", survivable=True)
def hold_half_of_every_roots_answers(episode):
    """At an eighth of the size: the jobs, task_memory_bytes, and the 4 GB that requests leave to the roots."""
    name = _import_bricks(episode, 4 * PACK_SIDE, 16, 250)
    request = {**_by_rectangles(name, 7, 4 * PACK_SIDE, 16), "window": [PACK_SIDE, 0, 2 * PACK_SIDE, 16]}
    node = episode.cluster.controls[0]
    before = node.peak_memory_bytes(servers=())
    with _slow(_stored_packs(episode, name)[2:3]):
        for number in range(28):
            analyst = episode.load.analyst(("flood", "curator", "aim")[number % 3])
            job = analyst.insist("POST", "/v1/jobs", request, f"{name}-{number}", node=0)["answer"]
            episode.repairs.callback(analyst.insist, "POST", f"/v1/jobs/{job['id']}/cancel")
        time.sleep(10)
    _aim_at(episode, {"raster": episode.maps[0]})
    time.sleep(20)
    _note_memory(episode, node, node.peak_memory_bytes(servers=()), before + (4 << 30) // 8)


@_strain("every-second-part-is-late", "tight", survivable=True)
def leave_each_answer_without_its_neighbour(episode):
    """The job fits in its root's memory if the answers come from west to east."""
    name = _import_bricks(episode, 16 * PACK_SIDE, 16, 250)
    with _slow(_stored_packs(episode, name)[1::2]):
        _aim_at(episode, _by_rectangles(name, 5, 16 * PACK_SIDE, 16))
        time.sleep(10)
