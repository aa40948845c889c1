"""One table of regions for maps that the program counted one by one."""

import csv
from collections.abc import Mapping
from pathlib import Path

from .text import inert


def join_region_tables(by_layer: Mapping[str, Path], joined: Path) -> None:
    """In each of the tables, the first column is `layer`, and holds 1."""
    (_join_parquet if joined.suffix == ".parquet" else _join_csv)(by_layer, joined)


def _join_parquet(by_layer: Mapping[str, Path], joined: Path) -> None:
    import pyarrow.parquet

    schema = pyarrow.parquet.read_schema(next(iter(by_layer.values())))
    with pyarrow.parquet.ParquetWriter(joined, schema) as writer:
        for name, path in by_layer.items():
            with open(path, "rb") as file:
                for rows in pyarrow.parquet.ParquetFile(file).iter_batches():
                    columns = [pyarrow.repeat(name, len(rows)), *rows.columns[1:]]
                    writer.write_table(pyarrow.Table.from_arrays(columns, schema=schema))


def _join_csv(by_layer: Mapping[str, Path], joined: Path) -> None:
    with open(joined, "w", encoding="utf-8", newline="") as out:
        writer = csv.writer(out, lineterminator="\n")
        for number, (name, path) in enumerate(by_layer.items()):
            with open(path, encoding="utf-8", newline="") as file:
                rows, layer = csv.reader(file), inert(name)
                header = next(rows)
                if number == 0:
                    writer.writerow(header)
                writer.writerows([layer, *row[1:]] for row in rows)
