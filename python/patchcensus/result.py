"""A result document as pandas tables."""

import os
import uuid
import warnings
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any, Protocol, overload

import pandas as pd

from .errors import BadInput
from .options import FilePath
from .patch_table import has_pyarrow, read_csv, read_parquet
from .text import printable

COUNTS = ["patches", "cells", "faces", "largest"]


class MapWarning(UserWarning):
    """Something that bears on the figures, such as a distorting projection or an empty region."""


class KeptFiles(Protocol):
    def read(self, name: str) -> Iterator[bytes]:
        """All of "patches.parquet", "patches" or "labels", or else an exception."""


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
            for one in each["classes"]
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
            for level, subjects in (("class", each["classes"]), ("landscape", [each["landscape"]]))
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
        if has_pyarrow():
            return read_parquet(self._files.read("patches.parquet"), self._name_type, chunksize)
        return read_csv(self._files.read("patches"), self._name_type, chunksize)

    def save_patches(self, path: FilePath, overwrite: bool = False) -> None:
        """Writes the table of a census that had `patches=True`, as Parquet, whole or not at all."""
        if Path(path).suffix.lower() != ".parquet":
            raise BadInput("save_patches writes Parquet; end the name with .parquet.")
        self._save("patches.parquet", path, overwrite)

    def save_labels(self, path: FilePath, overwrite: bool = False) -> None:
        """Writes the labelled map of a census that had `labels`, as a GeoTIFF, whole or not at all."""
        self._save("labels", path, overwrite)

    def _save(self, name: str, path: FilePath, overwrite: bool) -> None:
        target = Path(path)
        if target.exists() and not overwrite:
            raise BadInput(f"{target} exists; choose another name, or pass overwrite=True.")
        staged = target.with_name(f".{target.name}.{uuid.uuid4().hex}")
        try:
            with open(staged, "wb") as file:
                file.writelines(self._files.read(name))
            os.replace(staged, target)
        finally:
            staged.unlink(missing_ok=True)

    def __repr__(self) -> str:
        patches = sum(each["landscape"]["patches"] for each in self._landscapes)
        if self._has_regions:
            return f"<Result: {patches:,} patches in {len(self._landscapes):,} regions>"
        return f"<Result: {patches:,} patches of {len(self.classes)} classes, {self.digest}>"


def _row(subject: dict[str, Any]) -> dict[str, Any]:
    metrics = subject["metrics"]
    row = {name: float("nan") if value is None else value for name, value in metrics.items()}
    return {name: subject[name] for name in COUNTS if name in subject} | row
