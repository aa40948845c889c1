"""A patch's bbox is the box round its cells, however the grid is turned."""

import numpy as np
import pandas as pd
import pytest
from scipy import ndimage

from ..small_maps import write_map


@pytest.mark.parametrize("degrees", [pytest.param(0, marks=pytest.mark.control), 20, 45, 160, -100])
def test_n401_a_box_touches_its_patch_on_every_side(cli, degrees):
    cells = np.random.default_rng(1).integers(1, 4, (50, 70)).astype("u1")
    cos, sin = 30 * np.cos(np.radians(degrees)), 30 * np.sin(np.radians(degrees))
    write_map("turned.tif", cells, (48e4, cos, sin, 58e5, sin, -cos), "EPSG:32632")
    labels = {code: ndimage.label(cells == code, np.ones((3, 3)))[0] for code in (1, 2, 3)}
    tables = []
    for verb, *more in ["run"], ["run", "--tile", 7], ["verify"]:
        cli(verb, "turned.tif", *more, "--patch-metrics", "bbox", "--patches", "boxes.csv", "--overwrite")
        tables.append(pd.read_csv("boxes.csv").sort_values(["row", "col"], ignore_index=True))
    assert tables[0].equals(tables[1]) and tables[0].equals(tables[2])
    assert len(tables[0]) == sum(each.max() for each in labels.values())
    for patch in tables[0].to_dict("records"):
        own = labels[patch["class"]]
        rows, cols = np.concatenate([np.argwhere(own == own[patch["row"], patch["col"]]) + step for step in np.ndindex(2, 2)]).T
        x, y = 48e4 + cos * cols + sin * rows, 58e5 + sin * cols - cos * rows
        found = [patch[side] for side in ("xmin", "ymin", "xmax", "ymax")]
        assert found == pytest.approx([x.min(), y.min(), x.max(), y.max()], abs=1e-3)
