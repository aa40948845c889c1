"""A result document as pandas tables."""

import os
import uuid
import warnings
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any, Protocol, overload

import pandas as pd

from .declared import OUTPUTS
from .errors import BadInput
from .options import FilePath
from .patch_table import has_pyarrow, read_csv, read_parquet
from .text import printable

COUNTS = ["patches", "cells", "faces", "largest"]


class MapWarning(UserWarning):
    """Something that bears on the figures, such as a distorting projection or an empty region."""


class KeptFiles(Protocol):
    def read(self, name: str) -> Iterator[bytes]:
        """All of an output, such as "patches.csv" or "labels.tif", or else an exception."""


class Result:
    """With regions or a grid, each table also says which region. An undefined metric is NaN."""

    def __init__(self, document: dict[str, Any], files: KeptFiles, name_type: type = str) -> None:
        self.document = document
        """Everything, as JSON has it: also histograms, the largest patches and timings."""
        self._files = files
        self._has_regions = "regions" in document
        self._landscapes: list[dict[str, Any]] = document.get("regions", [document])
        self._name_type = name_type
        if self._has_regions:
            self._landscapes = [
                each | {"region": name_type(each["region"])} for each in self._landscapes
            ]
        of_regions = [
            f"Region '{each['region']}': {sentence}"
            for each in document.get("regions", [])
            for sentence in each.get("warnings", [])
        ]
        for sentence in document.get("warnings", []) + of_regions[:10]:
            warnings.warn(printable(sentence), MapWarning, stacklevel=3)

    @property
    def digest(self) -> "str | pd.Series[str]":
        """Runs with equal digests found the same patches. With regions, a Series by region."""
        if not self._has_regions:
            return str(self.document["digest"])
        digests = {each["region"]: each["digest"] for each in self._landscapes}
        return pd.Series(digests, name="digest").rename_axis("region")

    @cached_property
    def classes(self) -> pd.DataFrame:
        """A row for each class and a column for each metric, indexed by (region and) class."""
        rows = [
            {
                "region": each.get("region"),
                "class": one["class"],
                "name": printable(one["name"]) if "name" in one else None,
                **_row(one),
            }
            for each in self._landscapes
            for one in each.get("classes", [])
        ]
        table = pd.DataFrame(rows, columns=None if rows else ["region", "class", "name", *COUNTS])
        if self._has_regions:
            return table.set_index(["region", "class"])
        return table.drop(columns="region").set_index("class")

    @cached_property
    def landscape(self) -> pd.DataFrame:
        """One row, or one for each region."""
        names = [each.get("region") for each in self._landscapes]
        return pd.DataFrame(
            [_row(each["landscape"]) for each in self._landscapes],
            index=pd.Index(names, name="region") if self._has_regions else None,
        )

    def tidy(self) -> pd.DataFrame:
        """The long table of landscapemetrics: layer, level, class, id, metric and value."""
        rows = [
            (1, level, one.get("class"), None, metric, value, each.get("region"))
            for each in self._landscapes
            for level, subjects in (("class", each.get("classes", [])), ("landscape", [each["landscape"]]))
            for one in subjects
            for metric, value in one["metrics"].items()
        ]
        columns = ["layer", "level", "class", "id", "metric", "value", "region"]
        table = pd.DataFrame(rows, columns=columns)
        table = table.astype({"class": "Int64", "id": "Int64", "value": float})
        return table if self._has_regions else table.drop(columns="region")

    @overload
    def patches(self) -> pd.DataFrame:
        ...

    @overload
    def patches(self, chunksize: int) -> Iterator[pd.DataFrame]:
        ...

    def patches(self, chunksize: int | None = None) -> Any:
        """A row for each patch, in no special order, if the census had `patches=True`.

        With `chunksize`, tables of so many rows, of which only one is in memory at a time.
        This is much faster if pyarrow is installed.
        """
        return self.table("patches", chunksize)

    def table(self, name: str, chunksize: int | None = None) -> Any:
        """Any table that the job kept, read as `patches` reads its own."""
        if has_pyarrow():
            return read_parquet(self._files.read(f"{name}.parquet"), self._name_type, chunksize)
        return read_csv(self._files.read(f"{name}.csv"), self._name_type, chunksize)

    def save(self, name: str, path: FilePath, overwrite: bool = False) -> None:
        """Writes an output that the job kept, such as "patches" or "labels", whole or not at all.

        A table becomes a Parquet file, and a raster a GeoTIFF.
        """
        if name not in OUTPUTS:
            raise BadInput(f"There is no output {name!r}; use one of {', '.join(OUTPUTS)}.")
        suffixes = (".parquet",) if OUTPUTS[name] == "table" else (".tif", ".tiff")
        if Path(path).suffix.lower() not in suffixes:
            raise BadInput(f"That output is a {OUTPUTS[name]}; end the name with {suffixes[0]}.")
        target = Path(path)
        if target.exists() and not overwrite:
            raise BadInput(f"{target} exists; choose another name, or pass overwrite=True.")
        staged = target.with_name(f".{target.name}.{uuid.uuid4().hex}")
        try:
            with open(staged, "wb") as file:
                file.writelines(self._files.read(name + suffixes[0]))
            os.replace(staged, target)
        finally:
            staged.unlink(missing_ok=True)

    def __repr__(self) -> str:
        if kind := self.document.get("run", {}).get("job", {}).get("kind"):
            return f"<Result of {kind}>"
        patches = sum(each["landscape"]["patches"] for each in self._landscapes)
        if self._has_regions:
            return f"<Result: {patches:,} patches in {len(self._landscapes):,} regions>"
        return f"<Result: {patches:,} patches of {len(self.classes)} classes, {self.digest}>"


def _row(subject: dict[str, Any]) -> dict[str, Any]:
    metrics = subject["metrics"]
    row = {name: float("nan") if value is None else value for name, value in metrics.items()}
    return {name: subject[name] for name in COUNTS if name in subject} | row
