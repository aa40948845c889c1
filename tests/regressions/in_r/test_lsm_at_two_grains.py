"""The functions of landscapemetrics take a list of landscapes of any grain."""

import pytest

from ..described_maps import in_r
from ..small_maps import LAND, write_map


def write_maps(other_side):
    for name, side in ("a.tif", 30), ("b.tif", other_side):
        write_map(name, LAND[:: side // 30, :: side // 30].copy(), (500_000, side, 0, 5_800_000, 0, -side))


@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("side", [pytest.param(30, marks=pytest.mark.control), 60])
def test_c311_each_landscape_of_a_list_has_its_own_metrics(side):
    write_maps(side)
    said, _ = in_r("""
        maps <- lapply(c("a.tif", "b.tif"), terra::rast)
        values <- function(x) calculate_lsm(x, level = "landscape", verbose = FALSE)$value
        cat(identical(values(maps), unlist(lapply(maps, values))))
    """)
    assert said == "TRUE"
