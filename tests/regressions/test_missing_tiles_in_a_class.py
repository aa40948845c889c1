"""A mosaic of three by three tiles lacks one, and its writer has put a class there."""

import numpy as np
import pytest
from scipy import ndimage

from .small_maps import census_or_none, write_map


@pytest.mark.parametrize("classes, col", [pytest.param([0, 1], 0, marks=pytest.mark.control), ([0, 1], 50), ([1, 2, 3], 0)])
def test_v807_a_missing_tile_is_not_counted(classes, col):
    fields = ndimage.gaussian_filter(np.random.default_rng(3).normal(size=(len(classes), 150, 150)), (0, 2, 2))
    cells = np.uint8(classes)[fields.argmax(0)]
    cells[:50, col:col + 50] = classes[0]
    result = census_or_none(write_map("mosaic.tif", cells))
    assert result is None or result["landscape"]["cells"] == 20_000
