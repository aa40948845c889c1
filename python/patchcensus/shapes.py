"""Gives a result's regions, patches and links their geometry. Only this needs geopandas."""

import itertools
from typing import Any

import numpy as np
import pandas as pd

from .errors import BadInput


def import_geopandas() -> Any:
    try:
        import geopandas
    except ImportError as error:
        raise BadInput("Polygons and points need geopandas; install it.") from error
    return geopandas


def one_row_each(features: Any, names: "pd.Series[Any]") -> Any:
    """Merges the features that share a name. Of their attributes, those stay on which they agree."""
    table = features.set_index(pd.Index(names, name="region"))
    # A file cannot have both the index and a column of its name, in any case.
    while taken := [name for name in table.columns if str(name).lower() == "region"]:
        free = next(name for count in itertools.count(1) if (name := taken[0] + "_" * count) not in table.columns)
        is_shape = taken[0] == table.geometry.name
        table = table.rename_geometry(free) if is_shape else table.rename(columns={taken[0]: free})
    if table.index.is_unique:
        return table
    shape = table.geometry.name
    attributes = pd.DataFrame(table.drop(columns=shape)).groupby(level="region", sort=False)
    agreed = attributes.first().where(attributes.nunique(dropna=False) == 1)
    return table[[shape]].dissolve(level="region").join(agreed)[table.columns]


def squares_of(run: dict[str, Any]) -> Any:
    """Those of a job's grid, by their names."""
    from shapely.geometry import Polygon

    side, (left, top, cols, rows) = run["grid"]["side_cells"], run["grid"]["window"]
    squares = {}
    xs = run["grid"].get("cols") or [*range(left, left + cols, side), left + cols]
    ys = run["grid"].get("rows") or [*range(top, top + rows, side), top + rows]
    for down, north in enumerate(ys[:-1]):
        for across, west in enumerate(xs[:-1]):
            east, south = xs[across + 1], ys[down + 1]
            corners = (west, north), (west, south), (east, south), (east, north)
            squares[f"r{down}c{across}"] = Polygon([_place(run, *corner) for corner in corners])
    shapes = import_geopandas().GeoSeries(squares, crs=run["map"]["crs"] or None)
    return shapes.rename_axis("region").to_frame("geometry")


def with_points(patches: pd.DataFrame, run: dict[str, Any]) -> Any:
    """At the centre of each patch's first cell, which unlike its centroid always lies inside it."""
    geopandas = import_geopandas()
    points = geopandas.points_from_xy(*_centres(patches, run), crs=run["map"]["crs"] or None)
    return geopandas.GeoDataFrame(patches, geometry=points)


def with_outlines(patches: pd.DataFrame, run: dict[str, Any]) -> Any:
    """Parquet holds them as WKB, and CSV as WKT."""
    geopandas = import_geopandas()
    stored = patches["geometry"].astype(object)
    is_text = len(stored) > 0 and isinstance(stored.iloc[0], str)
    parse = geopandas.GeoSeries.from_wkt if is_text else geopandas.GeoSeries.from_wkb
    return geopandas.GeoDataFrame(patches, geometry=parse(stored), crs=run["map"]["crs"] or None)


def with_lines(links: pd.DataFrame, run: dict[str, Any]) -> Any:
    """Between the patches' nearest cells, the short way round the Earth."""
    geopandas = import_geopandas()
    from shapely.geometry import LineString

    facts = run["map"]
    cols = np.asarray(links["to_col"], float)
    if turn := 360 / facts["cell_size"][0] if facts["unit"] == "degree" else facts.get("turn_cols"):
        cols = cols - turn * np.round((cols - np.asarray(links["from_col"], float)) / turn)
    starts = np.column_stack(_centres(links, run, "from_"))
    ends = np.column_stack(_place(run, cols + 0.5, np.asarray(links["to_row"]) + 0.5))
    lines = [LineString(pair) for pair in np.stack([starts, ends], axis=1)]
    return geopandas.GeoDataFrame(links, geometry=lines, crs=run["map"]["crs"] or None)


def _centres(table: pd.DataFrame, run: dict[str, Any], prefix: str = "") -> tuple[Any, Any]:
    return _place(run, *(np.asarray(table[prefix + name]) + 0.5 for name in ("col", "row")))


def _place(run: dict[str, Any], col: Any, row: Any) -> tuple[Any, Any]:
    x, x_by_col, x_by_row, y, y_by_col, y_by_row = run["map"]["transform"]
    return x + col * x_by_col + row * x_by_row, y + col * y_by_col + row * y_by_row
