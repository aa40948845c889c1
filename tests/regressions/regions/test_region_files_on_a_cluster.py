"""A file of regions gives the same numbers from Python and R on a cluster as it does with `run`."""

import json
from pathlib import Path

import pytest
from osgeo import gdal, ogr

from ..small_maps import census_or_none, collection, crs_named, plot, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


def write_plain():
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    gdal.VectorTranslate("plots.gpkg", "plots.geojson")


def write_without_crs():
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    gdal.VectorTranslate("plots.gpkg", "plots.geojson", options="-a_srs None")


def write_shape(wkt):
    file = ogr.GetDriverByName("GPKG").CreateDataSource("plots.gpkg")
    layer = file.CreateLayer("plots", crs_named("EPSG:32632"), ogr.wkbUnknown)
    layer.CreateField(ogr.FieldDefn("name"))
    feature = ogr.Feature(layer.GetLayerDefn())
    feature["name"] = "a"
    feature.SetGeometry(ogr.CreateGeometryFromWkt(wkt))
    layer.CreateFeature(feature)


def write_circle():
    write_shape("CURVEPOLYGON (CIRCULARSTRING (502000 5795500, 510000 5795500, 502000 5795500))")


def write_collection():
    write_shape("GEOMETRYCOLLECTION (POINT (0 0), POLYGON ((502000 5795500, 510000 5795500, 502000 5792000, 502000 5795500)))")


@pytest.fixture(params=[pytest.param(write_plain, marks=pytest.mark.control), write_without_crs, write_circle, write_collection])
def area_by_run(request, shared_cluster, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(shared_cluster.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", shared_cluster.roster["token"])
    request.param()
    return census_or_none(write_map("land.tif"), "--regions=plots.gpkg")["regions"][0]["landscape"]["metrics"]["ta"]


def test_l16_python_reads_a_file_of_regions_as_run_does(in_python, area_by_run):
    assert in_python('answer = patchcensus.Client().run("land", regions="plots.gpkg").landscape["ta"].item()') == area_by_run


def test_l16_r_reads_a_file_of_regions_as_run_does(in_r, area_by_run):  # noqa: F811
    assert in_r('answer <- census(cluster_map("land"), regions = "plots.gpkg", metrics = "ta")$value') == [area_by_run]
