"""A query that is quick to answer is not refused for its price."""

import pytest

from .heavy_shapes import add_maps, collection


@pytest.mark.parametrize("slant_m", [pytest.param(0, marks=pytest.mark.control), 20_000])
def test_a201_narrow_barriers_that_run_aslant_are_not_priced_by_their_boxes(small, slant_m):
    cluster = small()
    (land,) = add_maps(cluster, [(4000, 4000)])
    rings = [[[x, -19_000], [x + 20, -19_000], [x + 20 + slant_m, 19_000], [x + slant_m, 19_000], [x, -19_000]]
             for x in range(-20_000, 0, 40)]
    roads = collection(*({"type": "Polygon", "coordinates": [ring]} for ring in rings))
    answer = cluster.request("POST", "/v1/query", json={"raster": land, "metrics": ["enn_mn"], "barriers": roads})
    assert answer.status_code == 200, answer.text
