"""On a machine without the program, Python and R still read all of a file of regions, or refuse it."""

import contextlib
import json
import os
import shutil
import sqlite3
from pathlib import Path

import pytest
from osgeo import gdal

from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401
from ..requests.test_json_inputs import NAMES, PLOTS_WITH_REPEATS, SEQUENCES
from ..small_maps import ROOT, collection, last_line_as_json, plot
from .test_region_files_by_any_name import UNTYPED, A, B, C, names_sent  # noqa: F401

FOUR = json.dumps(collection([(name, plot(i)) for i, name in enumerate("abcé")]))


def save(name, cut=None, cut_bytes=0):
    gdal.VectorTranslate(name, FOUR)
    if cut:
        os.truncate(part := Path(name).with_suffix(cut), part.stat().st_size - cut_bytes)
    return name


def write(name, text):
    Path(name).write_text(text, "utf-8")
    return name


@pytest.fixture
def expected(monkeypatch):
    """The names of each file's regions, or None if it is damaged."""
    monkeypatch.setenv("PATCHCENSUS", "no-such-program")
    for folder, cut_bytes in ("whole", 0), ("cut", 90):
        os.mkdir(folder)
        save(f"{folder}/plots.shp", ".shp", cut_bytes)
        shutil.make_archive(folder, "zip", folder)
    with contextlib.closing(sqlite3.connect(save("too_low.gpkg"))) as database, database:
        database.execute("UPDATE gpkg_ogr_contents SET feature_count = 2")
    gdal.VectorTranslate("three.fgb", FOUR, limit=3)
    last_feature = os.path.getsize(save("plots.fgb")) - os.path.getsize("three.fgb") - 40  # Less its place in the index.
    whole = ["whole/plots.shp", "/vsizip/whole.zip", "too_low.gpkg", "plots.fgb", save("plots.gpkg"), save("plots.geojson"), save("plots.geojsonl")]
    damaged = [
        "cut/plots.shp", "/vsizip/cut.zip", save("end.shp", ".shp", 4), save("table.shp", ".dbf", 82), save("index.shp", ".shx", 8),
        save("cut.fgb", ".fgb", 10), save("between.fgb", ".fgb", last_feature), save("cut.gpkg", ".gpkg", 30_000),
        write("cut.geojson", FOUR[:-100]), write("cut.geojsonl", f"{A}\n{B}\n{C[:-9]}"), write("commas.geojsonl", f"{A},\n{B}"),
        write("remark.geojsonl", f"{A}\n# Plots of 2020\n{B}"), write("two.geojson", f"{FOUR}\n{FOUR}"),
        write("untyped.geojson", f'{{"type": "FeatureCollection", "features": [{A}, {{"features": [{UNTYPED}]}}, {C}]}}'),
        *(write(f"twice{i}.geojson", text) for i, text in enumerate(PLOTS_WITH_REPEATS)),
    ]
    like_dates = [write(name, text) for name, text in SEQUENCES.items() if name != "glued.json"]
    ids = [2**53 + 1, 2**53 + 3]
    long_ids = {write("ids.geojson", json.dumps(collection([(each, plot(0)) for each in ids]))): list(map(str, ids))}
    return {file: list("abcé") for file in whole} | dict.fromkeys(like_dates, NAMES) | dict.fromkeys(damaged) | long_ids


def in_order(found, files):
    """FlatGeobuf sorts its features by their places."""
    return {file: names and sorted(names) for file, names in zip(files, found, strict=True)}


def test_python(names_sent, expected):
    assert in_order(names_sent(expected), expected) == expected


def test_r(in_r, expected):
    expected["too_low.gpkg"] = None
    assert in_order(in_r(f"""
        answer <- lapply(c({json.dumps(list(expected))[1:-1]}), function(file) tryCatch(
          patchcensus:::named_polygons(file, NULL)$names, patchcensus_error = function(...) NULL))
    """, LC_ALL="C.UTF-8"), expected) == expected


@pytest.mark.parametrize("file, crs", [("feet.fgb", "+proj=utm +zone=32 +datum=WGS84 +units=us-ft"),
                                       ("krovak.shp", "+proj=krovak +ellps=bessel"), ("plots.geojson", "EPSG:3035")])
def test_python_keeps_a_crs_that_pyogrio_misreads(venv_bin, file, crs):
    gdal.VectorTranslate(file, FOUR, dstSRS=crs)
    script = f"from patchcensus.regions import Regions; print(Regions({file!r}).named_polygons().to_crs(32632).total_bounds[0])"
    west = last_line_as_json([venv_bin / "python", "-c", script], PYTHONPATH=str(ROOT / "python"), PATCHCENSUS="no-such-program")
    assert west == pytest.approx(500_000, abs=1)
