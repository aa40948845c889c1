"""Edits, barriers and the points of `at`, on their way to the program or to a cluster."""

import base64
import json
import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import pandas as pd

from .declared import OPTION_TYPES
from .errors import BadInput
from .program import call_program

_FIELDS = ("class", "width", "name")


def shapes_in(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if OPTION_TYPES.get(name) == "shapes" and value is not None}


def as_file(option: str, shapes: Any, folder: Path) -> str:
    if isinstance(shapes, (str, os.PathLike)):
        return str(os.fspath(shapes))
    path = folder / f"{option}.shapes"
    path.write_text(json.dumps(as_geojson(option, shapes)))
    return str(path)


def for_a_cluster(option: str, shapes: Any) -> Any:
    """Text that names no file names a stored set."""
    if isinstance(shapes, str) and re.fullmatch(r"[\w.-]+", shapes) and not os.path.exists(shapes):
        return shapes
    return as_geojson(option, shapes)


def as_geojson(option: str, shapes: Any) -> Any:
    if isinstance(shapes, (str, os.PathLike)):
        return json.loads(call_program(["shapes", f"--as={option}", "--", os.fspath(shapes)], False))
    if isinstance(shapes, Mapping):
        return dict(shapes)
    rows: list[dict[str, Any]]
    if hasattr(shapes, "wkb"):
        geometries, rows, crs = [shapes], [{}], None
    elif hasattr(shapes, "geometry") and hasattr(shapes, "crs"):
        table = pd.DataFrame(shapes)
        fields = [name for name in table if str(name).lower() in _FIELDS]
        geometries, crs = list(shapes.geometry), shapes.crs
        rows = json.loads(table[fields].to_json(orient="records", double_precision=15)) if fields else [{}] * len(table)
    else:
        raise BadInput(f"{option} must be a GeoDataFrame, a shapely geometry, GeoJSON or a path.")
    return {
        "type": "FeatureCollection",
        "crs": {"type": "name", "properties": {"name": "map" if crs is None else crs.to_wkt()}},
        "features": [
            {"type": "Feature", "properties": rows[i], "geometry": _geometry(each)} for i, each in enumerate(geometries)
        ],
    }


def _geometry(shape: Any) -> Any:
    """As WKB where the program reads that, since writing coordinates as text takes seconds."""
    if shape is None or shape.is_empty:
        return None
    wkb = shape.wkb
    if wkb[:5] in (b"\1\2\0\0\0", b"\1\3\0\0\0", b"\1\5\0\0\0", b"\1\6\0\0\0"):
        return {"type": "WKB", "base64": base64.b64encode(wkb).decode()}
    return shape.__geo_interface__
