"""Why FRAGSTATS counts fewer cores on Augusta than we do. journal/fragstats-cores.md tells it."""

from collections import defaultdict

import numpy as np
from osgeo import gdal
from program import read_csv
from scipy import ndimage
from skimage.measure import label

NEIGHBOURS = [(-1, 0), (0, 1), (1, 0), (0, -1), (-1, -1), (-1, 1), (1, 1), (1, -1)]


def count(core_cells, loses_its_place):
    """The cells and the cores that a scan of one patch finds, if it fills each core that it meets."""
    left, cores, place = set(core_cells), 0, (-1, -1)
    while cell := next((each for each in core_cells if each in left and (each > place or not loses_its_place)), None):
        cores += 1
        left.remove(cell)
        stack = [cell]
        while stack:
            row, col = place = stack.pop()
            near = [(row + down, col + across) for down, across in NEIGHBOURS if (row + down, col + across) in left]
            left.difference_update(near)
            stack += near
    return len(core_cells) - len(left), cores


def test_fragstats_goes_on_from_the_last_cell_of_each_core_and_so_skips_some(cli, real_data):
    cells = gdal.Open(str(real_data / "augusta_nlcd.tif")).ReadAsArray()
    patches = label(cells, background=0, connectivity=2)
    is_core = np.any([ndimage.binary_erosion(cells == code) for code in np.unique(cells)], axis=0)
    core_cells = defaultdict(list)
    for row, col in np.argwhere(is_core).tolist():
        core_cells[patches[row, col]].append((row, col))

    cli("run", real_data / "augusta_nlcd.tif", "--edge-depth", 1, "--patches", "patches.csv")
    ours = sorted(read_csv("patches.csv"), key=lambda row: (int(row["row"]), int(row["col"])))
    theirs = sorted(read_csv(real_data / "augusta_nlcd.fragstats.8.patch.csv"), key=lambda row: int(row["pid"]))
    of_each = [core_cells[patches[int(row["row"]), int(row["col"])]] for row in ours]
    assert [count(each, False) for each in of_each] == [(round(float(p["core_ha"]) / 0.09), int(p["cores"])) for p in ours]
    assert [count(each, True) for each in of_each] == [(round(float(p["core"]) / 0.09), int(p["ncore"])) for p in theirs]
