"""The page reads the same regions from a file as the command line does, or refuses it."""

import contextlib
import json
import os
import sqlite3
import zipfile
from pathlib import Path

import pytest
from osgeo import gdal

from ..small_maps import census_or_none, collection, plot, write_map
from .test_page import on_the_page, result_of  # noqa: F401


def write_plots(path, names="ab", options=""):
    Path("source.geojson").write_text(json.dumps(collection([(name, plot(i)) for i, name in enumerate(names)])))
    gdal.VectorTranslate(path, "source.geojson", options=options)


@pytest.fixture
def check(shared_cluster, on_the_page):  # noqa: F811
    def regions_of(result):
        return [(each["region"], each["landscape"]["cells"], each["digest"]) for each in result["regions"]]

    def compare(path, dropped=None, is_refused=False):
        expected = regions_of(census_or_none(write_map("land.tif"), f"--regions={path}"))
        job = on_the_page("maps/land", f'return drop("{dropped or path}");')
        assert (job and regions_of(result_of(shared_cluster, job))) == (None if is_refused else expected)

    return compare


@pytest.mark.parametrize("crs", [pytest.param("EPSG:32632", marks=pytest.mark.control), "EPSG:32632+5773"])
def test_l4_a_crs_with_heights_places_the_polygons(check, crs):
    write_plots("plots.geojson", options=f"-a_srs {crs}")
    check("plots.geojson")


def test_l4_a_crs_that_is_given_by_its_code_is_not_dropped(check):
    write_plots("ed50.geojson", options="-t_srs EPSG:4230")
    plots = json.loads(Path("ed50.geojson").read_text()) | {"crs": {"type": "EPSG", "properties": {"code": 4230}}}
    Path("plots.geojson").write_text(json.dumps(plots))
    check("plots.geojson")


def test_l4_a_geopackage_whose_saved_edits_are_still_in_its_log(check):
    write_plots("plots.gpkg", options="-nln plots -lco SPATIAL_INDEX=NO")
    with contextlib.closing(sqlite3.connect("plots.gpkg")) as editor:
        editor.execute("PRAGMA journal_mode = WAL")
        editor.execute("DELETE FROM plots WHERE name = 'a'")
        editor.commit()
        check("plots.gpkg", is_refused=True)


@pytest.mark.parametrize("encoding, has_cpg", [
    pytest.param("UTF-8", True, marks=pytest.mark.control), ("UTF-8", False), ("LDID/201", False)])
def test_l5_a_shapefiles_names_are_decoded_as_on_the_command_line(check, encoding, has_cpg):
    write_plots("plots.shp", ["Омск", "Тула"], f"-lco ENCODING={encoding}")
    if not has_cpg and os.path.exists("plots.cpg"):
        os.remove("plots.cpg")
    with zipfile.ZipFile("all.zip", "w") as archive:
        for part in Path().glob("plots.*"):
            archive.write(part)
    check("plots.shp", "all.zip")


def test_l5_names_that_are_not_in_utf_8_stay_apart(check):
    plots = collection([("Mühle", plot(0)), ("Möhle", plot(1))])
    Path("plots.geojson").write_text(json.dumps(plots, ensure_ascii=False), encoding="latin-1")
    check("plots.geojson")


def test_l5_points_of_a_table_that_is_not_in_utf_8_stay_apart(shared_cluster, on_the_page):  # noqa: F811
    Path("plots.csv").write_text("name,x,y\nОмск,503000,5795000\nТула,508000,5795000\n", encoding="cp1251")
    job = on_the_page("maps/land", 'return drop("plots.csv");')
    assert len(result_of(shared_cluster, job)["regions"]) == 4  # Two radii.


def test_l5_a_shapefiles_dates_name_regions_as_on_the_command_line(shared_cluster, on_the_page):  # noqa: F811
    write_plots("plots.shp", ["2020-01-01", "2020-01-31"])
    with zipfile.ZipFile("all.zip", "w") as archive:
        for part in Path().glob("plots.*"):
            archive.write(part)
    job = on_the_page("maps/land", 'return drop("all.zip");')
    assert [each["region"] for each in result_of(shared_cluster, job)["regions"]] == ["2020-01-01", "2020-01-31"]


def test_l5_points_that_share_a_name_are_not_merged(shared_cluster, on_the_page):  # noqa: F811
    Path("plots.csv").write_text("name,x,y\nwell,503000,5795000\nwell,508000,5795000\n")
    job = on_the_page("maps/land", 'return drop("plots.csv");')
    assert len(result_of(shared_cluster, job)["regions"]) == 4  # Two radii.


@pytest.mark.parametrize("name, status", [
    ("urn:ogc:def:crs,crs:EPSG::32632,crs:EPSG::5773", 202),
    ("http://www.opengis.net/def/crs-compound?1=http://www.opengis.net/def/crs/EPSG/0/32632&2=http://www.opengis.net/def/crs/EPSG/0/5773", 400),
])
def test_l4_the_api_takes_no_crs_of_heights_for_that_of_the_plane(shared_cluster, name, status):
    regions = collection([("a", plot(0))]) | {"crs": {"type": "name", "properties": {"name": name}}}
    answer = shared_cluster.request("POST", "/v1/jobs", json={"raster": "land", "regions": regions})
    assert answer.status_code == status
    if answer.ok:
        assert result_of(shared_cluster, answer.json()["id"])["regions"][0]["landscape"]["cells"] == 10_000
