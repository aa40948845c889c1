"""The tables of one or more layers. They are made by columns, since a dict for each row would take seconds."""

from collections.abc import Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from .text import printable

COUNTS = ["patches", "cells", "faces", "largest"]

Subject = dict[str, Any]  # A class or a landscape, as a document has it.


class Landscapes(NamedTuple):
    """Those of one layer."""

    entries: list[dict[str, Any]]
    absent: Subject  # What a class has in a region that lacks it.


class _Rows(NamedTuple):
    subjects: list[Subject]
    picks: Any  # For each row, the place of its subject,
    owners: Any  # and that of its landscape, among those of all layers.


def class_table(layers: Mapping[Any, Landscapes], keys: Sequence[str]) -> pd.DataFrame:
    subjects, picks, owners = _class_rows(layers)
    if not subjects:
        return pd.DataFrame(columns=[*keys, "class", "name", *COUNTS]).set_index([*keys, "class"])
    names = [one.get("name") for one in subjects]
    shown = {name: name and printable(name) for name in set(names)}
    columns = {"name": np.array([shown[name] for name in names], object)} | _columns(subjects)
    codes = np.array([one["class"] for one in subjects])
    index = _index({key: (_labels(layers, key), owners) for key in keys} | {"class": (codes, picks)})
    return pd.DataFrame({name: values[picks] for name, values in columns.items()}, index, copy=False)


def landscape_table(layers: Mapping[Any, Landscapes], keys: Sequence[str], is_census: bool) -> pd.DataFrame:
    entries = [each for layer in layers.values() for each in layer.entries]
    columns = _columns([each.get("landscape", {"metrics": {}}) for each in entries])
    if is_census:
        columns["left_out"] = np.array([each["left_out"] for each in entries], float)
    owners = np.arange(len(entries))
    index = _index({key: (_labels(layers, key), owners) for key in keys}) if keys else pd.RangeIndex(len(entries))
    return pd.DataFrame(columns, index)


def tidy_table(layers: Mapping[Any, Landscapes], has_regions: bool) -> pd.DataFrame:
    """Each landscape follows its classes."""
    classes, picks, owners = _class_rows(layers)
    subjects = classes + [each["landscape"] for layer in layers.values() for each in layer.entries]
    wholes = np.arange(len(subjects) - len(classes))
    picks, owners = np.concatenate([picks, len(classes) + wholes]), np.concatenate([owners, wholes])
    order = np.argsort(owners, kind="stable")
    metrics = [one["metrics"] for one in subjects]
    sizes = np.array([len(each) for each in metrics])
    counts = sizes[picks[order]]
    picks, owners = picks[order].repeat(counts), owners[order].repeat(counts)
    places = (sizes.cumsum() - sizes)[picks] + np.arange(len(picks)) - (counts.cumsum() - counts).repeat(counts)
    is_whole = picks >= len(classes)
    columns = {
        "layer": _labels(layers, "layer")[owners],
        "level": np.array(["class", "landscape"], object)[is_whole.astype(int)],
        "class": pd.arrays.IntegerArray(np.array([one.get("class", 0) for one in subjects])[picks], is_whole),
        "id": pd.arrays.IntegerArray(np.zeros(len(picks), np.int64), np.ones(len(picks), bool)),
        "metric": np.array(list(chain.from_iterable(metrics)), object)[places],
        "value": np.array([value for each in metrics for value in each.values()], float)[places],
    }
    return pd.DataFrame(columns | ({"region": _labels(layers, "region")[owners]} if has_regions else {}))


def _class_rows(layers: Mapping[Any, Landscapes]) -> _Rows:
    """A landscape that has cells gets a row for each class that any other of its layer has."""
    subjects: list[Subject] = []
    picks, owners, first_owner = [], [], 0
    for entries, absent in layers.values():
        lists = [each.get("classes", []) for each in entries]
        own = list(chain.from_iterable(lists))
        counts = np.array([len(each) for each in lists])
        with_cells = np.flatnonzero(counts)
        codes, examples, columns = np.unique([one["class"] for one in own], return_index=True, return_inverse=True)
        grid = np.empty((len(with_cells), len(codes)), np.int64)
        grid[:] = len(subjects) + len(own) + np.arange(len(codes))
        grid[np.arange(len(grid)).repeat(counts[with_cells]), columns] = len(subjects) + np.arange(len(own))
        subjects += own + [own[place] | absent for place in examples]
        picks.append(grid.ravel())
        owners.append(first_owner + with_cells.repeat(len(codes)))
        first_owner += len(entries)
    return _Rows(subjects, np.concatenate(picks), np.concatenate(owners))


def _columns(subjects: list[Subject]) -> dict[str, Any]:
    metrics = [one["metrics"] for one in subjects]
    holders = {name: subjects for name in [*COUNTS, "background_cells"] if name in subjects[0]}
    holders |= dict.fromkeys(chain.from_iterable(metrics), metrics)
    columns = {name: np.array([each.get(name) for each in dicts]) for name, dicts in holders.items()}
    return {name: values.astype(float) if values.dtype == object else values for name, values in columns.items()}


def _labels(layers: Mapping[Any, Landscapes], key: str) -> Any:
    """The layer or the region of each landscape."""
    labels = [name if key == "layer" else each["region"] for name, layer in layers.items() for each in layer.entries]
    return pd.Series(labels).to_numpy()


def _index(levels: Mapping[str, tuple[Any, Any]]) -> Any:
    """Each level is some labels, and for each row a place among those."""
    if len(levels) == 1:
        ((name, (labels, places)),) = levels.items()
        return pd.Index(labels[places], name=name)
    coded = [(*pd.factorize(labels, sort=True), places) for labels, places in levels.values()]
    codes = [each[places] for each, _, places in coded]
    return pd.MultiIndex([distinct for _, distinct, _ in coded], codes, names=list(levels), verify_integrity=False)
