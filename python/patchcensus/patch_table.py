"""A patch table as pandas tables: from Parquet if pyarrow is installed, and else from CSV."""

import importlib.util
import io
import tempfile
from collections.abc import Iterator
from functools import lru_cache
from typing import IO, Any

import pandas as pd

from .text import region_named


def has_pyarrow() -> bool:
    return importlib.util.find_spec("pyarrow") is not None


def read_parquet(
    pieces: Iterator[bytes], name_type: type, chunksize: int | None, keeps_geometry: bool = False
) -> Any:
    import pyarrow.parquet

    file = tempfile.TemporaryFile(prefix="patchcensus-")
    try:
        file.writelines(pieces)
        table = pyarrow.parquet.ParquetFile(file)
    except BaseException:
        file.close()
        raise
    columns = [name for name in table.schema_arrow.names if keeps_geometry or name != "geometry"]
    if chunksize is not None:
        return _chunks(file, table.iter_batches(chunksize, columns=columns), name_type)
    with file:
        return _frame(table.read(columns), name_type)


def _chunks(file: IO[bytes], batches: Iterator[Any], name_type: type) -> Iterator[pd.DataFrame]:
    with file:
        rows = 0
        for batch in batches:
            frame = _frame(batch, name_type)
            frame.index += rows
            rows += len(frame)
            yield frame


def _frame(rows: Any, name_type: type) -> pd.DataFrame:
    """With the types that CSV gives. In 32 bits, `row * cols` would overflow without a warning."""
    frame: pd.DataFrame = rows.to_pandas()
    for name in frame.select_dtypes("int32"):
        frame[name] = frame[name].astype("int64")
    if "region" in frame and name_type is not str:
        frame["region"] = frame["region"].map(lru_cache(maxsize=None)(name_type))
    return frame


def read_csv(pieces: Iterator[bytes], name_type: type, chunksize: int | None) -> Any:
    def region_in(field: str) -> Any:
        return name_type(region_named(field))

    converters: dict[str, Any] = {"region": lru_cache(maxsize=None)(region_in), "name": region_named}
    converters["layer"] = lru_cache(maxsize=None)(region_named)
    return pd.read_csv(
        io.BufferedReader(_Stream(pieces)),
        chunksize=chunksize,
        converters=converters,
        keep_default_na=False,  # A region may well be named NA.
        na_values=[""],
        float_precision="round_trip",
    )


class _Stream(io.RawIOBase):
    """Pieces of bytes as the file that pandas wants."""

    def __init__(self, pieces: Iterator[bytes]) -> None:
        self._pieces = pieces
        self._left = memoryview(next(pieces))  # A refusal comes now, and not from inside pandas.

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._left = self._left or memoryview(next(self._pieces, b""))
        size = min(len(buffer), len(self._left))
        buffer[:size], self._left = self._left[:size], self._left[size:]
        return size
