"""An edge depth in metres is a distance on the ground."""

import json

import numpy as np
import pytest
from program import metrics_of
from sample_maps import land, save
from scipy import ndimage
from true_sizes import Placed

BLOBS = land(40, 50, codes=(1, 2, 3)).repeat(3, 0).repeat(3, 1)
WOODS = ndimage.median_filter(BLOBS, 9)


def check_cores(cli, is_core, depth, cell_ha):
    job = "map.tif", "--edge-depth", depth, "--metrics", "tca,ndca"
    result = cli.census(*job)
    assert metrics_of(result)[None, "ndca"] == ndimage.label(is_core, np.ones((3, 3)))[1] > 0
    assert metrics_of(result)[None, "tca"] == pytest.approx(cell_ha(is_core), rel=1e-6)
    assert cli.census(*job, verb="verify") == result
    for tile in 1, 13, 64:
        assert cli.census(*job, "--tile", tile) == result


def test_a_round_wood_has_a_round_core(cli):
    rows, cols = np.indices((130, 130))
    wood = np.where(np.hypot(rows - 64.5, cols - 64.5) < 60, 1, 2).astype(np.uint8)
    result = cli.census(save("map.tif", wood, cell=(10, 10)), "--edge-depth", "300m", "--metrics", "tca", "--fill", "none")
    assert metrics_of(result)[1, "tca"] == pytest.approx(np.pi * 9, rel=0.04)


@pytest.mark.parametrize("cell, depth_m", [((30, 30), 30), ((30, 30), 50), ((30, 30), 150), ((30, 30), 275), ((10, 30), 130), ((30, 10), 90)])
def test_a_core_is_what_a_distance_transform_gives(cli, cell, depth_m):
    save("map.tif", WOODS, cell=cell)
    padded = np.pad(WOODS, 1)
    inside = sum(ndimage.distance_transform_edt(padded == code, cell[::-1]) for code in (1, 2, 3))
    check_cores(cli, inside[1:-1, 1:-1] > depth_m, f"{depth_m}m", lambda cells: cells.sum() * cell[0] * cell[1] / 1e4)


@pytest.mark.parametrize("crs, lat, step, depth_m", [
    ("EPSG:4326", 60, 0.01, 4111), ("EPSG:4326", -84, 0.02, 4507), ("EPSG:3857", 62, 4000, 13007), ("EPSG:6933", 62, 500, 2803),
])
def test_the_depth_holds_in_every_row_of_a_map_whose_cells_differ(cli, crs, lat, step, depth_m):
    placed = Placed(WOODS, crs, 25, lat, step)

    def hectares(cells):
        return Placed(cells.astype(np.uint8), crs, 25, lat, step, "cores.tif").hectares(1)

    check_cores(cli, placed.is_core(depth_m, 30), f"{depth_m}m", hectares)


def test_a_depth_reaches_across_the_antimeridian(cli):
    belt = np.tile(WOODS[:40], 3)
    job = "--edge-depth", "400km", "--metrics", "tca,ndca"
    found = [metrics_of(cli.census(save("map.tif", np.roll(belt, cols, 1), None, (0.8, 0.8), 4326, (-180, 50)), *job)) for cols in (0, 77)]
    assert found[0] == found[1] and found[0][None, "tca"] > 0


def test_a_depth_in_cells_keeps_its_steps(cli):
    is_core = sum(ndimage.binary_erosion(code == WOODS, iterations=6) for code in (1, 2, 3))
    for job in (6,), ("180m", "--convention", "landscapemetrics"):
        result = cli.census(save("map.tif", WOODS), "--metrics", "tca", "--edge-depth", *job)
        assert metrics_of(result)[None, "tca"] == pytest.approx(0.09 * is_core.sum())


def test_the_result_repeats_the_depth_and_tells_of_one_below_a_cell(cli):
    result = json.loads(cli("run", save("map.tif", WOODS), "--edge-depth", "10m", "--format", "json"))
    assert result["run"]["job"]["edge_depth"] == "10m"
    assert "less than a cell's side of 30 m" in result["warnings"][0]
    assert result["classes"] == cli.census("map.tif", "--edge-depth", 1)["classes"]


def test_a_depth_that_spans_too_many_cells_beside_a_pole_is_refused(cli):
    job = save("map.tif", WOODS, None, (0.1, 0.1), 4326, (0, 90)), "--edge-depth", "15km"
    assert "--bbox" in cli.refusal("run", *job)
    assert metrics_of(cli.census(*job, "--bbox", "0,78,15,85"))[None, "tca"] > 0
