"""A size in cells needs cells of one size, also where R runs a command for each map."""

import pytest

from ..described_maps import in_r
from ..small_maps import LAND, write_map


def write_maps(other_side):
    for name, side in ("a.tif", 30), ("b.tif", other_side):
        write_map(name, LAND[:: side // 30, :: side // 30].copy(), (500_000, side, 0, 5_800_000, 0, -side))


@pytest.mark.usefixtures("r_package")
@pytest.mark.parametrize("side", [pytest.param(30, marks=pytest.mark.control), 60])
@pytest.mark.parametrize("call", ['census(list("a.tif", terra::rast("b.tif"))', 'patch_table(list("a.tif", "b.tif")'])
def test_c312_a_depth_in_cells_is_refused_by_every_route(side, call):
    write_maps(side)
    said, _ = in_r(call + ', edge_depth = 3); cat("taken")')
    assert said == ("taken" if side == 30 else "refused")
