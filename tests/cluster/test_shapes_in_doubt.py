"""Shapes that could mean two places, or none, are refused by every route."""

import json
from pathlib import Path

import geopandas
import numpy as np
import pytest
from api_checks import census, problem
from sample_maps import save
from shapely.geometry import LineString, Point, Polygon, box


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster(workers=1)
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(cluster.dir.parent)
        cells = np.full((180, 360), 12, np.uint8)
        cells[40:60, 30:330] = 23
        cluster.run("import", save("world.tif", cells, nodata=255, cell=(1, 1), epsg=4326, at=(-180, 90)), "--name", "world")
        cluster.run("import", save("town.tif", cells[:100, :100], nodata=255, cell=(10, 10)), "--name", "town")
        yield cluster


def saved(*shapes, epsg=4326, name="shapes.gpkg"):
    Path(name).unlink(missing_ok=True)
    geopandas.GeoDataFrame({"class": [5] * len(shapes)}, geometry=list(shapes), crs=epsg).to_file(name)
    return name


def routes(name):
    return ["run", f"{name}.tif"], ["verify", f"{name}.tif"], ["query", name], ["submit", name]


def assert_refused(cluster, name, job, words):
    for route in routes(name):
        done = cluster.run(*route, *job, check=False)
        assert done.returncode == 2 and words in done.stderr, route


@pytest.mark.parametrize(("shape", "epsg"), [
    (box(179, -1, -179, 1), 4326),
    (box(179, -1, -179, 1), 4269),
    (box(179, -1, -179, 1), None),
    (box(19.9e6, -1e5, -19.9e6, 1e5), 3857),
    (box(-180, -50, 180, 50) - box(170, -1, -170, 1), 4326),
    (LineString([(179, 0), (-179, 1)]), 4326),
    (LineString([(19.9e6, 0), (-19.9e6, 1e5)]), 3857),
])
def test_an_edge_of_over_half_a_turn_is_refused(cluster, shape, epsg):
    for option in ["--edits", "--barriers", *["--regions"] * (shape.area > 0)]:
        assert_refused(cluster, "world", [option, saved(shape, epsg=epsg)], "write 183 for -177")


@pytest.mark.parametrize(("shape", "cells"), [
    (box(179, -1, 181, 1), 4),
    (box(-180, -1, 180, 1), 720),
    (box(-90, -1, 90, 1), 360),
    (Polygon([(-179, -1), (0, -1), (179, -1), (179, 1), (0, 1), (-179, 1)]), 716),
    (Polygon([(-179, -90), (179, -90), (179, -88), (0, -88), (-179, -88)]), 716),
])
def test_either_meaning_can_be_written(cluster, shape, cells):
    for route in routes("world")[::2]:
        assert census(cluster, *route, "--regions", saved(shape))["regions"][0]["landscape"]["cells"] == cells
        assert census(cluster, *route, "--edits", saved(shape))["classes"][0]["cells"] == cells


def test_zones_and_the_countries_of_the_world_are_in_no_doubt(cluster):
    countries = geopandas.datasets.get_path("naturalearth_lowres")
    for verb, world in routes("world")[::2]:
        assert [each["landscape"]["cells"] for each in census(cluster, verb, world, "--regions", world)["regions"]] == [58_800, 6_000]
        cells = {each["region"]: each["landscape"]["cells"] for each in census(cluster, verb, world, "--regions", countries)["regions"]}
        assert len(cells) == 177 and 5_900 < cells["Antarctica"] < 6_200 and 2_800 < cells["Russia"] < 3_100


def test_shapes_that_bend_round_the_map_are_refused(cluster):
    bend = LineString([(3_995_000, 3_000_100), (4_009_000, 3_000_100), (4_009_000, 2_991_000)])
    for shape in bend, bend.buffer(20), LineString([(3_999_000, 2_999_100), (4_000_900, 3_001_000)]):
        for option in "--edits", "--barriers":
            assert_refused(cluster, "town", [option, saved(shape, epsg=3035)], "lies on the map")
    wide = census(cluster, "run", "town.tif", "--barriers", saved(bend, epsg=3035), "--barrier-width", "210m")
    assert wide["landscape"]["background_cells"] == 100
    assert census(cluster, "run", "town.tif", "--edits", saved(bend.envelope, epsg=3035))["classes"][0]["cells"] == 10_000


@pytest.mark.parametrize("name", ["plots.gpkg", "plots.shp", "plots.geojson"])
@pytest.mark.parametrize("second", [None, Point()], ids=["null", "empty"])
def test_a_point_without_a_place_is_not_dropped(cluster, name, second):
    plots = saved(Point(1, 1), second, Point(9, 9), name=name)
    for route in routes("world")[:3]:
        done = cluster.run(*route, "--at", plots, "--patches", "rows.csv", check=False)
        assert done.returncode == 2 and "Feature 2 of the points" in done.stderr
    if name.endswith("json"):
        request = {"raster": "world", "at": json.loads(Path(name).read_text()), "patches": True}
        assert "Feature 2 of the points" in problem(cluster.request("POST", "/v1/jobs", json=request), 400)
