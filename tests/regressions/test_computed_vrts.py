"""What a result says of a VRT whose cells GDAL computes."""

from osgeo import gdal

from .small_maps import here, write_map


def test_m90_a_result_says_that_gdal_computed_its_cells(cli):
    gdal.Translate(here("map.vrt"), write_map(here("land.tif")), options="-outsize 50% 50% -a_nodata 255").FlushCache()
    assert "GDAL" in cli("run", "map.vrt")
