"""A mosaic lacks a tile, and its writer has put a class there."""

import numpy as np
import pytest
from osgeo import gdal, gdal_array
from sample_maps import counts, land, save, squares
from scipy import ndimage
from test_fill import cells_by_class, check_is_asked
from test_padding import cells_of_region, plot

SIZES = [200, 1600]


def mosaic(classes, size, col=3, row=1):
    """Of eight by eight tiles. No square of a large map's sample meets the default one."""
    cells, side = land(size, size, classes), size // 8
    inside = np.ones(cells.shape, bool)
    inside[row * side:(row + 1) * side, col * side:(col + 1) * side] = False
    return np.where(inside, cells, np.uint8(classes[0])), inside


@pytest.mark.parametrize("classes, col", [([0, 1], 0), ([0, 1], 50), ([1, 2, 3], 0)])
def test_v807_a_missing_tile_is_not_counted(cli, classes, col):
    fields = ndimage.gaussian_filter(np.random.default_rng(3).normal(size=(len(classes), 150, 150)), (0, 2, 2))
    cells = np.uint8(classes)[fields.argmax(0)]
    cells[:50, col:col + 50] = classes[0]
    check_is_asked(cli, cells, classes[0])


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("classes, col, row", [([0, 1], 3, 1), ([2, 1, 3], 0, 5), ([10, 20, 30], 7, 7)])
def test_a_missing_tile_is_asked_about_however_the_file_is_laid_out(cli, classes, col, row, size):
    cells, _ = mosaic(classes, size, col, row)
    question = cli.refusal("run", save("map.tif", cells))
    assert "missing tile" in question and f"--fill {classes[0]} " in question
    assert cli.refusal("run", save("map.tif", cells, options=())) == question
    assert cli.refusal("import", "map.tif", "--to", "imported") == question
    assert cells_by_class(cli, "map.tif", "--fill", "none") == counts(cells)


@pytest.mark.parametrize("size", SIZES)
def test_a_missing_tile_among_amounts_is_asked_about(cli, size):
    heights = np.float32(ndimage.gaussian_filter(np.random.default_rng(1).normal(size=(size, size)), 3))
    save("map.tif", np.where(mosaic([0, 1], size)[1], heights, np.float32(0)))
    assert "--fill 0 " in cli.refusal("run", "map.tif", "--reclass", "..<0.01=1,*=2")


@pytest.mark.parametrize("size", SIZES)
def test_regions_that_leave_the_tile_out_settle_it(cli, size):
    cells, inside = mosaic([0, 1], size)
    save("map.tif", cells)
    assert cells_of_region(cli, "map.tif", "--regions", save("outline.tif", np.uint8(inside), nodata=0)) == counts(cells[inside])
    assert cells_of_region(cli, "map.tif", *plot(0, 0, size // 4)) == counts(cells[:size // 4, :size // 4])
    assert "missing tile" in cli.refusal("run", "map.tif", *plot(0, 0, size // 2))


@pytest.mark.parametrize("size", SIZES)
def test_land_without_a_tile_and_land_of_coarse_blocks_are_counted(cli, size):
    for cells in land(size, size, [0, 1]), np.kron(squares([1, 2], size // 4), np.ones((4, 4), "uint8")):
        assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)


def test_a_mask_without_a_geotransform_fits_a_map_that_has_only_a_cell_size(cli):
    cells, keep = land(90, 70, [1, 2, 3]), land(90, 70, [1, 2], seed=2)
    for name, each in ("map.tif", cells), ("mask.tif", keep):
        gdal.GetDriverByName("GTiff").CreateCopy(name, gdal_array.OpenArray(each))
    assert cells_by_class(cli, "map.tif", "--cell-size", "30m", "--mask", "mask.tif:2") == counts(cells[keep == 2])
