"""Maps with cells of 10 m, so that 100 cells are a hectare, and shapes on them."""

import csv
import io
import json

import numpy as np

from . import small_maps

X, Y = 480000, 5800000


def write_map(path, cells, transform=(X, 10, 0, Y, 0, -10), epsg=32632, nodata=200):
    return small_maps.write_map(path, cells, transform, f"EPSG:{epsg}", nodata, options=("TILED=YES", "COMPRESS=DEFLATE"))


def drawn(kind, *corners):
    """One line or polygon, whose corners are given as columns and rows."""
    points = [[X + 10 * col, Y - 10 * row] for col, row in corners]
    return small_maps.collection([("state", {"type": kind, "coordinates": [points + points[:1]] if kind == "Polygon" else points})])


def write_shapes(path, features, epsg=32632):
    path.write_text(json.dumps({
        "type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": f"EPSG:{epsg}"}},
        "features": [{"type": "Feature", "properties": fields, "geometry": shape} for fields, shape in features]}))


def box(west, south, east, north):
    return {"type": "Polygon",
            "coordinates": [[[west, south], [east, south], [east, north], [west, north], [west, south]]]}


def halves(dtype="uint8"):
    """50 ha of class 12 in the west, and 50 ha of class 23 in the east."""
    cells = np.full((100, 100), 12, dtype)
    cells[:, 50:] = 23
    return cells


def values(done, metric):
    assert done.returncode == 0, done.stderr
    return {row["class"]: float(row["value"]) for row in csv.DictReader(io.StringIO(done.stdout))
            if row["metric"] == metric}
