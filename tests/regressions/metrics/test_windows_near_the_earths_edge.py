"""Shares in a moving window are refused where the projection spoils them most, too."""

from pathlib import Path

import numpy as np
import pyproj
import pytest

from ..small_maps import LAND, write_map


def check_is_refused(cli, row, side):
    write_map("world.tif", np.tile(LAND, (3, 5))[:870, :1710].copy(), (-17.1e6, 2e4, 0, 8.7e6, 0, -2e4), "ESRI:54030", nodata=0)
    robinson = pyproj.Proj("ESRI:54030")
    north, south = (robinson.get_factors(*robinson(0, 8.7e6 - 2e4 * (row + rows), inverse=True)).areal_scale for rows in (1 - side // 2, side // 2))
    assert north / south > 1.2
    assert "distorts" in cli.refusal("focal", "world.tif", "out.tif", "--metric", "pland", "--class", 1, "--side", side,
                                     "--window", f"855,{row},1,1")


@pytest.mark.parametrize("row", [pytest.param(43, marks=pytest.mark.control), 21])
def test_n324_an_uneven_window_near_the_pole_is_refused(cli, row):
    check_is_refused(cli, row, 31)


@pytest.mark.parametrize("row, side", [pytest.param(24, 31, marks=pytest.mark.control), (12, 7)])
def test_n326_a_small_uneven_window_next_to_the_pole_is_refused(cli, row, side):
    check_is_refused(cli, row, side)


WORLDS = {"ESRI:54030": (17.1e6, 8.7e6), "+proj=geos +h=35785831 +ellps=WGS84": (5.5e6, 5.5e6), "+proj=ortho +R=6371000": (6.4e6, 6.4e6)}


@pytest.mark.parametrize("crs", WORLDS)
def test_n326_small_windows_are_judged_as_proj_does_by_every_route(cli, new_cluster, crs):
    (east, north), projection = WORLDS[crs], pyproj.Proj(crs)
    middle = round(east / 2e4)
    world = write_map("world.tif", np.ones((round(north / 1e4), 2 * middle), "u1"), (-east, 2e4, 0, north, 0, -2e4), crs, nodata=0)
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("import", Path(world).absolute(), "--name", "world")
    lon, lat = projection(np.full(60, 1e4), north - 2e4 * (np.arange(60) + 0.5), inverse=True)
    first = np.isfinite(lat).argmax()
    scales = projection.get_factors(lon[first:], lat[first:]).areal_scale
    for inward, is_uneven in (1, True), (4, True), (40, False):
        seen = scales[inward - 1 : inward + 2]
        assert (seen.max() / seen.min() > 1.1) == is_uneven
        job = f"--kind focal --metric pland --class 1 --side 3 --window {middle},{first + inward},1,1".split()
        for done in cli.attempt("run", world, *job, "--focal", "out.tif", "--overwrite"), cluster.run("submit", "world", *job, "--wait", check=False):
            assert (done.returncode, "too much for" in done.stderr) == ((2, True) if is_uneven else (0, False)), (inward, done.stderr)


@pytest.mark.parametrize("crs, rows, west, north, width", [
    ("+proj=sinu +R=6371007.181", 2400, -1111950.5197, -8895604.1576, 1111950.5197),
    ("ESRI:102008", 2456, -5e6, 5.2e6, 8.5e6),
    ("ESRI:102025", 1298, -4.5e6, 6.4e6, 8.5e6),
])
def test_n411_an_equal_area_map_has_shares_up_to_its_pole(cli, crs, rows, west, north, width):
    path = write_map("polar.tif", np.ones((rows, 2400), "u1"), (west, width / 2400, 0, north, 0, -width / 2400), crs, nodata=0)
    for side in 3, 7, 15:
        done = cli.attempt("focal", path, *f"--metric pland --class 1 --side {side} --stride 8 --focal out.tif --overwrite".split())
        assert done.returncode == 0, done.stderr
