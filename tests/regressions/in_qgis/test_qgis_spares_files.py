"""No table of QGIS replaces a file that the job reads, or another of its outputs."""

import json
import subprocess
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import census_or_none, collection, here, plot, write_map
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


def table(file, name, geometry=""):
    """What QGIS's "Save to GeoPackage..." gives."""
    return f"ogr:dbname='{here(file)}' table=\"{name}\"{geometry}"


def rows_by_layer(name):
    file = gdal.OpenEx(here(name))
    return {each.GetName(): each.GetFeatureCount() for each in map(file.GetLayer, range(file.GetLayerCount()))}


@pytest.mark.parametrize("name", [pytest.param("metrics", marks=control), "plots"])
def test_t51_a_table_in_a_geopackage_spares_the_polygons(in_qgis, name):  # noqa: F811
    write_map("land.tif")
    Path("plots.geojson").write_text(json.dumps(collection([(n, plot(i)) for i, n in enumerate("abc")])))
    subprocess.run(["ogr2ogr", "plots.gpkg", "plots.geojson", "-nln", "plots"], check=True)
    some = here("plots.gpkg") + "|layername=plots|subset=name='a'"  # "Selected features only" does the same.
    in_qgis("metricsbypolygon", "OUTPUT", f"INPUT='land.tif', POLYGONS={some!r}, CLASS=1, OUTPUT={table('plots.gpkg', name, ' (geom)')!r}")
    assert rows_by_layer("plots.gpkg")["plots"] == 3


@pytest.mark.parametrize("how", [pytest.param("another table", marks=control), "the file", "the same table"])
def test_t51_the_landscape_does_not_replace_the_classes(in_qgis, how):  # noqa: F811
    write_map("land.tif")
    landscape = {"another table": table("o.gpkg", "all"), "the file": here("o.gpkg"), "the same table": table("o.gpkg", "classes")}[how]
    try:
        rows = in_qgis("census", "CLASSES", f"INPUT='land.tif', CLASSES={table('o.gpkg', 'classes')!r}, LANDSCAPE={landscape!r}")
    except AssertionError:  # The table under that name has no column ca.
        rows = []
    assert (None if rows is None else len(rows)) == (5 if how == "another table" else None)
