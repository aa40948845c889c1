"""Moving windows and edge depths that span much of the Earth, against PROJ."""

import numpy as np
import pyproj
import pytest
from osgeo import gdal
from sample_maps import save

GEOD = pyproj.Geod(ellps="WGS84")


@pytest.mark.parametrize("verb", ["run", "verify"])
@pytest.mark.parametrize("epsg, at, cell, km", [
    (4326, (-45, 80), (1, 1), 1000),
    (4326, (100, -78), (2, 0.25), 420),
    (4326, (0, 90), (1.9, 0.125), 200),
    (6933, (0, 7_300_000), (100_000, 20_000), 500),
])
def test_a_circle_holds_the_cells_within_a_geodesic(cli, verb, epsg, at, cell, km):
    rows, cols = np.indices((33, 91))
    cells = np.where((rows == 16) & (cols == 45), 2, 1).astype("uint8")
    to_degrees = pyproj.Transformer.from_crs(epsg, 4326, always_xy=True)
    lon, lat = to_degrees.transform(at[0] + (cols + 0.5) * cell[0], at[1] - (rows + 0.5) * cell[1])
    is_near = GEOD.inv(lon, lat, np.full_like(lon, lon[16, 45]), np.full_like(lat, lat[16, 45]))[2] <= 1000 * km

    name = save("clearing.tif", cells, 255, cell, epsg, at)
    cli(verb, name, "--kind", "focal", "--focal", "seen.tif", "--metric", "pr", "--radius", f"{km}km")
    assert np.array_equal(gdal.Open("seen.tif").ReadAsArray() == 2, is_near)


def polar(cell_m, side=201):
    cells = np.ones((side, side), "uint8")
    cells[:, ::2] = 2
    return save("polar.tif", cells, 255, (cell_m, cell_m), 3413, (0, 0))


@pytest.mark.parametrize("metric", ["pland --class 1", "lpi", "shdi", "division", "area_cv"])
def test_a_share_is_refused_only_if_one_window_is_uneven(cli, metric):
    job = polar(30_000), "--kind", "focal", "--focal", "out.tif", "--stride", 50, "--overwrite", "--metric", *metric.split()
    for window in ("--side", 101), ("--radius", 50), ("--side", 401, "--window", "0,0,50,50"):
        assert "so wide a moving window" in cli.refusal("run", *job, *window)
    cli("run", *job, "--side", 101, "--map-units")
    cli("run", *job, "--side", 61, "--window", "0,0,50,50")
    assert not any("left empty" in each for each in cli.census(*job, "--side", 11)["warnings"])


def test_shares_are_refused_from_about_a_tenth(cli):
    """A window is most uneven along the diagonal."""
    along = (np.arange(201) + 0.5) * 30_000
    projection = pyproj.Proj(3413)
    scales = projection.get_factors(*projection(along, -along, inverse=True)).areal_scale
    too_wide = next(side for side in range(3, 201, 2) if max(scales[side - 1 :] / scales[: 1 - side]) > 1.1)
    job = "focal", polar(30_000), "out.tif", "--metric", "shdi", "--side"
    cli.refusal(*job, too_wide)
    cli(*job, too_wide - 2)


@pytest.mark.parametrize("window", ["--metric ta --side 401", "--metric te --side 401", "--metric pr --radius 6000km"])
def test_sizes_are_judged_as_far_as_the_windows_see(cli, window):
    job = "focal", polar(30_000), "out.tif", "--window", "0,0,2,2"
    assert "distorts" in cli.refusal(*job, *window.split())
    cli(*job, *window.split()[:2], "--radius", "300km")
