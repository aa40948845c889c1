"""Whether a rasterio dataset can be counted from its file, so that it need not fit in memory.

A name proves nothing. A dataset may be warped, be an overview or have changes that are not saved
yet, and its name may by now lead to another file: after a change of folder, or a new file.
"""

import contextlib
import glob
import os
from collections.abc import Iterator
from typing import Any

import numpy as np

from .errors import BadInput

# Up to this size, comparing every cell takes about a second.
FEW_CELLS = 1 << 27
CELLS_AT_ONCE = 1 << 24
TIFF_ENDINGS = ".tif", ".tiff", ".ovr", ".msk"
TIFF_SIGNATURES = b"II*\0", b"MM\0*", b"II+\0", b"MM\0+"


def file_behind(dataset: Any) -> str | None:
    """The name of the file, if the program would find the same map there."""
    import rasterio

    name = str(dataset.name)
    if type(dataset) is not rasterio.DatasetReader or dataset.closed:
        return None
    if dataset.driver in ("netCDF", "Zarr"):  # Their coordinates outrank the dataset's transform.
        if _is_still_named(dataset):
            return name
        raise BadInput(
            f"The name {name} no longer leads to this dataset, so its coordinates cannot be read; "
            "open it again by its full path."
        )
    is_there = os.path.isfile(name) or _is_remote(name)
    is_readable = dataset.driver in ("GTiff", "VRT") and is_there
    return name if is_readable and _is_still_named(dataset) else None


def windows_of(dataset: Any) -> Iterator[Any]:
    """Rectangles of whole blocks that cover it, each small enough for memory."""
    block_rows, block_cols = dataset.block_shapes[0]
    cols = block_cols * max(1, min(dataset.width, CELLS_AT_ONCE // block_rows) // block_cols)
    rows = block_rows * max(1, CELLS_AT_ONCE // cols // block_rows)
    for top in range(0, dataset.height, rows):
        for left in range(0, dataset.width, cols):
            yield (top, min(top + rows, dataset.height)), (left, min(left + cols, dataset.width))


def _is_remote(name: str) -> bool:
    return any(scheme in name for scheme in ("http://", "https://", "s3://"))


def _is_still_named(dataset: Any) -> bool:
    import rasterio

    with contextlib.suppress(rasterio.RasterioIOError), rasterio.open(dataset.name) as named:
        if _description(named) != _description(dataset):
            return False
        # A URL means the same from any folder, and a dataset holds no file there.
        if _is_remote(dataset.name):
            return True
        # VRTs share their open sources, so a new one would read a deleted source too.
        if dataset.driver == "VRT" and _holds_a_deleted_one(dataset.files[1:]):
            return False
        is_large = dataset.count * dataset.width * dataset.height > FEW_CELLS
        return (is_large and _has_the_same_files(dataset, named)) or _has_same_cells(dataset, named)
    return False


def _description(dataset: Any) -> str:
    """As text, in which NaN equals NaN."""
    place = dataset.driver, dataset.shape, tuple(dataset.transform), dataset.crs
    values = dataset.dtypes, dataset.nodatavals, dataset.scales, dataset.offsets
    return repr((place, values, dataset.colorinterp, dataset.mask_flag_enums))


def _has_the_same_files(dataset: Any, named: Any) -> bool:
    """This saves reading a large map twice, where no other file can be the dataset's."""
    if dataset.options or dataset.files != named.files:
        return False
    if dataset.driver == "VRT":
        is_anchored = all(os.path.isabs(file) or _is_remote(file) for file in dataset.files)
        if not is_anchored or dataset.tags(ns="xml:VRT") != named.tags(ns="xml:VRT"):
            return False
        # We could not tell an earlier source in any other format among this process's files.
        if not all(_is_remote(file) or file.lower().endswith(TIFF_ENDINGS) for file in dataset.files[1:]):
            return False
    return dataset.driver in ("GTiff", "VRT") and not _holds_a_tiff_besides(dataset.files)


def _has_same_cells(one: Any, other: Any) -> bool:
    for window in windows_of(one):
        for band in one.indexes:
            ours, theirs = (each.read(band, window=window, masked=True) for each in (one, other))
            if ours.data.tobytes() != theirs.data.tobytes() or np.any(ours.mask != theirs.mask):
                return False
    return True


def _holds_a_tiff_besides(files: list[str]) -> bool:
    """GDAL keeps a GeoTIFF open, so the dataset's own is among this process's files."""
    descriptors = glob.glob("/proc/self/fd/*")
    for each in filter(os.path.isfile, descriptors):
        with contextlib.suppress(OSError):
            if any(os.path.samefile(each, file) for file in files):
                continue
            # Closing a second descriptor would release this process's locks on the file.
            if os.pread(int(os.path.basename(each)), 4, 0) in TIFF_SIGNATURES:
                return True
    return not descriptors


def _holds_a_deleted_one(files: list[str]) -> bool:
    held = {os.path.realpath(each) for each in glob.glob("/proc/self/fd/*")}
    return any(f"{os.path.realpath(file)} (deleted)" in held for file in files)
