"""Only the cells that a VRT shows can be a reason to refuse it."""

import netCDF4
import numpy as np
import pytest
from osgeo import gdal

from ..small_maps import cells_by_class, here, write_map

control = pytest.mark.control


@pytest.mark.parametrize("tool", [pytest.param("translate", marks=control), "warp"])
def test_i83_a_crop_to_valid_cells_is_counted(cli, tool):
    cells = np.repeat(np.uint8([1, 2, 3, 100]), 100).reshape(20, 20)
    # Without a format, GDAL takes the last one that netCDF4 wrote in this process.
    gdal.Translate(here("map.nc"), write_map(here("map.tif"), cells), options="-co FORMAT=NC2").FlushCache()
    with netCDF4.Dataset("map.nc", "a") as file:
        file["Band1"].valid_range = np.uint8([1, 3])
    if tool == "warp":
        gdal.Warp(here("top.vrt"), here("map.nc"), options="-of VRT -dstnodata 255 -te 500000 5799700 500600 5800000").FlushCache()
    else:
        gdal.Translate(here("top.vrt"), here("map.nc"), options="-srcwin 0 0 20 10").FlushCache()
    assert cells_by_class(cli.census("top.vrt")) == {1: 100, 2: 100}
