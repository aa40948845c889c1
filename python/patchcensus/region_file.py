"""A file of regions, as the program reads it."""

import base64
import json
import os
from typing import Any

import pandas as pd

from .geojson import Encoded
from .options import flags_of
from .program import call_program
from .shapes import import_geopandas


class RegionFile:
    """It is read at once, because the file may be replaced before a result is joined to it."""

    def __init__(self, path: str, field: str, layer: str | None, are_points: bool) -> None:
        if path.startswith("zip://"):  # As geopandas names an archive's member.
            path = "/vsizip/" + path.removeprefix("zip://").replace("!", "/")
        flags = {"region_field": field, "region_layer": layer, "points": are_points or None}
        output = call_program(["shapes", "--with-table", *flags_of(flags), "--", os.path.expanduser(path)], False)
        first_line, _, geojson = output.partition(b"\n")
        self.geojson = Encoded(geojson)
        self._field = field
        self._table = json.loads(first_line)
        self.warnings: list[str] = [each.replace("--region-field", "region_field") for each in self._table["warnings"]]
        place = self._table["named_by"]
        kind = "integer" if place is None else self._table["columns"][place]["type"]
        self.name_type: type = {"integer": int, "real": float}.get(kind, str)
        if kind == "boolean":  # As those of a GeoDataFrame are named.
            self._table["names"] = [str(name == "1") for name in self._table["names"]]
            self.geojson = Encoded(geojson.replace(b':"1"}', b':"True"}').replace(b':"0"}', b':"False"}'))

    def features(self) -> Any:
        """A GeoDataFrame with a row for each region."""
        names, place = self._table["names"], self._table["named_by"]
        columns = {self._field if i == place else each["name"]: _values_of(each) for i, each in enumerate(self._table["columns"])}
        columns[self._field] = pd.Series([self.name_type(name) for name in names])
        collection = json.loads(self.geojson)
        # A merged region has its shape in its first feature.
        shapes = {each["properties"][self._field]: each["geometry"] for each in reversed(collection["features"])}
        crs = collection["crs"]["properties"]["name"]
        geometry = [_shape_of(shapes[name]) for name in names]
        return import_geopandas().GeoDataFrame(columns, geometry=geometry, crs=None if crs == "map" else crs)


def _values_of(column: dict[str, Any]) -> Any:
    values = pd.Series(column["values"], dtype=float if column["type"] == "real" else None)
    if column["type"] == "boolean":
        return values.astype("boolean" if values.hasnans else "bool")
    if column["type"] == "date":
        return values.map(lambda date: date and date.replace("/", "-"))
    return pd.to_datetime(values, errors="coerce") if column["type"] == "time" else values


def _shape_of(geometry: dict[str, Any]) -> Any:
    import shapely.geometry
    import shapely.ops
    import shapely.wkb

    if geometry["type"] != "WKB":
        return None if geometry["type"] == "Invalid" else shapely.geometry.shape(geometry)
    shape = shapely.wkb.loads(base64.b64decode(geometry["base64"]))
    parts = list(shape.geoms)
    if len(parts) == 1:
        return parts[0]
    overlap = not shape.is_valid and all(each.is_valid for each in parts)
    return shapely.ops.unary_union(parts) if overlap else shape
