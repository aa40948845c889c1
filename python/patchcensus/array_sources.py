"""What the file behind an xarray DataArray says about it.

An array names its file even after `copy(data=...)` or an assignment to its cells, so only the cells
can tell whether it still is what was read.
"""

import contextlib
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


def was_read_by_rioxarray(array: Any) -> bool:
    return {"source", "rasterio_dtype"} <= {*array.encoding}


def declared_nodata(array: Any) -> list[float]:
    """The values that xarray has not already replaced by NaN."""
    if array.dtype.kind == "b":  # No-data cannot be True or False, whatever it has inherited.
        return []
    keys = "_FillValue", "missing_value", "fill_value", "nodata", "nodatavals"
    declared = [array.attrs.get(key) for key in keys]
    if hasattr(array, "rio") and array.encoding.get("_FillValue") is None:
        declared.insert(0, array.rio.nodata)
    values = [value for each in declared for value in np.ravel(each) if value is not None]
    return list(dict.fromkeys(float(value) for value in values if not np.isnan(float(value))))


def gaps_in(cells: Any, nodata: list[float]) -> Any:
    gaps = np.isnan(np.ma.getdata(cells)) | np.ma.getmask(cells)
    for value in nodata:
        gaps |= np.ma.getdata(cells) == value
    return gaps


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
    cells = layer.transpose("y", "x").values
    for own, strip in _strips_of(file, band, *places):
        yield cells[own], strip


def _strips_of(file: Any, band: int, rows: Any, cols: Any) -> Iterator[tuple[Any, Any]]:
    """Each with its places among `rows`."""
    for strip in np.unique(rows // ROWS_AT_ONCE):
        own = np.flatnonzero(rows // ROWS_AT_ONCE == strip)
        top, left = rows[own].min(), cols.min()
        stored = file.read(band, window=((top, rows[own].max() + 1), (left, cols.max() + 1)), masked=True)
        yield own, stored.take(rows[own] - top, 0).take(cols - left, 1)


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


def band_beneath(layer: Any, file: Any, band: int) -> Any:
    """The file's cells at the places of the layer's, as a masked array. None if those places are unknown."""
    if (places := places_in_file(layer, file)) is None:
        stored = _warped_beneath(layer, file, band)
    else:
        stored = np.ma.masked_all([len(each) for each in places], file.dtypes[band - 1])
        for own, strip in _strips_of(file, band, *places):
            stored[own] = strip
    return stored.T if stored is not None and layer.dims[0] == "x" else stored


def _warped_beneath(layer: Any, file: Any, band: int) -> Any:
    """For a layer that rioxarray has put on another grid. The way of resampling is unknown, so the layer's
    own cell stands wherever it lies between the least and the greatest of the file's cells round it."""
    from rasterio import band as band_of
    from rasterio.warp import Resampling, reproject, transform_bounds

    if not ({*layer.dims} == {"x", "y"} <= {*layer.indexes} and min(layer.shape) > 1 and hasattr(layer, "rio")):
        return None
    cells, crs = layer.transpose("y", "x").values, layer.rio.crs
    if not all(each and (each.is_projected or each.is_geographic) for each in (crs, file.crs)):
        return None
    width, height = (float(axis[-1] - axis[0]) / (axis.size - 1) for axis in (layer.x.values, layer.y.values))
    is_part = _has_files_geotransform(layer, file) and np.all(np.less_equal(cells.shape, file.shape))
    if crs == file.crs and (cells.shape == file.shape or (is_part and np.allclose(np.abs([width, height]), file.res, atol=0))):
        return None  # It was moved, and not warped.
    west, south, east, north = transform_bounds(file.crs, crs, *file.bounds)
    if min(south, north) > layer.y.max() or max(south, north) < layer.y.min() or west > layer.x.max() or east < layer.x.min():
        return None
    # With a rim of one cell.
    grid = type(file.transform)(width, 0, float(layer.x[0]) - 1.5 * width, 0, height, float(layer.y[0]) - 1.5 * height)
    ends = []
    for resampling, pick in (Resampling.min, np.fmin), (Resampling.max, np.fmax):
        end = np.full(np.add(cells.shape, 2), np.nan, np.result_type(np.float32, file.dtypes[band - 1]))
        reproject(band_of(file, band), end, dst_transform=grid, dst_crs=crs, dst_nodata=np.nan, resampling=resampling)
        end = pick(pick(end[:-2], end[1:-1]), end[2:])
        ends.append(pick(pick(end[:, :-2], end[:, 1:-1]), end[:, 2:]))
    gaps = np.isnan(ends[0])
    return None if gaps.all() else np.ma.masked_array(np.fmin(np.fmax(cells, ends[0]), ends[1]), gaps)


def _has_files_geotransform(layer: Any, file: Any) -> bool:
    text = layer.coords["spatial_ref"].attrs.get("GeoTransform", "") if "spatial_ref" in layer.coords else ""
    return tuple(map(float, text.split())) in ((), file.transform.to_gdal())


def _only_renumbers(layer: Any, file: Any, band: int) -> bool:
    """Whether the file has no gap beneath the layer, and each of its classes has a value of its own there."""
    values: dict[float, float] = {}
    for cells, stored in _beside_the_files(layer, file, band):
        codes, firsts, places = np.unique(stored.data.ravel(), return_index=True, return_inverse=True)
        own = np.array([values.setdefault(*pair) for pair in zip(codes, cells.ravel()[firsts], strict=True)])
        if np.ma.is_masked(stored) or np.any(own[places] != cells.ravel()):
            return False
    return 0 < len(values) == len({*values.values()})


def had_no_gaps(layer: Any, origin: Any) -> bool:
    """Whether a computed layer's file shows that no gap became a class, be it a gap of a clip or of a second map."""
    if origin is None:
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
