"""Polygons, on their way to the program or to a cluster, and back onto a result."""

import base64
import contextlib
import functools
import json
import os
from collections.abc import Callable, Iterator
from typing import Any

import pandas as pd

from .engines import gdal_name, read_every_feature
from .errors import BadInput
from .json_files import may_be_rewritten, safe_to_read
from .options import JobOptions, flags_of, regions_in
from .program import call_program
from .shapes import import_geopandas, one_row_each

# Tables of sites, archives and KML, in which the program finds more than geopandas does.
_READ_BY_THE_PROGRAM = (".csv", ".tsv", ".txt", ".xlsx", ".ods", ".dbf", ".zip", ".kml", ".kmz")


class Regions:
    """A GeoDataFrame, a GeoSeries, a shapely geometry or a file; or else a function that fetches a GeoDataFrame."""

    def __init__(
        self, given: Any, field: str | None = None, layer: str | None = None, are_points: bool = False
    ) -> None:
        self._field = field or "name"
        self._layer = layer
        self._are_points = are_points
        self._given = given.copy() if hasattr(given, "geometry") else given
        self._is_shape = hasattr(given, "wkb") and not hasattr(given, "geometry")
        self._name_type: type | None = int if self._is_shape else None
        self._is_file = isinstance(given, (str, os.PathLike))
        self._unreadable = ""
        self.path: str | None = None
        """Of a file in which the program finds the same names as this does."""
        if isinstance(given, (str, os.PathLike)):
            self.path = os.path.abspath(given) if os.path.exists(given) else os.fspath(given)
            try:
                # Now, because the file may be replaced before the result is joined to it.
                self._given = _read(self.path, layer)
                own = _own_spelling(self._field, self._given)
                self._given = self._given.rename(columns={own: self._field})
                if may_be_rewritten(self.path, self._names()):
                    self._given = _read(self.path, layer, text_field=own).rename(columns={own: self._field})
                    if not self._names().dropna().map(type).eq(str).all():
                        raise BadInput(
                            f"GDAL takes the regions' names in {self._field!r} for dates, and would rewrite "
                            "them; give the regions as a file of GeoJSON, or name them by another field."
                        )
                if not _is_plain(self._names()):
                    self.path = None
            except BadInput as error:  # The program reads some files without geopandas's help.
                self._unreadable = str(error)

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

    def of_one_shape(self) -> dict[str, Any] | None:
        """A lone geometry as GeoJSON. By way of geopandas, that would take as long as a small query."""
        if not self._is_shape:
            return None
        feature = {"type": "Feature", "properties": {self._field: "1"}, "geometry": self._given.__geo_interface__}
        return {"type": "FeatureCollection", "features": [feature], "crs": _crs_member("map")}

    def read_by_the_program(self) -> dict[str, Any] | None:
        """The file as GeoJSON, if geopandas may have missed its shapes, their CRS or some subfolders."""
        name = (self.path or "").lower()
        if self._unreadable:
            is_doubtful = name.endswith(_READ_BY_THE_PROGRAM)
        elif name.endswith((".kml", ".kmz")):
            is_doubtful = bool(self._layer)
        else:
            is_doubtful = name.endswith(".zip") and self._features().crs is None
        if not is_doubtful:
            return None
        flags = {"region_field": self._field, "region_layer": self._layer, "points": self._are_points or None}
        return dict(json.loads(call_program(["shapes", *flags_of(flags), "--", str(self.path)], False)))

    def name_type(self) -> type:
        """int, float or str. The program makes names text, and pandas joins only like types."""
        if callable(self._given) or self._unreadable:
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
            raise BadInput(
                f"geopandas finds no region named {unknown[0]!r}; pass the regions as a GeoDataFrame."
            )
        table = table.set_crs(crs_of_map) if table.crs is None and crs_of_map else table
        return table.reindex(names)

    def _names(self) -> Any:
        return _without_categories(self._features()[self._field])

    def _features(self) -> Any:
        if self._unreadable:
            raise BadInput(self._unreadable)
        table, field = self._given() if callable(self._given) else self._given, self._field
        if self._is_shape:
            table = import_geopandas().GeoSeries([table], index=[1])
        if not hasattr(table, "geometry"):
            raise BadInput(
                "regions must be a GeoDataFrame, a GeoSeries, a shapely geometry or a path, "
                f"not a {type(table).__name__}."
            )
        if not hasattr(table, "columns"):  # The polygons of a GeoSeries are named by its index.
            table = table.reset_index(drop=True).to_frame("geometry").assign(**{field: table.index})
        if field not in table.columns and field == table.index.name:
            table = table.reset_index()
        if field == "name" and not (field in table.columns and _has_text(table[field]).any()):
            # The program numbers a file's features from 1. A caller will join a table by its index.
            table = table.assign(name=range(1, len(table) + 1) if self._is_file else table.index)
        if field not in table.columns:
            columns = ", ".join(str(name) for name in table.columns if name != table.geometry.name)
            raise BadInput(
                f"The regions have no column {field}; set region_field to one of: {columns}."
            )
        return table


def _own_spelling(field: str, table: Any) -> str:
    """The program ignores the case of a file's field, such as KML's Name, unless one matches exactly."""
    alike = [name for name in table.columns if name.lower() == field.lower()]
    return str(alike[0]) if alike and field not in alike else field


def _has_text(cells: Any) -> Any:
    return cells.notna() & (cells.astype(object) != "")


def _fetch(fetch_geojson: Callable[[], dict[str, Any]], crs: str | None) -> Any:
    return import_geopandas().GeoDataFrame.from_features(fetch_geojson(), crs=crs)


def _crs_member(name: str) -> dict[str, Any]:
    return {"type": "name", "properties": {"name": name}}


def _without_categories(names: Any) -> Any:
    is_categorical = isinstance(names.dtype, pd.CategoricalDtype)
    return names.astype(object).infer_objects() if is_categorical else names


def _is_plain(names: Any) -> bool:
    """GDAL and pandas spell dates and booleans differently."""
    return names.dtype.kind in "iuf" or all(isinstance(each, str) for each in names.dropna())


def _as_sent(names: Any) -> Any:
    """Fractions travel as doubles, and all else as text. A missing name stays missing."""
    names = _without_categories(names)
    if names.dtype.kind == "f":
        return names.astype(float)
    return names.astype(str).astype(object).where(names.notna(), None)


def geojson_of(regions: Any, field: str | None = None, layer: str | None = None) -> dict[str, Any]:
    given = regions if isinstance(regions, Regions) else Regions(regions, field, layer)
    if read := given.of_one_shape() or given.read_by_the_program():
        return read
    table = given.named_polygons()
    crs = "map" if table.crs is None else table.crs.to_wkt()
    # Polygons travel as WKB, since writing their coordinates as text takes seconds.
    shapes = table.geometry
    is_wkb = shapes.geom_type.isin(["Polygon", "MultiPolygon"]) & ~shapes.has_z & ~shapes.is_empty
    others = table.set_geometry(shapes.where(~is_wkb, None))
    collection: dict[str, Any] = json.loads(others.to_json())
    for row, wkb in shapes[is_wkb].to_wkb().items():
        text = base64.b64encode(wkb).decode()
        collection["features"][row]["geometry"] = {"type": "WKB", "base64": text}
    return collection | {"crs": _crs_member(crs)}


def geojson_to_keep(regions: Regions) -> dict[str, Any]:
    """Without WKB, and with the code of its CRS if that has one, since the page draws a stored set."""
    table = regions.named_polygons()
    code = table.crs and table.crs.to_epsg(min_confidence=100)
    crs = f"EPSG:{code}" if code else table.crs.to_wkt() if table.crs else "map"
    return dict(json.loads(table.to_json())) | {"crs": _crs_member(crs)}


@contextlib.contextmanager
def _as_the_program_reads() -> Iterator[None]:
    """Each of geopandas's engines has its own GDAL, but all read the environment."""
    # The step in which arcs are followed, and that a name such as 12-03-01 is no date.
    settings = {"OGR_ARC_STEPSIZE": "0.1", "OGR_GEOJSON_DATE_AS_STRING": "YES"}
    before = {name: os.environ[name] for name in settings if name in os.environ}
    os.environ.update(settings)
    try:
        yield
    finally:
        for name in settings:
            os.environ.pop(name, None)
        os.environ.update(before)


def _read(path: str, layer: str | None, text_field: str | None = None) -> Any:
    geopandas = import_geopandas()
    try:
        with safe_to_read(path, text_field) as file, _as_the_program_reads():
            layers = [layer] if layer else _layers_with_shapes(geopandas, file)
            if layers[:1] == ["regions"]:  # What --regions-out writes repeats them for each class.
                layers = [name for name in layers if not name.startswith("class_")]
            if len(layers) == 1:
                return _checked(read_every_feature(file, layer=layers[0], **_open_options(file)), path)
    except BadInput:
        raise
    except Exception as error:  # Each of geopandas's engines has exceptions of its own.
        raise BadInput(f"{path} cannot be read as polygons ({error}).") from error
    raise BadInput(f"Choose a layer of {path} with region_layer, among: {', '.join(layers)}.")


def _checked(table: Any, path: str) -> Any:
    """Refuses a .prj file that gave no CRS, and drops a spreadsheet's blank rows."""
    stem, ending = os.path.splitext(path)
    if hasattr(table, "geometry") and table.crs is None and ending.lower() in (".shp", ".dbf", ".csv"):
        for prj in filter(os.path.exists, (stem + ".prj", stem + ".PRJ")):
            raise BadInput(
                f"{prj} is empty, or does not begin with a CRS in WKT; write it again, "
                "or remove it if the regions are in the map's CRS."
            )
    return table[_has_text(pd.DataFrame(table)).any(axis="columns")] if ending.lower() == ".csv" else table


def _open_options(path: str) -> dict[str, str]:
    """Another thread that reads regions may undo the setting in the environment."""
    return {"DATE_AS_STRING": "YES"} if path.lower().endswith("json") else {}


def _layers_with_shapes(geopandas: Any, path: Any) -> list[str]:
    if hasattr(geopandas, "list_layers"):
        return list(geopandas.list_layers(path).dropna()["name"])
    import fiona  # The engine of geopandas before version 1.

    path = gdal_name(path) if path.lower().endswith(".zip") else path

    def has_shapes(name: str) -> bool:
        with fiona.open(path, layer=name) as layer:
            return str(layer.schema["geometry"]) != "None"

    return list(filter(has_shapes, fiona.listlayers(path)))
