"""QGIS replaces a table in SpatiaLite, keeps the polygons' keys, and counts a layer that it resamples."""

import json
from pathlib import Path

import pytest
from osgeo import gdal

from ..qgis_scripts import run_in_qgis
from ..small_maps import LAND, collection, plot, write_map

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


def test_z75_polygons_go_into_a_plain_sqlite_file_with_their_crs(tmp_path):
    write_plots()
    assert by_polygon(tmp_path, "out.sqlite", 2) == [2, 7]
    file = gdal.OpenEx("out.sqlite")
    assert file.GetLayer(0).GetSpatialRef().GetAuthorityCode(None) == "32632"
    assert [row.GetGeometryRef().GetArea() for row in file.GetLayer(0)] == [9e6] * 2


def test_z76_a_disk_that_fills_after_the_check_of_room_spares_the_old_table(tmp_path):
    """The limit on a file's size is met by another statement each time. Then there is room again, as when SQLite
    deletes its journal. QGIS keeps an open file in WAL mode."""
    write_plots()
    outcomes = run_in_qgis(tmp_path, """
        import resource, shutil, signal, sqlite3
        from patchcensus_qgis import databases, publication
        signal.signal(signal.SIGXFSZ, lambda *_: resource.setrlimit(resource.RLIMIT_FSIZE, usual))
        usual, check_room, outcomes = resource.getrlimit(resource.RLIMIT_FSIZE), databases.Database._check_room, set()
        def check_room_and_fill_the_disk(database):
            check_room(database)
            resource.setrlimit(resource.RLIMIT_FSIZE, (room, usual[1]))
        databases.Database._check_room = check_room_and_fill_the_disk
        for mode in "DELETE", "WAL":
            for room in [*range(0, 160_000, 4096), 1 << 20]:
                path = shutil.copy("plots.gpkg", f"{mode}-{room}.gpkg")
                sqlite3.connect(path).execute(f"PRAGMA journal_mode = {mode}").connection.close()
                before = list(sqlite3.connect(path).iterdump())
                try:
                    with publication.Publication() as outputs:
                        outputs.database(path).replace_table("plots", "plots.gpkg")
                    outcome = "replaced"
                except core.QgsProcessingException:
                    outcome = None
                resource.setrlimit(resource.RLIMIT_FSIZE, usual)
                outcomes.add(outcome or ("kept" if list(sqlite3.connect(path).iterdump()) == before else path))
        print(json.dumps(sorted(outcomes)), flush=True)
        os._exit(0)
    """)
    assert outcomes == ["kept", "replaced"]


def test_e82_a_disk_that_fills_spares_a_geodatabase(tmp_path):
    """The limit on a file's size is met by another write each time. Two tables go in, of which one is new."""
    write_plots()
    for table in "plots", "other":
        gdal.VectorTranslate("all.gdb", "plots.gpkg", format="OpenFileGDB", layerName=table, accessMode="update" if table == "other" else None)
    gdal.VectorTranslate("one.gpkg", "plots.gpkg", options="-limit 1")
    outcomes = run_in_qgis(tmp_path, """
        import pathlib, resource, shutil, signal
        from osgeo import ogr
        from patchcensus_qgis import databases, publication
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        usual, outcomes = resource.getrlimit(resource.RLIMIT_FSIZE), set()
        databases.Database._check_room = lambda _: resource.setrlimit(resource.RLIMIT_FSIZE, (room, usual[1]))
        def files(path):
            return {each.name: each.is_file() and each.read_bytes() for each in pathlib.Path(path).glob("*")}
        for room in [*range(0, 24_000, 1500), 1 << 20]:
            for path in shutil.copytree("all.gdb", f"old-{room}.gdb"), f"new-{room}.gdb":
                before = files(path)
                try:
                    with publication.Publication() as outputs:
                        for table in "plots", "more":
                            outputs.database(path).replace_table(table, "one.gpkg")
                    outcome = " ".join(sorted(f"{each.GetName()}:{len(list(each))}" for each in ogr.Open(path)))
                except core.QgsProcessingException:
                    outcome = "kept" if files(path) == before else path
                resource.setrlimit(resource.RLIMIT_FSIZE, usual)
                outcomes.add(outcome)
        print(json.dumps(sorted(outcomes)), flush=True)
        os._exit(0)
    """)
    assert outcomes == ["kept", "more:1 other:2 plots:1", "more:1 plots:1"]
    assert not list(Path().rglob(".patchcensus-partial-*"))


@pytest.mark.parametrize("column, keys", [pytest.param("ogc_fid", [2, 7], marks=control), ("ogc_fid_", [1, 1]), ("ogc_fid_", [7, None])])
def test_q72_the_polygons_keep_their_ogc_fid_in_sqlite(tmp_path, column, keys):
    write_map("land.tif")
    plots = collection([("a", plot(0)), ("b", plot(1))])
    for key, feature in zip(keys, plots["features"]):
        feature["properties"]["ogc_fid"] = key
    Path("plots.geojson").write_text(json.dumps(plots))
    assert run_in_qgis(tmp_path, f"""
        output = "ogr:dbname='all.sqlite' table=\\"out\\" (geom)"
        made = processing.run("patchcensus:metricsbypolygon", dict(INPUT="land.tif", POLYGONS="plots.geojson", OUTPUT=output))
        print(json.dumps([each[{column!r}] or None for each in core.QgsVectorLayer(made["OUTPUT"]).getFeatures()]), flush=True)
        os._exit(0)
    """) == keys
