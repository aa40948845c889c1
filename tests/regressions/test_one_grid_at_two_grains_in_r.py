"""A grid in metres may be the same squares on maps whose cells differ."""

import pytest

from .described_maps import in_r
from .test_sizes_in_cells_in_r import write_maps


@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("verb", [pytest.param("census", marks=pytest.mark.control), "patch_table"])
def test_c332_the_same_squares_are_taken(verb):
    write_maps(60)
    assert in_r(verb + '(list("a.tif", "b.tif"), grid = "3km"); cat("taken")')[0] == "taken"
