"""Polygons, on their way to the program or to a cluster."""

import base64
import json
import os
from typing import Any

from .errors import BadInput
from .options import JobOptions


def named_polygons(options: JobOptions, rows: int | None = None) -> Any:
    """Of a GeoDataFrame, a GeoSeries or a file: just the names and the shapes."""
    table: Any = options["regions"]
    if isinstance(table, (str, os.PathLike)):
        table = _read(table, options.get("region_layer"), rows)
    field = options.get("region_field") or "name"
    if not hasattr(table, "geometry"):
        raise BadInput(
            f"regions must be a GeoDataFrame, a GeoSeries or a path, not a {type(table).__name__}."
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
    return table[[field, table.geometry.name]].reset_index(drop=True)


def name_type(options: JobOptions) -> type:
    """int, float or str. The program makes names text, and pandas joins only columns of one type."""
    if options.get("regions") is None:
        return str
    try:
        kind = named_polygons(options, rows=1).dtypes.iloc[0].kind
    except BadInput:  # The program reads some files without geopandas's help.
        return str
    return {"i": int, "u": int, "f": float}.get(kind, str)


def geojson_of(regions: Any, field: str | None, layer: str | None = None) -> dict[str, Any]:
    table = named_polygons({"regions": regions, "region_field": field, "region_layer": layer})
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
    try:
        import geopandas
    except ImportError as error:
        raise BadInput(f"Reading {path} needs geopandas; install it.") from error
    try:
        layers = [layer] if layer else _layers_with_shapes(geopandas, path)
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
