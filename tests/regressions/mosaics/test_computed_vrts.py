"""What a result says of a VRT whose cells GDAL computes."""

from osgeo import gdal

from ..small_maps import here, write_map


def test_m90_a_result_says_that_gdal_computed_its_cells(cli):
    gdal.Translate(here("map.vrt"), write_map(here("land.tif")), options="-outsize 50% 50% -a_nodata 255").FlushCache()
    assert "GDAL" in cli("run", "map.vrt")
    cli("import", "map.vrt", "--to", "imported")
    gdal.BuildVRT("above.vrt", [here("map.vrt")]).FlushCache()
    for raster in "imported", "above.vrt":
        assert "as GDAL computed them" in cli("run", raster) and cli.census(raster)["warnings"] == []
    gdal.BuildVRT("list.vrt", [here("land.tif")]).FlushCache()
    assert "GDAL" not in cli("run", "list.vrt")
