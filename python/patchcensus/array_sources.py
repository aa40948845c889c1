"""What the file behind an xarray DataArray says about it.

An array names its file even after `copy(data=...)` or an assignment to its cells, so only the cells
can tell whether it still is what was read.
"""

import contextlib
import gc
import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np

ROWS_AT_ONCE = 512


def open_source(source: str) -> Any:
    import rasterio

    with warnings.catch_warnings():
        warnings.simplefilter("ignore", rasterio.errors.NotGeoreferencedWarning)
        return rasterio.open(source)


def places_in_file(layer: Any, file: Any) -> tuple[Any, Any] | None:
    """The file's row for each of the layer's, and its column for each. None if the layer has left that grid."""
    if {*layer.dims} != {"x", "y"}:
        return None
    if not {"x", "y"} <= {*layer.coords} or not file.transform.is_rectilinear:
        is_whole = (layer.sizes["y"], layer.sizes["x"]) == file.shape
        return (np.arange(file.height), np.arange(file.width)) if is_whole else None
    cols = (layer.x.values - file.transform.c) / file.transform.a - 0.5
    rows = (layer.y.values - file.transform.f) / file.transform.e - 0.5
    for places, size in (cols, file.width), (rows, file.height):
        if not (places.size and np.all((abs(places - places.round()) < 0.01) & (places > -0.5) & (places < size - 0.5))):
            return None
    return rows.round().astype(int), cols.round().astype(int)


def _beside_the_files(layer: Any, file: Any, band: int) -> Iterator[tuple[Any, Any]]:
    """Strips of the layer's cells, each with the file's as a masked array."""
    if (places := places_in_file(layer, file)) is None:
        return
    (rows, cols), cells = places, layer.transpose("y", "x").values
    for strip in np.unique(rows // ROWS_AT_ONCE):
        own = np.flatnonzero(rows // ROWS_AT_ONCE == strip)
        top, left = rows[own].min(), cols.min()
        stored = file.read(band, window=((top, rows[own].max() + 1), (left, cols.max() + 1)), masked=True)
        yield cells[own], stored.take(rows[own] - top, 0).take(cols - left, 1)


def has_files_classes(layer: Any, file: Any, band: int, nodata: list[float]) -> bool:
    """Whether each cell with data is as in the file. A layer that has left the file's grid is believed."""
    return all(
        np.isin(cells[(cells != stored.data) & ~np.isnan(cells)], nodata).all()
        for cells, stored in _beside_the_files(layer, file, band)
    )


def fills_files_gaps(layer: Any, file: Any, band: int) -> bool:
    return any(np.any((cells != stored.data) & stored.mask) for cells, stored in _beside_the_files(layer, file, band))


def has_values_of_its_own(cells: Any, file: Any) -> bool:
    """Whether it has one that no band of the file has. That shows new cells even on another grid."""
    unseen = np.unique(cells)
    for top in range(0, file.height, ROWS_AT_ONCE):
        strip = file.read(window=((top, min(top + ROWS_AT_ONCE, file.height)), (0, file.width)))
        if (unseen := np.setdiff1d(unseen, strip)).size == 0:
            return False
    return True


def origin_of(layer: Any) -> Any:
    """The array that rioxarray read: the layer, or the one that it was computed from. None if that has left the memory.

    Computing drops the name of the file. But it hands on the very string that holds the geotransform, which
    rioxarray makes anew for each file that it opens.
    """

    def mark_of(array: Any) -> Any:
        return array.coords["spatial_ref"].attrs.get("GeoTransform") if "spatial_ref" in array.coords else None

    def was_read(array: Any) -> bool:
        return {"source", "rasterio_dtype"} <= {*array.encoding}

    if was_read(layer):
        return layer
    for each in gc.get_objects() if isinstance(mark := mark_of(layer), str) else []:
        if type(each) is type(layer):
            with contextlib.suppress(AttributeError):  # Another thread may be building it.
                if was_read(each) and mark_of(each) is mark:
                    return each
    return None


def _only_renumbers(layer: Any, file: Any, band: int) -> bool:
    """Whether the file has no gap beneath the layer, and each of its classes has a value of its own there."""
    values: dict[float, float] = {}
    for cells, stored in _beside_the_files(layer, file, band):
        codes, firsts, places = np.unique(stored.data.ravel(), return_index=True, return_inverse=True)
        own = np.array([values.setdefault(*pair) for pair in zip(codes, cells.ravel()[firsts], strict=True)])
        if np.ma.is_masked(stored) or np.any(own[places] != cells.ravel()):
            return False
    return 0 < len(values) == len({*values.values()})


def had_no_gaps(layer: Any) -> bool:
    """Whether a computed layer's file shows that no gap became a class, be it a gap of a clip or of a second map."""
    if (origin := origin_of(layer)) is None:
        return False
    # In arithmetic, only NaN carries a second map's gaps over. Those may well be just one class of this map.
    carries_gaps = layer.dtype.kind == "f" and layer.dtype == origin.dtype and "dtype" in origin.encoding
    with contextlib.suppress(OSError), open_source(origin.encoding["source"]) as file:
        bands = (band for band in file.indexes if carries_gaps or has_files_classes(layer, file, band, []))
        return any(_only_renumbers(layer, file, band) for band in bands)
    return False


def grid_mapping_in_file(array: Any) -> dict[str, Any]:
    """Unless it is told to decode all coordinates, xarray leaves the CRS behind in the Dataset."""
    import xarray

    with contextlib.suppress(OSError, KeyError, ValueError):
        name = array.attrs["grid_mapping"]
        with xarray.open_dataset(array.encoding["source"], decode_times=False) as file:
            return dict(file[name].attrs)
    return {}


def covers_gaps_of_variable(layer: Any, source: str) -> bool:
    """For a layer that xarray itself has read: whether its file has no-data anywhere beneath it."""
    import xarray

    # The file may be gone, or the layer may have another name or place by now.
    with contextlib.suppress(OSError, KeyError, ValueError), xarray.open_dataset(source) as file:
        stored = file[layer.name]
        return bool(stored.sel({dim: layer[dim].values for dim in stored.dims}).isnull().any())
    return False
