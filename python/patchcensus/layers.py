"""The result of one request for several maps, such as the years of a series."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import TYPE_CHECKING, Any

import pandas as pd

from . import display
from .declared import AMOUNTS
from .errors import BadInput
from .regions import Regions
from .result import KeptFiles, Result, entries_in, kind_of, warn_of, warnings_in
from .tables import Layer

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

MOST_WARNINGS = 20
VERDICT = "unlike_classes", "why_unlike"  # The members of `run` that compare its maps.


class Layers(Result):
    """Each table also says which layer. A table is made when it is first asked for."""

    def __init__(self, document: dict[str, Any], files: KeptFiles, regions: Regions | None = None) -> None:
        self._head, self._text = document, None
        self._files = files
        self._regions = regions
        self._name_type = regions.name_type() if regions else str
        self._kind = kind_of(document)
        self.has_regions = bool(entries_in(document["layers"][0]))
        self._keys = ["layer", "region"] if self.has_regions else ["layer"]
        self.warnings = _warnings_of(document["layers"])
        warn_of(self.warnings)

    @cached_property
    def layers(self) -> dict[str, Result]:
        """What each map alone would have given, by its name and in the request's order."""
        usual = {key: value for key, value in self.document["run"].items() if key not in ("maps", *VERDICT)}
        found = {}
        for layer, own in zip(self.document["layers"], self.document["run"]["maps"], strict=True):
            run = usual | {key: value for key, value in own.items() if key not in ("name", "version")}
            alone = {key: value for key, value in layer.items() if key != "layer"}
            alone["run"] = {key: value for key, value in run.items() if value is not None}
            found[layer["layer"]] = Result(alone, self._files, self._regions, is_layer=True)
        return found

    @property
    def measured(self) -> str:
        return "\n".join(f"{name}: {each.measured}" for name, each in self.layers.items())

    @property
    def metrics(self) -> list[str]:
        return list(dict.fromkeys(name for each in self.layers.values() for name in each.metrics))

    @property
    def digest(self) -> pd.Series[str]:
        """By layer, and with regions by region too."""
        digests: dict[str, Any] = {name: each.digest for name, each in self.layers.items()}
        if self.has_regions:
            by_region: pd.Series[str] = pd.concat(digests, names=["layer"])
            return by_region
        return pd.Series(digests, name="digest").rename_axis("layer")

    @property
    def regions(self) -> GeoDataFrame:
        raise _needs_one_layer(self, "regions")

    def for_class(self, code: int) -> GeoDataFrame:
        raise _needs_one_layer(self, f"for_class({code})")

    def plot_sizes(self, ax: Any = None) -> Any:
        raise _needs_one_layer(self, "plot_sizes()")

    def trend(self, metric: str | None = None, of_class: int | None = None) -> pd.DataFrame:
        """One metric, with a row for each layer.

        With regions, each has a column: of that class, or else of its whole landscape. Without, each
        class has one, or the landscape if classes lack the metric.
        """
        metric = self._chosen(metric, of_class)
        by_class = of_class is not None or (not self.has_regions and metric in self._metrics_of_classes)
        if by_class:
            codes = self._codes() if of_class is None else [of_class]
            if not set(codes) <= set(self._codes()):
                known = ", ".join(map(str, self._codes()))
                raise BadInput(f"No layer has the class {of_class}; choose one of: {known}.")
            self._check_each_is_one_class(codes)
        # A metric that needs metres is undefined on a map without them, even for a class that is there.
        is_zero = metric in AMOUNTS and any(each["metrics"].get(metric) is not None for each in self._legend.values())
        rows = [each.values_of(metric, codes if by_class else None, 0 if is_zero else None) for each in self.layers.values()]
        table = pd.DataFrame(rows, index=pd.Index(list(self.layers), name="layer"), dtype=float)
        return table.rename_axis(columns="region" if self.has_regions else "class" if by_class else None)

    def plot(self, metric: str | None = None, of_class: int | None = None, ax: Any = None, **style: Any) -> Any:
        """A line through the layers for each column of `trend`. Returns matplotlib's axes."""
        metric = self._chosen(metric, of_class)
        return display.plot_trend(self.trend(metric, of_class), metric, of_class, self._legend, ax, **style)

    def _all_classes(self) -> Iterator[dict[str, Any]]:
        return (one for layer in self.document["layers"] for one in _classes_in(layer))

    def _check_each_is_one_class(self, codes: list[int]) -> None:
        """Only a trend pairs the layers' classes, so the program has given its verdict and not refused."""
        run = self.document["run"]
        if "held" not in run and self._has_no_sure_verdict():
            raise BadInput("An earlier release made this result, and its maps may differ in their classes; run the job again.")
        for code, reason in zip(run.get("unlike_classes", []), run.get("why_unlike", []), strict=True):
            if code in codes:
                raise BadInput(reason)

    def _has_no_sure_verdict(self) -> bool:
        """Up to 0.4.0, the program compared no names, and passed some imports that differ."""
        run = self.document["run"]
        rules = {((run | own).get("map") or {}).get("import_rules") for own in run["maps"]}
        names = {(one["class"], one["name"]) for one in self._all_classes() if one.get("name")}
        return len(rules) > 1 or any(len(set(side)) < len(names) for side in zip(*names, strict=True))

    @cached_property
    def _legend(self) -> dict[int, dict[str, Any]]:
        """Each class that any layer has, with its name and its colour."""
        return {one["class"]: one for one in self._all_classes()}

    @property
    def _metrics_of_classes(self) -> list[str]:
        return list(next(iter(self._legend.values()), {"metrics": {}})["metrics"])

    def _codes(self) -> list[int]:
        return sorted(self._legend)

    def _chosen(self, metric: str | None, of_class: int | None) -> str:
        first = next(iter(self.layers.values()))
        of_landscapes = [name for name in first.metrics if name in first.landscape]
        if of_class is not None:
            offered = self._metrics_of_classes
        else:
            offered = of_landscapes if self.has_regions else [*self._metrics_of_classes, *of_landscapes]
        if metric is None and offered:
            return next((usual for usual in ("pland", "ed") if usual in offered), offered[0])
        if metric is not None and metric in offered:
            return metric
        if of_class is None and self.has_regions and (metric is None or metric in self._metrics_of_classes):
            raise BadInput("That is a metric of classes, and each region has several; choose one with of_class.")
        raise BadInput(f"Choose a metric that this table has: {', '.join(dict.fromkeys(offered))}.")

    @cached_property
    def _by_layer(self) -> dict[Any, Layer]:
        return {name: each._by_layer[1] for name, each in self.layers.items()}

    def _repr_html_(self) -> str | None:
        if self._kind == "region_table":
            return None
        return str(self.landscape.to_html(max_rows=display.MOST_ROWS, max_cols=display.MOST_COLUMNS))

    def __repr__(self) -> str:
        names = [layer["layer"] for layer in self.document["layers"]]
        return f"<Result: {len(names)} layers, from {names[0]!r} to {names[-1]!r}>"


def document_of_layers(results: Mapping[str, dict[str, Any]]) -> dict[str, Any]:
    """Of maps that were counted one by one, in the form that the program gives to several."""
    usual = next(iter(results.values()))["run"]
    layers, maps, of_all = [], [], {}
    for name, result in results.items():
        own = dict.fromkeys(usual) | result["run"]
        of_all = {key: own.pop(key) for key in VERDICT if key in own}  # The last covers all the maps.
        layers.append({"layer": name} | {key: value for key, value in result.items() if key != "run"})
        maps.append({"name": name} | {key: value for key, value in own.items() if usual.get(key) != value})
    return {"layers": layers, "run": usual | of_all | {"maps": maps}}


def _classes_in(layer: dict[str, Any]) -> Iterator[dict[str, Any]]:
    return (one for each in entries_in(layer) or [layer] for one in each.get("classes", []))


def _warnings_of(layers: list[dict[str, Any]]) -> list[str]:
    """A sentence stands once, with the layers that it is about unless those are all."""
    about: dict[str, list[str]] = {}
    for layer in layers:
        for sentence in dict.fromkeys(warnings_in(layer)):
            about.setdefault(sentence, []).append(layer["layer"])
    found = [
        sentence if len(names) == len(layers) else f"In {', '.join(map(repr, names))}: {sentence}"
        for sentence, names in about.items()
    ]
    if len(found) > MOST_WARNINGS:
        found[MOST_WARNINGS:] = [f"There are {len(found) - MOST_WARNINGS} more warnings; see those of each of .layers."]
    return found


def _needs_one_layer(result: Layers, member: str) -> BadInput:
    return BadInput(f"That is for one map; choose a layer, as in .layers[{next(iter(result.layers))!r}].{member}.")
