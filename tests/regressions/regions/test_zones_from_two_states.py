"""The numbers of zones may lie far apart."""

import numpy as np
import pytest

from ..small_maps import write_map


@pytest.mark.parametrize("east", [pytest.param([13301, 13251], marks=pytest.mark.control), [45037, 45003]])
def test_n316_counties_of_two_states_are_all_regions(census_of, east):
    counties = np.int32([[13181, 13317, east[0]], [13189, 13073, east[1]], [13163, 13245, 13033]])
    write_map("zones.tif", counties.repeat(100, 0).repeat(100, 1), nodata=-1)
    write_map("land.tif")
    assert len(census_of("land.tif", "--regions", "zones.tif", "--metrics", "ta")["regions"]) == 9
