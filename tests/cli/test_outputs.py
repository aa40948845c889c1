"""What the program prints and writes."""

import csv
import os
import pty
import re
import subprocess
import tempfile

import numpy as np
import pytest
from osgeo import gdal, ogr
from program import metrics_of, read_csv
from sample_maps import land, save


def test_the_table_shows_the_usual_metrics_with_names_and_units(cli):
    dataset = gdal.Open(save("map.tif", np.array([[1, 1, 2, 1]], np.uint8)), gdal.GA_Update)
    colours = gdal.ColorTable()
    colours.SetColorEntry(2, (0, 100, 0))
    dataset.GetRasterBand(1).SetColorTable(colours)
    dataset.GetRasterBand(1).SetCategoryNames(["", "Open water", "Forest"])
    del dataset
    cli("import", "map.tif", "--to", "imported")
    for source in "map.tif", "imported":
        table = cli("run", source)
        assert all(words in table for words in ("patches", "(ha)", "(m/ha)", "(%)"))
        assert re.search(r"1 +Open water +0\.2700 +75\.0000 +2 +0\.1350 +166\.6667 +50\.0000\n", table)
        forest = cli.census(source)["classes"][1]
        assert (forest["name"], forest["colour"]) == ("Forest", "#006400")


def test_csv_is_the_tidy_table_of_the_same_numbers(cli):
    path = save("map.tif", land(50, 50))
    rows = list(csv.reader(cli("run", path, "--format", "csv").splitlines()))
    assert rows[0] == ["layer", "level", "class", "id", "metric", "value"]
    assert metrics_of(cli.census(path)) == {
        (int(code) if level == "class" else None, metric): None if value == "NA" else float(value)
        for _, level, code, _, metric, value in rows[1:]
    }


def test_metrics_are_listed_and_can_be_chosen(cli):
    path = save("map.tif", land(50, 50))
    weights = "--contrast", "1:2=0.5", "--radius", 3
    everything = metrics_of(cli.census(path, "--metrics", "everything", *weights))
    names = {name for _, name in everything}
    assert names == set(re.findall(r"^([a-z_]+) ", cli("metrics").split("For each patch")[0], re.M))
    assert names <= set(cli("run", "--help").split())
    default = {name for _, name in metrics_of(cli.census(path, "--edge-depth", 1))}
    usual = {name for _, name in metrics_of(cli.census(path, "--metrics", "all", "--edge-depth", 1))}
    assert usual - default == {name for name in usual if name.endswith("_md")}
    measured = {name for _, name in metrics_of(cli.census(path, "--metrics", "measures,medians"))}
    assert names == usual | measured | {"mesh_cbc", "eca"}
    for name in names:
        needs = weights[:2] * name.startswith(("cwed", "teci", "econ")) + weights[2:] * name.startswith(("prox", "simi", "connect"))
        alone = metrics_of(cli.census(path, "--metrics", name, *needs))
        assert alone == {key: value for key, value in everything.items() if key[1] == name}


def test_filters_thin_the_patch_table_but_not_the_result(cli):
    path = save("map.tif", land(100, 100))
    result = cli.census(path, "--patches", "all.csv")
    filters = "--min-area", 0.27, "--patch-classes", "7,255"
    assert cli.census(path, "--patches", "some.csv", *filters) == result
    kept = [p for p in read_csv("all.csv") if int(p["cells"]) >= 3 and p["class"] in ("7", "255")]
    assert kept and sorted(map(str, read_csv("some.csv"))) == sorted(map(str, kept))


@pytest.mark.parametrize("extension", ["gpkg", "shp", "geojson", "fgb"])
def test_patches_as_points_lie_on_their_first_cells(cli, extension):
    path = save("map.tif", land(100, 100))
    cli("run", path, "--patches", "patches.csv")
    cli("run", path, "--patches", f"patches.{extension}", "--tile", 20)
    points = ogr.Open(f"patches.{extension}")
    assert points.GetLayer().GetSpatialRef().GetAuthorityCode(None) == "3035"
    found = []
    for point in points.GetLayer():
        found.append(list(point.items().values()))
        place = 4e6 + 30 * point["col"] + 15, 3e6 - 30 * point["row"] - 15
        assert point.GetGeometryRef().GetPoint_2D() == place
    expected = [list(map(float, row.values())) for row in read_csv("patches.csv")]
    np.testing.assert_allclose(sorted(found), sorted(expected), rtol=1e-12)


def said_on_a_terminal(command):
    screen, terminal = pty.openpty()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=terminal):
        os.close(terminal)
        said = b""
        try:
            while piece := os.read(screen, 4096):
                said += piece
        except OSError:  # How Linux says that the other end has closed.
            pass
    os.close(screen)
    return said.decode()


def test_progress_shows_on_a_terminal_and_nowhere_else(cli):
    for args in (
        ("synth", "map.tif", "--size", "3000x3000"),
        ("run", "map.tif"),
        ("import", "map.tif", "--to", "imported"),
    ):
        assert re.search(r"\d+% .* cells/s .* left", said_on_a_terminal(cli.command(*args)))
    assert cli.attempt("run", "map.tif").stderr == ""


def test_a_file_in_shared_memory_is_a_file_and_not_a_device(cli):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        result = cli.census(save("map.tif", land(9, 9)), "--patches", f"{folder}/patches.gpkg")
        points = ogr.Open(f"{folder}/patches.gpkg")
        assert points.GetLayer().GetFeatureCount() == result["landscape"]["patches"]


@pytest.mark.parametrize(
    "words",
    [
        ("morphology", "map.tif", "link.tif", "--forest", 1),
        ("run", "map.gpkg", "--polygons", "./map.gpkg"),
        ("change", "map.tif", "map.gpkg", "--fates", "map.gpkg"),
        ("run", "map.tif", "--regions", "map.gpkg", "--regions-out", "map.gpkg"),
        ("morphology", "map.vrt", "map.tif", "--forest", 1),
        ("morphology", "map.vrt", "east.tif", "--forest", 1, "--window", "0,0,5,5"),
        ("morphology", "warped.vrt", "map.tif", "--forest", 1),
        ("morphology", "tiles", "tiles/map.tif", "--forest", 1),
        ("run", "GPKG:map.gpkg:map", "--polygons", "map.gpkg"),
        ("run", "map.tif", "--regions", "GPKG:map.gpkg", "--patches", "map.gpkg"),
        ("run", "imported/", "--patches", "./imported/manifest"),
    ],
)
def test_an_output_never_replaces_an_input(cli, words):
    gdal.Translate("map.gpkg", save("map.tif", land(20, 30)))
    os.symlink("map.tif", "link.tif")
    west, side, _, north, _, _ = gdal.Open("map.tif").GetGeoTransform()
    bounds = [west + 30 * side, north, west + 60 * side, north - 20 * side]
    gdal.Translate("east.tif", "map.tif", outputBounds=bounds)
    gdal.BuildVRT("map.vrt", ["map.tif", "east.tif"])
    gdal.Warp("warped.vrt", "map.tif", dstNodata=255)
    os.mkdir("tiles")
    gdal.Translate("tiles/map.tif", "map.tif")
    cli("import", "map.tif", "--to", "imported")
    assert "give the output another name" in cli.refusal(*words, "--overwrite")
