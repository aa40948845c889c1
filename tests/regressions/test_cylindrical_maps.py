"""A map in a cylindrical projection goes round the Earth as one in degrees does, however narrow it is."""

import geopandas
import numpy as np
import patchcensus
import pytest

from .census_maps import rows_of, write_tiled_map

TURN_M = 2 * np.pi * 6378137


def in_mercator(cells, turn_cols):
    return write_tiled_map("map.tif", np.array(cells, np.uint8), (-TURN_M / 2, TURN_M / turn_cols, 0, 0, 0, -1e5), 3857, nodata=0)


@pytest.mark.parametrize("row, turn_cols, patches_and_faces", [
    pytest.param([1, 0, 0, 1], 4, (1, 6), marks=pytest.mark.control),
    ([1, 0, 1], 3, (1, 6)), ([1, 1], 2, (1, 4)), ([1], 1, (1, 2)),
    ([1, 0, 0, 0, 0, 0, 0, 0, 0, 1], 5, (2, 8)),
])
def test_n50_a_map_wraps_if_it_is_one_turn_wide(census_of, row, turn_cols, patches_and_faces):
    result = census_of(in_mercator([row], turn_cols))
    assert (result["landscape"]["patches"], result["landscape"]["faces"]) == patches_and_faces
    assert any("more than 360 degrees" in each for each in result["warnings"]) == (len(row) > turn_cols)


@pytest.mark.parametrize("turn_cols", [pytest.param(400, marks=pytest.mark.control), 400.3, 402.5, 391.25])
def test_n51_distances_go_the_short_way_round(invoke, turn_cols):
    cells = np.zeros((3, 400))
    cells[1, [1, 397]] = 1
    invoke("import", in_mercator(cells, turn_cols), "--to", "imported", check=True)
    metres = abs(turn_cols - 396) * TURN_M / turn_cols
    for source in "map.tif", "imported":
        invoke("run", source, "--tile", 64, "--radius", "900km", "--patch-metrics", "enn", "--patches", "patches.csv",
               "--links", "links.gpkg", "--overwrite", check=True)
        assert [float(each["enn"]) for each in rows_of("patches.csv").values()] == pytest.approx([metres] * 2)
        assert list(geopandas.read_file("links.gpkg").length) == pytest.approx([metres])


@pytest.mark.filterwarnings("ignore::patchcensus.MapWarning")
@pytest.mark.parametrize("turn_cols", [400, 402.5])
def test_n52_python_draws_a_link_the_short_way_round(turn_cols):
    cells = np.zeros((3, 400))
    cells[1, [1, 397]] = 1
    links = patchcensus.run(in_mercator(cells, turn_cols), radius="900km", links=True).links(geometry=True)
    assert [*links.length, *links["distance_m"]] == pytest.approx([(turn_cols - 396) * TURN_M / turn_cols] * 2)


def test_n55_a_world_map_of_one_column_takes_a_radius(census_of):
    write_tiled_map("map.tif", np.array([[1], [0], [1]], np.uint8), (-180, 360, 0, 3, 0, -1), 4326, nodata=0)
    assert census_of("map.tif", "--radius", "300km", "--metrics", "connect")["landscape"]["metrics"]["connect"] == 100
