"""pyarrow, fastparquet and DuckDB find in `run`'s Parquet file the rows of its CSV file."""

import os

import numpy as np
import pytest
from sample_maps import land, save

DEFAULT_TYPES = {"class": "int32", "row": "int32", "col": "int32", "cells": "int64", "faces": "int64",
                 "area_ha": "double", "perimeter_m": "double"}  # fmt: skip


@pytest.fixture
def written(cli, parquet_readers):
    """Runs a job for both formats, compares them, and describes the Parquet file."""

    def write(*job):
        cli("run", *job, "--patches", "p.parquet", "--threads", 3)
        cli("run", *(word for word in job if word != "--geoparquet"), "--patches", "p.csv", "--threads", 3)
        return parquet_readers("file", "p.parquet", "p.csv")

    return write


def test_several_row_groups_take_under_ten_bytes_a_patch(cli, written):
    cli("synth", "map.tif", "--size", "4000x3000", "--preset", "percolation")
    table = written("map.tif", "--connectivity", 4)
    assert table["types"] == DEFAULT_TYPES and table["groups"] > 3
    assert os.path.getsize("p.parquet") < 10 * table["rows"]
    assert "geo" not in table["metadata"]


def test_geoparquet_has_a_point_in_each_patchs_first_cell_and_the_crs(written):
    cells = land(300, 200, codes=(-300, 7, 20), dtype=np.int16)
    table = written(save("map.tif", cells), "--geoparquet", "--grid", 64, "--edge-depth", 1)
    assert list(table["types"])[7:] == ["core_ha", "cores", "region", "geometry"]
    assert table["types"]["region"] == "string" and table["duckdb_types"][-1].startswith("GEOMETRY")
    assert table["metadata"]["geo"]["columns"]["geometry"]["crs"]["id"]["code"] == 3035
    assert table["points"]
    for row, col, *point in table["points"]:
        assert point == [1, 1, 4e6 + 30 * (col + 0.5), 3e6 - 30 * (row + 0.5)]


def test_true_areas_that_hardly_repeat_outgrow_the_dictionary(written):
    noise = np.random.default_rng(1).integers(0, 3, (90_000, 24), np.uint8)
    written(save("map.tif", noise, cell=(5e-4, 5e-4), epsg=4326, at=(10, 70)), "--connectivity", 4)


def test_a_map_without_metres_has_nulls_and_an_unknown_crs(written):
    save("map.tif", land(50, 60), cell=(0.001, 0.001), epsg=None, at=(10, 50))
    table = written("map.tif", "--geoparquet", "--labels", "ids.tif", "--overwrite")
    assert table["types"]["id"] == "int64"
    assert table["metadata"]["geo"]["columns"]["geometry"]["crs"] is None


def test_sizes_that_differ_by_hundreds_of_millions_are_read_alike(cli, written):
    cli("synth", "--to", "map", "--size", "40000x30000", "--preset", "sparse")
    written("map", "--min-cells", 200)


@pytest.mark.parametrize("patches", [1, 2, 33, 129, 257])
def test_a_page_that_ends_with_a_block_of_deltas_is_read_alike(written, patches):
    assert written(save("map.tif", np.uint8(np.arange(patches)[None] % 3)))["rows"] == patches


def test_a_table_without_rows_keeps_its_columns(written):
    table = written(save("map.tif", land(9, 9)), "--min-cells", 1000)
    assert (table["rows"], table["types"]) == (0, DEFAULT_TYPES)


def test_python_reads_the_table_with_pyarrow_where_it_has_that(cli, parquet_readers):
    cli("run", save("map.tif", land(900, 900)), "--patches", "p.csv")
    parquet_readers("local", "map.tif", "p.csv")


def test_n504_python_joins_the_tables_of_named_maps(cli, parquet_readers):
    parquet_readers("layers", save("a.tif", land(40, 40)), save("b.tif", land(40, 40)[::-1]))
