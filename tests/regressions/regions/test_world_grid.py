"""J23: the limit on the work of placing polygons must spare an ordinary world grid. 0.2.0 places it."""

import json

import numpy as np
import pytest

from ..attacker import analyst, ask_slowly, end_of, named_features
from ..busy_cluster import save_in_tiles
from ..census_maps import cells_by_region, rectangle


@pytest.fixture
def world(tmp_path):
    return save_in_tiles(tmp_path / "world.tif", np.ones((512, 1024), np.uint8), "ESRI:54009", (-18432e3, 36e3, 0, 9216e3, 0, -36e3))


@pytest.mark.parametrize("step", [pytest.param(1, marks=pytest.mark.control), 0.5])
def test_j23_a_world_grid_of_half_a_degree_is_placed_on_a_map_in_mollweide(census_of, tmp_path, world, step):
    squares = [{"type": "Feature", "properties": {"name": f"zone {int(x + 180) // 30}"},
                "geometry": {"type": "Polygon", "coordinates": [[[x, y], [x + step, y], [x + step, y + step], [x, y + step], [x, y]]]}}
               for x in np.arange(-180, 180, step).tolist() for y in np.arange(-90, 90, step).tolist()]
    (tmp_path / "grid.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": squares}))
    assert len(cells_by_region(census_of(world, "--regions", "grid.geojson", "--metrics", "np", "--threads", 2))) == 12


def test_j23_a_node_reserves_more_for_polygons_that_go_down_through_many_tiles(small, world):
    """The polygon has nearly all its vertices at 180 degrees, where the projection tears, and a long tail. So each level of tiles
    holds its own clipped copy. It lies between two rows of centres, so no cell need be asked, and placing it takes little time."""
    cluster = small()
    cluster.run("import", world, "--name", "world")
    arc = np.linspace(-2, 2, 2_000_000)
    ring = [*np.c_[179.99 + 0.02 * np.cos(arc), 0.02 * np.sin(arc)].round(10).tolist(), [10, 0]]
    regions = named_features([("comet", {"type": "Polygon", "coordinates": [ring + ring[:1]]}), ("plain", rectangle(0, 10, 10, 20))])
    answer = ask_slowly(cluster, "POST", "/v1/jobs", analyst(cluster), json={"raster": "world", "regions": regions, "metrics": ["np"]})
    assert end_of(cluster, answer) == "done", answer.text
