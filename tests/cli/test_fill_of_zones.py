"""A raster of zones gets a map's question about fill, with a command for each answer."""

import numpy as np
import pytest
from sample_maps import counts, disc, save, squares
from test_advice import follow
from test_stored_values import any_cli  # noqa: F401

ROWS, COLS = np.indices((200, 200))


def cells_by_zone(cli, zones):
    return {int(each["region"]): each["landscape"]["cells"] for each in cli.census("land.tif", "--regions", zones, "--metrics", "np")["regions"]}


@pytest.mark.parametrize("dtype, first, side, fill", [
    ("int16", 1, 100, -9999), ("uint8", 1, 50, 255), ("uint8", 1, 50, 0), ("int16", 1, 10, -1), ("int32", 100_001, 10, 0),
    ("int32", 100_001, 50, -2**31), ("uint16", 1, 10, 65_535), ("float32", 1, 50, -3.4e38),
])
def test_the_fill_of_zones_is_asked_about(any_cli, dtype, first, side, fill):
    numbers = first + ROWS // side * (200 // side) + COLS // side
    zones = np.where(disc(200), numbers, fill).astype(dtype)
    question = any_cli.refusal("run", save("land.tif", squares([1, 2], 200)), "--regions", save("zones.tif", zones))
    assert "zones zones.tif" in question
    assert cells_by_zone(any_cli, follow(question, 0)) == counts(numbers[disc(200)])
    if abs(fill) < 1e9:
        assert cells_by_zone(any_cli, follow(question, 1)) == counts(zones)


@pytest.mark.parametrize("zones", [
    ROWS // 50 * 4 + COLS // 50, ROWS // 10 * 20 + COLS // 10, 32_600 + ROWS // 10 * 20 + COLS // 10, disc(200),
    np.array([4, 250, 276, 840])[ROWS // 100 * 2 + COLS // 100],
    np.array([2 - 2**31, -7201, 864_000, 2**31 - 2])[ROWS // 100 * 2 + COLS // 100],
    10 * (ROWS // 100 * 2 + COLS // 100), np.array([100, 200, 500, 1000])[np.minimum(3, np.hypot(ROWS - 100, COLS - 100) // 25).astype(int)],
], ids=["from 0", "over 255", "over 32767", "in and out", "countries", "vast", "tens", "rings"])
def test_zones_without_fill_are_not_asked_about(cli, zones):
    save("land.tif", squares([1, 2], 200))
    assert cells_by_zone(cli, save("zones.tif", zones.astype("int32"))) == counts(zones.astype(int))
