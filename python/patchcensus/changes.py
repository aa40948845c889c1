"""The result of comparing two maps, as pandas tables."""

from functools import cached_property
from typing import Any

import pandas as pd

from .errors import BadInput
from .result import Result


class Change(Result):
    """In a column of classes, NA is no-data; but in `differences`, it is the whole landscape."""

    @cached_property
    def transitions(self) -> pd.DataFrame:
        """A row for each pair of classes that occurs: from, to, cells and area_ha.

        With regions, it has those rows for each of them, and a first column `region`."""
        columns = ["from", "to", "cells", "area_ha"]
        if "regions" in self.document:
            regions = self.document["regions"]
            rows = [{"region": self._name_type(each["region"]), **row} for each in regions for row in each["transitions"]]
            table = pd.DataFrame(rows, columns=["region", *columns])
        else:
            table = pd.DataFrame(self.document["transitions"], columns=columns)
        return table.astype({"from": "Int64", "to": "Int64", "area_ha": float})

    def matrix(self, values: str = "area_ha") -> pd.DataFrame:
        """The same as a square: rows are the classes before, and columns the classes after."""
        if values not in ("area_ha", "cells"):
            raise BadInput('A matrix holds "area_ha" or "cells"; choose one of them.')
        rows = self._of_whole_map("transitions")
        amounts = {(each["from"], each["to"]): each[values] for each in rows}
        found = {code for pair in amounts for code in pair}
        codes = sorted(found, key=lambda code: (code is None, code))
        return pd.DataFrame(
            [[amounts.get((old, new), 0) for new in codes] for old in codes],
            index=pd.Index(codes, dtype="Int64", name="from"),
            columns=pd.Index(codes, dtype="Int64", name="to"),
            dtype=float if values == "area_ha" else "int64",
        )

    @cached_property
    def differences(self) -> pd.DataFrame:
        """A row for each class and metric: class, metric, before, after and difference."""
        numbers = dict.fromkeys(["before", "after", "difference"], float)
        table = pd.DataFrame(self._of_whole_map("differences"), columns=["class", "metric", *numbers])
        return table.astype({"class": "Int64", **numbers})

    @cached_property
    def fate_totals(self) -> pd.DataFrame:
        """The patches, cells and area of each class, date and fate, if the job had `fates=True`."""
        if "fates" not in self.document:
            raise BadInput("That job followed no patches; run it with fates=True.")
        columns = ["class", "date", "fate", "patches", "cells", "area_ha"]
        return pd.DataFrame(self.document["fates"], columns=columns).astype({"area_ha": float})

    def fates(self, chunksize: int | None = None) -> Any:
        """A row for each patch of each map, read as `patches` reads a census's."""
        return self.table("fates", chunksize)

    def _of_whole_map(self, member: str) -> Any:
        if "regions" in self.document:
            raise BadInput("A change by region has only the table `transitions`; use that.")
        return self.document[member]

    def _repr_html_(self) -> str:
        if "regions" in self.document:
            return str(self.transitions.to_html(max_rows=60))
        is_measured = self.transitions["area_ha"].notna().all()
        return str(self.matrix("area_ha" if is_measured else "cells").to_html())
