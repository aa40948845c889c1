"""QGIS replaces a table in SpatiaLite, keeps the polygons' keys, and counts a layer that it resamples."""

import json
from pathlib import Path

import pytest
from osgeo import gdal

from .qgis_scripts import run_in_qgis
from .small_maps import LAND, collection, plot, write_map

control = pytest.mark.control


def write_plots():
    write_map("land.tif")
    plots = collection([("a", plot(0)), ("b", plot(1))])
    for key, feature in zip((2, 7), plots["features"]):
        feature["id"] = key
    Path("plots.geojson").write_text(json.dumps(plots))
    gdal.VectorTranslate("plots.gpkg", "plots.geojson", options="-preserve_fid -lco FID=fid").FlushCache()


def by_polygon(folder, output, times):
    return run_in_qgis(folder, f"""
        for _ in range({times}):
            made = processing.run("patchcensus:metricsbypolygon", dict(INPUT="land.tif", POLYGONS="plots.gpkg", OUTPUT={output!r}))
        print(json.dumps([each["fid"] for each in core.QgsVectorLayer(made["OUTPUT"]).getFeatures()]), flush=True)
        os._exit(0)
    """)


@pytest.mark.parametrize("times", [pytest.param(1, marks=control), 2])
def test_f70_a_table_in_spatialite_is_replaced(tmp_path, times):
    write_plots()
    gdal.VectorTranslate("all.sqlite", "plots.gpkg", options="-f SQLite -dsco SPATIALITE=YES").FlushCache()
    assert len(by_polygon(tmp_path, "ogr:dbname='all.sqlite' table=\"out\" (geom)", times)) == 2


@pytest.mark.parametrize("output", [pytest.param("all.gdb", marks=control), "ogr:dbname='all.sqlite' table=\"out\" (geom)"])
def test_f71_the_polygons_keep_their_fid(tmp_path, output):
    write_plots()
    assert by_polygon(tmp_path, output, 1) == [2, 7]


@pytest.mark.parametrize("is_early", [pytest.param(False, marks=control), True])
def test_f72_a_layer_with_early_resampling_is_still_its_file(tmp_path, is_early):
    write_map("first.tif", LAND, (9, 1 / 12000, 0, 51, 0, -1 / 12000), "EPSG:4326", nodata=1)
    assert run_in_qgis(tmp_path, f"""
        import shutil
        layer = core.QgsRasterLayer(shutil.copy("first.tif", "land.tif"))  # It is younger than QGIS.
        provider = layer.dataProvider()
        provider.setZoomedInResamplingMethod(provider.ResamplingMethod.Bilinear)
        provider.setZoomedOutResamplingMethod(provider.ResamplingMethod.Bilinear)
        if {is_early}:
            layer.setResamplingStage(core.Qgis.RasterResamplingStage.Provider)
        made = processing.run("patchcensus:census", dict(INPUT=layer, CLASSES="memory:", LANDSCAPE="memory:"))
        print(made["CLASSES"].featureCount(), flush=True)
        os._exit(0)
    """) == 4
