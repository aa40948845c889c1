"""The files of a QGIS algorithm are whole and right, and appear together or not at all."""

import json
import os
import sqlite3
import subprocess
from pathlib import Path

import pytest
from osgeo import ogr

from ..qgis_scripts import run_in_qgis
from ..small_maps import collection, plot, write_map


@pytest.fixture
def in_qgis(tmp_path):
    """Gives the script's variable `answer`. In the script, `succeeds` runs an algorithm."""
    write_map("land.tif")
    os.mkdir("out")
    opening = """
        import pathlib, resource, signal
        def succeeds(algorithm, **parameters):
            try:
                return bool(processing.run(f"patchcensus:{algorithm}", {"INPUT": "land.tif"} | parameters))
            except core.QgsProcessingException:
                return False
        def files():
            return {each.name: each.read_bytes() for each in pathlib.Path("out").iterdir()}
    """
    return lambda script: run_in_qgis(tmp_path, f"{opening}{script}\n        print(json.dumps(answer), flush=True); os._exit(0)")


def test_n53_a_table_that_does_not_fit_on_the_disk_replaces_nothing(in_qgis):
    """The limit is set once the program has ended, so that it meets only the tables."""
    answer = in_qgis("""
        from patchcensus_qgis import algorithm
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        usual, run_program, answer = resource.getrlimit(resource.RLIMIT_FSIZE), algorithm.run_program, {}
        def run_and_fill_the_disk(*words):
            result = run_program(*words)
            resource.setrlimit(resource.RLIMIT_FSIZE, (300, usual[1]))
            return result
        for extension in "csv", "gpkg", "dbf", "geojson", "xlsx", "gml":
            outputs = {"CLASSES": f"out/classes.{extension}", "LANDSCAPE": "memory:", "PATCHES": "out/patches.csv"}
            algorithm.run_program = run_program
            assert succeeds("census", **outputs)
            before, algorithm.run_program = files(), run_and_fill_the_disk
            has_succeeded = succeeds("census", RECLASS="1=2", **outputs)
            resource.setrlimit(resource.RLIMIT_FSIZE, usual)
            answer[extension] = [has_succeeded, files() == before]
    """)
    assert answer == dict.fromkeys(answer, [False, True])


def test_n53_a_mistake_in_one_output_replaces_no_other(in_qgis):
    for name in "classes.csv", "patches.csv":
        Path("out", name).write_text("old")
    assert in_qgis("""
        before = files()
        outputs = {"CLASSES": "out/classes.csv", "PATCHES": "out/patches.csv"}
        answer = [succeeds("census", LANDSCAPE=name, **outputs) for name in ("nowhere/all.csv", "out/all.fgb")]
        answer.append(files() == before)
    """) == [False, False, True]


def test_n53_polygons_keep_their_crs_and_names_and_no_old_side_file(in_qgis):
    Path("plots.geojson").write_text(json.dumps(collection([("東京", plot(0))])))
    albers = "+proj=aea +lat_1=45 +lat_2=55 +lon_0=10 +datum=WGS84"
    subprocess.run(["ogr2ogr", "-t_srs", albers, "plots.gpkg", "plots.geojson"], check=True)
    for name in "plots.qix", "plots.gpkg-wal":
        Path("out", name).write_text("old")
    assert in_qgis("""
        answer = [succeeds("metricsbypolygon", POLYGONS="plots.gpkg", OUTPUT=f"out/plots.{extension}")
                  for extension in ("geojson", "shp", "gpkg", "kml")]
        answer.append(succeeds("metricsbypolygon", POLYGONS="plots.geojson", OUTPUT="out/coded.geojson"))
    """) == [False, True, True, True, True]
    assert not {"plots.geojson", "plots.qix", "plots.gpkg-wal"} & set(os.listdir("out"))
    shapefile = ogr.Open("out/plots.shp")
    assert [each["name"] for each in shapefile.GetLayer(0)] == ["東京"]
    assert Path("out/plots.cpg").read_text() == "UTF-8"


def test_a_table_opens_in_the_project_from_its_final_place(in_qgis):
    assert in_qgis("""
        outputs = {"CLASSES": "out/classes.gpkg", "LANDSCAPE": "out/all", "POLYGONS": "out/shapes.shp"}
        processing.runAndLoadResults("patchcensus:census", {"INPUT": "land.tif"} | outputs)
        layers = core.QgsProject.instance().mapLayers().values()
        answer = sorted(os.path.relpath(each.source().partition("|")[0]) for each in layers if each.featureCount() > 0)
    """) == ["out/all.gpkg", "out/classes.gpkg", "out/shapes.shp"]


def test_l54_an_output_whose_name_qgis_completes_can_be_replaced(in_qgis):
    answer = in_qgis("""
        names = [f"out/classes.{each}" for each in ("json", "geojsonl", "dbf", "xml", "5km")]
        names += ["ogr:dbname='out/all.gpkg' table=a"]
        more = {"out/classes.xml": {"METRICS": "np"}}  # That format is refused if a metric is undefined.
        answer = {name: [succeeds("census", CLASSES=name, LANDSCAPE="memory:", **more.get(name, {})) for _ in range(2)] for name in names}
    """)
    assert answer == dict.fromkeys(answer, [True, True])


def test_l54_a_completed_name_spares_the_input_and_the_other_outputs(in_qgis):
    write_map("out/land.v2.gpkg", driver="GPKG", options=["TILE_FORMAT=PNG"])
    assert in_qgis("""
        before = files()
        answer = [succeeds("census", INPUT="out/land.v2.gpkg", CLASSES="out/land.v2", LANDSCAPE="memory:"),
                  succeeds("census", CLASSES="out/a.v2", LANDSCAPE="out/a.v2.gpkg"), files() == before]
    """) == [False, False, True]


def test_l55_a_table_in_spatialite_spares_the_polygons(in_qgis):
    Path("plots.geojson").write_text(json.dumps(collection([(name, plot(i)) for i, name in enumerate("abc")])))
    subprocess.run("ogr2ogr -f SQLite -dsco SPATIALITE=YES plots.sqlite plots.geojson -nln plots".split(), check=True)
    assert in_qgis("""
        path = os.path.abspath("plots.sqlite")
        table = lambda name: f"dbname='{path}' table=\\"{name}\\" (geometry) sql="
        layers = [core.QgsVectorLayer(f"{path}|layername=plots|subset=name='a'"),
                  core.QgsVectorLayer(table("plots") + "name='a'", "", "spatialite")]
        answer = [succeeds("metricsbypolygon", POLYGONS=layer, OUTPUT=f"{provider}:{table('plots')}")
                  for layer in layers for provider in ("spatialite", "ogr")]
        answer.append(succeeds("metricsbypolygon", POLYGONS=layers[0], OUTPUT=f"spatialite:{table('metrics')}"))
    """) == [False, False, False, False, True]
    file = ogr.Open("plots.sqlite")
    assert [file.GetLayerByName(name).GetFeatureCount() for name in ("plots", "metrics")] == [3, 1]


def test_n62_a_file_that_is_named_with_its_provider_keeps_its_other_tables(in_qgis):
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", "out/all.gpkg", "plots.geojson", "-nln", "plots"], check=True)
    assert in_qgis("""
        answer = succeeds("census", CLASSES="ogr:out/all.gpkg", LANDSCAPE="memory:")
    """)
    assert {layer.GetName() for layer in ogr.Open("out/all.gpkg")} == {"plots", "all"}


def test_q52_a_table_in_a_file_that_is_no_database_spares_the_polygons(in_qgis):
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", "plots.shp", "plots.geojson"], check=True)
    before = Path("plots.shp").read_bytes()
    assert not in_qgis("""
        answer = succeeds("metricsbypolygon", POLYGONS="plots.shp", OUTPUT=f"ogr:dbname='{os.path.abspath('plots.shp')}' table=\\"metrics\\"")
    """)
    assert Path("plots.shp").read_bytes() == before


def test_q54_a_table_without_shapes_can_go_to_sqlite(in_qgis):
    assert in_qgis("""
        answer = succeeds("census", CLASSES="out/classes.sqlite", LANDSCAPE="memory:")
    """)
    assert sqlite3.connect("out/classes.sqlite").execute("select count(*) from classes").fetchall() == [(5,)]


def test_t74_sqlite_takes_any_name_and_a_geodatabase_a_second_run(in_qgis):
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    assert in_qgis("""
        answer = [succeeds("census", CLASSES="out/metrics.sqlite", LANDSCAPE="memory:")]
        answer += [succeeds("metricsbypolygon", POLYGONS="plots.geojson", OUTPUT="out/2-plots.gdb") for _ in range(2)]
    """) == [True] * 3
    assert sqlite3.connect("out/metrics.sqlite").execute("select count(*) from metrics").fetchall() == [(5,)]
    assert [layer.GetFeatureCount() for layer in ogr.Open("out/2-plots.gdb")] == [1]
