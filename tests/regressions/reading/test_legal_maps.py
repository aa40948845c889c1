"""The limits on a stranger's GeoTIFF must spare legal maps. 0.2.0 imports each of these from a URL."""

from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal

ZSTD, DEFLATE = ("COMPRESS=ZSTD", "ZSTD_LEVEL=1"), ("COMPRESS=DEFLATE", "ZLEVEL=1")


def create(cols, rows, bands, *options, compression=ZSTD):
    file = gdal.GetDriverByName("GTiff").Create("m.tif", cols, rows, bands, gdal.GDT_Byte, [*compression, *options])
    file.SetGeoTransform((0, 30, 0, 0, 0, -30))
    return file


def speckled_strips():
    band = (file := create(200_000, 1024, 1)).GetRasterBand(1)
    cells = np.repeat(np.random.default_rng(1).integers(1, 20, (256, 100_000), np.uint8), 2, 1)
    for row in range(0, 1024, 256):
        band.WriteArray(cells, 0, row)


def years_in_large_tiles():
    (file := create(3000, 2100, 38, "TILED=YES", "BLOCKXSIZE=2048", "BLOCKYSIZE=2048")).GetRasterBand(1).Fill(1)


def deflated_years():
    (file := create(3000, 2100, 38, "TILED=YES", "BLOCKXSIZE=2048", "BLOCKYSIZE=2048", compression=DEFLATE)).GetRasterBand(1).Fill(1)


def wide_table():
    table = gdal.RasterAttributeTable()
    for column in range(120):
        table.CreateColumn(f"c{column}", gdal.GFT_Integer, gdal.GFU_Generic)
    table.SetRowCount(300)
    (file := create(500, 500, 1)).GetRasterBand(1).SetDefaultRAT(table)


@pytest.mark.parametrize("write", [speckled_strips, wide_table, years_in_large_tiles, deflated_years])
def test_x4_a_legal_map_is_still_imported(small, write):
    write()
    # A quarter of a pack's rows, in a quarter of a task's memory, is as tight and far quicker.
    memory = ["--set", f"task_memory_bytes={96 << 20}"] if write is speckled_strips else []
    cluster = small("--set", f'import_url_prefixes=["file://{Path.cwd()}/"]', *memory)
    status = cluster.wait(cluster.submit({"name": "m", "url": f"file://{Path.cwd()}/m.tif", "band": 1}, "/v1/maps"), seconds=100)
    assert status["state"] == "done", status["reason"]
