"""Rasters of zones whose corners are off the Earth."""

import numpy as np
import pytest

from ..described_maps import LAND, ask, tif
from ..small_maps import cells_by_class, counts_of


@pytest.mark.parametrize("projection", [pytest.param("sinu", marks=pytest.mark.control), "moll", "robin"])
def test_i302_zones_may_cover_the_world(projection):
    hemispheres = np.ones((180, 360), "uint8")
    hemispheres[90:] = 2
    tif("zones.tif", hemispheres, 0, (-18e6, 1e5, 0, 9e6, 0, -1e5), f"+proj={projection} +datum=WGS84")

    result = ask("run", tif("land.tif", LAND, 255), "--regions", "zones.tif", "--metrics", "np")

    assert result and cells_by_class(result["regions"][0]) == counts_of(LAND)
