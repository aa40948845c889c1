"""R's maps and layers keep their classes and names through common steps, or are refused."""

import os

import numpy as np
import pytest
import rasterio

from ..in_python.test_what_objects_know import halves, in_r, write_map


@pytest.mark.parametrize("step, classes", [
    ("c(year, year, along = 3)", [3, 21, 41]),
    ("split(c(year, year, along = 3))", [3, 21, 41]),
    ("aperm(aperm(year, 2:1), 2:1)", "refused")])
def test_a_map_with_colours_keeps_its_codes(r_package, step, classes):
    write_map("land.tif", np.where(np.eye(100), 3, halves()).astype("uint8"))
    with rasterio.open("land.tif", "r+") as file:
        file.write_colormap(1, {3: (0, 0, 255), 21: (255, 0, 0), 41: (0, 255, 0)})
    assert in_r(f'year <- stars::read_stars("land.tif"); unique(census({step}, metrics = "ca", fill = "none")$class)') == classes


def test_files_of_one_name_in_two_folders_are_two_layers(r_package):
    for year, cells in ("2000", halves()), ("2020", halves()[:50]):
        os.mkdir(year)
        write_map(f"{year}/cover.tif", cells)
    assert in_r('c(plot_trend(census("*/cover.tif"), "ca", of_class = 41))') == [50, 25]
    for table in "lsm_p_area", "lsm_c_ca":
        assert in_r(f'with({table}("*/cover.tif"), as.list(tapply(value, layer, sum)))') == {"2000/cover.tif": 100, "2020/cover.tif": 50}


def test_so_are_more_such_files_than_one_command_takes(r_package):
    for year in range(201):
        os.mkdir(str(year))
        write_map(f"{year}/cover.tif", halves()[:2, :2])
    assert in_r('length(unique(census("*/cover.tif", metrics = "ta")$layer))') == 201
