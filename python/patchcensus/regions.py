"""Polygons, on their way to the program or to a cluster, and back onto a result."""

import base64
import json
import os
from collections.abc import Callable
from typing import Any

from .errors import BadInput
from .options import JobOptions, regions_in
from .shapes import import_geopandas, one_row_each


class Regions:
    """A GeoDataFrame, a GeoSeries or a file; or else a function that fetches a GeoDataFrame."""

    def __init__(self, given: Any, field: str | None = None, layer: str | None = None) -> None:
        self.path = os.fspath(given) if isinstance(given, (str, os.PathLike)) else None
        if self.path and os.path.exists(self.path):
            self.path = os.path.abspath(self.path)  # It may be read after a change of folder.
        self._given = given.copy(deep=False) if hasattr(given, "geometry") else given
        self._field = field or "name"
        self._layer = layer

    @staticmethod
    def of_job(options: JobOptions) -> "Regions | None":
        if (given := regions_in(options)) is None:
            return None
        return Regions(given, options.get("region_field"), options.get("region_layer"))

    @staticmethod
    def fetched_by(fetch_geojson: Callable[[], dict[str, Any]]) -> "Regions":
        return Regions(lambda: import_geopandas().GeoDataFrame.from_features(fetch_geojson()))

    def named_polygons(self, rows: int | None = None) -> Any:
        """Just the names and the shapes."""
        table = self._features(rows)
        return table[[self._field, table.geometry.name]].reset_index(drop=True)

    def name_type(self) -> type:
        """int, float or str. The program makes names text, and pandas joins only like types."""
        try:
            kind = "O" if callable(self._given) else self.named_polygons(1).dtypes.iloc[0].kind
        except BadInput:  # The program reads some files without geopandas's help.
            return str
        return {"i": int, "u": int, "f": float}.get(kind, str)

    def table(self, crs_of_map: str) -> Any:
        """A row for each region, with its shape and the user's own columns."""
        features = self._features()
        table = one_row_each(features, features[self._field].map(self.name_type()))
        return table.set_crs(crs_of_map) if table.crs is None and crs_of_map else table

    def _features(self, rows: int | None = None) -> Any:
        table = _read(self.path, self._layer, rows) if self.path else self._given
        table, field = table() if callable(table) else table, self._field
        if not hasattr(table, "geometry"):
            raise BadInput(
                "regions must be a GeoDataFrame, a GeoSeries or a path, "
                f"not a {type(table).__name__}."
            )
        if not hasattr(table, "columns"):  # The polygons of a GeoSeries are named by its index.
            table = table.reset_index(drop=True).to_frame("geometry").assign(**{field: table.index})
        if field not in table.columns and field == table.index.name:
            table = table.reset_index()
        if field not in table.columns:
            columns = ", ".join(str(name) for name in table.columns if name != table.geometry.name)
            raise BadInput(
                f"The regions have no column {field}; set region_field to one of: {columns}."
            )
        return table


def geojson_of(regions: Any, field: str | None, layer: str | None = None) -> dict[str, Any]:
    table = Regions(regions, field, layer).named_polygons()
    crs = "map" if table.crs is None else table.crs.to_wkt()
    # Polygons travel as WKB, since writing their coordinates as text takes seconds.
    shapes = table.geometry
    is_wkb = shapes.geom_type.isin(["Polygon", "MultiPolygon"]) & ~shapes.has_z & ~shapes.is_empty
    others = table.set_geometry(shapes.where(~is_wkb, None))
    collection: dict[str, Any] = json.loads(others.to_json())
    for row, wkb in shapes[is_wkb].to_wkb().items():
        text = base64.b64encode(wkb).decode()
        collection["features"][row]["geometry"] = {"type": "WKB", "base64": text}
    collection["crs"] = {"type": "name", "properties": {"name": crs}}
    return collection


def _read(path: Any, layer: str | None, rows: int | None) -> Any:
    geopandas = import_geopandas()
    try:
        layers = [layer] if layer else _layers_with_shapes(geopandas, path)
        if layers[:1] == ["regions"]:  # What --regions-out writes repeats them for each class.
            layers = [name for name in layers if not name.startswith("class_")]
        if len(layers) == 1:
            return geopandas.read_file(path, layer=layers[0], rows=rows)
    except Exception as error:  # Each of geopandas's engines has exceptions of its own.
        raise BadInput(f"{path} cannot be read as polygons ({error}).") from error
    raise BadInput(f"Choose a layer of {path} with region_layer, among: {', '.join(layers)}.")


def _layers_with_shapes(geopandas: Any, path: Any) -> list[str]:
    if hasattr(geopandas, "list_layers"):
        return list(geopandas.list_layers(path).dropna()["name"])
    import fiona  # The engine of geopandas before version 1.

    def has_shapes(name: str) -> bool:
        with fiona.open(path, layer=name) as layer:
            return str(layer.schema["geometry"]) != "None"

    return list(filter(has_shapes, fiona.listlayers(path)))
