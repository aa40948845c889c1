"""Distances, buffers and medians up to the antimeridian and the poles."""

import csv
import os
import shutil
import subprocess
from pathlib import Path

import geopandas
import numpy as np
import pyproj
import pytest
from ground_truth import Sheet
from osgeo import gdal
from program import Program, read_csv
from sample_maps import save
from shapely.geometry import box

from ..census_maps import cells_by_region, point, printed_result, rectangle, rows_of, write_features, write_tiled_map
from ..output_files import write_bytes_map
from ..small_maps import result_or_none


def worlds(program, folder, cols, rows):
    """Two maps of the whole Earth. In the second, one class fills the southernmost rows."""
    land = folder / "land.tif"
    subprocess.run([program, "synth", land, "--size", f"{cols}x{rows}", "--preset", "typical"], check=True)
    cells = gdal.Open(str(land)).ReadAsArray()
    transform = (-180, 360 / cols, 0, 90, 0, -180 / rows)
    plain = write_tiled_map(folder / "plain.tif", cells, transform, 4326)
    cells[-rows // 36:] = 200
    return plain, write_tiled_map(folder / "belt.tif", cells, transform, 4326)


def test_n1_a_world_map_with_a_belt_has_medians_on_one_machine(patchcensus_path, attempt_json, census_of, tmp_path):
    """On several threads, chance decides whether this map needs the second pass that fails."""
    plain, belt = worlds(patchcensus_path, tmp_path, 3600, 21600)
    census_of(plain, "--medians", "--threads", 1)  # The control.
    assert census_of(belt, "--medians", "--threads", 1, "--fill=none") == printed_result(attempt_json("verify", belt, "--medians", "--fill=none"))


def test_n1_a_world_map_with_a_belt_has_medians_on_a_cluster(patchcensus_path, census_of, new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1)
    for path in worlds(patchcensus_path, tmp_path, 7200, 3600):  # The first is the control.
        cluster.run("import", path, "--name", path.stem, "--fill=none")
        done = cluster.run("submit", path.stem, "--medians", "--wait", "--format", "json", check=False)
        assert printed_result(done) == census_of(path, "--medians", "--fill=none"), path.stem


HALF_OF_MERCATOR_M = 20037508.342789244


def test_n3_a_buffer_east_of_180_is_found_on_a_mercator_map_that_runs_past_180(census_of, tmp_path):
    fiji = write_tiled_map(tmp_path / "fiji.tif", np.ones((400, 800), np.uint8),
                     (HALF_OF_MERCATOR_M - 400e3, 1000, 0, -1.7e6, 0, -1000), 3857)
    square = write_features(tmp_path / "square.geojson", {"east": rectangle(-179.1, -16.9, -178.9, -16.7)})
    assert cells_by_region(census_of(fiji, "--regions", square))["east"] > 400  # The control.
    plots = write_features(tmp_path / "plots.geojson", {"west": point(179, -16.8), "east": point(-179, -16.8)})
    cells = cells_by_region(census_of(fiji, "--points", plots, "--radii", "20km"))
    assert cells["west 20km"] > 1200
    assert cells["east 20km"] == pytest.approx(cells["west 20km"], rel=0.02)


def test_n3_a_buffer_holds_the_cells_across_180_on_a_map_just_short_of_360_degrees(census_of, tmp_path):
    cols, rows, step = 3598, 40, 0.1
    path = write_tiled_map(tmp_path / "map.tif", np.ones((rows, cols), np.uint8), (-179.9, step, 0, 54, 0, -step), 4326)
    lon, lat = np.meshgrid(-179.9 + step * (np.arange(cols) + 0.5), 54 - step * (np.arange(rows) + 0.5))

    def cells_near(x, y):
        return (pyproj.Geod(ellps="WGS84").inv(np.full_like(lon, x), np.full_like(lat, y), lon, lat)[2] <= 1e5).sum()

    plots = write_features(tmp_path / "plots.geojson", {"inland": point(170, 52), "edge": point(179.8, 52)})
    cells = cells_by_region(census_of(path, "--points", plots, "--radii", "100km"))
    assert cells["inland 100km"] == pytest.approx(cells_near(170, 52), rel=0.01)  # The control.
    assert cells["edge 100km"] == pytest.approx(cells_near(179.8, 52), rel=0.01)


def test_n4_enn_is_a_true_distance_on_a_map_that_is_wider_than_half_the_earth(attempt_json, tmp_path):
    """The map has the longitudes of the United States' bounding box, and two islands of the Aleutians."""
    cells = np.zeros((20, 3590), np.uint8)
    cells[10, 0] = cells[10, -1] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (-179.2, 0.1, 0, 53, 0, -0.1), 4326, nodata=0)
    done = attempt_json("run", path, "--metrics", "enn_mn")
    true_m = pyproj.Geod(ellps="WGS84").inv(-179.15, 51.95, 179.75, 51.95)[2]
    assert printed_result(done)["landscape"]["metrics"]["enn_mn"] == pytest.approx(true_m, rel=0.01)


def test_n9_the_deviation_of_prox_does_not_overflow_beside_a_pole(attempt_json, tmp_path):
    """A tile of 3 degrees and 10 m cells that touches the pole. Class 0 fills it, and has one island."""
    corner = np.array([[0, 1, 0], [1, 1, 0]], np.uint8)
    path = write_tiled_map(tmp_path / "map.tif", corner, (0, 1 / 12000, 0, 90, 0, -1 / 12000), 4326, size=(36000, 36000))
    done = attempt_json("run", path, "--metrics", "prox", "--radius", "20m", "--patches", tmp_path / "patches.csv",
                   "--patch-metrics", "prox")
    values = [float(row["prox"]) for row in rows_of(tmp_path / "patches.csv").values() if row["class"] == "0"]
    metrics = printed_result(done)["classes"][0]["metrics"]
    assert metrics["prox_mn"] == pytest.approx(np.mean(values))
    assert metrics["prox_sd"] == pytest.approx(np.std(values))


@pytest.mark.parametrize(
    "own, nearest, other",
    [((132.25, 79.25), (-52.75, 84.75), (62.75, 65.75)), ((-12.25, 89.75), (135.75, 85.75), (-76.75, 80.75))],
)
def test_k11_the_nearest_neighbour_on_a_map_in_degrees_is_the_nearest(cli, own, nearest, other):
    def cell_at(lon, lat):
        return int((90 - lat) * 2), int((lon + 180) * 2)

    cells = np.zeros((360, 720), np.uint8)
    for place in own, nearest, other:
        cells[cell_at(*place)] = 1
    world = save("world.tif", cells, nodata=0, cell=(0.5, 0.5), epsg=4326, at=(-180, 90))
    true_m, other_m = (pyproj.Geod(ellps="WGS84").inv(*own, *each)[2] for each in (nearest, other))
    assert true_m < other_m
    result = result_or_none(cli, world, "--patches", "patches.csv", "--patch-metrics", "enn")
    assert result
    (patch,) = [row for row in read_csv("patches.csv") if (int(row["row"]), int(row["col"])) == cell_at(*own)]
    assert float(patch["enn"]) == pytest.approx(true_m, rel=0.005)


def with_the_wheels_gdal(program, venv_bin, folder):
    """The wheel's layout, with the libraries of the rasterio that the wheel takes them from."""
    (libraries,) = venv_bin.parent.glob("lib/*/site-packages/rasterio.libs")
    bundle = folder / "lib/patchcensus"
    bundle.mkdir(parents=True)
    (bundle / "libgdal.so").symlink_to(next(libraries.glob("libgdal-*")))
    for data in "gdal_data", "proj_data":
        (bundle / data).symlink_to(libraries.with_name("rasterio") / data)
    (folder / "bin").mkdir()
    return Program(shutil.copy(program, folder / "bin/patchcensus")), {"LD_LIBRARY_PATH": str(libraries)}


@pytest.mark.parametrize(
    "gdal_of, sheet, on_the_earth",
    [
        ("the wheel", Sheet("EPSG:5070", (-1.8e7, -8e6, 1.8e7, 1.6e7)), 22_664),  # By the cone's arcs and angle.
        ("the system", Sheet("EPSG:3413", (-2e5, -2e5, 2e5, 2e5), 100, 100), 10_000),
    ],
)
def test_k24_a_polygon_round_the_whole_world_holds_the_cells_on_the_earth(cli, venv_bin, gdal_of, sheet, on_the_earth):
    program, settings = (cli, {}) if gdal_of == "the system" else with_the_wheels_gdal(cli.path, venv_bin, Path.cwd())

    def cells_in(world, crs):
        geopandas.GeoDataFrame({"name": ["world"]}, geometry=[world], crs=crs).to_file("world.gpkg")
        result = result_or_none(program, sheet.save("map.tif"), "--regions", "world.gpkg", env=os.environ | settings)
        return result and result["regions"][0]["landscape"]["cells"]

    assert cells_in(box(-180, -90, 180, 90), "EPSG:4326") == on_the_earth
    assert cells_in(box(-2e7, -1e7, 2e7, 1e7), "ESRI:54009") == on_the_earth


def test_a18_links_near_a_pole_do_not_depend_on_the_tile(invoke):
    """The map is 300 degrees wide, so it does not wrap."""
    write_bytes_map("map.tif", [[1] * 4 + [2] * 13 + [1], [2] * 18], (-180, 300 / 18, 0, 90, 0, -0.001), "EPSG:4326")
    tables = []
    for tile in (100, 1, 2, 3):
        done = invoke("run", "map.tif", "--radius", "250m", "--links", "links.csv", "--tile", tile, "--overwrite")
        assert done.returncode == 0, done.stderr
        with open("links.csv") as file:
            tables.append(list(csv.DictReader(file)))
    assert tables == [tables[0]] * 4
