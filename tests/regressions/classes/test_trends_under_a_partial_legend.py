"""A legend answers only for the codes that it names."""

from pathlib import Path

import pytest

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder  # noqa: F401
from .test_trends_of_absent_classes import named_map, trend

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("r_package")]


def test_f601_a_legend_of_other_classes_does_not_settle_a_name_that_has_moved() -> None:
    first = named_map("first.tif", {1: "Forest", 2: "Town"})
    moved = named_map("moved.tif", {4: "Forest", 2: "Town"})
    Path("legend.csv").write_text("class,name\n2,City\n")
    assert trend(first, moved, 2, legend="legend.csv") == [50, 50]
    assert trend(first, moved, 1, legend="legend.csv") is None
