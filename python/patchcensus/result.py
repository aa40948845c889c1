"""A result document as pandas tables."""

import contextlib
import gc
import json
import tempfile
import warnings
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Protocol, overload

import pandas as pd

from . import display
from .declared import OUTPUTS
from .errors import BadInput, Error
from .options import FilePath
from .patch_table import has_pyarrow, read_csv, read_parquet
from .program import call_program, find_program
from .regions import Regions
from .saving import is_part_of, save_output
from .shapes import squares_of, with_lines, with_outlines, with_points
from .tables import Layer, class_table, columns_of, landscape_table, tidy_table
from .text import printable

if TYPE_CHECKING:
    from geopandas import GeoDataFrame

LEAST_BYTES_BY_COLUMNS = 2 << 20


class MapWarning(UserWarning):
    """Something that bears on the figures, such as a distorting projection or an empty region."""


class KeptFiles(Protocol):
    def read(self, name: str) -> Iterator[bytes]:
        """All of an output, such as "patches.csv" or "labels.tif", or else an exception."""


def kind_of(document: dict[str, Any]) -> str | None:
    """None for a census whose metrics are in its document."""
    job = document.get("run", {}).get("job", {})
    return "region_table" if job.get("region_table") else job.get("kind")


class Result:
    """With regions or a grid, each table also says which region. An undefined metric is NaN."""

    def __init__(
        self, document: dict[str, Any], files: KeptFiles, regions: Regions | None = None, is_layer: bool = False
    ) -> None:
        self._columns = document.pop("columns", None)
        self._text = document.pop("text", None)
        self._head = document  # With columns, it lacks most regions.
        self._files = files
        self._kind = kind_of(document)
        self.has_regions = bool(entries_in(document))
        self._keys = ["region"] if self.has_regions else []
        self._regions = regions
        self._name_type = regions.name_type() if regions else str
        self.warnings = warnings_in(document)
        if not is_layer:
            warn_of(self.warnings)

    @cached_property
    def document(self) -> dict[str, Any]:
        """Everything, as JSON has it: also histograms, the largest patches and timings."""
        return self._head | {"regions": _parse(self._text)["regions"]} if self._text else self._head

    @property
    def measured(self) -> str:
        """The cells' size, what counted as no-data, and the share of cells left out."""
        facts = self._head["run"]["map"]
        size = " x ".join("?" if side is None else f"{side:g}" for side in facts["cell_size"])
        unit = f"{facts['unit']}s" if facts["unit"] else "in an unknown unit"
        nodata = " and ".join(f"{value:.10g}" for value in facts["nodata"]) or "none"
        stated = f"Cells of {size} {unit}; no-data value {nodata}; {'with a' if facts['mask'] else 'no'} mask"
        if self._kind:
            return stated
        shares = self.landscape["left_out"].dropna()
        ends = dict.fromkeys(f"{share:.1%}" for share in (shares.min(), shares.max()))
        cells = "a region's cells" if self.has_regions else "cells"
        return f"{stated}; {' to '.join(ends) if len(shares) else 'n/a'} of {cells} left out"

    @property
    def metrics(self) -> list[str]:
        """The names of those that the job reports, for classes or for landscapes."""
        first = (entries_in(self._head) or [self._head])[0]
        if "landscape" not in first:
            raise BadInput(f"A job of the kind {self._kind} has its metrics in its output; use .save() or .table().")
        of_classes = first.get("classes") or [self._head["run"].get("absent_class", {"metrics": {}})]
        subjects = of_classes[0], first["landscape"]
        return list(dict.fromkeys(name for each in subjects for name in each["metrics"]))

    @property
    def digest(self) -> "str | pd.Series[str]":
        """Runs with equal digests found the same patches. With regions, a Series by region."""
        if "digest" not in self._landscapes[0]:
            raise BadInput(f"A job of the kind {self._kind} has no digest; compare its metrics.")
        if not self.has_regions:
            return str(self.document["digest"])
        digests = {each["region"]: each["digest"] for each in self._landscapes}
        return pd.Series(digests, name="digest").rename_axis("region")

    @cached_property
    def classes(self) -> pd.DataFrame:
        """A row for each class and a column for each metric, indexed by (layer, region and) class.

        A region that has cells has a row for every class that any region has.
        """
        return class_table(self._by_layer, self._keys)

    @cached_property
    def landscape(self) -> pd.DataFrame:
        """One row, or one for each layer and region."""
        return landscape_table(self._by_layer, self._keys, is_census=not self._kind)

    @property
    def regions(self) -> "GeoDataFrame":
        """Each region's polygons and your own columns, with the metrics of its landscape."""
        return self._shapes.join(self.landscape, lsuffix="_")

    def for_class(self, code: int) -> "GeoDataFrame":
        """The same with the metrics of one class. Where that is absent, its amounts are 0."""
        shapes = self._shapes
        codes = self.classes.index.get_level_values("class")
        if code not in codes:
            known = ", ".join(map(str, sorted(set(codes))))
            raise BadInput(f"No region has the class {code}; choose one of: {known}.")
        rows = self.classes[codes == code].droplevel("class").drop(columns="name")
        return shapes.join(rows, lsuffix="_")

    def plot(
        self, metric: str | None = None, of_class: int | None = None, ax: Any = None, **style: Any
    ) -> Any:
        """A bar for each class; or with regions, a map of them. Returns matplotlib's axes."""
        return display.plot_metric(self, metric, of_class, ax, **style)

    def plot_sizes(self, ax: Any = None) -> Any:
        """How much of each class lies in small patches, and how much in large ones."""
        return display.plot_sizes(self, ax)

    def tidy(self) -> pd.DataFrame:
        """The long table of landscapemetrics: layer, level, class, id, metric and value."""
        return tidy_table(self._by_layer, self.has_regions)

    def values_of(self, metric: str, codes: list[int] | None, if_absent: float | None) -> dict[Any, float | None]:
        """Of these classes, or else of the landscape. With regions, of one class at most, and by region."""
        values = {}
        for each in self._landscapes:
            own = {one["class"]: one for one in each.get("classes", [])}
            subjects: dict[Any, Any] = {"landscape": each["landscape"]}
            if codes is not None:  # A landscape without cells has no share of anything.
                has_cells = own or each["landscape"].get("background_cells")
                absent = {"metrics": {metric: if_absent if has_cells else None}}
                subjects = {code: own.get(code, absent) for code in codes}
            for key, subject in subjects.items():
                values[each.get("region", key)] = subject["metrics"].get(metric)
        return values

    @overload
    def patches(self, *, geometry: Literal[False] = False) -> pd.DataFrame: ...

    @overload
    def patches(self, *, geometry: Literal[True]) -> "GeoDataFrame": ...

    @overload
    def patches(self, chunksize: int, *, geometry: bool = False) -> Iterator[pd.DataFrame]: ...

    def patches(self, chunksize: int | None = None, *, geometry: bool = False) -> Any:
        """A row for each patch, in no special order, if the census had `patches=True`.

        With `geometry`, a GeoDataFrame with a point inside each patch. With `chunksize`, tables of
        so many rows, of which only one is in memory at a time. This is much faster with pyarrow.
        """
        rows = self.table("patches", chunksize)
        if not geometry:
            return rows
        run = self._head["run"]
        return (with_points(each, run) for each in rows) if chunksize else with_points(rows, run)

    @overload
    def polygons(self) -> "GeoDataFrame": ...

    @overload
    def polygons(self, chunksize: int) -> Iterator["GeoDataFrame"]: ...

    def polygons(self, chunksize: int | None = None) -> Any:
        """As `patches`, with each patch's outline, if the census had `polygons=True`."""
        rows, run = self.table("polygons", chunksize), self._head["run"]
        if chunksize:
            return (with_outlines(each, run) for each in rows)
        return with_outlines(rows, run)

    @overload
    def links(self, *, geometry: Literal[False] = False) -> pd.DataFrame: ...

    @overload
    def links(self, *, geometry: Literal[True]) -> "GeoDataFrame": ...

    def links(self, *, geometry: bool = False) -> Any:
        """A row for each pair of patches within the radius, if the census had `links=True`.

        With `geometry`, a GeoDataFrame with a line between the nearest cells of each pair.
        """
        rows = self.table("links")
        return with_lines(rows, self._head["run"]) if geometry else rows

    def table(self, name: str, chunksize: int | None = None) -> Any:
        """Any table that the job kept, read as `patches` reads its own."""
        if has_pyarrow() and getattr(self._files, "has_parquet", True):
            pieces = self._files.read(f"{name}.parquet")
            return read_parquet(pieces, self._name_type, chunksize, name == "polygons")
        return read_csv(self._files.read(f"{name}.csv"), self._name_type, chunksize)

    def save(self, name: str, path: FilePath, overwrite: bool = False) -> None:
        """Writes an output that the job kept, such as "patches" or "labels", whole or not at all.

        A table becomes a Parquet file, and a raster a GeoTIFF with its QGIS style beside it.
        """
        if name not in OUTPUTS:
            raise BadInput(f"There is no output {name!r}; use one of {', '.join(OUTPUTS)}.")
        suffixes = (".parquet",) if OUTPUTS[name] == "table" else (".tif", ".tiff")
        if Path(path).suffix.lower() not in suffixes:
            raise BadInput(f"That output is a {OUTPUTS[name]}; end the name with {suffixes[0]}.")
        style = (lambda: b"".join(self._files.read(f"{name}.qml"))) if OUTPUTS[name] == "raster" else None
        if any(is_part_of(Path(path), Path(each)) for each in getattr(self._files, "inputs", [])):
            raise BadInput(f"{path} is an input of that job; choose another name.")
        save_output(Path(path), lambda: self._files.read(name + suffixes[0]), style, overwrite)

    @cached_property
    def _shapes(self) -> Any:
        run = self._head["run"]
        if "grid" in run:
            return squares_of(run)
        if not (self.has_regions and self._regions):
            raise BadInput("That census had no polygons; run it with regions or a grid.")
        return self._regions.table(run["map"]["crs"], self.landscape.index)

    @cached_property
    def _landscapes(self) -> list[dict[str, Any]]:
        return [each | {"region": self._name_type(each["region"])} for each in entries_in(self.document)] or [self._head]

    @cached_property
    def _by_layer(self) -> dict[Any, Layer]:
        columns = self._columns or columns_of(entries_in(self._head) or [self._head])
        if self.has_regions and self._name_type is not str:
            columns = columns | {"region": list(map(self._name_type, columns["region"]))}
        return {1: Layer(columns, self._head["run"].get("absent_class", {}))}

    def _repr_html_(self) -> str | None:
        return None if self._kind else display.html_of(self)

    def __repr__(self) -> str:
        if self._kind:
            return f"<Result of {self._kind}>"
        patches = sum(counts := self._by_layer[1].columns["landscape.patches"])
        if self.has_regions:
            return f"<Result: {patches:,} patches in {len(counts):,} regions>"
        return f"<Result: {patches:,} patches of {len(self.classes)} classes, {self.digest}>"


def parse_result(text: bytes) -> dict[str, Any]:
    """For `Result`. The program turns a census of many regions into columns, if this machine has it."""
    is_large = len(text) >= LEAST_BYTES_BY_COLUMNS and text.startswith(b'{"regions":[') and b',"digest":' in text[:2000]
    if is_large and find_program():
        with contextlib.suppress(Error, OSError), tempfile.NamedTemporaryFile(prefix="patchcensus-") as file:
            file.write(text)
            file.flush()
            return _parse(call_program(["columns", file.name], False)) | {"text": text}
    return _parse(text)


def _parse(text: bytes) -> dict[str, Any]:
    """JSON has no cycles, and looking for them would take half of the time."""
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        return dict(json.loads(text))
    finally:
        if was_collecting:
            gc.enable()


def add_warnings(document: dict[str, Any], sentences: list[str]) -> None:
    for each in document.get("layers", [document]) if sentences else []:
        each["warnings"] += sentences


def entries_in(document: dict[str, Any]) -> list[dict[str, Any]]:
    """Its regions, or the candidates of a ranking, which make the same tables."""
    return list(document.get("regions") or document.get("candidates") or [])


def warnings_in(document: dict[str, Any]) -> list[str]:
    of_regions = [
        f"Region '{each['region']}': {sentence}"
        for each in entries_in(document)
        for sentence in each.get("warnings", [])
    ]
    return [printable(each) for each in document.get("warnings", []) + of_regions[:10]]


def warn_of(sentences: list[str]) -> None:
    for sentence in sentences:
        warnings.warn(sentence, MapWarning, stacklevel=4)
