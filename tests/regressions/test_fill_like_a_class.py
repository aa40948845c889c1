"""Padding that looks like a class, and classes that look like padding."""

import numpy as np
import pytest
from sample_maps import counts, disc, save, squares

from .small_maps import cells_by_class, census_or_none

control = pytest.mark.control


@pytest.mark.parametrize("classes, fill", [pytest.param([0, 1, 2], 15, marks=control), ([0, 1, 2], 3), ([0, 1], 0)])
def test_i226_a_frame_in_the_next_code_or_round_a_mask_is_not_counted(classes, fill):
    land = squares(classes)
    result = census_or_none(save("map.tif", np.pad(land, 20, constant_values=fill)))
    assert result is None or cells_by_class(result) == counts(land)


@pytest.mark.parametrize("sea", [pytest.param(4, marks=control), 0, 20, 255])
def test_i227_an_island_is_counted_with_a_sea_that_has_no_name(cli, sea):
    cells = np.uint8(np.where(np.pad(disc(80), 10), squares([1, 2, 3]), sea))
    assert cells_by_class(cli.census(save("map.tif", cells))) == counts(cells)
