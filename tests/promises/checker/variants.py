"""Maps that are large enough for remembered summaries, shapes on them, and questions that differ in one detail."""

import json
from pathlib import Path
from typing import Any

import numpy as np
from osgeo import gdal

from checker.truth import CELL, EPSG, NO_DATA, NORTH, WEST, _land, write_tiff

Options = dict[str, Any]

ROWS, COLS = 1100, 5200
LANDS = ("w0", "w1", "wide", "corrected")  # The last differs from the one before it in one tile.
VAST = "vast"  # Nearly all no-data. A query on plots at its far ends is cut by place.
DISTRICTS = ("d0", "d1")  # These differ in one vertex, as each pair below does.
REGISTERS = ("r0", "r1")  # The districts, a bow tie, and enough farms for a set in pages.
ROADS = ("s0", "s1")
SHAPE_OPTIONS = ("regions", "edits", "barriers", "at")  # Each names a drawing, or is STORED.
STORED = "stored"
_ISLANDS = (0, 0), (12288, 3740), (4096, 7830), (12288, 17030)  # The left and top of each in the vast map.

PLACES: dict[str, Options] = {
    "whole": {},
    "window": {"window": [256, 0, 4800, 1024], "reclass": {"30": 20}},
    "drawn": {"regions": "d0"},
    "set": {"regions": STORED, "reclass": {"30": 20}},
    "farm": {"regions": STORED, "region": "farm", "metrics": ["np", "mesh", "mesh_cbc"]},
}
_ANYWHERE: list[Options] = [
    {"connectivity": 4},
    *({"reclass": {"30": to}} for to in (10, None, "background")),
    {"group": {"green": "10,20", "grey": "*"}},
    {"group": {"wild": "10,20", "grey": "*"}},
    {"legend": {"10": "moor"}},
    {"count_boundary": True},
    {"convention": "landscapemetrics"},
    {"tile": 300},
    {"metrics": ["np", "eca", "te"]},
    {"metrics": ["np", "area_md"]},
    {"metrics": ["tca"]},
    {"metrics": ["tca"], "edge_depth": 2},
    *({"metrics": ["cwed"], "contrast": {"10:20": weight}} for weight in (0.3, 0.4)),
    *({"window": [256, 0, cols, 1024]} for cols in (4352, 4801)),
    *({option: shapes} for option in ("edits", "barriers") for shapes in (*ROADS, STORED, STORED)),
    {"barriers": STORED, "barrier_width": "100m"},
    *({"mask": f"{STORED}:{classes}"} for classes in ("10,20", "10,30")),
    {"mmu": "12cells"},
    {"mmu": "12cells", "mmu_fill": "neighbour"},
]
_WITHOUT_REGIONS: list[Options] = [
    {"grid": 1024},
    {"grid": 1024, "grid_origin": [WEST + 7 * CELL, NORTH]},
    {"grid": 1024, "metrics": ["mesh_cbc"]},
    *({"patches": True, "largest": count} for count in (2, 3)),
    *({"patches": True, "at": points} for points in ("a0", "a1")),
]
_WITH_REGIONS: list[Options] = [
    {"region": "west"},
    {"region": "east"},
    {"metrics": ["np", "mesh_cbc"]},
    {"kind": "change"},
    *({"kind": "rank", "to_class": code, "metrics": ["np", "eca"]} for code in (10, 20)),
    {"patches": True, "largest": 2, "patch_metrics": ["whole_area"]},
]
DETAILS = {
    "whole": _ANYWHERE + _WITHOUT_REGIONS,
    "window": _ANYWHERE + _WITHOUT_REGIONS,
    "drawn": [
        *_ANYWHERE,
        *_WITH_REGIONS,
        *({"regions": f"d{number}"} for number in range(1, 8)),
        {"regions": "flawed", "invalid": "skip"},
    ],
    "set": _ANYWHERE + _WITH_REGIONS,
    "farm": [*_ANYWHERE, *({"regions": f"d{number}"} for number in range(8))],
}
PICKS: list[Options] = [
    {"regions": STORED, "region": names, "invalid": "skip"}
    for names in (["west"], ["farm"], ["farm", "bow tie"], ["plot 7"], ["plot 10000"])
]


def _feature(kind: str, cells: list[tuple[float, float]], **fields: Any) -> Options:
    points = [[WEST + col * CELL, NORTH - row * CELL] for col, row in cells]
    coordinates = {"Point": points[0], "LineString": points, "Polygon": [[*points, points[0]]]}[kind]
    return {"type": "Feature", "properties": fields, "geometry": {"type": kind, "coordinates": coordinates}}


def _box(name: str, left: float, top: float, cols: int, rows: int, dent: int = 0, **fields: Any) -> Options:
    """The dent changes its cells, but neither its bounds nor its number of vertices."""
    right, bottom = left + cols, top + rows
    corners = [(left, top), (left + cols / 2, top + dent), (right, top), (right, bottom), (left, bottom)]
    return _feature("Polygon", corners, name=name, **fields)


def _drawings() -> dict[str, Options]:
    bow_tie = _feature("Polygon", [(9, 9), (50, 50), (50, 9), (9, 50)], name="bow tie")
    boxes = ("west", 100.2, 10.2, 2900, 1070), ("east", 3100.2, 5.2, 2050, 1080), ("farm", 4070.2, 500.2, 60, 40)
    found = {f"d{number}": [_box(*box, dent=3 * number) for box in boxes] for number in range(8)}
    found["flawed"] = [*found["d0"], bow_tie]
    for n in range(2):
        plots = [_box(f"plot {each}", each % 200 * 25.0, each // 200 * 20.0, 20, 15, 5 * n) for each in range(10_050)]
        found[f"r{n}"] = [*found[f"d{n}"], bow_tie, *plots]
        found[f"plots{n}"] = [
            _box(f"plot {top} {col}", left + col + 0.2, top + 330.2 + col % 7, 70, 60, 5 * n)
            for col in (10, 230, 4050, 4080)
            for left, top in _ISLANDS
        ]
        found[f"a{n}"] = [_feature("Point", [(col + 0.5, 520.5 + 40 * n)], name=str(col)) for col in (300, 4095, 4096)]
        found[f"s{n}"] = [
            _feature("LineString", [(3700.3, 300.3), (4100.3, 515.3 + 4 * n), (4500.3, 600.3)], **{"class": 50}),
            _box("pit", 1300.2, 600.2, 90, 70, 6 * n, **{"class": 10}),
        ]
    crs = {"type": "name", "properties": {"name": f"EPSG:{EPSG}"}}
    return {name: {"type": "FeatureCollection", "crs": crs, "features": each} for name, each in found.items()}


DRAWINGS = _drawings()


def write_variants(folder: Path, seed: int) -> None:
    random = np.random.default_rng([seed, 1])
    lands = [_land(random, ROWS // 4, COLS // 4).repeat(4, 0).repeat(4, 1) for _ in range(2)]
    for cells in lands:  # Some patches are too small for a mapping unit, and some meet only at a corner.
        cells[random.random(cells.shape, np.float32) < 0.001] = 30
    # Queries on so large a map are cut into parts, and use landmarks. No-data costs `verify` little.
    wide = np.pad(lands[0], ((0, 4200 - ROWS), (0, 8400 - COLS)), constant_values=NO_DATA)
    wide[400:404, 4000:8300] = wide[400:4150, 8290:8300] = wide[400:520, 4120:4124] = 20
    corrected = wide.copy()
    corrected[510:530, 4080:4110], corrected[515:520, 4090:4100] = 10, 20
    for name, cells in zip(LANDS, (*lands, wide, corrected), strict=True):
        write_tiff(folder / f"{name}.tif", cells)
    write_tiff(folder / "correction.tif", corrected[:600, 4000:4200], 4000)
    vast = gdal.Translate(
        str(folder / f"{VAST}.tif"),
        str(folder / f"{LANDS[0]}.tif"),
        srcWin=[0, 0, _ISLANDS[-1][0] + COLS, _ISLANDS[-1][1] + ROWS],
        creationOptions=["TILED=YES", "COMPRESS=PACKBITS", "SPARSE_OK=YES"],
    )
    for number, corner in enumerate(_ISLANDS):
        cells = lands[number % 2][:: 1 if number < 2 else -1].copy()
        cells[random.random(cells.shape, np.float32) < 0.02] = 50  # Only large packs are read by the block.
        vast.GetRasterBand(1).WriteArray(cells, *corner)
    del vast
    for name, drawing in DRAWINGS.items():
        (folder / f"{name}.geojson").write_text(json.dumps(drawing))
