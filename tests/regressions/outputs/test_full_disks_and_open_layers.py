"""Outputs that find no room are reported as such, and QGIS reads and writes the layers that were meant."""

import json
import os
import resource
import sqlite3
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import ogr

from ..small_maps import collection, plot, write_map
from ..in_qgis.test_qgis_publishing import in_qgis  # noqa: F401
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


@pytest.mark.parametrize("place", [pytest.param("ogr:dbname='all.gpkg' table=\"all\"", marks=control), "ogr:all.gpkg"],
                         ids=["table", "file"])
def test_y50_the_rows_of_a_table_go_into_no_other_table(in_qgis, place):  # noqa: F811
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", "all.gpkg", "plots.geojson", "-nln", "plots"], check=True)
    has_succeeded = in_qgis(f"""
        answer = succeeds("census", CLASSES={place!r}, LANDSCAPE="memory:")
    """)
    rows = {layer.GetName(): layer.GetFeatureCount() for layer in ogr.Open("all.gpkg")}
    assert rows == ({"plots": 1, "all": 5} if has_succeeded else {"plots": 1})


@pytest.mark.parametrize("place", ["ogr:All-1.sqlite", "ogr:dbname='All-1.sqlite' table=\"All-1\""], ids=["file", "table"])
def test_y50_a_second_run_replaces_its_own_table_in_sqlite(in_qgis, place):  # noqa: F811
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", "All-1.sqlite", "plots.geojson", "-nln", "plots"], check=True)
    assert in_qgis(f"""
        answer = all(succeeds("census", CLASSES={place!r}, LANDSCAPE="memory:") for _ in range(2))
    """)
    counts = 'SELECT (SELECT count(*) FROM plots), (SELECT count(*) FROM "All-1")'
    assert sqlite3.connect("All-1.sqlite").execute(counts).fetchall() == [(1, 5)]


def test_y50_the_rows_go_into_no_other_sheet(in_qgis):  # noqa: F811
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", "all.xlsx", "plots.geojson", "-nln", "plots"], check=True)
    before = Path("all.xlsx").read_bytes()
    assert not in_qgis("""
        answer = succeeds("census", CLASSES="ogr:all.xlsx", LANDSCAPE="memory:")
    """)
    assert Path("all.xlsx").read_bytes() == before


@pytest.mark.parametrize("is_reloaded", [pytest.param(True, marks=control), False])
def test_y51_a_layer_whose_file_was_replaced_is_counted_as_it_is_held(in_qgis, is_reloaded):  # noqa: F811
    write_map("open.tif", np.full((30, 40), 1, "uint8"))
    write_map("new.tif", np.full((30, 40), 2, "uint8"))
    held, counted = in_qgis(f"""
        layer = core.QgsRasterLayer(os.path.abspath("open.tif"))
        os.replace("new.tif", "open.tif")
        if {is_reloaded}:
            layer.reload()
        has_succeeded = succeeds("census", INPUT=layer, CLASSES="out/classes.csv", LANDSCAPE="memory:")
        counted = [int(row["class"]) for row in core.QgsVectorLayer("out/classes.csv").getFeatures()] if has_succeeded else None
        answer = [layer.dataProvider().sample(layer.extent().center(), 1)[0], counted]
    """)
    assert counted == ([held] if is_reloaded else None)


def test_y51_a_layer_is_refused_only_if_it_differs_from_its_file(in_qgis):  # noqa: F811
    ones = np.ones((30, 40), "uint8")
    ones[15, 20] = 3  # So that the map has data without its ones.
    edited = ones.copy()
    edited[-1, -1] = 2
    files = {"same.tif": {}, "cells.tif": {"cells": edited}, "cells.nc": {"cells": edited, "driver": "netCDF"},
             "grid.tif": {"transform": (0, 10, 0, 0, 0, -10)}, "crs.tif": {"crs": "EPSG:2263"}, "nodata.tif": {"nodata": 1}}
    for name, change in files.items():
        write_map(name, ones, driver=change.get("driver", "GTiff"))
        write_map(f"out/{name}", **{"cells": ones} | change)
    assert in_qgis(f"""
        answer, tables = {{}}, dict(CLASSES="memory:", LANDSCAPE="memory:")
        for name in {list(files)}:
            layer = core.QgsProject.instance().addMapLayer(core.QgsRasterLayer(os.path.abspath(name)))
            os.rename(name, f"{{name}}.old")
            os.rename(f"out/{{name}}", name)
            answer[name] = [succeeds("census", INPUT=each, **tables) for each in (layer.id(), layer.source())]
    """) == {name: [name == "same.tif", True] for name in files}


@pytest.mark.parametrize("is_full", [pytest.param(False, marks=control), True])
def test_y52_r_blames_no_node_for_a_full_disk(shared_cluster, in_r, is_full):  # noqa: F811
    """It calls `fetch`, as the public functions would first try again for up to five minutes."""
    job = shared_cluster.wait(shared_cluster.submit({"raster": "land", "labels": "id"}))["id"]
    if is_full:
        os.symlink("/dev/full", "ids.qml")
    (said,) = in_r(f"""
        cluster <- cluster_map("land", "{shared_cluster.roster["servers"][0]}", "{shared_cluster.roster["token"]}")$cluster
        answer <- tryCatch({{
          patchcensus:::fetch(cluster, "/v1/jobs/{job}/outputs/labels.qml", "ids.qml", takes_seconds = 60,
                              retry_seconds = {0 if is_full else 60})
          "saved"
        }}, patchcensus_error = conditionMessage)
    """)
    assert (said == "saved") == (not is_full)
    assert "No control node answers" not in said


def test_y52_r_notices_that_only_the_last_byte_found_no_room(shared_cluster, in_r):  # noqa: F811
    """A second R runs under the limit, as only its parent can keep the limit's signal from ending it."""
    job = shared_cluster.wait(shared_cluster.submit({"raster": "land", "labels": "id"}))["id"]
    Path("save.R").write_text(f"""
        library(patchcensus)
        cluster <- cluster_map("land", "{shared_cluster.roster["servers"][0]}", "{shared_cluster.roster["token"]}")$cluster
        save <- function() patchcensus:::download_map(cluster, "/v1/jobs/{job}/outputs/labels", "out/ids.tif", TRUE)
        dir.create("out")
        invisible(save())
        system2("prlimit", c("--pid", Sys.getpid(), paste0("--fsize=", file.size("out/ids.qml") - 1)))
        cat(tryCatch(save(), patchcensus_error = conditionMessage), "\\n")
    """)
    (said,) = in_r('answer <- system("trap \'\' XFSZ; Rscript save.R", intern = TRUE)')
    assert said.strip() == "Cannot write in out; is the disk full?"


@pytest.mark.parametrize("most_bytes", [pytest.param(1 << 20, marks=control), 40_000])
def test_y53_a_style_that_finds_no_room_is_not_lost_in_silence(invoke, most_bytes):
    """The map has 13 kB, and its style 58 kB."""
    write_map("land.tif")
    invoke("run", "land.tif", "--labels", "ids.tif", check=True)
    done = invoke("run", "land.tif", "--labels", "ids.tif", "--overwrite", limit=(resource.RLIMIT_FSIZE, most_bytes))
    assert os.path.exists("ids.qml") or "ids.qml" in done.stderr


@pytest.mark.parametrize("place", [pytest.param("all.fgb", marks=control), "ogr:all.fgb"])
def test_z51_a_format_that_drops_rows_without_shapes_is_refused(in_qgis, place):  # noqa: F811
    assert not in_qgis(f"""
        answer = succeeds("census", CLASSES={place!r}, LANDSCAPE="memory:")
    """)


@pytest.mark.parametrize("place", [pytest.param("all.sqlite", marks=control), "ogr:all.sqlite"])
def test_z52_a_table_goes_into_a_new_sqlite_file(in_qgis, place):  # noqa: F811
    assert in_qgis(f"""
        answer = succeeds("census", CLASSES={place!r}, LANDSCAPE="memory:")
    """)


def test_y70_a_file_that_is_named_with_its_provider_can_be_written_twice(in_qgis):  # noqa: F811
    names = [f"ogr:out/all.{each}" for each in "v2.gpkg csv geojson ods gml shp".split()]
    names += [f"ogr:dbname='out/{each}' table=\"My-Classes\"" for each in ("my.sqlite", "my.xlsx")]
    assert in_qgis(f"""
        run = lambda name: processing.run("patchcensus:census", dict(INPUT="land.tif", CLASSES=name, LANDSCAPE="memory:"))
        rows = lambda name: len(list(core.QgsVectorLayer(run(name)["CLASSES"]).getFeatures()))
        answer = {{name: [rows(name), rows(name)] for name in {names}}}
    """) == dict.fromkeys(names, [5, 5])


def test_y70_a_job_that_fails_replaces_no_table_of_a_geopackage(in_qgis):  # noqa: F811
    assert in_qgis("""
        old, new = (f"ogr:dbname='out/{each}.gpkg' table=classes" for each in ("old", "new"))
        assert succeeds("census", CLASSES=old, LANDSCAPE="memory:", RECLASS="1=2")
        answer = [succeeds("census", CLASSES=each, LANDSCAPE="out/all.fgb") for each in (old, new)]
        answer += [core.QgsVectorLayer("out/old.gpkg|layername=classes").featureCount(), list(files())]
    """) == [False, False, 4, ["old.gpkg"]]


def test_y70_a_layer_of_the_program_takes_no_provider(in_qgis):  # noqa: F811
    """It used to make a file named ogr:patches.gpkg."""
    assert not in_qgis("""
        answer = succeeds("census", CLASSES="memory:", LANDSCAPE="memory:", PATCHES="ogr:patches.gpkg")
    """)
