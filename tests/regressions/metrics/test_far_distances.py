"""Distances and regions at the poles, across the equator and over half the world."""

import resource
import subprocess
import sys

import geopandas
import numpy as np
import pytest
from program import read_csv
from pyproj import Geod
from shapely.geometry import box

from ..census_maps import cells_by_region, point, printed_result, rows_of, write_features, write_tiled_map

GEOD = Geod(ellps="WGS84")
CONTROL = pytest.mark.control


@pytest.mark.parametrize(
    "top, rows, latitude",
    [
        pytest.param(-80, 40, -90, marks=CONTROL, id="the last edge is the pole"),
        pytest.param(-79.875, 41, -89.5, marks=CONTROL, id="the point is in a whole row"),
        pytest.param(-79.875, 41, -90, id="the last row is centred on the pole"),
        pytest.param(-79.875, 39, -90, id="the map stops short of the pole"),
    ],
)
def test_m1_a_buffer_lies_round_its_point_in_a_row_that_a_pole_cuts_short(census_of, tmp_path, top, rows, latitude):
    path = write_tiled_map(tmp_path / "map.tif", np.ones((rows, 1440), np.uint8), (-180, 0.25, 0, top, 0, -0.25), 4326)
    plots = write_features(tmp_path / "plots.geojson", {"plot": point(10, latitude)})
    edges = np.maximum(top - 0.25 * np.arange(rows + 1), -90)
    lon, lat = np.meshgrid(-179.875 + 0.25 * np.arange(1440), (edges[1:] + edges[:-1]) / 2)
    metres = GEOD.inv(lon, lat, np.full_like(lon, 10), np.full_like(lon, latitude))[2]
    found = cells_by_region(census_of(path, "--points", plots, "--radii", "60km,110km", "--metrics", "np"))
    assert found == {f"plot {km}km": (metres <= 1000 * km).sum() for km in (60, 110)}


def test_m2_enn_between_two_far_and_ragged_shores_takes_no_longer_than_the_map(invoke):
    """Two ice caps on a world map of 100 million cells. Version 0.2.0 takes 0.3 core-seconds."""
    cells, dice = np.zeros((7200, 14400), np.uint8), np.random.default_rng(0)
    cells[:300] = cells[-1000:] = 1
    cells[[300, -1001]] = dice.random((2, 14400)) < 0.5
    write_tiled_map("map.tif", cells, (-180, 0.025, 0, 90, 0, -0.025), 4326, nodata=0)
    done = invoke("run", "map.tif", "--metrics", "enn_mn", "--threads", 2, limit=(resource.RLIMIT_CPU, 10))
    assert done.returncode == 0, done.stderr


def chequerboard():
    """Every cell is a patch, so very many links are found at once."""
    return (np.indices((150, 150)).sum(axis=0) % 2 + 1).astype(np.uint8)


def dots_between_stripes(side=400):
    """The dots beside a seam are near to stripes that reach far from it, so their links could wait at that seam."""
    cells = np.zeros((side, side), np.uint8)
    cells[:, ::4] = cells[::2, 2::4] = 1
    return cells


@pytest.mark.parametrize(("draw", "options"), [(chequerboard, "--radius 70"), (dots_between_stripes, "--radius 70 --tile 200"),
                                               (lambda: dots_between_stripes(500), "--radius 50 --tile 250")])
def test_m3_the_pairs_within_a_radius_do_not_fill_the_memory(patchcensus_path, draw, options):
    write_tiled_map("map.tif", draw(), (4e6, 30, 0, 3e6, 0, -30), 3035)
    words = f"run map.tif --metrics connect {options} --connectivity 4 --threads 1".split()

    def restrict():
        resource.setrlimit(resource.RLIMIT_CPU, (60, 60))
        resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))

    # A child's peak begins at its parent's size, so a small process must start it.
    measure = ("import resource, subprocess, sys; subprocess.run(sys.argv[1:], stdout=2, check=True); "
               "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)")
    done = subprocess.run([sys.executable, "-c", measure, patchcensus_path, *words], preexec_fn=restrict, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) < 150_000  # In kB.


@pytest.mark.parametrize("step", [pytest.param(0.25, marks=CONTROL), 0.1])
def test_m4_of_two_mirror_images_across_the_equator_enn_id_is_the_lower(census_of, tmp_path, step):
    cells = np.zeros((5, 9), np.uint8)
    cells[2, 4] = cells[0, 6] = cells[4, 6] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (10, step, 0, 2.5 * step, 0, -step), 4326, nodata=0)
    census_of(path, "--patches", tmp_path / "patches.csv", "--patch-metrics", "enn")
    rows = rows_of(tmp_path / "patches.csv")
    assert rows[2, 4]["enn_id"] == rows[0, 6]["id"]


@pytest.mark.parametrize("col", [pytest.param(357, marks=CONTROL), 717])
def test_m5_enn_goes_the_short_way_on_a_map_of_two_turns(census_of, tmp_path, col):
    cells = np.zeros((1, 720), np.uint8)
    cells[0, [0, col]] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (-360, 1, 0, 0.5, 0, -1), 4326, nodata=0)
    assert census_of(path, "--metrics", "enn_mn")["landscape"]["metrics"]["enn_mn"] == pytest.approx(GEOD.inv(0, 0, 3, 0)[2])


@pytest.mark.parametrize("west", [pytest.param(-180, marks=CONTROL), -181])
def test_m6_a_polygon_round_the_world_in_robinson_holds_the_cells_on_180_degrees(census_of, tmp_path, west):
    path = write_tiled_map(tmp_path / "map.tif", np.ones((89, 180), np.uint8), (west, 2, 0, 89, 0, -2), 4326)
    geopandas.GeoDataFrame({"name": ["world"]}, geometry=[box(-2.1e7, -1.1e7, 2.1e7, 1.1e7)], crs="ESRI:54030").to_file("world.gpkg")
    assert cells_by_region(census_of(path, "--regions", "world.gpkg", "--metrics", "np")) == {"world": 89 * 180}


@pytest.mark.parametrize("command", ["run", "verify"])
def test_m5_buffers_and_links_go_the_short_way_on_a_map_of_five_turns(attempt_json, tmp_path, command):
    cells = np.zeros((1, 1800), np.uint8)
    cells[0, [0, 1797]] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (-900, 1, 0, 0.5, 0, -1), 4326, nodata=0)
    printed_result(attempt_json(command, path, "--radius", "400km", "--links", "links.gpkg"))
    (line,) = geopandas.read_file("links.gpkg").geometry
    assert list(line.coords) == [(-899.5, 0), (-902.5, 0)]
    plots = write_features(tmp_path / "plots.geojson", {"plot": point(179, 0)})
    result = printed_result(attempt_json(command, path, "--points", plots, "--radii", "200km"))
    assert cells_by_region(result) == {"plot 200km": 2}


def test_q22_enn_takes_about_as_long_at_a_pole_as_elsewhere(invoke):
    """It took 15 times as long on this map, and now takes twice as long."""
    cells = np.random.default_rng(1).integers(1, 6, (1000, 1000), np.uint8)

    def core_seconds(top):
        write_tiled_map("map.tif", cells, (0, 1 / 12000, 0, top, 0, -1 / 12000), 4326)
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        invoke("run", "map.tif", "--metrics", "enn_mn", "--threads", 1, check=True)
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before

    assert min(core_seconds(90), core_seconds(90)) < 7 * core_seconds(40)


@pytest.mark.parametrize("command", [pytest.param("run", marks=CONTROL), "verify"])
@pytest.mark.parametrize(("step", "cols"), [pytest.param(0.1, 3600, marks=CONTROL), (0.083333, 4320), (0.7, 514)])
def test_j21_enn_of_a_patch_across_the_antimeridian_if_a_turn_is_no_whole_number_of_columns(attempt_json, tmp_path, command, step, cols):
    cells = np.zeros((1, cols), np.uint8)
    cells[0, [-1, 0, 2, -4]] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (-180, step, 0, step / 2, 0, -step), 4326, nodata=0)
    printed_result(attempt_json(command, path, "--patches", "patches.csv", "--patch-metrics", "enn"))
    found = sorted(float(row["enn"]) for row in read_csv("patches.csv"))
    assert found == pytest.approx([GEOD.inv(0, 0, gap * step, 0)[2] for gap in (2, 2, 3)], rel=1e-7)


@pytest.mark.parametrize("command", ["run", pytest.param("verify", marks=CONTROL)])
def test_j22_of_equally_near_cells_at_different_turns_a_link_takes_the_first(attempt_json, tmp_path, command):
    """A turn is 6 2/3 columns, so 9 and 11 columns are both 126 degrees."""
    cells = np.zeros((1, 20), np.uint8)
    cells[0, [3, 4, 5, 14]] = 1
    path = write_tiled_map(tmp_path / "map.tif", cells, (-540, 54, 0, 89, 0, -1), 4326, nodata=0)
    printed_result(attempt_json(command, path, "--radius", "400km", "--links", "links.csv"))
    (link,) = read_csv("links.csv")
    assert int(link["from_col"]) == 3
