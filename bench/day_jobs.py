"""The jobs of an analyst's day, on a synthetic map.

A job is a function of its kind, its seed and the map's size. So a log of seeds is enough to run the
same jobs again, on another version of the program or by another path.
"""

import base64
import functools
import itertools
import math
import random
import struct

import harness

OCEAN = 110
LAND = [code for code in harness.CLASSES if code != OCEAN]
CELL_M = 10


def habitat(dice):
    """One to five land classes against the rest, without the ocean, as most studies do."""
    chosen = dice.sample(LAND, dice.randint(1, 5))
    reclass = {str(code): 1 if code in chosen else 2 for code in LAND}
    return {"connectivity": dice.choice([4, 8]), "reclass": {**reclass, str(OCEAN): None}}


def window(dice, size, cols, rows):
    return [dice.randint(0, size[0] - cols), dice.randint(0, size[1] - rows), cols, rows]


def wiggly_line(dice, start, end, steps):
    """A random walk to either side of the straight line, with both ends included.

    It stays within 11 degrees of that line as seen from each end, so borders never cross.
    """
    walk = [0.0]
    for _ in range(steps):
        walk.append(walk[-1] + dice.gauss(0, 0.12 / math.sqrt(steps)))
    points = [start]
    for step in range(1, steps):
        along = step / steps
        room = 0.2 * min(along, 1 - along)
        aside = room * math.tanh((walk[step] - along * walk[-1]) / room)
        points.append(start + (end - start) * complex(along, aside))
    return [*points, end]


def borders(dice, size, across, down, vertices):
    """GeoJSON in the map's own coordinates: a jittered lattice whose neighbours share each border."""
    width_m, height_m = (CELL_M * cells for cells in size)

    @functools.cache
    def corner(i, j):
        x = i + dice.uniform(-0.18, 0.18) * (0 < i < across)
        y = j + dice.uniform(-0.18, 0.18) * (0 < j < down)
        return complex(x, y)

    @functools.cache
    def border(a, b):
        if a > b:
            return border(b, a)[::-1]
        line = wiggly_line(dice, corner(*a), corner(*b), vertices // 4)
        # A synthetic map is centred on the origin of its CRS.
        return [((p.real / across - 0.5) * width_m, (p.imag / down - 0.5) * height_m) for p in line]

    def feature(i, j):
        around = [(i, j), (i + 1, j), (i + 1, j + 1), (i, j + 1), (i, j)]
        ring = [point for a, b in zip(around, around[1:]) for point in border(a, b)[:-1]]
        geometry = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        return {"type": "Feature", "properties": {"name": f"{i}-{j}"}, "geometry": geometry}

    return {
        "type": "FeatureCollection",
        "crs": {"type": "name", "properties": {"name": "map"}},
        "features": [feature(i, j) for j in range(down) for i in range(across)],
    }


def as_clients_send(job):
    """The command line, Python and R put each polygon into the GeoJSON as WKB."""

    def in_wkb(feature):
        (ring,) = feature["geometry"]["coordinates"]
        little_endian, polygon, rings = 1, 3, 1
        head = struct.pack("<BIII", little_endian, polygon, rings, len(ring))
        wkb = head + struct.pack(f"<{2 * len(ring)}d", *itertools.chain(*ring))
        return {**feature, "geometry": {"type": "WKB", "base64": base64.b64encode(wkb).decode()}}

    if "regions" not in job:
        return job
    features = [in_wkb(feature) for feature in job["regions"]["features"]]
    return {**job, "regions": {**job["regions"], "features": features}}


# What each kind adds to a habitat reclass. The vertices are those of a general-purpose boundary
# file: 96,000 for the countries, and 960,000 for the districts, which make 21 MB as WKB.
FIELDS = {
    "light": lambda dice, size: harness.fresh_job(dice),  # In place of the habitat reclass.
    "habitat": lambda dice, size: {},
    "window": lambda dice, size: {
        "window": window(dice, size, *(math.ceil(side * dice.uniform(0.6, 0.9)) for side in size))
    },
    "countries": lambda dice, size: {"regions": borders(dice, size, 8, 6, vertices=2000)},
    "districts": lambda dice, size: {"regions": borders(dice, size, 60, 50, vertices=320)},
    "grid": lambda dice, size: {"grid": "10km"},
    "medians": lambda dice, size: {"metrics": ["medians"]},
    "cores": lambda dice, size: {"edge_depth": 10},
    "small window": lambda dice, size: {
        "window": window(dice, size, *(min(side, 2000) for side in size))
    },
}
KINDS = [kind for kind in FIELDS if kind != "small window"]


def make_job(kind, seed, size):
    dice = random.Random(seed)
    return {**habitat(dice), **FIELDS[kind](dice, size)}
