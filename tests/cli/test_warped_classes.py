"""A VRT that GDAL computes neither makes up classes nor hides them beneath fill."""

import subprocess

import numpy as np
import pytest
from sample_maps import counts, save, squares


def shell(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


def cells_by_class(cli, *words):
    return {each["class"]: each["cells"] for each in cli.census(*words)["classes"]}


@pytest.mark.parametrize("tool", ["gdalwarp -overwrite -dstnodata 255", "gdal_translate", "gdalbuildvrt"])
def test_a_resampling_that_mixes_classes_is_refused(cli, tool):
    save("map.tif", squares([10, 50, 90], 60), nodata=255)
    files = "map.vrt map.tif" if tool == "gdalbuildvrt" else "map.tif map.vrt"
    for method in "near", "mode":
        shell(f"{tool} -r {method} -tr 90 90 {files}")
        assert cells_by_class(cli, "map.vrt").keys() == {10, 50, 90}
    for method in "bilinear", "average":
        shell(f"{tool} -r {method} -tr 90 90 {files}")
        refusal = cli.refusal("run", "map.vrt")
        assert "makes up classes" in refusal
    shell(refusal.rpartition(": ")[2])
    assert sum(cells_by_class(cli, "amounts.tif", "--reclass", "30..=1,*=0").values()) == 400


def test_a_warp_of_tiles_whose_fill_hides_their_neighbours_is_refused(cli):
    cells = squares([1, 2, 3], 60)
    is_west = np.indices(cells.shape).sum(0) < 60
    save("west.tif", cells * is_west)
    save("east.tif", cells * ~is_west)
    warp = "west.tif east.tif && gdalwarp -overwrite -dstnodata 255 tiles.vrt map.vrt"
    shell(f"gdalbuildvrt -vrtnodata 255 tiles.vrt {warp}")
    assert "gdalbuildvrt -srcnodata 0" in cli.refusal("run", "map.vrt", "--fill", 0)
    shell(f"gdalbuildvrt -srcnodata 0 tiles.vrt {warp}")
    assert cells_by_class(cli, "map.vrt", "--fill", 0) == counts(cells)
