"""A rasterio dataset as a map. The caller has rasterio, so this package does not depend on it."""

import os
from typing import Any

import numpy as np

from .arrays import ArrayMap
from .errors import BadInput


def is_rasterio_dataset(raster: Any) -> bool:
    return hasattr(raster, "read_masks") and hasattr(raster, "transform")


def file_behind(dataset: Any) -> str | None:
    """The name of the file, if the program would find the same map there.

    The map then need not fit in memory. A dataset may differ from its file: it may be warped, be
    an overview, or have changes that are not saved yet.
    """
    import rasterio

    name = str(dataset.name)
    if type(dataset) is not rasterio.DatasetReader or dataset.driver not in ("GTiff", "VRT"):
        return None
    if not (os.path.isfile(name) or name.startswith(("http://", "https://", "s3://"))):
        return None
    with rasterio.open(name) as plain:
        same = (plain.shape, plain.transform) == (dataset.shape, dataset.transform)
    return name if same else None


def read_dataset(dataset: Any, band: int | None, nodata: float | str | None) -> ArrayMap:
    if dataset.closed:
        raise BadInput(f"The dataset {dataset.name} is closed; take the census while it is open.")
    has_alpha = dataset.count > 1 and dataset.colorinterp[-1].name == "alpha"
    if band is None and dataset.count - has_alpha == 1:
        band = 1
    if band not in dataset.indexes:
        raise BadInput(f"Set band to the band that holds the classes, from 1 to {dataset.count}.")
    index = dataset.indexes.index(band)
    cells = np.ma.asarray(dataset.read(band))
    if has_alpha:
        cells.mask = dataset.read(dataset.count) == 0
    elif not {flag.name for flag in dataset.mask_flag_enums[index]} & {"all_valid", "nodata"}:
        cells.mask = dataset.read_masks(band) == 0
    elif hasattr(dataset, "src_dataset") and dataset.nodata is None and nodata not in (0, "none"):
        raise BadInput(
            "The gaps of this WarpedVRT would count as class 0; make it with add_alpha=True."
        )
    return ArrayMap(
        cells,
        transform=None if dataset.transform.is_identity else dataset.transform.to_gdal(),
        crs=dataset.crs or None,
        nodata=dataset.nodatavals[index],
        scale=dataset.scales[index],
        offset=dataset.offsets[index],
    )
