"""A class of one date that is the no-data value of the other."""

import pytest

from ..described_maps import ask, land, tif


@pytest.mark.parametrize("fill", ["none", "255"])
def test_n303_an_answer_about_fill_does_not_let_a_class_vanish(fill):
    cells = land([0, 1, 2, 3])
    dates = tif("before.tif", cells, 255), tif("after.tif", cells, 0)

    def changes(*options):
        result = ask("change", *dates, *options)
        return result and [each for each in result["transitions"] if each["from"] != each["to"]]

    assert not changes()

    assert not changes("--fill", fill)
