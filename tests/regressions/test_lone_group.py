"""One group alone says nothing about its share of the land."""

import numpy as np

from .small_maps import census_or_none, write_map


def test_g90_a_lone_group_has_no_share(invoke):
    write_map("land.tif", np.tile(np.uint8([1, 2]), (20, 10)))
    (wood,) = census_or_none("land.tif", "--group=wood=1")["classes"]
    assert wood["metrics"]["pland"] is None
