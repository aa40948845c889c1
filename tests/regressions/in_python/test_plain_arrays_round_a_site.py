"""The cell size and the origin of a plain array are in the units of its CRS."""

import patchcensus
import pytest
from sample_maps import squares


@pytest.mark.parametrize("west", [pytest.param(50_000, marks=pytest.mark.control), -1500])
def test_c324_a_plain_array_is_counted_round_the_origin_of_its_projection(west):
    site = "+proj=laea +lat_0=41.7 +lon_0=-71.5 +datum=WGS84"
    result = patchcensus.run(squares([1, 2, 3]), cell_size=30, origin=(west, 1500), crs=site)
    assert result.landscape["ta"].item() == pytest.approx(900)
