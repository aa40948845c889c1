"""The maps that an xarray DataArray may have been made from, and whether it has made land of their gaps.

Computing and masking drop the name of an array's file, and `(land == 41).where(park)` has just the
cells and attributes of a sound map. So it is compared with the opened arrays that are still in memory.
"""

import contextlib
import gc
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from .array_sources import (
    ROWS_AT_ONCE,
    band_beneath,
    declared_nodata,
    gaps_in,
    open_source,
    places_in_file,
    was_read_by_rioxarray,
)

MOST_LAYERS = 200  # Of one other array or file. A series has no more.
MOST_WARPED_LAYERS = 4  # Of files that may have nothing to do with the array. Each takes two warps.
LEAST_FILLED_CELLS = 20  # Fewer may well be of one class by chance.


class Beneath(NamedTuple):
    """One layer of an opened map, at the places of the cells that are to be counted."""

    cells: Any
    gaps: Any
    is_origin: bool  # Otherwise it only lies on the same ground.
    is_as_stored: bool  # Otherwise it may have been given other cells since.
    is_warped: bool = False  # Then only its gaps are certain.


def _mark_of(array: Any, key: str = "GeoTransform") -> Any:
    """Computing hands on this very string, which rioxarray makes anew for each file, clip and warp."""
    return array.coords["spatial_ref"].attrs.get(key) if "spatial_ref" in array.coords else None


def descends_from(layer: Any, array: Any, key: str = "GeoTransform") -> bool:
    return layer is array or (isinstance(mark := _mark_of(layer, key), str) and _mark_of(array, key) is mark)


def arrays_in_memory(layer: Any) -> list[Any]:
    """Those that have the layer's dimensions."""
    import xarray

    found = []
    kinds = {xarray.DataArray, xarray.Dataset}
    for each in [each for each in gc.get_objects() if type(each) in kinds]:
        with contextlib.suppress(AttributeError):  # Another thread may be building it.
            arrays = each.data_vars.values() if type(each) is xarray.Dataset else [each]
            found += [array for array in arrays if {*layer.dims} <= {*array.dims}]
    return found


def opened_arrays(layer: Any) -> list[Any]:
    """Those of them that name a file. The layer's origins come first."""
    found = (array for array in arrays_in_memory(layer) if array.encoding.get("source"))
    return sorted(found, key=lambda array: (array is not layer, not descends_from(layer, array)))


def origin_of(layer: Any) -> Any:
    """The array that rioxarray read: the layer, or the one that it was computed from. None if that has left the memory."""
    if was_read_by_rioxarray(layer):
        return layer
    return next((each for each in opened_arrays(layer) if was_read_by_rioxarray(each) and descends_from(layer, each)), None)


def likely_files(layer: Any) -> list[str]:
    """The file of the layer's origin. If that is unknown, as after a clip, those of all opened arrays."""
    opened = [each for each in opened_arrays(layer) if was_read_by_rioxarray(each)]
    origins = [each for each in opened if descends_from(layer, each)]
    return list(dict.fromkeys(each.encoding["source"] for each in origins or opened))


def made_land_of_gaps(layer: Any, has_data: Any, is_from_a_map: bool) -> bool:
    """For a layer that shows no-data, which may be only that of a later mask."""
    cells = layer.values

    def is_only_masked(other: Beneath) -> bool:
        return not np.any(((cells != other.cells) | other.gaps) & has_data)

    if was_read_by_rioxarray(layer):
        matches = map(is_only_masked, _bands_beneath(layer, layer))
        if next(matches, True) or any(matches):  # It is believed if its file is gone, or lies elsewhere.
            return False
    opened = opened_arrays(layer)
    has_origin = covers_gaps = False
    for other in _maps_beneath(layer, opened):
        if other.is_as_stored and is_only_masked(other):
            return False
        has_origin |= other.is_origin
        covers_gaps |= bool(np.any(other.gaps & has_data))
    if (has_origin and not covers_gaps) or (not has_origin and "source" in layer.encoding):
        return False
    is_lone_comparison = is_from_a_map and not has_origin and _is_a_comparison(layer, has_data)
    is_computed = has_origin or is_lone_comparison
    if not (covers_gaps or is_lone_comparison):
        return False
    is_explained = is_suspect = False
    for other in itertools.filterfalse(is_only_masked, _maps_beneath(layer, opened)):
        follows = not other.is_warped and _follows_from(cells, has_data, other)
        filled = cells[other.gaps & has_data]
        if filled.size == 0:
            is_explained |= follows
            is_lone_comparison = False
        elif other.is_warped and not other.is_origin:
            is_suspect |= filled.size >= LEAST_FILLED_CELLS and len(pd.unique(filled)) == 1 < len(pd.unique(cells[has_data]))
        elif follows and other.is_origin and not other.is_as_stored:
            return True
        elif follows:
            is_suspect |= is_computed or len(pd.unique(cells[has_data])) > 1
        elif is_computed:
            is_suspect |= _is_no_other_year(layer, has_data, other)
    return (is_suspect or is_lone_comparison) and not is_explained


def _is_a_comparison(layer: Any, has_data: Any) -> bool:
    """A map of 0 and 1 keeps its attributes when it is masked. A comparison drops them, or else gets 64 bits."""
    values = layer.values[has_data]
    if not (np.all((values == 0) | (values == 1)) and values.any() and not values.all()):
        return False
    return not layer.attrs or layer.dtype.itemsize > type(layer)(np.zeros(1, "uint8")).where(False).dtype.itemsize


def follows_from_file(layer: Any, file: Any, nodata: list[float]) -> bool:
    """For a layer on the file's grid. Gaps that only the layer has are passed over."""
    cells = np.where(gaps_in(layer.values, nodata), np.inf, layer.values.astype(float))
    bands = (band_beneath(layer, file, band) for band in file.indexes)
    others = (Beneath(each.data, gaps_in(each, []), is_origin=True, is_as_stored=True) for each in bands)
    return any(_follows_from(cells, np.isfinite(cells) | other.gaps, other) for other in others)


def _follows_from(cells: Any, has_data: Any, other: Beneath) -> bool:
    """Whether each class of the other map has become one value, and so have its gaps."""
    values: dict[float, float] = {}
    for top in range(0, len(cells), ROWS_AT_ONCE):
        rows = slice(top, top + ROWS_AT_ONCE)
        own = cells[rows][has_data[rows]]
        places, codes = pd.factorize(np.where(other.gaps[rows], np.inf, other.cells[rows].astype(float))[has_data[rows]])
        became = np.empty(len(codes), own.dtype)
        became[places] = own
        if np.any(became[places] != own) or any(values.setdefault(*pair) != pair[1] for pair in zip(codes, became, strict=True)):
            return False
    return True


def _is_no_other_year(layer: Any, has_data: Any, other: Beneath) -> bool:
    """A year that was taken from a stack descends from the first year, and may well have data in its gaps."""
    cells, both = layer.values, has_data & ~other.gaps
    in_gaps = pd.unique(cells[has_data & other.gaps])
    if len(in_gaps) == 1 and ("source" not in layer.encoding or both.sum() < 0.99 * has_data.sum()):
        return True
    return not np.isin(in_gaps, other.cells[both]).any() or bool(2 * np.sum((cells == other.cells) & both) < both.sum())


def _maps_beneath(layer: Any, opened: list[Any]) -> Iterator[Beneath]:
    files = set()
    warps_left = 0 if any(descends_from(layer, array) for array in opened) else MOST_WARPED_LAYERS
    for array in opened:
        places = {dim: _places_along(dim, layer, array) for dim in layer.dims}
        is_aligned = all(each is not None for each in places.values())
        if was_read_by_rioxarray(array) and array.encoding["source"] not in files and (is_aligned or descends_from(layer, array)):
            files.add(array.encoding["source"])
            yield from _bands_beneath(layer, array)
        if is_aligned and array is not layer and array.dtype.kind in "uif":
            # The array may have nothing to do with this census, and its file may be gone or damaged.
            with contextlib.suppress(OSError, RuntimeError, ValueError, IndexError):
                yield from _layers_beneath(layer, array, places)
    # A warp or a pad hides the origin, and leaves its grid.
    for array in filter(was_read_by_rioxarray, opened):
        if array.encoding["source"] not in files:
            files.add(array.encoding["source"])
            for band in itertools.islice(_bands_beneath(layer, array), warps_left):
                warps_left -= 1
                yield band


def _bands_beneath(layer: Any, array: Any) -> Iterator[Beneath]:
    label = layer["band"].item() if "band" in layer.coords and layer["band"].size == 1 else 1
    with contextlib.suppress(OSError), open_source(array.encoding["source"]) as file:  # The file may be gone.
        for band in sorted(file.indexes, key=lambda band: band != label)[:MOST_LAYERS]:
            if (stored := band_beneath(layer, file, band)) is None:
                return
            scale, offset = array.encoding.get("scale_factor", 1), array.encoding.get("add_offset", 0)
            cells = stored.data if (scale, offset) == (1, 0) else stored.data * scale + offset
            is_warped = places_in_file(layer, file) is None
            yield Beneath(cells, gaps_in(stored, []), descends_from(layer, array), is_as_stored=True, is_warped=is_warped)


def _layers_beneath(layer: Any, array: Any, places: dict[Any, Any]) -> Iterator[Beneath]:
    further = [dim for dim in array.dims if dim not in places]
    own = {dim: layer[dim].values for dim in further if dim in array.coords and dim in layer.coords}
    steps = [np.argsort(array[dim].values != own[dim], kind="stable") if dim in own and own[dim].dtype == array[dim].dtype
             else range(array.sizes[dim]) for dim in further]
    # A stack names only its first file, so there is no other way to know its layers.
    is_as_stored = any(len(each) > 1 for each in steps) or not was_read_by_rioxarray(array)
    box = {dim: slice(each.min(), each.max() + 1) for dim, each in places.items()}
    rows, cols = (each - each.min() for each in places.values())
    for step in itertools.islice(itertools.product(*steps), MOST_LAYERS):
        part = array.variable.isel(box | dict(zip(further, step, strict=True)))
        cells = (part.values if part.dims == layer.dims else part.values.T).take(rows, 0).take(cols, 1)
        yield Beneath(cells, gaps_in(cells, declared_nodata(array)), descends_from(layer, array), is_as_stored)


def _places_along(dim: Any, layer: Any, array: Any) -> Any:
    """The array's position for each of the layer's, or None if it lacks one."""
    if dim not in layer.indexes and dim not in array.indexes:
        return np.arange(layer.sizes[dim]) if layer.sizes[dim] == array.sizes[dim] and descends_from(layer, array) else None
    with contextlib.suppress(KeyError, TypeError, ValueError, pd.errors.InvalidIndexError):  # It is no axis of a grid.
        index = array.indexes[dim]
        tolerance = abs(index[1] - index[0]) / 100 if len(index) > 1 else 0
        places = index.get_indexer(layer.indexes[dim], method="nearest", tolerance=tolerance)
        return places if places.min() >= 0 else None
    return None
