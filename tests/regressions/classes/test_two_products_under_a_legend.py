"""A legend names the classes of two products alike, also those that one of them lacks."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder  # noqa: F401
from ..small_maps import write_map
from .test_trends_of_absent_classes import trend

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("r_package")]


@pytest.mark.parametrize("more", [pytest.param({"reclass": "1=1"}, marks=pytest.mark.control), {}])
def test_f603_two_products_have_a_trend_of_a_named_class_that_one_lacks(cli: Any, more: dict[str, str]) -> None:
    for name, codes, rules in ("nlcd", [41, 21, 90, 11], "41..43=1,21..24=3"), ("cover", [90, 50, 50, 80], "10=1,50=3"):
        land = write_map(f"{name}.tif", np.tile(np.uint8(codes), (4, 1)), nodata=255)
        assert cli.attempt("import", land, "--to", name, "--reclass", f"{rules},90=2,95=2,*=4").returncode == 0
    Path("legend.csv").write_text("class,name\n1,Forest\n2,Wetland\n3,Town\n4,Other\n")
    assert trend("nlcd", "cover", 1, legend="legend.csv", **more) == [25, 0]
