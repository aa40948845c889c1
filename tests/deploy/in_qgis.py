"""Uses the installed plug-in from a headless QGIS. test_qgis.py runs this, in a folder with clc.tif."""

import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from osgeo import gdal
from qgis import core, utils

application = core.QgsApplication([], False)
application.initQgis()
sys.path += [f"{application.pkgDataPath()}/python/plugins", os.environ["PLUGINS"]]

import processing  # noqa: E402

processing.core.Processing.Processing.initialize()
utils.plugin_paths = [os.environ["PLUGINS"]]
utils.updateAvailablePlugins()
assert utils.loadPlugin("patchcensus_qgis") and utils.startProcessingPlugin("patchcensus_qgis")

TEMPORARY = core.QgsProcessing.TEMPORARY_OUTPUT
TABLES = {"CLASSES": TEMPORARY, "LANDSCAPE": TEMPORARY}


def run(name, feedback=None, **parameters):
    return processing.run(f"patchcensus:{name}", {"INPUT": "clc.tif", **parameters}, feedback=feedback)


def rows_of(output):
    layer = core.QgsVectorLayer(output) if isinstance(output, str) else output
    return [{name: None if row[name] == core.NULL else row[name] for name in layer.fields().names()}
            for row in layer.getFeatures()]


def program(*flags):
    command = [os.environ["PATCHCENSUS"], "run", "clc.tif", "--format=json", *flags]
    return json.loads(subprocess.check_output(command))


def test_a_census_has_the_programs_figures():
    found = run("census", CONNECTIVITY="4", RECLASS="24=23", COUNT_BOUNDARY=True, MIN_AREA=99.5,
                MAX_CLASSES=50, PATCHES="patches.gpkg", **TABLES)
    expected = program("--connectivity=4", "--reclass=24=23", "--count-boundary", "--max-classes=50")
    assert expected["landscape"]["metrics"].items() <= rows_of(found["LANDSCAPE"])[0].items()
    for row, each in zip(rows_of(found["CLASSES"]), expected["classes"], strict=True):
        assert row["class"] == each["class"] and each["metrics"].items() <= row.items()
    assert min(row["area_ha"] for row in rows_of(found["PATCHES"])) >= 99.5


def test_outlines_open_styled_and_links_are_as_long_as_their_distances():
    found = run("census", RADIUS="500m", PATCH_CLASSES="23", LINKS=TEMPORARY, POLYGONS=TEMPORARY, **TABLES)
    outlines = core.QgsVectorLayer(found["POLYGONS"])
    assert outlines.featureCount() > 0 and outlines.renderer().type() == "graduatedSymbol"
    for patch in outlines.getFeatures():
        assert patch.geometry().isGeosValid()
        assert patch.geometry().area() == pytest.approx(1e4 * patch["area_ha"])
    links = list(core.QgsVectorLayer(found["LINKS"]).getFeatures())
    assert links and all(link.geometry().length() == pytest.approx(link["distance_m"]) for link in links)


def test_polygons_keep_their_attributes_and_get_their_own_metrics():
    raster = core.QgsRasterLayer("clc.tif")
    middle = raster.extent().center()
    to_degrees = core.QgsCoordinateTransform(
        raster.crs(), core.QgsCoordinateReferenceSystem("EPSG:4326"), core.QgsProject.instance())
    plots = core.QgsVectorLayer("Polygon?crs=EPSG:4326&field=name:string&field=np:string", "", "memory")
    for name, x, radius in [("twin", 0, 9000), ("twin", 0, 30), ("far", 1e6, 50), ("nowhere", 0, 0)]:
        plot = core.QgsFeature(plots.fields())
        plot.setAttributes([name, "theirs"])
        if radius:
            shape = core.QgsGeometry.fromWkt(f"POINT({middle.x() + x} {middle.y()})").buffer(radius, 16)
            shape.transform(to_degrees)
            plot.setGeometry(shape)
        plots.dataProvider().addFeature(plot)
    job = {"POLYGONS": plots, "METRICS": "np,ta,pland,area_mn", "OUTPUT": TEMPORARY}

    rows = rows_of(run("metricsbypolygon", **job)["OUTPUT"])
    assert [(row["name"], row["np"]) for row in rows] == [(name, "theirs") for name in ("twin", "twin", "far", "nowhere")]
    assert rows[0]["ta"] == pytest.approx(3.1416 * 90 * 90, rel=0.003)
    assert [row["np_2"] for row in rows[1:]] == [1, 0, None]
    rows = rows_of(run("metricsbypolygon", CLASS=23, **job)["OUTPUT"])
    assert 0 < rows[0]["pland"] < 100
    assert [(row["pland"], row["area_mn"]) for row in rows[1:]] == [(0, None), (None, None), (None, None)]


def test_polygons_that_share_an_id_stay_apart():
    corner = core.QgsRasterLayer("clc.tif").extent().center()
    x, y = (100 * round(each / 100) + 1 for each in corner)
    rings = [[[x, y], [x + width, y], [x + width, y + 1000], [x, y + 1000], [x, y]] for width in (1000, 3000)]
    features = [{"type": "Feature", "id": 7, "geometry": {"type": "Polygon", "coordinates": [ring]}} for ring in rings]
    crs = {"type": "name", "properties": {"name": "EPSG:3035"}}
    Path("merged.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
    rows = rows_of(run("metricsbypolygon", POLYGONS="merged.geojson", METRICS="ta", OUTPUT=TEMPORARY)["OUTPUT"])
    assert [row["ta"] for row in rows] == pytest.approx([100, 300])


def test_a_circle_keeps_its_whole_area():
    raster = core.QgsRasterLayer("clc.tif")
    x, y = raster.extent().center()
    plots, plot = core.QgsVectorLayer("CurvePolygon?crs=EPSG:3035", "", "memory"), core.QgsFeature()
    ring = ", ".join(f"{x + dx * 2e4} {y + dy * 2e4}" for dx, dy in [(1, 0), (0, 1), (-1, 0), (0, -1), (1, 0)])
    plot.setGeometry(core.QgsGeometry.fromWkt(f"CURVEPOLYGON(CIRCULARSTRING({ring}))"))
    plots.dataProvider().addFeature(plot)
    (row,) = rows_of(run("metricsbypolygon", POLYGONS=plots, METRICS="ta", OUTPUT=TEMPORARY)["OUTPUT"])
    assert row["ta"] == pytest.approx(math.pi * 200 * 200, rel=3e-5)


def test_a_patch_map_holds_each_patchs_metric():
    largest = max(each["largest"] for each in program()["classes"])
    for choice, expected in [({}, largest / 16), ({"LABELS": "cells"}, largest)]:
        path = run("patchmap", OUTPUT=TEMPORARY, **choice)["OUTPUT"]
        painted = core.QgsRasterLayer(path)
        assert painted.extent() == core.QgsRasterLayer("clc.tif").extent()
        assert painted.dataProvider().bandStatistics(1).maximumValue == pytest.approx(expected)


def test_a_density_map_opens_in_its_five_classes():
    path = run("density", FOREST="23,24,25", SIDE=9, OUTPUT=TEMPORARY)["OUTPUT"]
    program("--kind=density", "--forest=23,24,25", "--side=9", "--density=density.tif")
    assert gdal.Open(path).ReadRaster() == gdal.Open("density.tif").ReadRaster()
    layer = core.QgsRasterLayer(path)
    assert "rare (0 to 9%)" in [label for label, _ in layer.renderer().legendSymbologyItems()]


def test_a_morphology_map_opens_in_its_classes():
    path = run("morphology", FOREST="23,24,25", EDGE_WIDTH="200m", OUTPUT=TEMPORARY)["OUTPUT"]
    program("--kind=morphology", "--forest=23,24,25", "--edge-width=200m", "--morphology=classes.tif")
    assert gdal.Open(path).ReadRaster() == gdal.Open("classes.tif").ReadRaster()
    layer = core.QgsRasterLayer(path)
    assert "perforation" in [label for label, _ in layer.renderer().legendSymbologyItems()]


def test_a_focal_map_is_the_programs():
    path = run("focal", METRIC="pland", OF_CLASS=23, RADIUS="100m", OUTPUT=TEMPORARY)["OUTPUT"]
    program("--kind=focal", "--metric=pland", "--class=23", "--radius=100m", "--focal=focal.tif")
    assert gdal.Open(path).ReadRaster() == gdal.Open("focal.tif").ReadRaster()


def test_a_change_has_the_programs_tables():
    gdal.Translate("later.tif", "clc.tif", scaleParams=[(0, 100, 0, 50)])
    job = {"BEFORE": "clc.tif", "AFTER": "later.tif", "AFTER_BAND": 1, "METRICS": "np,ed", "FATES": "fates.gpkg"}
    found = processing.run("patchcensus:change", job | {"TRANSITIONS": TEMPORARY, "DIFFERENCES": TEMPORARY})
    expected = program("later.tif", "--kind=change", "--metrics=np,ed", "--fates=fates.csv")
    for name in ("transitions", "differences"):
        for row, each in zip(rows_of(found[name.upper()]), expected[name], strict=True):
            assert each.items() <= row.items()
    assert len(rows_of(found["FATES"])) == sum(each["patches"] for each in expected["fates"])


def test_what_was_changed_in_the_layers_properties_counts():
    layer = core.QgsRasterLayer("clc.tif")
    layer.setCrs(core.QgsCoordinateReferenceSystem("PROJ:+proj=laea +lat_0=52 +ellps=GRS80 +units=ft"))
    (row,) = rows_of(run("census", INPUT=layer, METRICS="ta", **TABLES)["LANDSCAPE"])
    assert row["ta"] == pytest.approx(program()["landscape"]["metrics"]["ta"] * 0.3048**2)
    layer.dataProvider().setUserNoDataValue(1, [core.QgsRasterRange(2, 2)])
    with pytest.raises(core.QgsProcessingException, match="no-data"):
        run("census", INPUT=layer, **TABLES)


def test_a_mistake_is_the_programs_sentence():
    with pytest.raises(core.QgsProcessingException, match="^[^\n]*nonsense[^\n]*$"):
        run("census", METRICS="nonsense", **TABLES)


def test_progress_shows_and_cancelling_leaves_nothing():
    gdal.Translate("huge.vrt", "clc.tif", width=300_000, height=300_000, noData=99)
    Path("cancelled").mkdir()
    feedback, started = core.QgsProcessingFeedback(), time.monotonic()
    feedback.progressChanged.connect(lambda percent: percent > 0 and feedback.cancel())
    with pytest.raises(core.QgsProcessingException, match="cancelled"):
        run("patchmap", feedback, INPUT="huge.vrt", OUTPUT="cancelled/areas.tif")
    assert 0 < feedback.progress() < 50 and time.monotonic() - started < 60
    assert not list(Path("cancelled").iterdir())
