"""A class in no group is no-data, also if there is only one group."""

import numpy as np
import pytest

from ..small_maps import census_or_none, write_map


@pytest.mark.parametrize("metrics", ["default", "pd", "division"])
def test_g90_a_lone_group_is_the_whole_landscape_and_the_result_says_so(invoke, metrics):
    write_map("land.tif", np.tile(np.uint8([1, 2]), (20, 10)))
    grouped = census_or_none("land.tif", "--group=wood=1", f"--metrics={metrics}")
    reclassed = census_or_none("land.tif", "--reclass=2=nodata", f"--metrics={metrics}")
    assert grouped["landscape"] == reclassed["landscape"]
    assert "it is the whole landscape" in str(grouped["warnings"])
