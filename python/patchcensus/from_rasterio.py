"""A rasterio dataset as a map. The caller has rasterio, so this package does not depend on it."""

from typing import Any

import numpy as np

from .arrays import ArrayMap
from .class_names import ClassNames
from .dataset_files import windows_of
from .errors import BadInput
from .source_checks import check_mosaic, check_not_cut_short, gdal_name_of

NO_MASK_OF_ITS_OWN = {"all_valid", "nodata", "alpha"}


def is_rasterio_dataset(raster: Any) -> bool:
    return hasattr(raster, "read_masks") and hasattr(raster, "transform")


def alpha_band(dataset: Any, band: int, nodata: float | str | None) -> int | None:
    """The band whose zeros hide cells of `band`, by the rule of src/raster/band_choice.cpp."""
    if band == dataset.count or not _ends_in_alpha(dataset) or _has_mask_band(dataset, band - 1):
        return None
    # GDAL marks the last of any four byte bands as alpha, even if they are four years.
    if dataset.count != 4 or dataset.dtypes[-1] != "uint8":
        return int(dataset.count)
    if nodata is None and "alpha" in {flag.name for flag in dataset.mask_flag_enums[band - 1]}:
        raise BadInput(
            "The last of the four bands is marked as alpha, which many programs do unasked; if it "
            'holds classes, pass a nodata value or nodata="none", and if it is a mask, pass the '
            "cells as a masked array."
        )
    return None


def hides_data(dataset: Any, band: int, alpha: int | None) -> bool:
    """Whether a mask band, or that alpha band, hides any cell that is not no-data anyway."""
    if alpha is None and not _has_mask_band(dataset, band - 1):
        return False
    for window in windows_of(dataset):
        read_shown = dataset.read if alpha else dataset.read_masks
        hidden = dataset.read(band, window=window)[read_shown(alpha or band, window=window) == 0]
        if np.any(~np.isnan(hidden) & (hidden != dataset.nodatavals[band - 1])):
            return True
    return False


def _ends_in_alpha(dataset: Any) -> bool:
    return bool(dataset.count > 1 and dataset.colorinterp[-1].name == "alpha")


def _has_mask_band(dataset: Any, index: int) -> bool:
    return not {flag.name for flag in dataset.mask_flag_enums[index]} & NO_MASK_OF_ITS_OWN


def read_dataset(dataset: Any, band: int | None, nodata: float | str | None) -> ArrayMap:
    if dataset.closed:
        raise BadInput(f"The dataset {dataset.name} is closed; take the census while it is open.")
    if band is None and dataset.count - _ends_in_alpha(dataset) == 1:
        band = 1
    if band is None or band not in dataset.indexes:
        raise BadInput(f"Set band to the band that holds the classes, from 1 to {dataset.count}.")
    index = dataset.indexes.index(band)
    cells = np.ma.asarray(dataset.read(band))
    if alpha := alpha_band(dataset, band, nodata):
        cells.mask = dataset.read(alpha) == 0
    elif _has_mask_band(dataset, index):
        cells.mask = dataset.read_masks(band) == 0
    elif hasattr(dataset, "src_dataset") and dataset.nodata is None and nodata not in (0, "none"):
        raise BadInput(
            "The gaps of this WarpedVRT would count as class 0; make it with add_alpha=True."
        )
    source = getattr(dataset, "src_dataset", dataset)
    if source.mode in ("r", "r+"):  # A new file that is being written is not whole yet.
        check_not_cut_short(gdal_name_of(source), is_being_changed=source.mode == "r+")
    found = ArrayMap(
        cells,
        transform=None if dataset.transform.is_identity else dataset.transform.to_gdal(),
        crs=dataset.crs or None,
        read_by_gdal_from=source.name if source.driver == "netCDF" else "",
        nodata=[value for value in [dataset.nodatavals[index]] if value is not None],
        scale=dataset.scales[index],
        offset=dataset.offsets[index],
        names=ClassNames(source, min(band, source.count)) if source.mode in ("r", "r+") else None,
    )
    check_mosaic(found, source, min(band, source.count), nodata)
    return found
