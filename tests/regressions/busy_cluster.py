"""Ways to load a cluster's nodes, and to see what they use."""

import contextlib
import os
from pathlib import Path

import numpy as np
from api_checks import stored_files
from local_cluster import sandboxes_of

from .small_maps import write_map

MIB = 1 << 20
GIB = 1 << 30
NO_CACHES = ("--set", "cache_bytes=0")


def processor_seconds(cluster, name):
    """With its sandboxes, and those of its children that have ended."""
    def ticks_of(pid):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))

    node = cluster.pids(name)[0]
    ticks = ticks_of(node)
    for pid in sandboxes_of(node):
        with contextlib.suppress(OSError):
            ticks += ticks_of(pid)
    return ticks / os.sysconf("SC_CLK_TCK")


def has_begun(cluster, job):
    parts = cluster.request("GET", f"/v1/jobs/{job}?parts").json().get("parts", [])
    return any(part["worker"] for part in parts)


def packs_of(cluster):
    return [file for file in stored_files(cluster, "maps") if file.suffix == ".cells"]


def rectangles(count, cols, rows):
    """Regions that all cover the same corner of a map of 30 m cells."""
    ring = [[0, 0], [30 * cols, 0], [30 * cols, -30 * rows], [0, -30 * rows], [0, 0]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    features = [{"type": "Feature", "properties": {"name": f"r{i}"}, "geometry": geometry} for i in range(count)]
    return {"type": "FeatureCollection", "crs": {"properties": {"name": "map"}}, "features": features}


def save_in_tiles(path, cells, crs="EPSG:5070", transform=(0, 30, 0, 0, 0, -30)):
    return write_map(path, cells, transform, crs, options=["TILED=YES"])


def speckles(classes, wide, high, side=4096):
    """Patches of a few cells each, laid like bricks. That is not yet what the index calls noise."""
    cells = np.random.default_rng(1).integers(0, classes, (side // high + 1, side // wide + 3), np.uint8)
    cells = np.repeat(cells, wide, 1)
    cells[1::2] = np.roll(cells[1::2], wide // 2, 1)
    return np.repeat(cells, high, 0)[:side, :side].copy()
