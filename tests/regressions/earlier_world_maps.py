"""World maps that 0.2.0 imported wrongly. tests/data/worlds-of-0.2.0.tar.xz has each as a folder and in a cluster's store,
with that cluster's ledger, and one job on the map "metres" for each of REGIONS. Another for each of WAITING is still pending."""

import numpy as np

from .small_maps import collection, write_map

TURN_M = 2 * np.pi * 6378137
MAPS = "metres", "degrees", "oblique", "swapped-oblique"
OBLIQUE = "+proj=ocea +R=6378137 +lonc=0 +alpha=90"

TRIANGLE = {"type": "Polygon", "coordinates": [[[-9e6, 1e6], [7e6, 2e6], [1e6, 8e6], [-9e6, 1e6]]]}
POINTS = [(name, {"type": "Point", "coordinates": at}) for name, at in (("inland", [3e6, -2e6]), ("edge", [1.99e7, 1e6]))]
REGIONS = {"polygon": {"regions": collection([("triangle", TRIANGLE)], "EPSG:3857")},
           "discs": {"regions": collection(POINTS, "EPSG:3857"), "radii": ["900km"]}}

WAITING = {"metres": {"window": [20, 100, 180, 250], **REGIONS["polygon"]}, "swapped-oblique": {"window": [0, 100, 30, 50]}}


def blocks(rows, cols, height, width):
    numbers = np.arange(rows * cols, dtype=np.uint64).reshape(rows, cols)
    return (1 + (numbers * numbers * 2654435761 >> 13) % 5).astype(np.uint8).repeat(height, 0).repeat(width, 1)


def write_world(name):
    step = TURN_M / 400
    if name == "degrees":  # It has 5 x 2 packs, of which one is uniform, and is large enough to be drawn from its overview.
        cells, transform, crs = blocks(27, 13, 640, 320), (-180, 0, 1 / 48, 60, -1 / 32, 0), "EPSG:4326"
        cells[4096:8192, :4096] = 2
    elif name == "metres":  # It is square, so that only its cells tell its old index from the new one.
        cells, transform, crs = blocks(40, 40, 10, 10), (-TURN_M / 2, 0, step, 1e7, -5e4, 0), "EPSG:3857"
    elif name == "oblique":
        cells, transform, crs = blocks(4, 39, 10, 10), (-195 * step, step, 0, 1e6, 0, -5e4), OBLIQUE
    else:
        cells, transform, crs = blocks(40, 4, 10, 10), (-TURN_M / 2, 0, step, 1e6, -5e4, 0), OBLIQUE
    return write_map(f"{name}.tif", cells, transform, crs)
