"""A query that is quick to answer is not refused for its price."""

import pytest

from ..heavy_shapes import add_maps, collection


@pytest.mark.parametrize("slant_m", [pytest.param(0, marks=pytest.mark.control), 20_000])
def test_a201_narrow_barriers_that_run_aslant_are_not_priced_by_their_boxes(small, slant_m):
    cluster = small()
    (land,) = add_maps(cluster, [(4000, 4000)])
    rings = [[[x, -19_000], [x + 20, -19_000], [x + 20 + slant_m, 19_000], [x + slant_m, 19_000], [x, -19_000]]
             for x in range(-20_000, 0, 40)]
    roads = collection(*({"type": "Polygon", "coordinates": [ring]} for ring in rings))
    answer = cluster.request("POST", "/v1/query", json={"raster": land, "metrics": ["enn_mn"], "barriers": roads})
    assert answer.status_code == 200, answer.text


def square(half_side_m):
    return [[half_side_m * x, half_side_m * y] for x, y in ((-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1))]


@pytest.mark.parametrize(("rings", "status"), [
    pytest.param([square(19_000), square(18_990)], 200, id="fence"),
    pytest.param([[[19_900, -19_000], [90_000, -19_000], [90_000, 90_000], [-19_000, 90_000], [-19_000, 19_900], [19_900, 19_900],
                   [19_900, -19_000]]], 200, id="mostly off the map"),
    pytest.param([square(19_000)], 400, id="solid"),
])
def test_a_polygon_is_priced_by_the_cells_that_it_covers(small, rings, status):
    cluster = small()
    (land,) = add_maps(cluster, [(4000, 4000)])
    barriers = collection(*[{"type": "Polygon", "coordinates": rings}] * 300)
    answer = cluster.request("POST", "/v1/query", json={"raster": land, "metrics": ["area_md"], "barriers": barriers})
    assert answer.status_code == status, answer.text
    assert status == 200 or "submit it as a job" in answer.text


def test_a_wide_radius_on_a_sparse_map_is_not_refused_on_a_guess(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land", (4000, 4000), "sparse"))
    answer = cluster.request("POST", "/v1/query", json={"raster": "land", "metrics": ["prox_mn"], "radius": 300})
    assert answer.status_code == 200, answer.text
