"""An xarray DataArray as a map, by the CF conventions and by those of rioxarray."""

from typing import Any

import numpy as np

from .arrays import ArrayMap
from .errors import BadInput

AXIS_NAMES = {
    "x": {"x", "xc", "easting", "rlon", "projection_x_coordinate", "grid_longitude"},
    "y": {"y", "yc", "northing", "rlat", "projection_y_coordinate", "grid_latitude"},
}
GEOGRAPHIC_NAMES = {"x": {"lon", "long", "longitude"}, "y": {"lat", "latitude"}}
DEGREES = {"x": "degrees_east", "y": "degrees_north"}


def is_data_array(raster: Any) -> bool:
    if hasattr(raster, "data_vars"):
        names = ", ".join(map(str, raster.data_vars))
        raise BadInput(f"Choose the variable of this Dataset that holds the classes: {names}.")
    return hasattr(raster, "dims") and hasattr(raster, "coords")


def read_data_array(array: Any, band: int | None) -> ArrayMap:
    """The rows keep their order, so a patch's row and column are indices into the array."""
    mapping = _grid_mapping(array)
    crs = _crs_of(array, mapping)
    array = _one_layer(array, band)
    x, y = _coordinate(array, "x"), _coordinate(array, "y")
    found = ArrayMap(array.values, transform=_stored_transform(array, mapping), crs=crs)
    if x is not None and y is not None:
        found.units = _unit_of(x, "x"), _unit_of(y, "y")
        stored = found.transform or (0,) * 6
        transform = _fit(x, array, stored[1:3]) + _fit(y, array, stored[4:6])
        if transform[1] * transform[5] == transform[2] * transform[4]:
            raise BadInput("One row or column gives no cell size; pass .values and cell_size.")
        found.transform = tuple(t * _crs_units_in(found.units[0], crs) for t in transform)
    found.nodata, *others = _nodata_values(array) or [None]
    if others:
        found.cells = np.ma.masked_where(np.isin(found.cells, others), found.cells)
    found.scale = float(array.attrs.get("scale_factor", 1))
    found.offset = float(array.attrs.get("add_offset", 0))
    return found


def _words_for(array: Any, name: Any) -> set[str]:
    attrs = array.coords[name].attrs if name in array.coords else {}
    return {str(word).lower() for word in (name, attrs.get("standard_name"), attrs.get("axis"))}


def _unit_of(coordinate: Any, axis: str) -> str:
    unit = str(coordinate.attrs.get("units", ""))
    is_geographic = _words_for(coordinate, coordinate.name) & GEOGRAPHIC_NAMES[axis]
    return DEGREES[axis] if is_geographic and unit in ("", "deg", "degree", "degrees") else unit


def _is_axis(array: Any, name: Any, axis: str) -> bool:
    if name in array.coords and array.coords[name].attrs.get("units") == DEGREES[axis]:
        return True
    return bool(_words_for(array, name) & (AXIS_NAMES[axis] | GEOGRAPHIC_NAMES[axis]))


def _one_layer(array: Any, band: int | None) -> Any:
    """With the dimensions (y, x). Unless their names say otherwise, those are the last two."""
    if array.ndim < 2:
        raise BadInput(f"A map needs rows and columns, not the dimensions {array.dims}.")
    plane = [dim for axis in "yx" for dim in array.dims if _is_axis(array, dim, axis)]
    if len(set(plane)) != 2:
        plane = list(array.dims[-2:])
    others = [dim for dim in array.dims if dim not in plane]
    stacked = [dim for dim in others if array.sizes[dim] > 1]
    count = array.sizes[stacked[0]] if stacked else 1
    if len(stacked) > 1 or (band is None and stacked) or band not in (None, *range(1, count + 1)):
        raise BadInput(
            f"The array has the dimensions {dict(array.sizes)}; choose one layer with .isel()."
        )
    choice = {dim: (band or 1) - 1 if dim in stacked else 0 for dim in others}
    return array.isel(choice).transpose(*plane)


def _coordinate(array: Any, axis: str) -> Any:
    """The dimension's own coordinate if it has one, or else one of two dimensions, or None."""
    own = array.dims["yx".index(axis)]
    named = [name for name in array.coords if array[name].ndim and _is_axis(array, name, axis)]
    name = own if own in array.coords else next(iter(named), None)
    if name is None or array.coords[name].dtype.kind not in "uif":
        return None
    return array.coords[name]


def _fit(coordinate: Any, array: Any, stored_steps: tuple[float, ...]) -> tuple[float, ...]:
    """Half of a geotransform: the value at the map's corner, and the steps to the right and down.

    A stored geotransform is out of date once the array has been sliced, so the coordinates decide.
    Its steps have less rounding error, however, and are used where they agree.
    """
    shape = [array.sizes[dim] if dim in coordinate.dims else 1 for dim in array.dims]
    values = coordinate.transpose(*array.dims, missing_dims="ignore").values.reshape(shape)
    rounding = 2 * float(np.spacing(np.abs(values).max())) if values.dtype.kind == "f" else 0
    values = values.astype(np.float64)
    first = values[0, 0]
    steps = []
    for line, stored in zip((values[0], values[:, 0]), stored_steps):
        span, count = line[-1] - first, len(line) - 1
        steps.append(stored if abs(stored * count - span) <= rounding else span / count)
    right, down = steps
    regular = first + right * np.arange(shape[1]) + down * np.arange(shape[0])[:, None]
    if not np.abs(values - regular).max() <= rounding + 0.01 * max(abs(right), abs(down)):
        raise BadInput(
            f"The coordinate {coordinate.name} is not evenly spaced; resample the map to a regular "
            "grid by nearest neighbour."
        )
    return first - (right + down) / 2, right, down


def _grid_mapping(array: Any) -> dict[str, Any]:
    named = array.encoding.get("grid_mapping") or array.attrs.get("grid_mapping")
    names = [name for name in (named, "spatial_ref", "crs") if name in array.coords]
    return dict(array.coords[names[0]].attrs) if names else {}


def _stored_transform(array: Any, mapping: dict[str, Any]) -> tuple[float, ...] | None:
    if "GeoTransform" in mapping:
        return tuple(float(term) for term in str(mapping["GeoTransform"]).split())
    if "transform" in array.attrs:
        a, b, c, d, e, f = tuple(array.attrs["transform"])[:6]  # In the order of Affine.
        return c, a, b, f, d, e
    return None


def _crs_of(array: Any, mapping: dict[str, Any]) -> Any:
    if hasattr(array, "rio") and array.rio.crs:
        return array.rio.crs
    if text := mapping.get("crs_wkt") or mapping.get("spatial_ref") or array.attrs.get("crs"):
        return text
    return _pyproj().CRS.from_cf(mapping) if "grid_mapping_name" in mapping else None


def _crs_units_in(unit: str, crs: Any) -> float:
    """CF files often give their coordinates in kilometres, with a CRS that is in metres."""
    if crs is None or not (unit == "km" or unit.startswith("kilomet")):
        return 1
    return 1000 / float(_pyproj().CRS(crs).axis_info[0].unit_conversion_factor)


def _pyproj() -> Any:
    try:
        import pyproj
    except ImportError as error:
        raise BadInput("Reading this array's CRS needs pyproj; install it.") from error
    return pyproj


def _nodata_values(array: Any) -> list[Any]:
    """Those that xarray has not already replaced by NaN."""
    if array.dtype.kind == "b":  # The result of a comparison inherits attributes that no longer fit.
        return []
    keys = "_FillValue", "missing_value", "fill_value", "nodata", "nodatavals"
    declared = [array.attrs.get(key) for key in keys]
    if hasattr(array, "rio"):
        declared.insert(0, array.rio.nodata)
    values = [value for each in declared for value in np.ravel(each) if value is not None]
    return list(dict.fromkeys(float(value) for value in values if not np.isnan(float(value))))
