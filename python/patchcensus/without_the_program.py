"""A file of regions or other shapes, on a machine that only talks to a cluster.

geopandas passes over what GDAL cannot read, or leaves it without a shape. So the table must have a shape
for each feature that the file states or, in JSON, that Python finds there.
"""

import ctypes
import json
import os
import re
from pathlib import Path
from typing import Any

from .errors import BadInput
from .shapes import import_geopandas

_BETWEEN_RECORDS = re.compile(r"\s*")  # That includes the record separator.


def read_with_geopandas(path: str, field: str, layer: str | None, what: str = "polygons") -> Any:
    geopandas = import_geopandas()
    try:
        table = _whole_layer(geopandas, os.path.expanduser(path), layer)
    except Exception as error:  # Each of geopandas's engines has exceptions of its own.
        reason = str(error) if what == "polygons" else str(error).replace("region_layer", "|layername= after its name")
        raise BadInput(f"{path} cannot be read as {what} ({reason}); mend that, or pass a GeoDataFrame.") from error
    alike = [name for name in table.columns if name.lower() == field.lower()]
    return table.rename(columns={alike[0]: field}) if alike and field not in alike else table


def _whole_layer(geopandas: Any, path: str, layer: str | None) -> Any:
    driver, stated, layer = _about_layer(geopandas, path, layer)
    options = {"layer": layer, "where": "1=1"}  # With a filter, the engines read past a count that is too low.
    if driver == "TopoJSON":
        raise ValueError("GDAL would rewrite any names in TopoJSON that look like dates")
    if "JSON" in driver:
        document = _json_in(path)
        options["DATE_AS_STRING"] = "YES"  # Or GDAL would take a name such as 12-03-01 for a date.
        stated = len(document["features"]) if "features" in document else stated
        if driver.startswith("GeoJSON"):
            path, options["layer"] = json.dumps(document), 0
    table = geopandas.read_file(path, **options)
    if (shapes := table.geometry.count()) < (features := max(stated, len(table))):
        raise ValueError(f"only {shapes} of its {features} features have a shape")
    if table.crs is None:
        raise ValueError("it has no CRS")
    # If a CRS has no code, pyogrio guesses one for a UTM zone or a polar projection, whatever its unit.
    # Any other comes in old WKT, which has only the Krovak that runs south and west.
    if hasattr(geopandas, "list_layers") and table.crs.is_projected and re.search("^EPSG:|Krovak", table.crs.srs):
        own = _crs_by_pyogrios_gdal(path, options["layer"])
        return table if table.crs.equals(own, ignore_axis_order=True) else table.set_crs(own, allow_override=True)
    return table


def _crs_by_pyogrios_gdal(path: str, layer: Any) -> str:
    import pyogrio.util

    gdal, wkt, pointer, as_vector = ctypes.CDLL(pyogrio._io.__file__), ctypes.c_char_p(), ctypes.c_void_p, 4
    for function in gdal.GDALOpenEx, gdal.GDALDatasetGetLayer, gdal.GDALDatasetGetLayerByName, gdal.OGR_L_GetSpatialRef:
        function.restype = pointer
    file = pointer(gdal.GDALOpenEx(os.fsencode(pyogrio.util.vsi_path(path)), as_vector, None, None, None))
    rows = gdal.GDALDatasetGetLayerByName(file, layer.encode()) if layer else gdal.GDALDatasetGetLayer(file, 0)
    crs = pointer(gdal.OGR_L_GetSpatialRef(pointer(rows)))
    gdal.OSRExportToWktEx(crs, ctypes.byref(wkt), (ctypes.c_char_p * 2)(b"FORMAT=WKT2_2019", None))
    text = (wkt.value or b"").decode(errors="replace")
    gdal.VSIFree(wkt)
    gdal.GDALClose(file)
    return text


def _about_layer(geopandas: Any, path: str, layer: str | None) -> tuple[str, int, Any]:
    """Its driver, the number of features that it states, and its name."""
    if hasattr(geopandas, "list_layers"):
        import pyogrio

        layers = list(geopandas.list_layers(path).dropna()["name"])
        about = pyogrio.read_info(path, layer or layers[0])
    else:
        import fiona

        path = f"zip://{path}" if path.lower().endswith(".zip") and os.path.exists(path) else path
        layers = fiona.listlayers(path)
        with fiona.open(path, layer=layer or layers[0]) as file:
            about = {"driver": file.driver, "features": file.session.get_length()}
    if not layer and len(layers) > 1:
        raise ValueError(f"region_layer must choose among its layers: {', '.join(layers)}")
    return about["driver"], about["features"], layer or layers[0]


def _json_in(path: str) -> Any:
    """A sequence of features becomes a collection, since GDAL may stop after its first."""
    if not os.path.isfile(path) or path.lower().endswith((".zip", ".gz")):
        raise ValueError("JSON must be a plain file on a disk")
    text = Path(path).read_text("utf-8-sig")
    decoder, records, end = json.JSONDecoder(object_pairs_hook=_without_repeats, strict=False), [], 0
    while (gap := _BETWEEN_RECORDS.match(text, end)) and gap.end() < len(text):
        record, end = decoder.raw_decode(text, gap.end())
        records.append(record)
    is_sequence = len(records) > 1 or (records[0].get("type") == "Feature" and "crs" not in records[0])
    return {"type": "FeatureCollection", "features": records} if is_sequence else records[0]


def _without_repeats(members: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(found := dict(members)) < len(members):
        raise ValueError("it has a key twice in one object")
    return found
