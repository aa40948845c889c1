"""What a cast made of the zones' no-data value is no zone."""

import numpy as np
import pytest

from ..small_maps import LAND, result_or_none, write_map


@pytest.mark.parametrize("dtype", [pytest.param("int16", marks=pytest.mark.control), "uint16", "uint8"])
def test_n322_a_cast_no_data_value_is_no_region(cli, dtype):
    rows, cols = np.indices((200, 200))
    zones = np.where(np.hypot(rows - 100, cols - 100) < 100, 1 + rows // 100 * 2 + cols // 100, -9999)
    write_map("zones.tif", zones.astype(dtype), nodata=-9999)
    assert dtype == "int16" or result_or_none(cli, "zones.tif") is None
    result = result_or_none(cli, write_map("land.tif", LAND), "--regions", "zones.tif", "--metrics", "np")
    if result or dtype == "int16":
        assert [each["region"] for each in result["regions"]] == ["1", "2", "3", "4"]
