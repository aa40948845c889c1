"""What the file behind an xarray DataArray says about it.

An array names its file even after `copy(data=...)` or an assignment to its cells, so only the cells
can tell whether it still is what was read.
"""

import contextlib
import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd

ROWS_AT_ONCE = 512


def open_source(source: str) -> Any:
    import rasterio

    with warnings.catch_warnings():
        warnings.simplefilter("ignore", rasterio.errors.NotGeoreferencedWarning)
        return rasterio.open(source)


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
    rows, cols = places
    for strip in np.unique(rows // ROWS_AT_ONCE):
        own = np.flatnonzero(rows // ROWS_AT_ONCE == strip)
        top, left = rows[own].min(), cols.min()
        stored = file.read(band, window=((top, rows[own].max() + 1), (left, cols.max() + 1)), masked=True)
        yield cells[own], stored.take(rows[own] - top, 0).take(cols - left, 1)


def has_files_classes(layer: Any, file: Any, band: int, nodata: list[float], may_fill_gaps: bool = False) -> bool:
    """Whether each cell with data is as in the file. A layer that has left the file's grid is believed."""
    return all(
        np.all((cells == stored.data) | gaps_in(cells, nodata) | (may_fill_gaps and gaps_in(stored, [])))
        for cells, stored in _beside_the_files(layer, file, band)
    )


def overlap_with_gaps(layer: Any, file: Any, band: int, nodata: list[float]) -> bool:
    """Whether the layer has data where the file has none."""
    return any(np.any(gaps_in(stored, []) & ~gaps_in(cells, nodata)) for cells, stored in _beside_the_files(layer, file, band))


def follows_from_band(layer: Any, file: Any, band: int, nodata: list[float], keeps_gaps: bool = False) -> bool:
    """Whether each class of the file has become one value, and so have its gaps. The layer's own gaps are passed over,
    except for those that it must keep."""
    values: dict[float, float] = {}
    for cells, stored in _beside_the_files(layer, file, band):
        gaps, own_gaps = gaps_in(stored, []), gaps_in(cells, nodata)
        compared = ~own_gaps | (keeps_gaps and gaps)
        own = np.where(own_gaps, np.inf, cells)[compared]
        places, codes = pd.factorize(np.where(gaps, np.inf, stored.data)[compared])
        became = np.empty(len(codes))
        became[places] = own
        if np.any(became[places] != own) or any(values.setdefault(*pair) != pair[1] for pair in zip(codes, became, strict=True)):
            return False
    return True


def has_values_of_its_own(values: Any, file: Any) -> bool:
    """Whether no band of the file has one of them."""
    for top in range(0, file.height, ROWS_AT_ONCE):
        strip = file.read(window=((top, min(top + ROWS_AT_ONCE, file.height)), (0, file.width)))
        if (values := np.setdiff1d(values, strip)).size == 0:
            return False
    return True


def grid_mapping_in_file(array: Any) -> dict[str, Any]:
    """Unless it is told to decode all coordinates, xarray leaves the CRS behind in the Dataset."""
    import xarray

    with contextlib.suppress(OSError, KeyError, ValueError):
        name = array.attrs["grid_mapping"]
        with xarray.open_dataset(array.encoding["source"], decode_times=False) as file:
            return dict(file[name].attrs)
    return {}


def shape_in_file(array: Any) -> dict[Any, int]:
    """For an array that xarray itself has read: the sizes of the whole variable."""
    import xarray

    with contextlib.suppress(OSError, KeyError, ValueError), xarray.open_dataset(array.encoding["source"], decode_times=False) as file:
        return dict(file[array.name].sizes)
    return {}


def recodes_gaps_of_variable(layer: Any, source: str) -> bool:
    """For a layer without gaps that xarray itself has read: whether its file has gaps beneath it, and other classes."""
    import xarray

    # The file may be gone, or the layer may have another name or place by now.
    with contextlib.suppress(OSError, KeyError, ValueError), xarray.open_dataset(source) as file:
        stored = file[layer.name]
        stored = stored.sel({dim: layer[dim].values for dim in stored.dims}).variable
        return bool(stored.isnull().any() and ((stored != layer.variable) & stored.notnull()).any())
    return False
