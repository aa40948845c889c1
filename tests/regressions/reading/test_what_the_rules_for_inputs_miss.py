"""Fill and lost units that are still taken at face value."""

import numpy as np
import pytest
from sample_maps import disc

from ..described_maps import LAND, ask, land, tif
from ..small_maps import cells_by_class

control = pytest.mark.control


@pytest.mark.parametrize("fill", [pytest.param(254, marks=control), 15])
def test_i216_padding_near_the_classes_is_not_counted(fill):
    result = ask("run", tif("clip.tif", np.where(np.pad(disc(100), 50), land([0, 1, 2]), fill).astype("uint8")))
    assert result is None or fill not in cells_by_class(result)


@pytest.mark.parametrize("nodata", [pytest.param(-9999, marks=control), None])
def test_i217_the_fill_of_zones_is_no_zone(nodata):
    zones = tif("zones.tif", np.where(disc(200), land([1, 2]), -9999).astype("int16"), nodata)
    result = ask("run", tif("land.tif", LAND, 255), "--regions", zones)
    assert result is None or [each["region"] for each in result["regions"]] == ["1", "2"]
