"""Python and R take the files and names of regions that the command line takes."""

import json
import subprocess
from pathlib import Path

import pytest

from ..small_maps import collection, plot, write_map
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401


@pytest.fixture(autouse=True)
def plots(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_map("land.tif")
    Path("plots.geojson").write_text(json.dumps(collection([("a\u202e", plot(0))])))


@pytest.mark.parametrize("words", [["plots.shp", "-t_srs", "+proj=krovak +ellps=bessel"], ["plots.kml"]], ids=["krovak", "kml"])
def test_y73_python_reads_a_file_for_a_cluster_as_the_program_does(in_python, shared_cluster, words):
    subprocess.run(["ogr2ogr", words[0], "plots.geojson", *words[1:]], check=True)
    here, there = in_python(f"""
        cluster = patchcensus.Client({shared_cluster.roster["servers"]!r}, {shared_cluster.roster["token"]!r})
        results = patchcensus.run("land.tif", regions={words[0]!r}), cluster.run("land", regions={words[0]!r})
        answer = [each.regions.cells.tolist() for each in results]
    """)
    assert here == there == [10_000]


def test_y73_r_passes_over_a_table_without_shapes_and_keeps_a_name_that_turns(in_r):  # noqa: F811
    subprocess.run(["ogr2ogr", "plots.gpkg", "plots.geojson", "-nln", "notes", "-nlt", "NONE"], check=True)
    subprocess.run(["ogr2ogr", "plots.gpkg", "plots.geojson", "-update"], check=True)
    assert in_r("""
        answer <- utf8ToInt(unique(patch_table("land.tif", regions = "plots.gpkg")$region))
    """, LC_ALL="C.UTF-8") == [ord("a"), 0x202E]


def test_y73_a_density_says_what_it_measured(in_python):
    measured, digest = in_python("""
        result = patchcensus.run("land.tif", kind="density", forest=[1], side=5)
        answer = [result.measured, unless_refused(lambda: result.digest)]
    """)
    assert measured.startswith("Cells of 30 x 30") and digest is None


@pytest.mark.parametrize("file", [pytest.param("plots.shp", marks=pytest.mark.control), "plots.fgb"])
def test_z72_python_keeps_the_feet_of_a_file_in_utm(in_python, shared_cluster, file):
    Path("plots.geojson").write_text(json.dumps(collection([("a", plot(0))])))
    subprocess.run(["ogr2ogr", file, "plots.geojson", "-t_srs", "+proj=utm +zone=32 +datum=WGS84 +units=us-ft"], check=True)
    assert in_python(f"""
        cluster = patchcensus.Client({shared_cluster.roster["servers"]!r}, {shared_cluster.roster["token"]!r})
        results = patchcensus.run("land.tif", regions={file!r}), cluster.run("land", regions={file!r})
        answer = [[*each.regions.cells.tolist(), round(each.regions.to_crs(32632).total_bounds[0])] for each in results]
    """) == [[10_000, 500_000]] * 2


def test_z73_r_ignores_the_case_of_a_files_field(in_r):  # noqa: F811
    Path("plots.geojson").write_text(json.dumps(collection([(name, plot(i)) for i, name in enumerate("aba")])))
    subprocess.run(["ogr2ogr", "plots.shp", "plots.geojson", "-sql", "select name as NAME from plots"], check=True)
    assert in_r("""
        regions <- function(...) unique(patch_table("land.tif", regions = "plots.shp", ...)$region)
        answer <- as.character(c(regions(), regions(region_field = "Name"), regions(region_field = "NAME")))
    """) == ["a", "b"] * 3


@pytest.mark.parametrize("column, field", [("region", "region"), ("REGION", "name")])
def test_z74_regions_with_a_column_named_region_can_be_saved(in_python, column, field):
    assert in_python(f"""
        import geopandas
        plots = geopandas.read_file("plots.geojson").assign(name="north", {column}="north")
        result = patchcensus.run("land.tif", regions=plots, region_field={field!r})
        answer = []
        for table in result.regions, result.for_class(1):
            table.to_file("out.gpkg")
            answer += [*table.index, *geopandas.read_file("out.gpkg")["{column}_"]]
    """) == ["north"] * 4


@pytest.mark.parametrize("field", [pytest.param("label", marks=pytest.mark.control), "Name"])
def test_a71_r_numbers_the_polygons_of_a_file_that_names_none(in_r, field):  # noqa: F811
    plots = collection([(None, plot(0)), (None, plot(1))])
    for feature in plots["features"]:
        feature["properties"] = {field: None}
    Path("plots.geojson").write_text(json.dumps(plots))
    assert in_r("""
        answer <- tryCatch(unique(patch_table("land.tif", regions = "plots.geojson")$region), error = conditionMessage)
    """) == [1, 2]


@pytest.mark.parametrize("column", [pytest.param("ZONE", marks=pytest.mark.control), "REGION"])
def test_a72_regions_join_their_classes_whatever_their_columns(in_python, column):
    assert in_python(f"""
        import geopandas
        result = patchcensus.run("land.tif", regions=geopandas.read_file("plots.geojson").assign({column}="north"))
        answer = len(result.regions.join(result.classes, rsuffix="_of_class")) == len(result.classes)
    """)


def test_the_booleans_of_a_file_stay_booleans_and_name_regions_as_text(in_python):
    Path("plots.geojson").write_text(json.dumps(collection([(True, plot(0)), (False, plot(1))])).replace('"properties": {', '"properties": {"ok": true, '))
    assert in_python("""
        regions = patchcensus.run("land.tif", regions="plots.geojson").regions
        answer = [*regions.index, str(regions["ok"].dtype)]
    """) == ["True", "False", "bool"]
