"""A legend settles only those of the tiles' conflicting names that it replaces."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from osgeo import gdal

from ..in_python.test_objects_give_the_programs_numbers import in_own_folder  # noqa: F401
from ..small_maps import write_map


@pytest.mark.parametrize("mosaic", ["tiles", "it.vrt"])
@pytest.mark.parametrize("later", [["", "Town", "Forest"], ["", "", "Forest"]], ids=["exchanged", "moved"])
def test_s502_a_legend_settles_only_the_codes_that_it_names(cli: Any, mosaic: str, later: list[str]) -> None:
    Path("tiles").mkdir()
    for i, names in enumerate([["", "Forest", later[1] and "Town"], later]):
        cells = np.tile(np.array([1, 2, 1, 2], "u1"), (4, 1))
        path = write_map(f"tiles/{i}.tif", cells, (4e6 + 400 * i, 100, 0, 3e6, 0, -100), "EPSG:3035", nodata=255)
        tile = gdal.Open(str(path), gdal.GA_Update)
        tile.GetRasterBand(1).SetCategoryNames(names)
        del tile
    gdal.BuildVRT("it.vrt", ["tiles/0.tif", "tiles/1.tif"])
    assert "name their classes differently" in cli.attempt("run", mosaic).stderr
    for rows in "9,Water,", "1,Wood,", "2,Wood,", "1,,#006400\n2,,#ff0000":
        Path("legend.csv").write_text(f"class,name,colour\n{rows}\n")
        assert "name their classes differently" in cli.attempt("run", mosaic, "--legend", "legend.csv").stderr, rows
    Path("legend.csv").write_text("class,name\n1,Wood\n2,City\n")
    for legend in "legend.csv", "corine":
        assert cli.attempt("run", mosaic, "--legend", legend).returncode == 0
