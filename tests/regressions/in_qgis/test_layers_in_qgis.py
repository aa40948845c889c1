"""QGIS gives the program's numbers for a layer whose properties were changed, and for any polygon."""

import geopandas
from shapely.geometry import Point

from ..in_python.test_what_objects_know import SCRATCH_LAYER, X, Y, halves, in_qgis, write_map


def test_c401_a_polygon_that_is_all_background_has_none_of_a_class():
    write_map("land.tif", halves())
    assert in_qgis(SCRATCH_LAYER + f"""
square = lambda x: core.QgsGeometry.fromRect(core.QgsRectangle({X} + x, {Y - 100}, {X + 100} + x, {Y}))
plots, _ = scratch_layer("Polygon", "plot", [(x, square(x)) for x in (0, 900, 2000)])
measured = processing.run("patchcensus:metricsbypolygon", dict(
    INPUT="land.tif", POLYGONS=plots, CLASS=21, RECLASS="41=background", METRICS="pland", OUTPUT="out.gpkg"))
table = core.QgsVectorLayer(measured["OUTPUT"])
answer = [str(each["pland"]) for each in table.getFeatures()]
""") == ["100.0", "0.0", "NULL"]


def test_c402_a_layer_with_another_crs_keeps_the_names_in_arcgis_table(tmp_path):
    write_map("land.tif", halves())
    table = {"Value": [21, 41], "Count": [5000, 5000], "Class_Name": ["Łąka", "No data"]}
    geopandas.GeoDataFrame(table, geometry=2 * [Point(0, 0)], crs=4326).to_file("table.shp", encoding="utf-8")
    for ending in "dbf", "cpg":
        (tmp_path / f"table.{ending}").rename(f"land.tif.vat.{ending}")
    refusal, names = in_qgis("""
land = core.QgsRasterLayer(os.path.abspath("land.tif"))
land.setCrs(core.QgsCoordinateReferenceSystem("EPSG:25832"))
try:
    answer = [str(areas(INPUT=land))]
except core.QgsProcessingException as error:
    answer = [str(error)]
tables = processing.run("patchcensus:census", dict(INPUT=land, FILL="41", CLASSES=TEMPORARY, LANDSCAPE=TEMPORARY))
table = core.QgsVectorLayer(tables["CLASSES"])
answer.append([each["name"] for each in table.getFeatures()])
""")
    assert "no-data by its name" in refusal and names == ["Łąka"]
