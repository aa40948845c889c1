"""Small random maps, and each patch's metrics, links and buffers on them, by brute force.

It shares nothing with the program. SciPy finds the patches, PROJ the geodesics and Shapely the shapes.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pytest
from program import read_csv
from pyproj import Geod, Proj
from sample_maps import save
from scipy import ndimage, sparse
from shapely.geometry import MultiPoint

GEOD = Geod(ellps="WGS84")
SINUSOIDAL = Proj("+proj=sinu +ellps=WGS84 +over")
EASE_WIDTH_M = 2 * 17367530.445161372
TOLERANCE = 1e-7  # Of a distance, as the manual promises it.
SIMILARITY = 0.25  # These two are between the classes 1 and 2.
CONTRAST = 0.5

# The width of each kind of map in degrees, its top and its height.
IN_DEGREES = {
    "town": (0.02, 52, 0.02),
    "continent": (70, 78, 40),
    "southern": (100, -35, 50),
    "polar": (120, 90, 1),
    "wrapping": (360, 90, 180),
    "wrapping, polar": (360, -89.99, 0.01),
    "nearly wrapping": (331.7, 70, 140),
    "nearly wrapping, polar": (300, 90, 0.02),
    "wrapping, a little short": (358.1, 70, 140),
    "over a turn": (391.3, 60, 50),
    "several turns": (1531.7, 60, 50),
}
# The width of each further kind of map in EASE-Grid, in turns round the Earth.
IN_TURNS = {"cylindrical, a little short": 0.994, "cylindrical, nearly wrapping": 0.917, "cylindrical, over a turn": 1.31}
# The CRS of each of these, its width in turns, and its top and its height in metres.
ON_CYLINDERS = {
    "mercator, town": (3857, 1e-4, 6.8e6, 3e3),
    "mercator, world": (3857, 1, 2e7, 4e7),
    "mercator, nearly wrapping": (3395, 0.93, 1.9e7, 1.5e7),
    "equal area, world": (6933, 1, 7.3e6, 14.6e6),
    "equal area, over a turn": (6933, 1.31, -2e6, 5.3e6),
    "equal area, country": (6933, 0.01, 6.5e6, 2e5),
}
KINDS = ["square", "oblong", "cylindrical", *IN_DEGREES, *IN_TURNS, *ON_CYLINDERS]


def turn_m(epsg):
    return EASE_WIDTH_M if epsg == 6933 else 2 * np.pi * GEOD.a


@dataclass
class Land:
    cells: np.ndarray  # 0 is no-data.
    epsg: int
    corner: tuple
    step: tuple
    wraps: bool
    map_units: bool = False

    @classmethod
    def random(cls, kind, dice):
        rows, cols = dice.integers(12, 25), dice.integers(24, 41)
        share = dice.choice([0.004, 0.02, 0.1, 0.3])
        cells = np.zeros((rows, cols), np.uint8)
        for code in (1, 2, 3):
            seeds = dice.random(cells.shape) < share / code
            seeds[dice.integers(rows, size=2), dice.integers(cols, size=2)] = True
            cells[ndimage.binary_dilation(seeds, np.ones((1, code), bool))] = code
        for _ in range(2):  # Patches that are thick enough for cores, and may cross the antimeridian.
            cells[dice.integers(rows - 4) + np.arange(4)[:, None], dice.integers(cols) - np.arange(5)] = dice.integers(1, 4)
        if kind in IN_DEGREES:
            width, top, height = IN_DEGREES[kind]
            return cls(cells, 4326, (-170, top), (width / cols, height / rows), abs(width - 360) < 4)
        if kind.startswith("cylindrical"):
            turns = IN_TURNS.get(kind, 1)
            return cls(cells, 6933, (-EASE_WIDTH_M / 2, 6e6), (turns * EASE_WIDTH_M / cols, 5e5), abs(turns - 1) < 0.01, map_units=True)
        if kind in ON_CYLINDERS:
            epsg, turns, top, height = ON_CYLINDERS[kind]
            return cls(cells, epsg, (-turn_m(epsg) / 2, top), (turns * turn_m(epsg) / cols, height / rows), turns == 1)
        return cls(cells, 3035, (4e6, 3e6), (30, 30) if kind == "square" else (10, 30), False)

    def save(self, name):
        return save(str(name), self.cells, 0, self.step, self.epsg, self.corner)

    def xy(self, rows, cols):
        return self.corner[0] + (cols + 0.5) * self.step[0], self.corner[1] - (rows + 0.5) * self.step[1]

    @property
    def is_flat(self):
        return self.epsg == 3035 or self.map_units

    def lon_lat(self, x, y):
        if self.epsg == 4326:
            return x, np.clip(y, -90, 90)
        return x * 360 / turn_m(self.epsg), Proj(self.epsg)(np.zeros(np.shape(y)), np.array(y, float), inverse=True)[1]

    @property
    def col_radians(self):
        return np.radians(self.lon_lat(self.step[0], 0)[0])

    def latitude_of(self, lines):
        return self.lon_lat(0, self.corner[1] - self.step[1] * lines)[1]

    def metres(self, a, b):
        """Between points in the map's coordinates."""
        if not self.is_flat:
            return GEOD.inv(*(np.array(each, float) for each in np.broadcast_arrays(*self.lon_lat(*a), *self.lon_lat(*b))))[2]
        across = np.abs(a[0] - b[0])
        if self.epsg == 6933:
            across = np.minimum(across % EASE_WIDTH_M, -across % EASE_WIDTH_M)
        return np.hypot(across, a[1] - b[1])

    @cached_property
    def cell_m2(self):
        """For each row."""
        if self.is_flat:
            return np.full(len(self.cells), self.step[0] * self.step[1])
        e = np.sqrt(GEOD.es)
        sines = np.sin(np.radians(self.latitude_of(np.arange(len(self.cells) + 1))).astype(np.longdouble))
        zones = sines / (1 - (e * sines) ** 2) + np.arctanh(e * sines) / e
        return (-np.diff(zones) * GEOD.b**2 / 2 * self.col_radians).astype(float)

    def face_m(self, rows, down):
        """Of the face above (-1), beside (0) or below (1) a cell of each row."""
        if self.is_flat:
            return np.full(len(rows), self.step[0 if down else 1])
        top, bottom = self.latitude_of(rows), self.latitude_of(rows + 1)
        if down == 0:
            return GEOD.inv(0 * top, top, 0 * top, bottom)[2]
        latitude = np.radians(top if down < 0 else bottom)
        return self.col_radians * GEOD.a * np.cos(latitude) / np.sqrt(1 - GEOD.es * np.sin(latitude) ** 2)

    @cached_property
    def beside(self):
        """For each side, how far down it lies and the classes there."""
        padded = np.pad(np.pad(self.cells, ((0, 0), (1, 1)), "wrap" if self.wraps else "constant"), ((1, 1), (0, 0)))
        return [(-1, padded[:-2, 1:-1]), (0, padded[1:-1, :-2]), (0, padded[1:-1, 2:]), (1, padded[2:, 1:-1])]

    def cell_side_m(self):
        """The shorter one, in the middle row."""
        row = len(self.cells) // 2
        return min(float(self.metres(self.xy(row, 0), self.xy(*other))) for other in ((row, 1), (row - 1, 0)))


class Patches:
    def __init__(self, land, radius_m):
        self.land, self.radius_m = land, radius_m
        self.rows, self.cols = np.nonzero(land.cells)
        codes = land.cells[self.rows, self.cols]
        across = np.abs(self.cols[:, None] - self.cols)
        if land.wraps:
            across = np.minimum(across, land.cells.shape[1] - across)
        self.steps = np.abs(self.rows[:, None] - self.rows), across
        touch = (np.maximum(*self.steps) <= 1) & (codes[:, None] == codes)
        count, patch_of_cell = sparse.csgraph.connected_components(touch)
        self.members = sorted((np.flatnonzero(patch_of_cell == i) for i in range(count)), key=min)
        first = [each[0] for each in self.members]
        self.codes, self.first = codes[first], list(zip(self.rows[first].tolist(), self.cols[first].tolist()))
        self.area_m2 = np.array([land.cell_m2[self.rows[each]].sum() for each in self.members])

        x, y = land.xy(self.rows, self.cols)
        apart = land.metres((x[:, None], y[:, None]), (x, y))
        to_cells = np.array([apart[each].min(axis=0) for each in self.members])
        self.apart = np.array([to_cells[:, each].min(axis=1) for each in self.members])
        np.fill_diagonal(self.apart, np.inf)

    def isolation_of(self, i):
        alike, near = self.codes == self.codes[i], self.apart[i] <= self.radius_m
        terms = np.where(near, self.area_m2 / self.apart[i] ** 2, 0)
        similar = self.codes + self.codes[i] == 3
        return {
            "enn": self.apart[i][alike].min(),
            "prox": terms[alike].sum(),
            "simi": terms[alike].sum() + SIMILARITY * terms[similar].sum(),
            "neighbours": (alike & near).sum(),
        }

    def shape_of(self, i):
        """As landscapemetrics defines them."""
        members = self.members[i]
        down, across = (each[np.ix_(members, members)] for each in self.steps)
        faces, corners = (down + across == 1).sum(), ((down == 1) & (across == 1)).sum()
        return {"cells": len(members), "faces": 4 * len(members) - faces, "area_ha": self.area_m2[i] / 1e4,
                "contig": (2 * faces + corners) / 12 / len(members)}

    def edges_of(self, i):
        land, members, code = self.land, self.members[i], int(self.codes[i])
        rows, cols = self.rows[members], self.cols[members]
        perimeter_m, weighted_m, is_core = 0, 0, True
        for down, beside in land.beside:
            other, metres = beside[rows, cols], land.face_m(rows, down)
            perimeter_m += metres[other != code].sum()
            weighted_m += (metres * np.where(other + code == 3, CONTRAST, 1))[(other != code) & (other != 0)].sum()
            is_core &= other == code
        area_m2, core_m2 = self.area_m2[i], land.cell_m2[rows[is_core]].sum()
        cores_touch = np.maximum(*(each[np.ix_(members[is_core], members[is_core])] for each in self.steps)) <= 1
        found = {"perimeter_m": perimeter_m, "para": perimeter_m / area_m2, "econ": 100 * weighted_m / perimeter_m,
                 "frac": 2 * np.log(perimeter_m / 4) / np.log(area_m2), "core_ha": core_m2 / 1e4, "cai": 100 * core_m2 / area_m2,
                 "cores": sparse.csgraph.connected_components(cores_touch)[0] if is_core.any() else 0}
        faces = sum((beside[rows, cols] != code).sum() for _, beside in land.beside)
        return found | {"shape": faces / 4 / np.sqrt(len(rows)) if not land.is_flat else perimeter_m / 4 / np.sqrt(area_m2)}

    def position_of(self, i):
        """A patch that crosses the antimeridian runs on past the map's eastern edge."""
        land, rows, cols = self.land, self.rows[self.members[i]], self.cols[self.members[i]]
        width = land.cells.shape[1]
        if land.wraps and cols.min() == 0 and cols.max() == width - 1:
            gaps = np.setdiff1d(np.arange(width), cols)
            if len(gaps) == 0:
                return dict.fromkeys(("centroid_x", "centroid_y", "circle", "gyrate"), np.inf)
            cols = np.where(cols < gaps[0], cols + width, cols)
        x, y = land.xy(rows, cols)
        centre = np.average(x, weights=land.cell_m2[rows]), np.average(y, weights=land.cell_m2[rows])
        hull = MultiPoint([(col + s, row + t) for row, col in zip(rows, cols) for s in (-0.5, 0.5) for t in (-0.5, 0.5)]).convex_hull
        xs, ys = land.xy(*np.array(hull.exterior.coords[:-1]).T[::-1])
        found = {"xmin": xs.min(), "ymin": ys.min(), "xmax": xs.max(), "ymax": ys.max(), "centroid_y": centre[1],
                 "centroid_x": land.corner[0] + (centre[0] - land.corner[0]) % (width * land.step[0]),
                 "gyrate": np.average(land.metres((x, y), centre), weights=land.cell_m2[rows])}
        if not land.is_flat:
            xs, ys = SINUSOIDAL(*land.lon_lat(xs - (xs.min() + xs.max()) / 2, ys))
        return found | {"circle": 1 - self.area_m2[i] / (np.pi * smallest_radius(xs + 1j * ys) ** 2)}

    def check_table(self, path):
        table = {(int(row["row"]), int(row["col"])): row for row in read_csv(path)}
        assert sorted(table) == self.first
        ids = np.array([int(table[first]["id"]) for first in self.first])
        for i, first in enumerate(self.first):
            expected = self.isolation_of(i) | self.shape_of(i) | self.edges_of(i) | self.position_of(i)
            found = {name: float(table[first][name] or np.inf) for name in expected}
            width = self.land.cells.shape[1] * self.land.step[0]
            if abs(found["centroid_x"] - expected["centroid_x"]) == pytest.approx(width) and self.land.wraps:
                expected["centroid_x"] = found["centroid_x"]  # It lies on the antimeridian.
            # Over thousands of kilometres, gyrate takes the Earth for a sphere with the true chords.
            gyrate = expected.pop("gyrate")
            slack = 5 * TOLERANCE + (0.01 * min(gyrate / GEOD.a, 1) ** 2 if not self.land.is_flat else 0)
            assert found.pop("gyrate") == pytest.approx(gyrate, rel=slack, abs=1e-6), first
            assert found == pytest.approx(expected, rel=5 * TOLERANCE, abs=1e-8), first
            assert found["enn"] == pytest.approx(expected["enn"], rel=TOLERANCE), first
            if np.isfinite(expected["enn"]):
                alike = self.codes == self.codes[i]
                tied, close = (ids[alike & (self.apart[i] <= expected["enn"] * (1 + slack))] for slack in (1e-12, TOLERANCE))
                assert int(table[first]["enn_id"]) in close[close <= tied.min()], first
        return ids

    def check_links(self, path, ids):
        linked = np.triu((self.codes[:, None] == self.codes) & (self.apart <= self.radius_m))
        expected = {(ids[a], ids[b]): self.apart[a, b] for a, b in zip(*np.nonzero(linked))}
        links = read_csv(path)
        found = {(int(link["from_id"]), int(link["to_id"])): float(link["distance_m"]) for link in links}
        assert len(found) == len(links) and found == pytest.approx(expected, rel=TOLERANCE)
        id_at = {(self.rows[cell], self.cols[cell]): ids[i] for i, cells in enumerate(self.members) for cell in cells}
        for link in links:
            ends = [(int(link[f"{end}_row"]), int(link[f"{end}_col"])) for end in ("from", "to")]
            pair = int(link["from_id"]), int(link["to_id"])
            assert (id_at[ends[0]], id_at[ends[1]]) == pair
            assert self.land.metres(*(self.land.xy(*end) for end in ends)) == pytest.approx(found[pair], rel=TOLERANCE)


def smallest_radius(corners):
    """The centre is half-way between two corners, or equally far from three."""
    corners = corners - corners[0]
    a, b, c = np.meshgrid(corners, corners, corners)
    with np.errstate(all="ignore"):
        w = (c - a) / (b - a)
        centres = np.append((a + b) / 2, a + (b - a) * (w - abs(w) ** 2) / (2j * w.imag))
        return np.nanmin(np.abs(centres[:, None] - corners).max(axis=1))


def cells_in_buffer(land, point, radius_m):
    """For each class."""
    inside = land.metres(land.xy(*np.indices(land.cells.shape)), point) <= radius_m
    return {code: count for code, count in zip(*np.unique(land.cells[inside], return_counts=True)) if code != 0}
