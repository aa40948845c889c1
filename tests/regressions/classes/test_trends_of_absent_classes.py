"""A class that a layer lacks has a trend down to 0 only if its land is gone."""

from pathlib import Path
from typing import Any

import numpy as np
import patchcensus
import pytest
import rasterio

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder, in_r  # noqa: F401
from ..small_maps import write_map

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("r_package")]


def named_map(file: str, names: dict[int, str]) -> str:
    write_map(file, np.tile(np.uint8(list(names)), (4, 1)), nodata=255)
    with rasterio.open(file, "r+") as opened:
        opened.update_tags(1, **{f"CLASS_{code}": name for code, name in names.items()})
    return file


def trend(first: str, later: str, code: int, **options: str) -> list[float] | None:
    """Of Python and R, which must agree. None if they refuse."""
    try:
        shares = list(patchcensus.run([first, later], **options).trend("pland", of_class=code)[code])
    except patchcensus.BadInput:
        shares = None
    more = "".join(f', {name} = "{value}"' for name, value in options.items())
    assert shares == (in_r(f"""
        grDevices::pdf(NULL)
        table <- census(list("{first}", "{later}"){more})
        tryCatch(c(plot_trend(table, "pland", of_class = {code})), patchcensus_error = function(error) FALSE)
    """) or None)
    return shares


def test_e601_a_name_that_has_moved_has_no_trend() -> None:
    first = named_map("first.tif", {1: "Forest", 2: "Town"})
    moved = named_map("moved.tif", {4: "forest", 2: "Town"})
    assert trend(first, moved, 1) is None
    assert trend(first, moved, 2) == [50, 50]
    assert trend(first, named_map("felled.tif", {4: "Crop", 2: "Town"}), 1) == [50, 0]
    Path("legend.csv").write_text("class,name\n1,Forest\n2,Town\n4,Forest\n")
    assert trend(first, moved, 1, legend="legend.csv") == [50, 0]


def test_e604_a_named_class_that_an_import_merged_away_has_no_trend(cli: Any) -> None:
    land = named_map("land.tif", {10: "Forest", 30: "Grass"})
    assert cli.attempt("import", land, "--to", "merged", "--legend", "worldcover", "--reclass", "30=10").returncode == 0
    assert cli.attempt("import", land, "--to", "plain", "--legend", "worldcover").returncode == 0
    assert trend("plain", "merged", 30) is None
    assert trend("plain", "merged", 30, legend="worldcover") is None
    assert trend("plain", "merged", 30, reclass="30=30") == [50, 0]
