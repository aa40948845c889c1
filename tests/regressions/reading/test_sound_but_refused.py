"""Sound input is counted as it is."""

from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from test_stored_values import CCI, netcdf

from ..small_maps import LAND, cells_by_class, counts_of, here, write_map

control = pytest.mark.control


@pytest.mark.parametrize("kind", [pytest.param("NETCDF4_CLASSIC", marks=control), "NETCDF4"])
def test_r304_unsigned_bytes_are_counted_beneath_a_vrt(cli, kind):
    gdal.BuildVRT(here("list.vrt"), [here(netcdf(CCI.view("int8"), 0, kind, _Unsigned="true"))]).FlushCache()
    netCDF4.Dataset("empty.nc", "w", format="NETCDF3_CLASSIC").close()  # The last format becomes the default for later tests.
    assert cells_by_class(cli.census("list.vrt")) == counts_of(CCI)


@pytest.mark.parametrize("unseen", [pytest.param(3, marks=control), 100])
def test_r305_a_warp_of_valid_cells_to_another_crs_is_counted(cli, unseen):
    cells = np.repeat(np.uint8([1, 2, 3, unseen]), 100).reshape(20, 20)
    gdal.Translate(here("map.nc"), write_map(here("map.tif"), cells), creationOptions=["FORMAT=NC4"]).FlushCache()
    with netCDF4.Dataset("map.nc", "a") as file:
        file["Band1"].valid_range = np.uint8([1, 3])
    options = "-of VRT -dstnodata 255 -t_srs EPSG:25832 -tr 30 30 -te 500000 5799700 500600 5800000"
    gdal.Warp(here("top.vrt"), here("map.nc"), options=options).FlushCache()
    assert cells_by_class(cli.census("top.vrt")) == {1: 100, 2: 100}


@pytest.mark.parametrize("zones", [pytest.param("zones.vrt", marks=control), "zones"])
def test_r306_zones_may_be_a_folder_of_tiles(cli, zones):
    Path("zones").mkdir()
    tiles = [write_map(here(f"zones/{zone}.tif"), np.full((300, 200), zone, "uint8"), (west, 30, 0, 5_800_000, 0, -30))
             for zone, west in ((1, 500_000), (2, 506_000))]
    gdal.BuildVRT(here("zones.vrt"), tiles).FlushCache()
    result = cli.census(write_map("land.tif"), "--regions", zones)
    assert [cells_by_class(each) for each in result["regions"]] == [counts_of(half) for half in np.hsplit(LAND, 2)]
