"""Runs in the virtual environment: shows a patch table to other people's Parquet readers.

    parquet_readers.py file TABLE.parquet TABLE.csv       prints the file's description as JSON
    parquet_readers.py polygons TABLE.parquet TABLE.csv   the same for GeoParquet with outlines
    parquet_readers.py url URL TOKEN CONDITION            prints what DuckDB selects in place
    parquet_readers.py client URLS TOKEN JOB TABLE.csv    checks the Python client
    parquet_readers.py local RASTER TABLE.csv             checks patchcensus.run
    parquet_readers.py layers RASTER...                   checks its table of regions for a dict of maps
"""

import json
import struct
import sys

import duckdb
import duckdb_extensions
import fastparquet
import pandas as pd
import pyarrow.compute
import pyarrow.parquet


def assert_same_rows(found, csv):
    expected = pd.read_csv(
        csv, float_precision="round_trip", dtype={"region": str}, keep_default_na=False, na_values=[""]
    )
    found, expected = (
        each.drop(columns="geometry", errors="ignore")
        .sort_values(["row", "col", *each.filter(["region"])], ignore_index=True)
        for each in (found, expected)
    )
    pd.testing.assert_frame_equal(found, expected, check_dtype=False, check_exact=True)


def assert_true_statistics(file):
    for index in range(file.num_row_groups):
        for number, column in enumerate(file.read_row_group(index).columns):
            stated = file.metadata.row_group(index).column(number).statistics
            assert stated.null_count == column.null_count
            if file.schema.names[number] != "geometry":
                true = pyarrow.compute.min_max(column).as_py()
                assert {"min": stated.min, "max": stated.max} == true


def check_file(path, csv):
    file = pyarrow.parquet.ParquetFile(path)
    table = pd.read_parquet(path)
    assert_same_rows(table, csv)
    assert_same_rows(duckdb.sql(f"select columns(c -> c != 'geometry') from '{path}'").df(), csv)
    assert_same_rows(fastparquet.ParquetFile(path).to_pandas(), csv)
    assert_true_statistics(file)
    return {
        "types": {field.name: str(field.type) for field in file.schema_arrow},
        "duckdb_types": [str(each) for each in duckdb.read_parquet(path).types],
        "rows": file.metadata.num_rows,
        "groups": file.num_row_groups,
        "metadata": {key.decode(): json.loads(text) for key, text in file.metadata.metadata.items()},
        "points": [
            [row.row, row.col, *struct.unpack("<BIdd", row.geometry)]
            for row in table.head(100).itertuples()
            if "geometry" in table
        ],
    }


def check_polygons(path, csv):
    import geopandas

    polygons = geopandas.read_parquet(path).set_index("id").sort_index()
    written = geopandas.GeoSeries.from_wkt(pd.read_csv(csv).set_index("id")["geometry"].sort_index())
    assert list(polygons.geometry.to_wkb()) == list(written.to_wkb())
    assert_same_rows(pd.read_parquet(path), csv)
    return {"epsg": polygons.crs.to_epsg(), "rows": len(polygons)}


def check_url(url, token, condition):
    database = duckdb.connect(config={"extension_directory": "extensions"})
    duckdb_extensions.import_extension("httpfs", con=database)
    database.sql(f"load httpfs; create secret (type http, bearer_token '{token}')")
    database.sql("call enable_logging('HTTP')")
    found = database.sql(f"select count(*), sum(cells) from '{url}' where {condition}").fetchone()
    sizes = "select sum(response.headers['Content-Length']::bigint) from duckdb_logs_parsed('HTTP')"
    return [*found, database.sql(f"{sizes} where request.type = 'GET'").fetchone()[0]]


def check_result(result, csv):
    table = result.patches()
    assert_same_rows(table, csv)
    assert table["row"].dtype == "int64"
    pd.testing.assert_frame_equal(pd.concat(result.patches(chunksize=10_000)), table)
    result.save("patches", "saved.parquet")
    assert_same_rows(pd.read_parquet("saved.parquet"), csv)


def check_client(urls, token, job, csv):
    import patchcensus

    check_result(patchcensus.Client(urls, token).job(job).result(), csv)


def check_local(raster, csv):
    import patchcensus

    check_result(patchcensus.run(raster, patches=True, geoparquet=True), csv)


def check_layers(*rasters: str) -> None:
    import patchcensus

    tables = []
    for maps in list(rasters), {each.removesuffix(".tif"): each for each in rasters}:
        patchcensus.run(maps, grid=10, region_table=True).save("region_table", "saved.parquet", overwrite=True)
        table = pyarrow.parquet.read_table("saved.parquet")
        tables.append(table.sort_by([(key, "ascending") for key in ("layer", "region", "class")]))
    assert len(tables[0]) > 0 and tables[0].equals(tables[1])


if __name__ == "__main__":
    print(json.dumps(globals()[f"check_{sys.argv[1]}"](*sys.argv[2:])))
