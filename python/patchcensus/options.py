"""The keywords of a census, and their two spellings: JSON for a cluster, flags for the program."""

import os
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Union

import numpy as np

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

FilePath = Union[str, "os.PathLike[str]"]


class JobOptions(TypedDict, total=False):
    """All are optional, and None means the default."""

    connectivity: Literal[4, 8]
    """Whether cells that meet at a corner join (8, the default)."""
    reclass: Mapping[int, int | None] | None
    """Applied once. None makes a class no-data; other classes stay as they are."""
    window: Iterable[int] | None
    """(col, row, cols, rows). That rectangle is the whole landscape."""
    metrics: str | Iterable[str] | None
    """Names, or "default", "medians" or "all"."""
    regions: "GeoDataFrame | FilePath | None"
    """Polygons. Those with the same name are one landscape."""
    region_field: str | None
    """The column that names them; "name" by default."""
    region_layer: str | None
    """Which layer of that file, if it has several."""
    grid: int | str | None
    """In place of regions, squares of this side: cells, or a length such as "5km"."""
    edge_depth: int | None
    """Also report core areas: what lies more than this many cells inside a patch."""
    count_boundary: bool
    """`te` and `ed` also count no-data and the map's edge."""
    contrast: Mapping[tuple[int, int], float] | None
    """Weights of pairs of classes, for `cwed` and `teci`."""
    max_classes: int | None
    """For `rpr`."""
    patches: bool
    """Keep the table of every patch, for `Result.patches`."""
    min_area: float | None
    """Hectares. This and the next two thin that table, and change no metric."""
    min_cells: int | None
    patch_classes: Iterable[int] | None
    geoparquet: bool
    """Give each patch a point in the file that `Result.save_patches` writes."""
    labels: bool | Literal["id", "area", "cells"]
    """Keep a map of each cell's patch, for `Result.save_labels`."""
    tile: int | None
    """Never changes the answer."""


def request_of(options: JobOptions) -> dict[str, Any]:
    """The job's JSON, less the regions. Judging the values is left to the program."""
    if unknown := sorted(set(options) - set(JobOptions.__annotations__)):
        known = ", ".join(JobOptions.__annotations__)
        raise TypeError(f"A census has no option {unknown[0]!r}; use one of {known}.")
    request = {
        name: _plain(value)
        for name, value in options.items()
        if value is not None and value is not False and name not in ("regions", "region_layer")
    }
    if isinstance(request.get("metrics"), str):
        request["metrics"] = [name.strip() for name in request["metrics"].split(",")]
    return request


def flags_of(request: Mapping[str, Any]) -> list[str]:
    words = []
    for name, value in request.items():
        flag = f"--{name.replace('_', '-')}"
        if value is True:
            words.append(flag)
        elif value is not None and value != {}:
            # With nothing after the "=", the program would take the next word for the value.
            words += [f"{flag}={text}"] if (text := _text(value)) else [flag, ""]
    return words


def _plain(value: Any) -> Any:
    """Classes often come out of a table, as NumPy's numbers, which JSON does not know."""
    if isinstance(value, np.generic):
        return value.item()
    if hasattr(value, "items"):
        return {_key(key): _plain(each) for key, each in value.items()}
    if isinstance(value, Iterable) and not isinstance(value, str):
        return [_plain(each) for each in value]
    return value


def _key(key: Any) -> str:
    return ":".join(map(str, key)) if isinstance(key, tuple) else str(key)


def _text(value: Any) -> str:
    if isinstance(value, dict):
        return ",".join(f"{key}={_text(each)}" for key, each in value.items())
    if isinstance(value, list):
        return ",".join(map(_text, value))
    return "nodata" if value is None else str(value)
