"""The rows of kinds.py, and their floors.

A floor is a budget of cycles, not a measurement. It counts the work that any method has to do
which reads the cells, with no cache miss and no mispredicted branch.
"""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Cycles:
    cell: float = 0
    run: float = 0
    patch: float = 0

    def __add__(self, other: "Cycles") -> "Cycles":
        return Cycles(self.cell + other.cell, self.run + other.run, self.patch + other.patch)


TALLY = Cycles(patch=25)
FOLD = Cycles(patch=3)  # An index holds most patches as counts.
LABEL = Cycles(run=10) + TALLY
INFLATE = Cycles(cell=0.5, run=15)  # Added when a job starts from the GeoTIFF.
CORES = Cycles(cell=0.2, run=5)
ENN = Cycles(run=25, patch=250)
SHAPES = Cycles(cell=1, run=15, patch=250)
PAIRS = Cycles(run=60, patch=1000)
SMALL_REGIONS = Cycles(cell=1.5)  # 15,000 cycles for a region of 100 x 100 cells.
RASTER = Cycles(cell=3)  # Compressing a map that is written.


@dataclass(frozen=True)
class Kind:
    floor: Cycles
    job: dict[str, object] = field(default_factory=dict)
    # More of the command line, after the map. It can name {out}, {habitat} and the Land's {land.files}.
    words: str = ""
    command: str = "run"
    is_habitat: bool = False  # Whether it puts one class against the rest.
    peer: str = ""  # A function of peer_metrics.py.


LANDSCAPEMETRICS = ["default", "cores", "circle", "contig", "enn", "gyrate"]
EVERY_MEASURE = LABEL + CORES + ENN + SHAPES

KINDS = {
    "import": Kind(INFLATE + LABEL + Cycles(run=20, patch=250), words="--to {out}", command="import"),
    "census": Kind(FOLD),
    "count": Kind(FOLD, {"metrics": ["np", "lpi"]}, peer="count"),
    "six-metrics": Kind(FOLD, {"metrics": ["np", "ed", "lpi", "mesh", "area_mn", "frac_mn"]}, peer="shapes"),
    "habitat": Kind(FOLD, is_habitat=True),
    "medians": Kind(FOLD, {"medians": True}),
    "from-cells": Kind(LABEL, {"tile": 1024}),
    "polygon": Kind(Cycles(), words="--regions {land.polygon}"),
    "districts": Kind(LABEL, words="--regions {land.districts}"),
    "grid": Kind(LABEL + SMALL_REGIONS, {"grid": 100}),
    "plots": Kind(LABEL + Cycles(cell=6), words="--regions {land.plots}"),
    "cores": Kind(LABEL + CORES, {"edge_depth": 1}),
    "cores-deep": Kind(LABEL + CORES, {"edge_depth": 10}, is_habitat=True),
    "cores-euclidean": Kind(LABEL + CORES, {"edge_depth": "100m"}, is_habitat=True),
    "enn": Kind(LABEL + ENN, {"metrics": ["enn"]}),
    "enn-habitat": Kind(LABEL + ENN, {"metrics": ["enn"]}, is_habitat=True),
    "shapes": Kind(LABEL + SHAPES, {"metrics": ["circle", "contig", "gyrate"]}),
    "all-metrics": Kind(
        EVERY_MEASURE, {"convention": "landscapemetrics", "metrics": LANDSCAPEMETRICS}, peer="landscapemetrics"
    ),
    "proximity": Kind(LABEL + PAIRS, {"radius": "100m", "metrics": ["prox_mn", "connect"]}, peer="radius"),
    "everything": Kind(EVERY_MEASURE + PAIRS, {"radius": "100m", "metrics": ["everything"]}),
    "patch-table": Kind(TALLY, words="--patches {out}.parquet"),
    "outlines": Kind(LABEL + Cycles(run=100), words="--polygons {out}.parquet", is_habitat=True),
    "links": Kind(LABEL + PAIRS, {"radius": "100m"}, "--links {out}.parquet", is_habitat=True),
    "labels": Kind(LABEL + RASTER + RASTER, words="--labels {out}.tif", is_habitat=True),
    "edits": Kind(FOLD, words="--barriers {land.sites}", is_habitat=True),
    "mapping-unit": Kind(LABEL + LABEL, {"mmu": "6cells"}),
    "rank": Kind(LABEL, words="--candidates {land.sites} --to-class 1", command="rank", is_habitat=True),
    "change": Kind(LABEL + LABEL, words="{land.later}", command="change"),
    "density": Kind(RASTER + Cycles(cell=1), {"side": 27}, "{out}.tif --forest {habitat}", "density", peer="density"),
    "focal": Kind(RASTER + Cycles(cell=20), {"side": 51, "metric": "ed"}, "{out}.tif", "focal", peer="focal"),
    "morphology": Kind(LABEL + RASTER, {}, "{out}.tif --forest {habitat}", "morphology", peer="morphology"),
}
