"""A copy that a message advises has data in the very cells in which its source has."""

import re

import numpy as np
import pytest
from sample_maps import counts
from test_fill import cells_by_class
from test_stored_values import CCI, any_cli, netcdf, shell  # noqa: F401

STORED = np.random.default_rng(1).integers(-120, 121, (60, 60)).astype("int16")


@pytest.mark.parametrize("fill", [None, 0])
@pytest.mark.parametrize("attributes, has_data", [
    ({}, STORED < 999),
    ({"valid_range": np.float32([-40.5, 60])}, (STORED >= -101) & (STORED <= 100)),
    ({"valid_range": np.int16([-100, 100])}, abs(STORED) <= 100),
    ({"valid_max": np.int16(100)}, STORED <= 100),
    ({"valid_min": np.int16(-100), "scale_factor": np.float32(-0.5)}, STORED >= -100),
    ({"missing_value": np.int16(77)}, STORED != 77),
], ids=["plain", "real range", "stored range", "one limit", "negative scale", "second marker"])
def test_a_copy_for_a_threshold_has_only_the_valid_cells(any_cli, attributes, has_data, fill):
    attributes = {"scale_factor": np.float32(0.5), "add_offset": np.float32(10)} | attributes
    rules = "--reclass", "30..=1,*=0"
    advice = any_cli.refusal("run", netcdf(STORED, fill, **attributes), *rules)
    for command in re.search(r"real values with (.*), or the stored ones with (.*)\.", advice).groups():
        shell(command)
    valid = STORED[has_data & (STORED != fill)]
    assert cells_by_class(any_cli, "real.tif", *rules) == counts(valid * attributes["scale_factor"] + 10 >= 30)
    assert cells_by_class(any_cli, "stored.tif", *rules) == counts(valid >= 30)


def test_no_copy_of_a_list_is_advised_whose_files_may_have_limits(cli):
    netcdf(STORED, scale_factor=np.float32(0.5), valid_max=np.int16(100))
    shell("gdal_translate -srcwin 0 0 30 30 map.nc part.vrt")
    assert "run this job on each of its files" in cli.refusal("run", "part.vrt", "--reclass", "30..=1,*=0")


def test_a_copy_for_a_warp_has_only_the_valid_cells(cli):
    netcdf(CCI.view("int8"), 130 - 256, _Unsigned="true", valid_min=np.int32(1), valid_max=np.int32(220))
    shell("gdalwarp -dstnodata 0 map.nc warp.vrt")
    shell(cli.refusal("run", "warp.vrt").partition("copy it with: ")[2])
    assert cells_by_class(cli, "fixed.tif") == counts(CCI[(CCI <= 220) & (CCI != 130)])
