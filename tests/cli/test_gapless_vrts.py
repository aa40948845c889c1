"""A resampled VRT needs a no-data value only if it has a gap."""

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import counts, save, squares
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401


def make(command, codes):
    for name, (col, row) in zip("abcd", np.ndindex(2, 2), strict=True):
        save(f"{name}.tif", squares(codes, 60), at=(4e6 + 1800 * col, 3e6 - 1800 * row))
    shell(command)
    return gdal.Open("it.vrt").ReadAsArray()


@pytest.mark.parametrize("command", [
    "gdal_translate -tr 60 60 a.tif it.vrt", "gdal_translate -outsize 77 41 -srcwin 3 5 50 50 a.tif it.vrt",
    "gdalbuildvrt -tr 15 15 it.vrt ?.tif", "gdalbuildvrt all.vrt ?.tif && gdal_translate -tr 90 90 all.vrt it.vrt",
    "gdalwarp -tr 10 10 a.tif it.vrt", "gdalbuildvrt all.vrt ?.tif && gdalwarp -tr 90 90 all.vrt it.vrt",
])
def test_one_without_a_gap_is_counted(any_cli, command):
    cells = make(command, [0, 1, 2])
    assert cells_by_class(any_cli, "it.vrt") == counts(cells)


@pytest.mark.parametrize("command", [
    "gdal_translate -outsize 120 120 -srcwin 1 0 60 60 a.tif it.vrt", "gdal_translate -outsize 120 120 -srcwin 0 -1 60 60 a.tif it.vrt",
    "gdalbuildvrt -tr 15 15 it.vrt a.tif d.tif", "gdalbuildvrt all.vrt a.tif b.tif c.tif && gdalwarp -tr 90 90 all.vrt it.vrt",
    "gdalwarp -te 3999970 2998200 4001800 3000000 a.tif it.vrt", "gdalwarp -t_srs EPSG:32632 a.tif it.vrt",
    "gdalwarp -srcnodata 1 -dstnodata none a.tif it.vrt", "gdalbuildvrt -tr 15 15 -srcnodata 1 -vrtnodata None it.vrt ?.tif",
])
def test_one_with_a_gap_is_refused(any_cli, command):
    assert 0 in make(command, [1, 2, 3])
    assert "would fill any gap" in any_cli.refusal("run", "it.vrt")


def test_one_that_drops_the_gaps_of_its_member_makes_no_class_of_them(any_cli):
    cells = make("gdalwarp -srcnodata 3 -dstalpha a.tif alpha.tif && gdal_translate -b 1 alpha.tif it.vrt", [1, 2, 3])
    assert cells_by_class(any_cli, "it.vrt") == counts(cells[cells > 0]) != counts(cells)
    shell("gdal_translate -b 1 -tr 15 15 alpha.tif it.vrt")
    assert "would count as class 0" in any_cli.refusal("run", "it.vrt")
    assert cells_by_class(any_cli, "it.vrt", "--nodata", 0) == counts(cells[cells > 0].repeat(4))
    shell("gdal_translate -tr 15 15 a.tif it.vrt && gdal_edit.py -a_nodata 3 a.tif")
    assert "would count as class 3" in any_cli.refusal("run", "it.vrt")
