"""No table of QGIS replaces a file that the job reads, or another of its outputs."""

from pathlib import Path

import pytest
from osgeo import gdal

from .small_maps import census_or_none, here, write_map
from .test_qgis_tables import in_qgis  # noqa: F401

control = pytest.mark.control


@pytest.mark.parametrize("table", [pytest.param("other.shp", marks=control), "land.shp"])
def test_t23_a_shapefile_spares_the_crs_of_a_map_of_its_name(in_qgis, table):  # noqa: F811
    write_map("land.asc", driver="AAIGrid")
    before = Path("land.prj").read_text()
    in_qgis("census", "CLASSES", f"INPUT={here('land.asc')!r}, CLASSES={here(table)!r}, LANDSCAPE='all.csv'")
    assert Path("land.prj").read_text() == before


@pytest.mark.parametrize("table", [pytest.param("other.gpkg", marks=control), "land.gpkg"])
def test_t23_a_table_spares_the_map_behind_a_vrt_of_a_vrt(in_qgis, table):  # noqa: F811
    write_map("land.gpkg", driver="GPKG", options=["TILE_FORMAT=PNG"])
    gdal.Translate(here("inner.vrt"), here("land.gpkg")).FlushCache()
    Path("outer.vrt").write_text(Path("inner.vrt").read_text().replace("land.gpkg", "inner.vrt"))
    in_qgis("census", "CLASSES", f"INPUT={here('outer.vrt')!r}, CLASSES={here(table)!r}, LANDSCAPE='all.csv'")
    assert census_or_none("land.gpkg")


@pytest.mark.parametrize("table", [pytest.param("other.csv", marks=control), "classes.csv"])
def test_t23_a_table_spares_the_legend(in_qgis, table):  # noqa: F811
    write_map("land.tif")
    Path("classes.csv").write_text(legend := "class,name\n1,forest\n9,ice\n")
    in_qgis("census", "CLASSES", f"INPUT='land.tif', LEGEND={here('classes.csv')!r}, CLASSES={here(table)!r}, LANDSCAPE='all.csv'")
    assert Path("classes.csv").read_text() == legend


@pytest.mark.parametrize("table", [pytest.param("other.gpkg", marks=control), "out.gpkg"])
def test_t23_a_table_spares_the_patches_of_its_own_job(in_qgis, table):  # noqa: F811
    write_map("land.tif")
    parameters = f"INPUT='land.tif', PATCHES={here('out.gpkg')!r}, CLASSES={here(table)!r}, LANDSCAPE='all.csv'"
    if in_qgis("census", "CLASSES", parameters) is not None:
        file = gdal.OpenEx(here("out.gpkg"))
        assert max(file.GetLayer(i).GetFeatureCount() for i in range(file.GetLayerCount())) > 5
