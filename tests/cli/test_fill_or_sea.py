"""What tells padding from a sea: a straight edge or its code, but no name."""

from pathlib import Path

import numpy as np
import pytest
from sample_maps import counts, disc, save, squares
from test_fill import cells_by_class, check_is_asked


def within(is_land, classes, outside):
    return np.uint8(np.where(is_land, squares(classes, len(is_land)), outside))


def island(size):
    return np.pad(disc(size - 20), 10)


def coast(size):
    rows, cols = np.indices((size, size))
    return cols > size / 3 + 4 * np.sin(rows / 9)


def check_is_counted(cli, cells, *options):
    assert cells_by_class(cli, save("map.tif", cells), *options) == counts(cells)


@pytest.mark.parametrize("size, width, turns", [(100, 1, 0), (100, 30, 1), (700, 9, 2), (700, 450, 3)])
@pytest.mark.parametrize("classes, fill", [([0, 1, 2], 15), ([1, 2, 3], 9), ([1, 2, 3], 44), (range(9), 15), ([10, 30, 40], 200)])
def test_a_straight_margin_is_asked_about_but_a_coast_is_not(cli, classes, fill, size, width, turns):
    check_is_asked(cli, within(np.rot90(np.indices((size, size))[1] >= width, turns), classes, fill), fill)
    assert f"--fill {fill} " in cli.refusal("import", "map.tif", "--to", "imported")
    check_is_counted(cli, within(np.rot90(coast(size), turns), classes, fill))


def test_drawn_stripes_and_a_straight_class_that_lies_inland_too_are_no_margins(cli):
    check_is_counted(cli, np.tile(np.uint8([15, 1, 2, 3]).repeat(25), (100, 1)))
    check_is_counted(cli, within(np.indices((100, 100))[1] >= 30, [1, 2, 3, 15], 15))


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("fill", [17, 18, 44])
def test_a_products_sea_does_not_excuse_padding_round_1_2_and_3(cli, fill, size):
    check_is_asked(cli, within(island(size), [1, 2, 3], fill), fill)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("classes, sea", [([1, 2, 3], 5), ([1, 2, 3], 6), ([1, 2, 3, 4, 5], 8)])
def test_a_sea_may_skip_a_code_or_two_unless_it_lies_as_only_padding_does(cli, classes, sea, size):
    check_is_counted(cli, within(island(size), classes, sea))
    for is_land in disc(size), np.pad(np.ones((size - 20, size - 20), bool), 10):
        check_is_asked(cli, within(is_land, classes, sea), sea)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("name", ["Sea", "Water"])
def test_padding_in_the_code_of_a_legends_water_is_asked_about(cli, name, size):
    Path("legend.csv").write_text(f"value,name\n0,{name}\n1,Crops\n2,Town\n3,Forest\n")
    with_ponds = [0, *[1, 2, 3] * 10]
    for is_land in island(size), np.pad(np.ones((size - 20, size - 20), bool), 10):
        cells = within(is_land, with_ponds, 0)
        assert "--fill 0 " in cli.refusal("run", save("map.tif", cells), "--legend", "legend.csv")
