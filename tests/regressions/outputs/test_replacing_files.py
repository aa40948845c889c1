"""An output replaces nothing unasked, and keeps no side file of the one that it replaces."""

import os
import sqlite3
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, ogr, osr

from ..output_files import FAILED_OR_REFUSED, crs_of_layer, features, noise, read, write, write_bytes_map
from ..small_maps import census_or_none, write_map


@pytest.mark.parametrize("command", ["import map.tif", "synth --size 20x20"])
def test_a1_import_to_a_folder_keeps_the_users_files_under_index(invoke, command):
    write_bytes_map("map.tif", noise(20, 20))
    for folder in ("control/other", "project/index"):
        os.makedirs(folder)
        write(f"{folder}/field-notes.txt", "the only copy")
    assert invoke(*command.split(), "--to", "control").returncode == 2
    assert os.path.exists("control/other/field-notes.txt")

    done = invoke(*command.split(), "--to", "project")
    assert os.path.exists("project/index/field-notes.txt"), f"deleted, with exit status {done.returncode}"


def test_a1_import_never_deletes_its_own_source(invoke):
    os.makedirs("data/index")
    write_bytes_map("data/index/map.tif", noise(20, 20))
    done = invoke("import", "data/index/map.tif", "--to", "data")
    assert os.path.exists("data/index/map.tif"), f"deleted, with exit status {done.returncode}: {done.stderr}"


def test_a2_a_shapefile_replaces_no_file_without_overwrite(invoke):
    write_bytes_map("map.tif", noise(20, 20))
    write("plots.dbf", "a table of the user's own")
    done = invoke("run", "map.tif", "--polygons", "plots.shp")
    assert read("plots.dbf") == b"a table of the user's own", f"replaced, with exit status {done.returncode}"


def test_a2_a_shapefile_does_not_replace_the_maps_own_prj(invoke):
    write("land.asc", "ncols 3\nnrows 2\nxllcorner 3500000\nyllcorner 5500000\ncellsize 30\n1 1 2\n2 1 2\n")
    crs = osr.SpatialReference()
    crs.SetFromUserInput("+proj=tmerc +lon_0=9 +x_0=3500000 +ellps=bessel "
                         "+towgs84=598.1,73.7,418.2,0.202,0.045,-2.455,6.7")
    write("land.prj", crs.ExportToWkt())
    before = read("land.prj")
    assert b"TOWGS84" in before
    done = invoke("run", "land.asc", "--polygons", "land.shp")
    assert read("land.prj") == before, f"the map lost its datum shift, with exit status {done.returncode}"


def test_a2_two_outputs_do_not_share_a_side_file(invoke):
    write_bytes_map("map.tif", noise(20, 20))
    done = invoke("run", "map.tif", "--polygons", "out.shp", "--patches", "out.dbf")
    assert done.returncode in FAILED_OR_REFUSED, "both outputs are out.shp and out.dbf, so only one of them exists"


def test_a3_a_replaced_geopackage_is_not_spoilt_by_the_old_ones_log(invoke):
    write_bytes_map("old.tif", noise(40, 60, seed=1))
    write_bytes_map("new.tif", noise(25, 30, seed=2))
    os.mkdir("control")
    invoke("run", "new.tif", "--polygons", "control/out.gpkg", check=True)
    invoke("run", "old.tif", "--polygons", "out.gpkg", check=True)
    # What a GIS leaves beside the file while it edits it, or after it has crashed.
    editor = sqlite3.connect("out.gpkg")
    editor.execute("PRAGMA journal_mode=WAL")
    editor.execute("DELETE FROM out WHERE fid > 5")
    editor.commit()
    log = read("out.gpkg-wal")
    editor.close()
    with open("out.gpkg-wal", "wb") as file:
        file.write(log)

    invoke("run", "new.tif", "--polygons", "out.gpkg", "--overwrite", check=True)
    assert sorted(features("out.gpkg"), key=str) == sorted(features("control/out.gpkg"), key=str)


def test_a3_a_replaced_shapefile_is_not_read_through_the_old_ones_index(invoke):
    write_bytes_map("old.tif", noise(10, 10, seed=1))
    write_bytes_map("new.tif", noise(60, 60, seed=2))
    invoke("run", "new.tif", "--polygons", "control.shp", check=True)
    invoke("run", "old.tif", "--polygons", "out.shp", check=True)
    dataset = ogr.Open("out.shp", 1)
    dataset.ExecuteSQL("CREATE SPATIAL INDEX ON out")  # As QGIS does.
    dataset = None

    invoke("run", "new.tif", "--polygons", "out.shp", "--overwrite", check=True)
    box = (500_000, 4_998_200, 500_900, 5_000_000)
    assert len(features("out.shp", box)) == len(features("control.shp", box))


def test_a3_a_replaced_shapefile_does_not_keep_the_old_ones_crs(invoke):
    write_bytes_map("old.tif", noise(10, 10))
    write_bytes_map("new.tif", noise(10, 10), crs=None)
    invoke("run", "old.tif", "--polygons", "out.shp", check=True)
    invoke("run", "new.tif", "--polygons", "out.shp", "--overwrite", check=True)
    assert crs_of_layer("out.shp") is None


def test_a3_a_replaced_map_does_not_show_the_old_ones_pyramids(invoke):
    write_bytes_map("old.tif", np.ones((400, 400)))
    write_bytes_map("new.tif", np.full((400, 400), 2))
    job = ("out.tif", "--forest", 1, "--side", 3, "--overwrite")
    invoke("density", "old.tif", *job, check=True)
    subprocess.run(["gdaladdo", "-q", "-ro", "--config", "USE_RRD", "YES", "out.tif", "2"], check=True)
    invoke("density", "new.tif", *job, check=True)
    dataset = gdal.Open("out.tif")
    assert set(dataset.ReadAsArray().flat) == {101}
    assert set(dataset.ReadAsArray(buf_xsize=200, buf_ysize=200).flat) == {101}


def test_i18_a_shapefile_replaces_no_other_file_unasked():
    Path("forest.dbf").write_text("the user's own table")
    census_or_none(write_map("land.tif"), "--patches=forest.shp")
    assert Path("forest.dbf").read_bytes()[:20] == b"the user's own table"


def test_i18_a_shapefile_that_is_replaced_leaves_no_old_index():
    def patches_in_a_corner():
        file = ogr.Open("patches.shp")
        layer = file.GetLayer(0)
        layer.SetSpatialFilterRect(500_000, 5_791_000, 503_000, 5_794_000)
        return layer.GetFeatureCount()

    assert census_or_none(write_map("land.tif"), "--patches=patches.shp")
    ogr.Open("patches.shp", 1).ExecuteSQL("CREATE SPATIAL INDEX ON patches")  # As QGIS does on request.
    assert census_or_none("land.tif", "--patches=patches.shp", "--overwrite", "--connectivity=4", "--patch-classes=2,3")
    found = patches_in_a_corner()
    Path("patches.qix").unlink(missing_ok=True)
    assert found == patches_in_a_corner()


def test_i18_saving_a_map_leaves_no_side_file_of_the_old_one(in_python):
    write_map("land.tif")
    largest, stated = in_python("""
        import subprocess
        def stated_maximum():
            info = json.loads(subprocess.check_output(["gdalinfo", "-json", "-stats", "cells.tif"]))
            return info["bands"][0]["maximum"]
        patchcensus.run("land.tif", labels="cells").save("labels", "cells.tif")
        stated_maximum()  # Like QGIS, this leaves cells.tif.aux.xml.
        result = patchcensus.run("land.tif", labels="cells", reclass={2: 1, 3: 1})
        result.save("labels", "cells.tif", overwrite=True)
        answer = result.landscape["largest"].item(), stated_maximum()
    """)
    assert stated == largest


def test_a10_a_file_that_appears_during_the_job_is_not_replaced(invoke, patchcensus_path):
    write_bytes_map("map.tif", noise(400, 400))
    os.mkfifo("rows")  # It holds the job up for as long as nobody reads it.
    process = subprocess.Popen([patchcensus_path, "run", "map.tif", "--labels", "ids.tif", "--patches", "rows"],
                               stdout=subprocess.DEVNULL)
    try:
        with open("rows", "rb") as rows:
            rows.read(1000)
            write("ids.tif", "another job's finished map")
            rows.read()
        status = process.wait(60)
    finally:
        process.kill()
    assert read("ids.tif") == b"another job's finished map", f"replaced, with exit status {status}"


def test_a19_a_style_that_the_user_has_edited_is_kept(invoke):
    write_bytes_map("map.tif", noise(20, 20))
    job = ("density", "map.tif", "out.tif", "--forest", 1, "--side", 3)
    invoke(*job, check=True)
    own = read("out.qml").decode().replace("not forest", "open land")
    assert own != read("out.qml").decode()
    write("out.qml", own)
    os.remove("out.tif")
    invoke(*job)
    assert read("out.qml").decode() == own
