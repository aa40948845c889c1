"""A grid in metres may be the same squares on maps whose cells differ."""

import pytest

from ..described_maps import in_r
from .test_sizes_in_cells_in_r import write_maps


@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("verb", [pytest.param("census", marks=pytest.mark.control), "patch_table"])
def test_c332_the_same_squares_are_taken(verb):
    write_maps(60)
    assert in_r(verb + '(list("a.tif", "b.tif"), grid = "3km"); cat("taken")')[0] == "taken"


@pytest.mark.control
@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("grid", ["50", '"3030m"', '"3km", window = c(0, 0, 100, 100)'])
def test_c332_other_squares_are_refused(grid):
    write_maps(60)
    assert in_r(f'patch_table(list("a.tif", "b.tif"), grid = {grid}); cat("taken")')[0] == "refused"
