"""Polygons, on their way to the program or to a cluster, and back onto a result."""

import functools
import json
import os
from collections.abc import Callable
from typing import Any

import pandas as pd

from .edits import is_table_of_shapes
from .errors import BadInput
from .geojson import POLYGONS, Encoded, collection_of, crs_member
from .options import JobOptions, regions_in
from .program import find_program
from .region_file import RegionFile
from .shapes import import_geopandas, one_row_each
from .without_the_program import read_with_geopandas


class Regions:
    """A GeoDataFrame, a GeoSeries, a shapely geometry or a file; or else a function that fetches a GeoDataFrame."""

    def __init__(
        self, given: Any, field: str | None = None, layer: str | None = None, are_points: bool = False
    ) -> None:
        self._field = field or "name"
        self._given = given.copy() if is_table_of_shapes(given) else given
        self._is_shape = hasattr(type(given), "wkb")
        self._name_type: type | None = int if self._is_shape else None
        self.path = os.fspath(given) if isinstance(given, (str, os.PathLike)) else None
        self.warnings: list[str] = []
        self._file: RegionFile | None = None
        if self.path is not None and find_program():
            self._file = file = RegionFile(self.path, self._field, layer, are_points)
            self._given, self._name_type, self.warnings = file.features, file.name_type, file.warnings
        elif self.path is not None:
            self._given = read_with_geopandas(self.path, self._field, layer)

    @staticmethod
    def of_job(options: JobOptions) -> "Regions | None":
        if (given := regions_in(options)) is None:
            return None
        are_points = options.get("radii") is not None
        return Regions(given, options.get("region_field"), options.get("region_layer"), are_points)

    @staticmethod
    def fetched_by(fetch_geojson: Callable[[], dict[str, Any]], crs: str | None = None) -> "Regions":
        return Regions(functools.partial(_fetch, fetch_geojson, crs))  # A lambda cannot be pickled.

    def named_polygons(self) -> Any:
        """Just the shapes and the names, which GDAL and JSON then have no cause to rewrite."""
        table = self._features()
        table = table[[self._field, table.geometry.name]].reset_index(drop=True)
        return table.assign(**{self._field: _as_sent(table[self._field])})

    def geojson(self) -> Encoded:
        """As a job takes them."""
        if self._file:
            return self._file.geojson
        if self._is_shape:  # By way of geopandas, it would take as long as a small query.
            return collection_of([self._given], {self._field: ["1"]}, None, POLYGONS)
        if (table := self._features()).empty:
            raise BadInput("The regions have no rows; give at least one polygon.")
        names = _as_sent(table[self._field])
        columns = {self._field: names.astype(object).where(names.notna(), None).tolist()}
        return collection_of(table.geometry.to_numpy(), columns, table.crs, POLYGONS)

    def name_type(self) -> type:
        """int, float or str. The program makes names text, and pandas joins only like types."""
        if callable(self._given) and not self._file:
            return str
        if self._name_type is None:  # Every layer of a result asks.
            self._name_type = {"i": int, "u": int, "f": float}.get(self._names().dtype.kind, str)
        return self._name_type

    def table(self, crs_of_map: str, names: "pd.Index[Any]") -> Any:
        """A row for each of a result's regions, with its shape and the user's own columns."""
        features = self._features()
        own_names = _as_sent(features[self._field]).map(self.name_type())
        table = one_row_each(features, own_names)
        if len(unknown := names.difference(table.index)) > 0:
            raise BadInput(f"The result's region {unknown[0]!r} is none of yours; name the regions by plain text.")
        table = table.set_crs(crs_of_map) if table.crs is None and crs_of_map else table
        return table.reindex(names)

    def _names(self) -> Any:
        return _without_categories(self._features()[self._field])

    def _features(self) -> Any:
        table, field = self._given() if callable(self._given) else self._given, self._field
        if self._is_shape:
            table = import_geopandas().GeoSeries([table], index=[1])
        if not is_table_of_shapes(table):
            raise BadInput(
                "regions must be a GeoDataFrame, a GeoSeries, a shapely geometry or a path, "
                f"not a {type(table).__name__}."
            )
        if not hasattr(table, "columns"):  # The polygons of a GeoSeries are named by its index.
            table = table.reset_index(drop=True).to_frame("geometry").assign(**{field: table.index})
        if field not in table.columns and field in table.index.names:
            table = table.reset_index(field)
        if field not in table.columns and (alike := [each for each in table if str(each).lower() == field.lower()]):
            table = table.assign(**{field: table[alike[0]]})  # As in a file.
        if field == "name" and not (field in table.columns and _has_text(table[field]).any()):
            # The program numbers a file's features from 1. A caller will join a table by its index.
            table = table.assign(name=range(1, len(table) + 1) if self.path else table.index)
        if field not in table.columns:
            columns = ", ".join(str(name) for name in table.columns if name != table.geometry.name)
            raise BadInput(
                f"The regions have no column {field}; set region_field to one of: {columns}."
            )
        return table


def _has_text(cells: Any) -> Any:
    return cells.notna() & (cells.astype(object) != "")


def _fetch(fetch_geojson: Callable[[], dict[str, Any]], crs: str | None) -> Any:
    return import_geopandas().GeoDataFrame.from_features(fetch_geojson(), crs=crs)


def _without_categories(names: Any) -> Any:
    is_categorical = isinstance(names.dtype, pd.CategoricalDtype)
    return names.astype(object).infer_objects() if is_categorical else names


def _as_sent(names: Any) -> Any:
    """Fractions travel as doubles, and all else as text. A missing name stays missing."""
    names = _without_categories(names)
    if names.dtype.kind == "f":
        return names.astype(float)
    return names.astype(str).astype(object).where(names.notna(), None)


def geojson_to_keep(regions: Regions) -> dict[str, Any]:
    """Without WKB, and with the code of its CRS if that has one, since the page draws a stored set."""
    table = regions.named_polygons()
    code = table.crs and table.crs.to_epsg(min_confidence=100)
    crs = f"EPSG:{code}" if code else table.crs.to_wkt() if table.crs else "map"
    return dict(json.loads(table.to_json())) | {"crs": crs_member(crs)}
