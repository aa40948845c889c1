"""What analysts ask. Each map has a stock of questions, so the reference answers each once."""

import math
from dataclasses import dataclass, field

CLASSES = range(10, 111, 10)
LARGEST_TABLE_CELLS = 8_000_000
LARGEST_LABELLED_CELLS = 4_000_000
LARGEST_MEASURED_CELLS = 4_000_000
MOVING_WINDOWS_SIDE = 600
OUTLINES_SIDE = 280

MEASURES = (
    {"metrics": ["np", "measures"], "patches": True, "patch_metrics": ["all"], "radius": "30m",
     "contrast": {"10:20": 0.3}, "similarity": {"10:20": 0.5}},
    {"metrics": ["np", "enn_md", "gyrate_mn"], "convention": "landscapemetrics"},
    {"metrics": ["np", "circle"], "patches": True, "patch_metrics": ["shape", "centroid"]},
)

# Other ways to name classes, windows and lengths.
WORDINGS = (
    {"group": {"wood": [10, 20, 100], "wet": ["80..90"], "other": "*"}, "legend": "worldcover"},
    {"reclass": {"10..30": 1, "80": None, "*": 2}, "edge_depth": "30m", "grid": "9km"},
    {"bbox": [-1205, -900, 800, 95], "legend": "worldcover", "metrics": ["all"], "connectivity": 4},
)

MOVING_WINDOWS = (
    {"kind": "density", "forest": [10, 20], "side": 5, "density": True},
    {"kind": "density", "forest": [10], "side": 7, "measure": "fac", "reclass": {"80": None}},
    {"kind": "focal", "metric": "ed", "side": 3, "focal": True},
    {"kind": "focal", "metric": "contag", "radius": 2, "focal": True},
    {"kind": "density", "forest": [10], "side": 5, "grid": 170, "density": True},
    {"kind": "focal", "metric": "mesh", "side": 5, "stride": 2, "focal": True},
    {"kind": "focal", "metric": "np", "of_class": 10, "radius": 3, "stride": 5, "connectivity": 4,
     "focal": True},
    {"kind": "morphology", "forest": [10, 30, 40], "morphology": True},
    {"kind": "morphology", "forest": [10, 80], "edge_width": 3, "connectivity": 4, "tile": 50},
)

OUTLINES = (
    {"polygons": True, "connectivity": 4, "min_cells": 2, "patch_metrics": ["shape"]},
    {"polygons": True, "reclass": {"20": 10, "80": None}, "grid": 170, "tile": 40},
    {"links": True, "radius": "50m", "tile": 70},
)

CHANGES = (
    {"metrics": ["np", "ed"]},
    {"fates": True, "connectivity": 4, "window": [150, 100, 600, 500], "tile": 50},
    {"fates": True, "reclass": {"20": 10, "80": None}, "metrics": ["np", "area_md"]},
)

# Of whole maps, and slow enough for a fault to land while they run.
AIMED_ANALYSES = (
    {"kind": "change", "fates": True, "tile": 3},
    {"kind": "change", "fates": True, "connectivity": 4, "reclass": {"20": 10}, "tile": 3},
    {"kind": "morphology", "forest": [10, 30, 40], "morphology": True, "tile": 8},
    {"kind": "density", "forest": [10, 20], "side": 15, "density": True},
    {"kind": "focal", "metric": "contag", "radius": 3, "focal": True},
    {"polygons": True, "min_cells": 2, "tile": 2},
    {"links": True, "radius": "50m", "tile": 4},
)

# The first is the one that faults are aimed at.
SMALL_MAPS = ("continent:2000x1500", "dense:900x700", "percolation:700x500", "ocean:2500x1300",
              "spiral:600x600", "checkerboard:300x280", "typical:1500x37", "typical:800x600:degrees")


def synth_source(text, seed):
    """From PRESET:COLSxROWS[:SEED][:degrees]."""
    preset, size, *rest = text.removesuffix(":degrees").split(":")
    return {"synth": {"preset": preset, "size": [int(side) for side in size.split("x")],
                      "seed": int(rest[0]) if rest else seed},
            **({"degrees": True} if text.endswith(":degrees") else {})}


@dataclass
class Map:
    name: str
    size: list
    questions: list = field(default_factory=list)

    def stock(self, random, count):
        """Half of the questions are about the whole map."""
        for number in range(count):
            question = {"connectivity": (4, 8)[number // 2 % 2]}
            if number % 2:
                question["window"] = _window(random, *self.size)
            if random.random() < 0.6:
                question["reclass"] = {str(old): random.choice([1, 2, 10, 110, None])
                                       for old in random.sample(CLASSES, random.randint(1, 5))}
            if random.random() < 0.2:
                question["metrics"] = random.choice([["all"], ["np", "ed", "lpi", "area_md"]])
            if random.random() < 0.1:
                question["count_boundary"] = True
            if random.random() < 0.2:
                question["edge_depth"] = random.choice([1, 1, 2, 5])
            if random.random() < 0.25:
                question.update(regions_question(random, *self.size))
            self.questions.append(question)
        self._add_measures()
        return self

    def add_wordings(self):
        """For a synthetic map in metres, whose centre is at 0, 0."""
        self.questions += WORDINGS

    def _add_measures(self):
        """Every fourth question is asked with patch metrics too, and one more about points, if
        `verify` can hold the map."""
        if math.prod(self.size) > LARGEST_MEASURED_CELLS:
            return
        for number, question in enumerate(self.questions[::4]):
            self.questions.append({**question, **MEASURES[number % len(MEASURES)]})
        self.questions.append({"metrics": ["np", "mesh_cbc", "enn_mn"], **_points(*self.size)})

    def request(self, random, tiles=None, whole=False):
        """More `tiles` make the same question last longer."""
        question = random.choice(self.questions[::2] if whole else self.questions)
        cells = math.prod(question.get("window", [0, 0, *self.size])[2:])
        request = {"raster": self.name, **question}
        tiles = tiles or random.choice([None, None, 10, 1000, 1000, 30_000])
        if tiles:
            request["tile"] = min(4096, math.ceil(math.sqrt(cells / tiles)))
        if cells <= LARGEST_TABLE_CELLS and random.random() < 0.3:
            request["patches"] = True
        has_regions = "regions" in request or "grid" in request
        if cells <= LARGEST_LABELLED_CELLS and not has_regions and random.random() < 0.15:
            request["labels"] = random.choice(["id", "id", "area", "cells"])
        return request

    def moving_window_request(self, random):
        return {**self._fixed_window(MOVING_WINDOWS_SIDE), **random.choice(MOVING_WINDOWS)}

    def outlines_request(self, random):
        return {**self._fixed_window(OUTLINES_SIDE), **random.choice(OUTLINES)}

    def _fixed_window(self, most_side):
        """It is the same each time for a map, and small enough for `verify`."""
        cols, rows = (min(side, most_side) for side in self.size)
        window = [self.size[0] - cols, (self.size[1] - rows) // 2, cols, rows]
        return {"raster": self.name, "window": window}


def regions_question(random, cols, rows):
    """A grid, or triangles that overlap and share names, on and off a synthetic map."""
    if random.random() < 0.3:
        return {"grid": max(cols, rows) // random.randint(2, 4) + 1}
    features = []
    for _ in range(random.randint(1, 6)):
        # In metres from the map's centre, and on cells' centres or corners.
        x, y = (5 * random.randint(-side, side) for side in (cols, rows))
        wide, high = (random.choice([-5, 5]) * random.randint(1, 2 * side) for side in (cols, rows))
        ring = [[x, y], [x + wide, y], [x, y + high], [x, y]]
        features.append({"type": "Feature", "properties": {"ward": random.choice("abcd")},
                         "geometry": {"type": "Polygon", "coordinates": [ring]}})
    return {"region_field": "ward",
            "regions": {"type": "FeatureCollection", "features": features,
                        "crs": {"type": "name", "properties": {"name": "map"}}}}


def _points(cols, rows):
    """Along the diagonal of a synthetic map, from its centre to beyond its corner."""
    features = [{"type": "Feature", "properties": {"plot": f"p{i}"},
                 "geometry": {"type": "Point", "coordinates": [2 * i * cols, 2 * i * rows]}}
                for i in range(4)]
    return {"region_field": "plot", "radii": ["300m", "3km"],
            "regions": {"type": "FeatureCollection", "features": features,
                        "crs": {"type": "name", "properties": {"name": "map"}}}}


def _window(random, cols, rows):
    width, height = (max(1, int(side * random.random() ** 1.5)) for side in (cols, rows))
    return [random.randint(0, cols - width), random.randint(0, rows - height), width, height]
