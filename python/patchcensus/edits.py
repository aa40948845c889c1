"""Edits, barriers and the points of `at`, on their way to the program or to a cluster."""

import json
import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import pandas as pd

from .declared import OPTION_TYPES
from .errors import BadInput
from .geojson import LINES, POLYGONS, Encoded, collection_of, encode
from .program import call_program, find_program
from .without_the_program import read_with_geopandas

_FIELDS = ("class", "width", "name")


def shapes_in(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if OPTION_TYPES.get(name) == "shapes" and value is not None}


def is_table_of_shapes(given: Any) -> bool:
    """A GeoDataFrame or a GeoSeries. One of their rows, or a plain DataFrame, has a `geometry` too."""
    return hasattr(given, "geometry") and hasattr(type(given), "to_crs")


def as_file(option: str, shapes: Any, folder: Path) -> str:
    if isinstance(shapes, (str, os.PathLike)):
        return str(os.fspath(shapes))
    path = folder / f"{option}.shapes"
    path.write_bytes(encode(as_geojson(option, shapes)))
    return str(path)


def for_a_cluster(option: str, shapes: Any) -> Any:
    """Text that names no file names a stored set."""
    if isinstance(shapes, str) and re.fullmatch(r"[\w.-]+", shapes) and not os.path.exists(shapes):
        return shapes
    return as_geojson(option, shapes)


def as_geojson(option: str, shapes: Any) -> Any:
    if isinstance(shapes, (str, os.PathLike)):
        if find_program():
            return Encoded(call_program(["shapes", f"--as={option}", "--", os.fspath(shapes)], False))
        path, _, layer = os.fspath(shapes).partition("|layername=")
        shapes = read_with_geopandas(path, "name", layer or None, option)
    if isinstance(shapes, Mapping):
        return dict(shapes)
    if hasattr(shapes, "wkb"):
        return collection_of([shapes], {}, None, POLYGONS + LINES)
    if not is_table_of_shapes(shapes):
        raise BadInput(f"{option} must be a GeoDataFrame, a shapely geometry, GeoJSON or a path.")
    table = pd.DataFrame(shapes)
    # dissolve() and set_index() move a field into the index.
    taken = {str(name).lower() for name in table}
    table = table.reset_index([name for name in table.index.names if str(name).lower() in {*_FIELDS} - taken])
    columns = {
        str(name): json.loads(table[name].to_json(orient="records", double_precision=15))
        for name in table
        if str(name).lower() in _FIELDS
    }
    return collection_of(shapes.geometry.to_numpy(), columns, shapes.crs, POLYGONS + LINES)
