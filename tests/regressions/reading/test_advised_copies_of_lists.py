"""The copy that a refusal advises has the cells of the map, also if that is a list of tiles."""

import re
import subprocess

import netCDF4
import numpy as np
import pytest
from sample_maps import counts, squares

from ..small_maps import cells_by_class

RULE = "--reclass=0.5..=1,*=0"


@pytest.mark.parametrize("name", [pytest.param("map.nc", marks=pytest.mark.control), "list.vrt"])
@pytest.mark.parametrize("key, value", [("missing_value", np.int16(120)), ("valid_range", np.float32([0, 1]))])
def test_i312_the_advised_copy_has_just_the_valid_cells(cli, name, key, value):
    cells = squares([0, 20, 70, 100, 120])
    with netCDF4.Dataset("map.nc", "w") as file:
        for axis, unit in ("lat", "degrees_north"), ("lon", "degrees_east"):
            file.createDimension(axis, 100)
            file.createVariable(axis, "f8", (axis,))[:] = 50 + np.arange(100) / 360
            file[axis].units = unit
        file.createVariable("cover", "i2", ("lat", "lon"), fill_value=-1)[:] = cells
        file["cover"].setncatts({key: value, "scale_factor": np.float32(0.01)})
    subprocess.run(["gdalbuildvrt", "-q", "list.vrt", "map.nc"], check=True)
    command = re.search("real values with (.*), or the stored", cli.refusal("run", name, RULE))[1]
    subprocess.run(command, shell=True, check=True)
    assert cells_by_class(cli.census("real.tif", RULE)) == counts(cells[cells <= 100] >= 50)
