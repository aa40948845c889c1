"""From the keywords of a job to its JSON."""

import json
import math
import os
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypedDict

import numpy as np
import pandas as pd

from .connection import Connection
from .declared import OPTION_TYPES, DeclaredOptions, FilePath
from .errors import BadInput
from .program import call_program, find_program

__all__ = ["FilePath", "JobOptions", "flags_of", "regions_in", "request_of"]

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

_OF_ONE_CLASS = "of_class", "to_class"  # In a boolean array, False is the class 0.
_NOT_IN_THE_REQUEST = ("regions", "points", "region_layer")

# What each of the four numbers may be called, in the order in which the program takes them.
# Case and underscores do not count.
_NAMES_OF_NUMBERS = {
    "bbox": (
        "xmin minx left west w x0 x1 lonmin minlon llx",
        "ymin miny bottom south s y0 y1 latmin minlat lly",
        "xmax maxx right east e x2 lonmax maxlon urx",
        "ymax maxy top north n y2 latmax maxlat ury",
    ),
    "window": (
        "col column coloff x xoff x0 left",
        "row rowoff y yoff y0 top",
        "cols columns ncols width w xsize nx",
        "rows nrows height h ysize ny",
    ),
}


class JobOptions(DeclaredOptions, total=False):
    """The keywords of a job. docs/reference/options.md lists them."""

    region_layer: str | None
    """Which layer of the file of regions, if it has several."""

    points: "GeoDataFrame | FilePath | None"
    """Another name for `regions`, for use with `radii`."""


def regions_in(options: JobOptions) -> Any:
    """The polygons or the points, if there are any."""
    regions, points = options.get("regions"), options.get("points")
    if regions is not None and points is not None:
        raise BadInput("Give either regions or points.")
    return points if regions is None else regions


class ImportOptions(TypedDict, total=False):
    """As the options of `patchcensus import` with these names. A * in the new map's name stands for each date, band or year."""

    burn: str | Iterable[str] | None
    loss_year: str | None
    years: str | range | None
    to_crs: str | None
    to_cell_size: float | None
    like: FilePath | None
    on_top: str | None
    asset: str | None
    upload: bool | None


def flags_of_import(options: Mapping[str, Any]) -> dict[str, Any]:
    """Those that an import shares with a job go as JSON."""
    if unknown := sorted(set(options) - {"reclass", "group", "legend", *ImportOptions.__annotations__}):
        raise TypeError(f"An import has no option {unknown[0]!r}.")
    shared: Any = {name: value for name, value in options.items() if name in JobOptions.__annotations__}
    own = {name: value for name, value in options.items() if name not in shared and value is not False}
    return own | {"job": json.dumps(request_of(shared))}


def request_of(options: JobOptions, cluster: Connection | None = None) -> dict[str, Any]:
    """The job's JSON, less the regions and other shapes. Judging the values is left to the program."""
    if unknown := sorted(set(options) - set(JobOptions.__annotations__)):
        known = ", ".join(JobOptions.__annotations__)
        raise TypeError(f"A job has no option {unknown[0]!r}; use one of {known}.")
    if options.get("region_layer") is not None and regions_in(options) is None:
        raise BadInput("region_layer chooses a layer of the file of regions; give regions too, or leave it out.")
    request = {
        name: _plain(_in_order(name, value))
        for name, value in options.items()
        if value is not None and name not in _NOT_IN_THE_REQUEST
        if value is not False or name in _OF_ONE_CLASS
        if OPTION_TYPES.get(name) != "shapes"
    }
    for name, value in request.items():
        if name in _OF_ONE_CLASS and isinstance(value, bool):
            request[name] = int(value)
        elif OPTION_TYPES.get(name) == "names" and isinstance(value, str):
            request[name] = [each.strip() for each in value.split(",")]
        elif OPTION_TYPES.get(name) == "legend" and _names_a_file(value):
            request[name] = _table_as("legend", os.path.abspath(value), cluster)
        elif name in ("reclass", "group") and isinstance(value, (str, os.PathLike)) and ".csv" in os.fspath(value).lower():
            request[name] = _table_as(name, os.fspath(value), cluster)
        elif name == "years" and isinstance(value, list) and value and value == list(range(value[0], value[-1] + 1)):
            request[name] = f"{value[0]}..{value[-1]}"
        elif name == "mask" and isinstance(value, os.PathLike):
            request[name] = os.fspath(value)
        elif OPTION_TYPES.get(name) == "reclass" and isinstance(value, dict):
            request[name] = {rule: _class_of(target) for rule, target in value.items()}
        if not _is_finite(request[name]):
            raise BadInput(f"The job's {name} has a missing or infinite number; leave that out.")
    return request


def _table_as(option: str, name: str, cluster: Connection | None) -> Any:
    """The program reads it, or else the cluster does. A table of rules may have :FROM:TO after its name."""
    if cluster is None or find_program():
        return json.loads(call_program(["legend", "--format=json" if option == "legend" else f"--as={option}", "--", name], False))
    path = name if option == "legend" else name[: name.lower().rfind(".csv") + 4]
    try:
        with open(path, "rb") as file:
            content = file.read()
    except OSError as error:
        raise BadInput(f"{path} cannot be read ({error.strerror}); check its name.") from error
    asked = {"as": option, "name": os.path.basename(path) + name[len(path) :]}
    return cluster.ask("POST", "/v1/class-tables", params=asked, data=content).json()["value"]


def flags_of(values: Mapping[str, Any]) -> list[str]:
    """For what a command takes besides a job's options, such as files."""
    words = []
    for name, value in values.items():
        flag = f"--{name.replace('_', '-')}"
        if value is True:
            words.append(flag)
        elif name.endswith("fill") and isinstance(value, (list, tuple)):
            words.append(f"{flag}={','.join(map(str, value))}")
        elif value is not None:
            # With nothing after the "=", the program would take the next word for the value.
            words += [f"{flag}={value}"] if str(value) else [flag, ""]
    return words


def _in_order(option: str, value: Any) -> Any:
    """The numbers of a rectangle come in several orders, so their names decide if they have any."""
    if option not in _NAMES_OF_NUMBERS:
        return value
    wanted = [each.split() for each in _NAMES_OF_NUMBERS[option]]
    if hasattr(value, "_asdict"):
        named = {name.lower().replace("_", ""): each for name, each in value._asdict().items()}
        if "x0" in named and option == "bbox":  # Then x1 is the second corner, and not the first.
            named = {{"x1": "x2", "y1": "y2"}.get(name, name): each for name, each in named.items()}
        found = [[named[name] for name in names if name in named] for names in wanted]
        if len(named) == len(wanted) and all(len(each) == 1 for each in found):
            return [each[0] for each in found]
    elif not isinstance(value, (set, frozenset)):
        return value
    raise BadInput(f"Give the {option} as a plain tuple: ({', '.join(names[0] for names in wanted)}).")


def _class_of(target: Any) -> Any:
    """An empty cell of a table means no-data, and makes floats of the rest of its column."""
    if pd.isna(target) is True:
        return None
    return int(target) if isinstance(target, float) and target.is_integer() else target


def _is_finite(value: Any) -> bool:
    if isinstance(value, (dict, list)):
        return all(map(_is_finite, value.values() if isinstance(value, dict) else value))
    return math.isfinite(value) if isinstance(value, float) else value is not pd.NA


def _names_a_file(value: Any) -> bool:
    return isinstance(value, os.PathLike) or (isinstance(value, str) and bool({*value} & {*"./"}))


def _plain(value: Any) -> Any:
    """Classes often come out of a table, as NumPy's numbers, which JSON does not know."""
    if isinstance(value, np.generic):
        return value.item()
    if hasattr(value, "items"):
        return _plain_mapping(value)
    if isinstance(value, Iterable) and not isinstance(value, str):
        return [_plain(each) for each in value]
    return value


def _plain_mapping(mapping: Any) -> dict[str, Any]:
    """The index of a pandas Series may repeat a key."""
    plain = {}
    for key, value in mapping.items():
        if _key(key) in plain:
            raise BadInput(
                f"{_key(key)} is given twice; give each rule once, and a group's classes as a list."
            )
        plain[_key(key)] = _plain(value)
    return plain


def _key(key: Any) -> str:
    if isinstance(key, range) and key.step == 1:
        return f"{key.start}..<{key.stop}"
    return ":".join(map(str, key)) if isinstance(key, tuple) else str(key)
