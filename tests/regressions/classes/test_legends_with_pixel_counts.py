"""A column Pixel beside a column of classes may well count their cells."""

from pathlib import Path

import pytest

from ..small_maps import LAND, result_or_none, write_map


@pytest.mark.parametrize("count", [pytest.param("Count", marks=pytest.mark.control), "Pixel"])
@pytest.mark.parametrize("code", ["Class", "Klasse"])
def test_n323_counts_are_not_taken_for_classes(cli, code, count):
    Path("legend.csv").write_text(f"{code},Name,{count}\n10,Wald,3000\n20,Acker,1200\n30,Moor,10\n")
    result = result_or_none(cli, write_map("land.tif", 10 + 10 * (LAND % 3)), "--legend", "legend.csv", "--metrics", "np")
    if result or code == "Class":
        assert result and [each.get("name") for each in result["classes"]] == ["Wald", "Acker", "Moor"]
