"""A rule about one code of a corrected tile settles nothing about another."""

import numpy as np

from ..described_maps import ask, call, land, tif
from ..small_maps import cells_by_class, counts_of


def test_n304_an_unrelated_rule_does_not_let_a_tile_erase_a_class():
    cells = land([0, 1, 2, 3])
    assert call("import", tif("land.tif", cells, 255), "--fill", "none", "--to", "old").returncode == 0

    def is_right_or_refused(name, tile, *options):
        done = call("import", tif(f"{name}.tif", tile[:100, :100], 0), "--from", "old", "--to", name, *options)
        return done.returncode != 0 or cells_by_class(ask("run", name)) == counts_of(cells)

    assert is_right_or_refused("plain", cells)

    assert is_right_or_refused("recoded", np.where(cells == 3, 9, cells).astype("uint8"), "--reclass", "9=3")
