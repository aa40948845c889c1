"""QGIS gives the metrics of a grid's squares, and of a raster's zones."""

import geopandas
import numpy as np
import pandas as pd
from osgeo import gdal
from sample_maps import counts, save, squares
from sample_shapes import box, save_shapes

from ..qgis_scripts import run_in_qgis


def test_zones_make_a_layer_and_a_grid_makes_a_raster(tmp_path):
    zones = squares([5, 7], seed=3)
    save("zones.tif", zones, cell=(100, 100))
    save("land.tif", np.ones_like(zones), cell=(100, 100))
    save_shapes("towns.geojson", "land.tif", [box(0, 0, 10, 10, code=4)])
    refusals = run_in_qgis(tmp_path, """
        def refusal(output, **job):
            try:
                processing.run("patchcensus:metricsbyzone", dict(INPUT="land.tif", METRICS="ta", OUTPUT=os.path.abspath(output), **job))
            except core.QgsProcessingException as error:
                return str(error)
        print(json.dumps([refusal("zones.gpkg", ZONES="zones.tif"), refusal("grid.tif", GRID="2km", EDITS="towns.geojson", RECLASS="4=nodata"),
                          refusal("neither.gpkg"), refusal("both.gpkg", ZONES="zones.tif", GRID="2km"),
                          refusal("land.tif", GRID="2km")]), flush=True)
        os._exit(0)
    """)
    assert [each is not None for each in refusals] == [False, False, True, True, True], refusals
    assert geopandas.read_file("zones.gpkg", layer="regions")["ta"].tolist() == list(counts(zones).values())
    assert gdal.Open("grid.tif").ReadAsArray()[0, :2].tolist() == [300, 400]


def test_patches_have_their_whole_areas_by_region_and_beneath_points(tmp_path):
    save("land.tif", np.ones((20, 40), np.uint8), cell=(100, 100))
    save_shapes("district.geojson", "land.tif", [box(0, 0, 10, 10, code=4)])
    run_in_qgis(tmp_path, """
        def run(name, **job):
            processing.run(f"patchcensus:{name}", dict(INPUT="land.tif", PATCHES=os.path.abspath(f"{name}.csv"), **job))
        run("metricsbypolygon", POLYGONS="district.geojson", PATCH_METRICS="whole_area", OUTPUT="TEMPORARY_OUTPUT")
        run("metricsbyzone", GRID="2km", PATCH_METRICS="whole_area", OUTPUT="TEMPORARY_OUTPUT")
        land, point = core.QgsRasterLayer("land.tif"), core.QgsFeature()
        sites = core.QgsVectorLayer(f"Point?crs={land.crs().authid()}", "sites", "memory")
        point.setGeometry(core.QgsGeometry.fromPointXY(land.extent().center()))
        sites.dataProvider().addFeature(point)
        run("census", AT=sites, CLASSES="TEMPORARY_OUTPUT", LANDSCAPE="TEMPORARY_OUTPUT")
        print("null", flush=True)
        os._exit(0)
    """)
    areas = ["area_ha", "whole_area_ha"]
    assert pd.read_csv("metricsbypolygon.csv")[areas].to_numpy().tolist() == [[100, 800]]
    assert pd.read_csv("metricsbyzone.csv")[areas].to_numpy().tolist() == [[400, 800]] * 2
    assert pd.read_csv("census.csv")["area_ha"].tolist() == [800]
