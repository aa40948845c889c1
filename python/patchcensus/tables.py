"""The tables of one or more layers. They are made by columns, since a dict for each row would take seconds."""

from collections.abc import Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from .text import printable

COUNTS = ["patches", "cells", "faces", "largest"]

Columns = dict[str, list[Any]]  # As `patchcensus columns` prints them.


class Layer(NamedTuple):
    columns: Columns
    absent: dict[str, Any]  # What a class has in a region that lacks it.


def columns_of(entries: list[dict[str, Any]]) -> Columns:
    classes = [one for each in entries for one in each.get("classes", [])]
    return {
        **{key: [each.get(key) for each in entries] for key in ("region", "left_out")},
        "class_count": [len(each.get("classes", [])) for each in entries],
        "class_name": [one.get("name") for one in classes],
        **_columns_of("landscape.", [each.get("landscape", {}) for each in entries]),
        **_columns_of("class.", classes),
    }


def class_table(layers: Mapping[Any, Layer], keys: Sequence[str]) -> pd.DataFrame:
    joined, picks, owners = _class_rows(layers)
    if len(picks) == 0:
        return pd.DataFrame(columns=[*keys, "class", "name", *COUNTS]).set_index([*keys, "class"])
    shown = {name: name and printable(name) for name in set(joined["class_name"])}
    columns = {"name": np.array(list(map(shown.get, joined["class_name"])), object)} | _figures(joined, "class.")
    levels = {key: (_labels(layers, key), owners) for key in keys} | {"class": (np.array(joined["class.class"]), picks)}
    return pd.DataFrame({name: values[picks] for name, values in columns.items()}, _index(levels), copy=False)


def landscape_table(layers: Mapping[Any, Layer], keys: Sequence[str], is_census: bool) -> pd.DataFrame:
    joined = _joined([each.columns for each in layers.values()], ("landscape.", "left_out"), "left_out")
    columns = _figures(joined, "landscape.") | ({"left_out": np.array(joined["left_out"], float)} if is_census else {})
    rows = pd.RangeIndex(len(joined["left_out"]))
    return pd.DataFrame(columns, _index({key: (_labels(layers, key), rows) for key in keys}) if keys else rows)


def tidy_table(layers: Mapping[Any, Layer], has_regions: bool) -> pd.DataFrame:
    """Each landscape follows its classes."""
    classes, picks, owners = _class_rows(layers)
    wholes = _joined([each.columns for each in layers.values()], ("landscape.", "left_out"), "left_out")
    each_whole = np.arange(len(wholes["left_out"]))
    parts = []
    for metrics, rows, their_owners, codes in [
        (_metrics(classes, "class."), picks, owners, np.array(classes.get("class.class", []), np.int64)),
        (_metrics(wholes, "landscape."), each_whole, each_whole, each_whole),
    ]:
        values = np.array(list(metrics.values()), float).reshape(len(metrics), len(codes)).T[rows].ravel()
        names = np.tile(np.array(list(metrics), object), len(rows))
        parts.append((their_owners.repeat(len(metrics)), codes[rows].repeat(len(metrics)), names, values))
    order = np.argsort(np.concatenate([each[0] for each in parts]), kind="stable")
    owners, codes, names, values = (np.concatenate(both)[order] for both in zip(*parts, strict=True))
    is_whole = order >= len(parts[0][0])
    columns = {
        "layer": _labels(layers, "layer")[owners],
        "level": np.array(["class", "landscape"], object)[is_whole.astype(int)],
        "class": pd.arrays.IntegerArray(codes, is_whole),
        "id": pd.arrays.IntegerArray(np.zeros_like(codes), np.ones_like(is_whole)),
        "metric": names,
        "value": values,
    }
    return pd.DataFrame(columns | ({"region": _labels(layers, "region")[owners]} if has_regions else {}))


def _columns_of(prefix: str, subjects: list[dict[str, Any]]) -> Columns:
    first = subjects[0] if subjects else {}
    counts = [key for key in ("class", *COUNTS, "background_cells") if key in first]
    columns = {prefix + key: [one[key] for one in subjects] for key in counts}
    return columns | {f"{prefix}metrics.{key}": [one["metrics"][key] for one in subjects] for key in first.get("metrics", ())}


def _class_rows(layers: Mapping[Any, Layer]) -> tuple[Columns, Any, Any]:
    """Some columns, and for each row its place in those and the number of its landscape.

    A landscape that has cells gets a row for each class that any other of its layer has.
    """
    parts, picks, owners = [], [], []
    first_pick = first_owner = 0
    for columns, absent in layers.values():
        counts = np.array(columns["class_count"])
        with_cells = np.flatnonzero(counts + np.array(columns.get("landscape.background_cells", 0)))
        codes, examples, places = np.unique(columns.get("class.class", []), return_index=True, return_inverse=True)
        grid = np.empty((len(with_cells), len(codes)), np.int64)
        grid[:] = len(places) + np.arange(len(codes))
        grid[np.arange(len(grid)).repeat(counts[with_cells]), places] = np.arange(len(places))
        lacking = [absent | {"class": columns["class.class"][i], "name": columns["class_name"][i]} for i in examples]
        lacking = lacking if grid.size > len(places) else []
        parts += [columns, columns_of([{"classes": lacking}])]
        picks.append(first_pick + grid.ravel())
        owners.append(first_owner + with_cells.repeat(len(codes)))
        first_pick, first_owner = first_pick + len(places) + len(lacking), first_owner + len(counts)
    return _joined(parts, ("class.", "class_name"), "class_name"), np.concatenate(picks), np.concatenate(owners)


def _joined(parts: list[Columns], prefixes: tuple[str, ...], in_all: str) -> Columns:
    joined: Columns = {key: [] for key in chain.from_iterable(parts) if key.startswith(prefixes)}
    for key, values in joined.items():
        for part in parts:
            values += part[key] if key in part else [None] * len(part[in_all])
    return joined


def _metrics(columns: Columns, prefix: str) -> Columns:
    prefix += "metrics."
    return {key.removeprefix(prefix): values for key, values in columns.items() if key.startswith(prefix)}


def _figures(columns: Columns, prefix: str) -> dict[str, Any]:
    counts = {key: columns[prefix + key] for key in (*COUNTS, "background_cells") if prefix + key in columns}
    arrays = {key: np.array(values) for key, values in (counts | _metrics(columns, prefix)).items()}
    return {key: values.astype(float) if values.dtype == object else values for key, values in arrays.items()}


def _labels(layers: Mapping[Any, Layer], key: str) -> Any:
    """The layer or the region of each landscape."""
    labels = [name if key == "layer" else region for name, each in layers.items() for region in each.columns["region"]]
    return pd.Series(labels).to_numpy()


def _index(levels: Mapping[str, tuple[Any, Any]]) -> Any:
    """Each level is some labels, and for each row a place among those."""
    if len(levels) == 1:
        ((name, (labels, places)),) = levels.items()
        return pd.Index(labels[places], name=name)
    coded = [(*pd.factorize(labels, sort=True), places) for labels, places in levels.values()]
    codes = [each[places] for each, _, places in coded]
    return pd.MultiIndex([distinct for _, distinct, _ in coded], codes, names=list(levels), verify_integrity=False)
