"""A file of regions is counted whole or refused, whatever its records are and however it is named."""

import contextlib
import gzip
import json
import os
import shutil
import sqlite3
import sys
import textwrap
import zipfile
from functools import partial
from http.server import SimpleHTTPRequestHandler
from pathlib import Path

import pytest
from osgeo import gdal

from ..servers import serving_page
from ..small_maps import ROOT, census_or_none, collection, here, last_line_as_json, plot, write_map
from ..requests.test_json_inputs import NAMES, RING, SEQUENCES
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
SHAPE = {"type": "Polygon", "coordinates": [RING]}
A, B, C = (json.dumps({"type": "Feature", "properties": {"name": name}, "geometry": SHAPE}) for name in "abc")
UNTYPED = B.replace('"type": "Feature", ', "")


@pytest.fixture(params=["pyogrio", "fiona"])
def names_sent(request, venv_bin):
    """For each file, the names that Python would send to a cluster, or None if it refuses."""
    script = textwrap.dedent("""
        import json, sys, patchcensus.regions
        def names(file):
            try:
                return [each["properties"]["name"] for each in json.loads(patchcensus.regions.Regions(file).geojson())["features"]]
            except patchcensus.BadInput:
                return None
        print(json.dumps([names(file) for file in sys.argv[1:]]))
    """)
    python = venv_bin / "python" if request.param == "pyogrio" else sys.executable
    return lambda files: last_line_as_json([python, "-c", script, *files], PYTHONPATH=str(ROOT / "python"))


@pytest.fixture
def url():
    with serving_page(partial(SimpleHTTPRequestHandler, directory=os.getcwd())) as address:
        yield address


def names_of_a_sequence(text, url):
    Path("plots.geojsonl").write_text(text)
    Path("plots.geojsonl.gz").write_bytes(gzip.compress(text.encode()))
    with zipfile.ZipFile("plots.zip", "w") as archive:
        archive.write("plots.geojsonl")
    return ["plots.geojsonl", "/vsizip/plots.zip", "/vsizip/plots.zip/plots.geojsonl", "/vsigzip/plots.geojsonl.gz",
            "GeoJSONSeq:plots.geojsonl", f"{url}/plots.geojsonl"]


@pytest.mark.parametrize("cut_bytes", [pytest.param(0, marks=control), 4, 90])
def test_t26_a_cut_shapefile_is_refused_under_any_name(names_sent, cut_bytes):
    os.mkdir("plots")
    gdal.VectorTranslate("plots/plots.shp", json.dumps(collection([(name, plot(i)) for i, name in enumerate("abcd")])))
    os.truncate("plots/plots.shp", os.path.getsize("plots/plots.shp") - cut_bytes)
    archive, tar = (here(shutil.make_archive("plots", kind, "plots")) for kind in ("zip", "tar"))
    files = [archive, f"zip://{archive}", f"zip://{archive}!plots.shp", f"/vsizip/{archive}/plots.shp",
             f"/vsitar/{tar}/plots.shp", "plots"]
    assert names_sent(files) == [None if cut_bytes else list("abcd")] * len(files)


@pytest.mark.parametrize("text, names", [(SEQUENCES["marked.geojsonl"], NAMES), (f"{A},\n{B}", None), (f"{A}\n{B[:-9]}", None)],
                         ids=["whole", "commas", "cut"])
def test_t26_a_sequence_is_read_alike_under_any_name(names_sent, in_r, url, text, names):  # noqa: F811
    files = names_of_a_sequence(text, url)
    assert names_sent([*files, "plots.zip", "zip://plots.zip!plots.geojsonl"]) == [names] * (len(files) + 2)
    write_map("land.tif")
    assert in_r(f"""
        answer <- lapply(c({json.dumps(files)[1:-1]}), function(file) tryCatch(
          census("land.tif", regions = file, metrics = "ta")$region, patchcensus_error = function(...) "refused"))
    """) == [names or ["refused"]] * len(files)


@pytest.mark.parametrize("between", [pytest.param("\n", marks=control), ",\n", "\nnull\n", "\n# Plots of 2020\n"])
def test_t24_the_program_does_not_stop_after_the_first_feature(between):
    Path("plots.geojsonl").write_text(between.join([A, B, C]))
    result = census_or_none(write_map("land.tif"), "--regions=plots.geojsonl")
    assert (result and [each["region"] for each in result["regions"]]) == (list("abc") if between == "\n" else None)


def test_t24_no_client_passes_over_a_member_that_is_no_feature(names_sent, in_r):  # noqa: F811
    odd = [UNTYPED, B.replace("Feature", "feature"), f'{{"type": "FeatureCollection", "features": [{B}]}}']
    files = []
    for i, member in enumerate([B, *odd]):
        files += [f"{i}.geojsonl", f"{i}.geojson"]
        Path(files[-2]).write_text("\n".join([A, member, C]))
        Path(files[-1]).write_text(f'{{"features": [{A}, {member}, {C}], "type": "FeatureCollection", "about": {{}}}}')
    whole = [list("abc")] * 6
    assert names_sent(files) == whole + [None] * 2
    write_map("land.tif")
    assert in_r(f"""
        answer <- lapply(c({json.dumps(files)[1:-1]}), function(file) tryCatch(
          census("land.tif", regions = file, metrics = "ta")$region, patchcensus_error = function(...) "refused"))
    """) == whole + [["refused"]] * 2
    for file in files:
        result = census_or_none("land.tif", f"--regions={file}")
        assert (result and len(result["regions"])) == (3 if file in files[:-2] else None), file


def test_t24_python_reads_past_a_count_of_features_that_is_too_low(names_sent):
    gdal.VectorTranslate("plots.gpkg", f'{{"type": "FeatureCollection", "features": [{A}, {B}, {C}]}}')
    with contextlib.closing(sqlite3.connect("plots.gpkg")) as database, database:
        database.execute("UPDATE gpkg_ogr_contents SET feature_count = 2")
    assert names_sent(["plots.gpkg"]) == [list("abc")]


def test_t24_r_numbers_a_sequence_of_bare_shapes(in_r):  # noqa: F811
    write_map("land.tif")
    Path("shapes.geojsonl").write_text("\n".join([json.dumps(SHAPE)] * 2))
    first, second = in_r('answer <- census("land.tif", regions = "shapes.geojsonl", metrics = "ta")$value')
    assert first == second > 0


def test_t26_r_takes_no_first_feature_for_all_of_a_file_that_it_cannot_open(in_r):  # noqa: F811
    write_map("land.tif")
    os.mkdir("plots")
    Path("plots/plain.geojsonl").write_text(f"{A}\n{B}")
    Path("plots/commas.geojsonl").write_text(f"{A},\n{B}")
    Path("plots/one.geojson").write_text(A)
    shutil.make_archive("plots", "tar", ".", "plots")
    shutil.make_archive("plots", "zip", "plots")
    assert in_r("""
        files <- c(paste0("/vsitar/plots.tar/plots/", c("plain", "commas"), ".geojsonl"), "/vsizip/plots.zip/one.geojson")
        answer <- lapply(files, function(file) tryCatch(
          census("land.tif", regions = file, metrics = "ta")$region, patchcensus_error = function(...) "refused"))
    """) == [["a", "b"], ["refused"], ["a"]]


def test_t40_r_refuses_a_key_twice_in_a_file_that_it_cannot_open(in_r):  # noqa: F811
    write_map("land.tif")
    twice = B.replace('"name"', '"name": "c", "name"')
    Path("plots.geojson").write_text(f'{{"type": "FeatureCollection", "features": [{A}, {twice}]}}')
    shutil.make_archive("plots", "tar", ".", "plots.geojson")
    assert in_r("""
        answer <- tryCatch(census("land.tif", regions = "/vsitar/plots.tar/plots.geojson", metrics = "ta")$region,
                           patchcensus_error = function(...) "refused")
    """) == ["refused"]


def test_t40_r_sees_all_of_a_long_text_under_any_name(in_r):  # noqa: F811
    write_map("land.tif")
    padding, twice = " " * 300_000, B.replace('"name"', '"name": "c", "name"')
    os.mkdir("plots")
    for name, last in ("a&b.geojsonl", B), ("twice.geojsonl", twice):
        Path("plots", name).write_text(f"{A}{padding}\n{last}")
    shutil.make_archive("plots", "gztar", ".", "plots")
    files = ["/vsitar/plots.tar.gz/plots/a&b.geojsonl", "/vsitar/plots.tar.gz/plots/twice.geojsonl", B, twice]
    sound, refused, text, refused_text = in_r(f"""
        answer <- lapply(c({json.dumps(files)[1:-1]}), function(file) tryCatch(
          census("land.tif", regions = file, metrics = "ta")$region, patchcensus_error = conditionMessage))
    """)
    assert (sound, text) == (["a", "b"], ["b"])
    assert "'name' twice" in refused[0] and "'name' twice" in refused_text[0]
