"""A rasterio dataset as a map. The caller has rasterio, so this package does not depend on it."""

import contextlib
import glob
import os
from typing import Any

import numpy as np

from .arrays import ArrayMap
from .errors import BadInput

NO_MASK_OF_ITS_OWN = {"all_valid", "nodata", "alpha"}


def is_rasterio_dataset(raster: Any) -> bool:
    return hasattr(raster, "read_masks") and hasattr(raster, "transform")


def file_behind(dataset: Any) -> str | None:
    """The name of the file, if the program would find the same map there.

    The map then need not fit in memory. A dataset may differ from its file: it may be warped, be
    an overview, or have changes that are not saved yet. Its name may by now be another file's.
    """
    import rasterio

    name = str(dataset.name)
    if type(dataset) is not rasterio.DatasetReader:
        return None
    if dataset.driver in ("netCDF", "Zarr"):  # Their coordinates outrank the dataset's transform.
        return name
    if dataset.driver not in ("GTiff", "VRT"):
        return None
    if not (os.path.isfile(name) or name.startswith(("http://", "https://", "s3://"))):
        return None
    if dataset.driver == "GTiff" and os.path.isfile(name) and not _is_open(name):
        return None
    with rasterio.open(name) as plain:
        same = (plain.shape, plain.transform) == (dataset.shape, dataset.transform)
    return name if same else None


def _is_open(path: str) -> bool:
    """Whether this process holds that very file open, as GDAL does a GeoTIFF."""
    for descriptor in glob.glob("/proc/self/fd/*"):
        with contextlib.suppress(OSError):
            if os.path.samefile(descriptor, path):
                return True
    return False


def has_mask(path: str) -> bool:
    """Whether the file has a mask band, which is apart from any no-data value."""
    import rasterio

    with contextlib.suppress(rasterio.RasterioIOError), rasterio.open(path) as dataset:
        return _has_mask_band(dataset, 0)
    return False


def _has_mask_band(dataset: Any, index: int) -> bool:
    return not {flag.name for flag in dataset.mask_flag_enums[index]} & NO_MASK_OF_ITS_OWN


def read_dataset(dataset: Any, band: int | None, nodata: float | str | None) -> ArrayMap:
    if dataset.closed:
        raise BadInput(f"The dataset {dataset.name} is closed; take the census while it is open.")
    # GDAL marks the last of any four byte bands as alpha, even if they are four years.
    has_alpha = dataset.count not in (1, 4) and dataset.colorinterp[-1].name == "alpha"
    if band is None and dataset.count - has_alpha == 1:
        band = 1
    if band not in dataset.indexes:
        raise BadInput(f"Set band to the band that holds the classes, from 1 to {dataset.count}.")
    index = dataset.indexes.index(band)
    cells = np.ma.asarray(dataset.read(band))
    if has_alpha:
        cells.mask = dataset.read(dataset.count) == 0
    elif _has_mask_band(dataset, index):
        cells.mask = dataset.read_masks(band) == 0
    elif hasattr(dataset, "src_dataset") and dataset.nodata is None and nodata not in (0, "none"):
        raise BadInput(
            "The gaps of this WarpedVRT would count as class 0; make it with add_alpha=True."
        )
    source = getattr(dataset, "src_dataset", dataset)
    return ArrayMap(
        cells,
        transform=None if dataset.transform.is_identity else dataset.transform.to_gdal(),
        crs=dataset.crs or None,
        read_by_gdal_from=source.name if source.driver == "netCDF" else "",
        nodata=[value for value in [dataset.nodatavals[index]] if value is not None],
        scale=dataset.scales[index],
        offset=dataset.offsets[index],
    )
