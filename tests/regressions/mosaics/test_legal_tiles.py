"""Y20: a legal folder of tiles with interleaved bands. 0.2.0 imports it."""

import shutil
from pathlib import Path

import pytest
from osgeo import gdal

SIDE = 512


def write_tiles(count, years, interleave):
    """Each is one block, as a COG has them by default, with a band for each year."""
    Path("tiles").mkdir()
    options = ["TILED=YES", f"BLOCKXSIZE={SIDE}", f"BLOCKYSIZE={SIDE}", "COMPRESS=DEFLATE", f"INTERLEAVE={interleave}"]
    file = gdal.GetDriverByName("GTiff").Create("one.tif", SIDE, SIDE, years, gdal.GDT_Int32, options)
    for year in range(years):
        file.GetRasterBand(year + 1).Fill(year + 1)
    del file
    for tile in range(count):
        path = shutil.copy("one.tif", f"tiles/{tile}.tif")
        gdal.Open(path, gdal.GA_Update).SetGeoTransform((30 * SIDE * (tile % 6), 30, 0, -30 * SIDE * (tile // 6), 0, -30))


@pytest.mark.parametrize("interleave", [pytest.param("BAND", marks=pytest.mark.control), "PIXEL"])
def test_y20_a_folder_of_tiles_with_a_band_for_each_year_is_still_imported(small, interleave):
    write_tiles(36, 38, interleave)
    cluster = small("--set", f'import_url_prefixes=["file://{Path.cwd()}/"]')
    status = cluster.wait(cluster.submit({"name": "m", "url": f"file://{Path.cwd()}/tiles/", "band": 1}, "/v1/maps"), seconds=100)
    assert status["state"] == "done", status["reason"]
