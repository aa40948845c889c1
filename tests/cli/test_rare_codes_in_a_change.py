"""A change compares the codes of all cells that it reads, and not only those of each file's sample."""

import numpy as np
import pytest
from osgeo import gdal, osr

SIDE = 24_000


def write(name, dtype, nodata, rare=None):
    file = gdal.GetDriverByName("GTiff").Create(name, SIDE, SIDE // 4, 1, dtype, ["TILED=YES", "COMPRESS=ZSTD", "ZSTD_LEVEL=1"])
    file.SetGeoTransform((4e6, 10, 0, 3e6, 0, -10))
    file.SetProjection(osr.GetUserInputAsWKT("EPSG:3035"))
    band = file.GetRasterBand(1)
    band.SetNoDataValue(nodata)
    band.Fill(1)
    if rare is not None:
        band.WriteArray(np.full((2, 2), rare), 7_777, 1_333)
    return name


@pytest.mark.parametrize("dtype, options", [
    (gdal.GDT_Byte, "--fates fates.csv"), (gdal.GDT_Byte, "--grid 6000"), (gdal.GDT_Int16, "--window 7000,1000,1000,1000")])
def test_a_rare_class_that_is_no_data_in_the_other_map_is_refused(cli, dtype, options):
    maps = write("plain.tif", dtype, 2), write("rare.tif", dtype, 255, rare=2)
    for pair in maps, maps[::-1]:
        assert "--reclass 2=nodata" in cli.refusal("change", *pair, *options.split())
    cli("change", *maps, *options.split(), "--reclass", "2=nodata")
