"""The numbers of zones are names, and may lie far apart."""

import numpy as np
import pytest
from sample_maps import counts, save, squares


@pytest.mark.parametrize("first", [pytest.param(25049, marks=pytest.mark.control), 9011])
def test_i313_a_county_of_the_next_state_is_a_zone(cli, first):
    rows, cols = np.indices((200, 200)) // 40
    zones = np.int32([first, *range(25001, 25049, 2)])[5 * rows + cols]
    result = cli.census(save("land.tif", squares([1, 2], 200)), "--regions", save("zones.tif", zones, nodata=0))
    assert {int(zone["region"]): zone["landscape"]["cells"] for zone in result["regions"]} == counts(zones)
