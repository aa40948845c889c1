"""VRTs that look like troublesome ones are counted as they were meant."""

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import counts, save, squares
from test_every_role import HAS_DATA, LAND, masked
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401


def with_data_in(name):
    cells = gdal.Open(name).ReadAsArray()
    return counts(cells[cells != 255])


@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("side", [25, 60, 100, 250])
def test_tiles_that_are_resampled_to_an_aligned_grid_have_the_cells_of_a_warp(any_cli, side, nodata):
    tiles = " ".join(save(f"{seed}.tif", squares([0, 1, 2, 3], seed=seed), nodata, at=(4e6 + 44 + east, 3e6 + 7 + north))
                     for seed, (east, north) in enumerate([(0, 0), (4500, 1500)] if nodata else [(0, 0)]))
    shell(f"gdalbuildvrt -tap -tr {side} {side} it.vrt {tiles} && gdalbuildvrt list.vrt it.vrt")
    shell(f"gdalwarp -tap -tr {side} {side} -dstnodata 255 {tiles} right.tif")
    for name in ["it.vrt", "list.vrt"] if nodata else ["it.vrt"]:
        assert cells_by_class(any_cli, name) == with_data_in("right.tif")


@pytest.mark.parametrize("options, scale", [("", 1), ("-tr 15 15", 4)])
def test_a_vrt_unmasks_a_file_only_if_it_was_told_to(any_cli, options, scale):
    shell(f"gdal_translate {options} -mask none {masked()} bare.vrt && gdal_translate {options} -b 1 it.tif same.vrt")
    assert cells_by_class(any_cli, "bare.vrt", "--nodata", "none") == counts(LAND.repeat(scale))
    assert cells_by_class(any_cli, "same.vrt") == counts(LAND[HAS_DATA].repeat(scale))
    shell("gdalwarp -dstalpha it.tif alpha.tif && gdal_translate -b 1 alpha.tif first.vrt")
    shell("gdalbuildvrt -separate stack.vrt it.tif it.tif && gdal_translate -b 2 stack.vrt second.vrt && gdal_translate stack.vrt copy.vrt")
    for name in "first.vrt", "stack.vrt", "second.vrt", "copy.vrt":
        assert cells_by_class(any_cli, name, "--band", 1) == counts(LAND[HAS_DATA]), name


@pytest.mark.parametrize("marks", ["-dstnodata 255", "-dstalpha"])
@pytest.mark.parametrize("first, invalid, limits", [(0, 100, {"valid_range": [0, 2]}), (1, 0, {"valid_range": [1, 3]}), (0, 100, {"valid_max": 2})])
def test_a_warp_to_another_crs_is_refused_only_for_invalid_cells_that_it_shows(any_cli, first, invalid, limits, marks):
    def warp_with_one_in(row):
        cells = np.repeat(np.uint8([0, 1, 2, 2]) + first, 100).reshape(20, 20)
        cells[row, 7] = invalid
        shell(f"gdal_translate -co FORMAT=NC4 {save('map.tif', cells, epsg=32632, at=(5e5, 58e5))} map.nc")
        with netCDF4.Dataset("map.nc", "a") as file:
            if "valid_range" in file["Band1"].ncattrs():
                file["Band1"].delncattr("valid_range")
            file["Band1"].setncatts({name: np.uint8(limit) for name, limit in limits.items()})
        shell(f"gdalwarp -overwrite {marks} -t_srs EPSG:25832 -tr 30 30 -te 499940 5799700 500600 5800000 map.nc top.vrt")
        return "top.vrt"

    assert "outside its valid range" in any_cli.refusal("run", warp_with_one_in(9))
    assert cells_by_class(any_cli, warp_with_one_in(10)) == {first: 100, first + 1: 100}
