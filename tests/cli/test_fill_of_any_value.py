"""Fill may have any value, in every kind of map."""

import re
from pathlib import Path

import numpy as np
import pytest
from sample_maps import counts, disc, save, squares
from test_fill import cells_by_class, check_is_asked


def halves_at(threshold):
    return "--group", f"high={threshold}..", "--group", "low=*"


def amounts(size, top, dtype):
    return (np.random.default_rng(1).random((size, size)) * top).astype(dtype)


def bay(size):
    """Between the squares of the sample."""
    rows, cols = np.indices((size, size))
    return rows < 0.2 * size - 1.3 * abs(cols - size / 4)


def check_threshold_is_asked(cli, cells, inside, fill, threshold):
    job = save("map.tif", np.where(inside, cells, fill).astype(cells.dtype)), *halves_at(threshold)
    answer = re.search(r"--fill (\S+) to leave", cli.refusal("run", *job))[1]
    assert float(answer) == pytest.approx(fill)
    assert cells_by_class(cli, *job, f"--fill={answer}") == counts(np.where(cells >= threshold, 1, 2)[inside])


@pytest.mark.parametrize("size", [200, 700])
@pytest.mark.parametrize("dtype, top, fill", [
    ("float32", 1, -999), ("float32", 1, -99.9), ("float32", 1, 999), ("float32", 1, 2), ("float64", 40, -1),
    ("float32", 40, np.inf), ("int16", 9000, -3000), ("int16", 300, -999), ("int32", 9000, -88888),
    ("uint8", 100, 200), ("uint8", 100, 253),
])
def test_any_padding_round_amounts_is_asked_about(cli, dtype, top, fill, size):
    check_threshold_is_asked(cli, amounts(size, top, dtype), disc(size), fill, top / 2)


@pytest.mark.parametrize("dtype, top, fill", [("float32", 1, -5), ("int16", 9000, -3000), ("int16", 4, -1)])
def test_fill_that_the_sample_misses_is_asked_about_under_a_threshold(cli, dtype, top, fill):
    check_threshold_is_asked(cli, amounts(1000, top, dtype), ~bay(1000), fill, top / 2)


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize("fill, dtype", [(0, "uint8"), (254, "uint8"), (77, "uint8"), (-1, "int16")])
def test_fill_that_the_sample_misses_is_asked_about(cli, fill, dtype, turns):
    check_is_asked(cli, np.where(np.rot90(bay(1000), turns), fill, squares([1, 2, 3], 1000, dtype=int)).astype(dtype), fill)
    assert f"--fill {fill} " in cli.refusal("import", "map.tif", "--to", "imported")


@pytest.mark.parametrize("classes, fill", [([1, 2, 3], 15), ([1, 2, 3], 253), ([0, 1], 3), ([11, 21, 41, 82], 50)])
def test_padding_that_stands_apart_is_asked_about(cli, classes, fill):
    check_is_asked(cli, np.uint8(np.where(disc(), squares(classes), fill)), fill)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("classes, fill", [
    ([0, 1], 3), ([0, 1, 2], 15), ([1, 2, 3], 7), (range(1, 9), 20), ([1, 2, 4], 50), ([0, 1, 2], 17), ([10, 30, 40], 200),
    ([20, 30, 40, 50], 200),
])
def test_padding_that_leaves_a_gap_is_asked_about_round_a_clip_that_was_not_cropped(cli, classes, fill, size):
    for inside in disc(size - 40), np.ones((size - 40, size - 40), bool):
        check_is_asked(cli, np.uint8(np.where(np.pad(inside, 20), squares(classes, size), fill)), fill)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("classes, sea", [([30, 50, 112, 126], 200), ([3, 4, 5], 33)])
def test_a_products_sea_is_not_asked_about_unless_the_legend_lacks_it(cli, classes, sea, size):
    for is_land in np.indices((size, size))[1] > size / 3, np.pad(disc(size - 20), 10):
        cells = np.uint8(np.where(is_land, squares(classes, size), sea))
        assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)
    Path("legend.csv").write_text("value,name\n" + "".join(f"{code},Cover {chr(65 + i)}\n" for i, code in enumerate(classes)))
    assert f"--fill {sea} " in cli.refusal("run", "map.tif", "--legend", "legend.csv")


def test_padding_that_the_legend_lacks_is_asked_about_however_near_its_value_is(cli):
    Path("legend.csv").write_text("value,name\n1,Water\n2,Town\n3,Forest\n")
    check_is_asked(cli, np.uint8(np.where(disc(), squares([1, 2, 3]), 4)), 4, "--legend", "legend.csv")


@pytest.mark.parametrize("fill", [0, 255])
@pytest.mark.parametrize("name", ["Sin datos", "Out of study area", "无数据"])
def test_a_name_in_the_users_legend_does_not_make_land_of_padding(cli, name, fill):
    Path("legend.csv").write_text(f"value,name\n{fill},{name}\n1,Water\n2,Town\n3,Forest\n", encoding="utf-8")
    cells = np.pad(np.uint8(np.where(disc(), squares([1, 2, 3]), fill)), 9, constant_values=fill)
    check_is_asked(cli, cells, fill, "--legend", "legend.csv")
    assert name in cli.refusal("run", "map.tif", "--legend", "legend.csv")


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("classes", [[10, 30, 40], [10, 20, 30], [41, 42, 43], [2, 12, 23], [113, 114, 116]])
def test_a_0_inland_is_asked_about_beside_a_few_classes_that_do_not_begin_there(cli, classes, size):
    check_is_asked(cli, squares([0, *classes], size), 0)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("classes", [[41, 82], [3, 15]])
def test_a_hole_of_0_is_asked_about_beside_two_codes_of_a_product(cli, classes, size):
    cells = squares(classes, size) * np.pad(np.zeros((20, 20), "uint8"), (size // 4, size * 3 // 4 - 20), constant_values=1)
    check_is_asked(cli, cells, 0)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("shape", ["island", "coast"])
@pytest.mark.parametrize("classes, sea", [([10, 20, 30], 80), ([41, 42, 43], 11), ([2, 12, 23], 44), ([10], 80)])
def test_a_products_water_is_not_asked_about(cli, classes, sea, shape, size):
    is_land = np.pad(disc(size - 20), 10) if shape == "island" else np.indices((size, size))[1] > size / 3
    cells = np.uint8(np.where(is_land, squares(classes, size), sea))
    assert cells_by_class(cli, save("map.tif", cells)) == counts(cells)


@pytest.mark.parametrize("size", [100, 700])
@pytest.mark.parametrize("dtype, job", [("uint8", ()), ("int16", halves_at(5))])
def test_a_map_without_any_data_is_refused(cli, dtype, job, size):
    cells = np.full((size, size), 9, dtype)
    for verb in ("run",), ("verify",), ("import", "--to", "imported"):
        assert "has no cell with data" in cli.refusal(*verb, save("map.tif", cells, 9), *job)
    assert cells_by_class(cli, "map.tif", *job, "--fill", "none") == {}
    cells[size // 5, size // 3] = 2
    assert cells_by_class(cli, save("map.tif", cells, 9), *job) == {2: 1}
    assert cells_by_class(cli, "map.tif", *job, "--window", f"0,{size // 4},{size},{size * 3 // 4}") == {}


@pytest.mark.parametrize("dtype", ["uint8", "int16"])
@pytest.mark.parametrize("job", [("--group", "forest=10", "--group", "other=*"), ("--grid", 500)])
def test_a_class_that_the_sample_misses_is_compared_with_the_legend(cli, job, dtype):
    cells = squares([10, 30, 40], 1000, dtype=dtype)
    cells[200:203, 200:203] = 77
    (warning,) = cli.census(save("map.tif", cells), "--legend", "worldcover", *job)["warnings"]
    assert "lacks some of the map's classes: 77;" in warning
