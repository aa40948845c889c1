"""Tells several maps on this machine from one: a list, a dict, a pattern or an xarray cube."""

import glob
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from .dataset_files import file_behind
from .errors import BadInput
from .from_rasterio import alpha_band, is_rasterio_dataset
from .from_xarray import LAYER_DIMENSIONS, alpha_of, is_data_array

_AXES = "x", "y", "lon", "lat", "longitude", "latitude"


class Member(NamedTuple):
    name: str
    raster: Any
    band: int | str | None


def is_path(raster: Any) -> bool:
    return isinstance(raster, (str, os.PathLike))


def members_of(raster: Any, band: int | str | None) -> list[Member] | None:
    """None for one map."""
    if is_path(raster):
        paths = _matches(raster) or ([raster] if band == "all" else [])
        return _listed(paths, band) if paths else None
    if is_rasterio_dataset(raster):
        return _listed([raster], band) if band == "all" else None
    if is_data_array(raster):
        return _steps_of(raster) if band in (None, "all") else None
    if isinstance(raster, Mapping):
        return _checked([Member(str(name), each, band) for name, each in raster.items()])
    # A list of rows is one map.
    if isinstance(raster, (list, tuple)) and any(map(_is_map, raster)):
        return _listed([one for each in raster for one in _matches(each) or [each]], band)
    return None


def bands_of(dataset: Any) -> list[Member]:
    """All the layers of a rasterio dataset. The program finds those of a file."""
    if path := file_behind(dataset):
        return _listed([path], "all")
    bands = [each for each in dataset.indexes if each != alpha_band(dataset, 1, nodata="none")]
    described = [dataset.descriptions[each - 1] for each in bands]
    names = described if all(described) and len(set(described)) == len(bands) else bands
    return [Member(str(name), dataset, each) for name, each in zip(names, bands, strict=True)]


def _is_map(raster: Any) -> bool:
    return is_path(raster) or is_rasterio_dataset(raster) or getattr(raster, "ndim", 0) > 1


def _matches(raster: Any) -> list[str]:
    """As on a cluster, only * is special. A name that matches nothing is left to the program."""
    if not is_path(raster) or "*" not in (pattern := os.fspath(raster)) or os.path.exists(pattern):
        return []
    return sorted(glob.glob("*".join(map(glob.escape, pattern.split("*")))))


def _listed(rasters: list[Any], band: int | str | None) -> list[Member]:
    """A file is named by its stem, and anything else by its place in the list."""
    stems = [
        Path(os.fspath(each).partition("?")[0]).stem if is_path(each) else str(place)
        for place, each in enumerate(rasters, 1)
    ]
    names = stems if len(set(stems)) == len(stems) else [str(place + 1) for place in range(len(stems))]
    return [Member(name, each, band) for name, each in zip(names, rasters, strict=True)]


def _steps_of(cube: Any) -> list[Member] | None:
    further = [dim for dim in cube.dims if dim in LAYER_DIMENSIONS and cube.sizes[dim] > 1]
    if not further and sum(str(dim).lower() in _AXES for dim in cube.dims) == 2:
        further = [dim for dim in cube.dims if str(dim).lower() not in _AXES and cube.sizes[dim] > 1]
    if len(further) != 1 or cube.ndim < 3:
        return None
    (dim,) = further
    labels = cube.indexes[dim].astype(str) if dim in cube.indexes else range(1, cube.sizes[dim] + 1)
    if dim not in LAYER_DIMENSIONS:
        return _checked([Member(str(label), cube.isel({dim: step}), None) for step, label in enumerate(labels)])
    # The cube stays whole, since one of its bands may be the mask of the others.
    mask = str(alpha_of(cube)) if dim == "band" else None
    members = [Member(str(label), cube, band) for band, label in enumerate(labels, 1) if str(label) != mask]
    return _checked(members) if len(members) > 1 else None


def _checked(members: list[Member]) -> list[Member]:
    names = [each.name for each in members]
    if not names:
        raise BadInput("Give at least one map.")
    if twice := [name for name in names if names.count(name) > 1]:
        raise BadInput(f"Two layers are named {twice[0]!r}; give each a name of its own.")
    return members
