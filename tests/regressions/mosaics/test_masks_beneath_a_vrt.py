"""A member's masked cells are no class, even if its VRT does not mention the mask."""

import subprocess

import pytest
from osgeo import gdal
from sample_maps import counts, save, squares

from ..small_maps import cells_by_class, census_or_none


@pytest.mark.parametrize("options", [pytest.param("-tr 15 15", marks=pytest.mark.control), "-separate -tr 15 15", "-separate"])
def test_i311_masked_cells_are_no_class_in_a_stack(options):
    cells = squares([1, 2, 3], 60)
    cells[20:30, 20:40] = 0
    file = gdal.Open(save("land.tif", cells), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray((cells > 0) * 255)
    del file
    subprocess.run(["gdalbuildvrt", "-q", *options.split(), "it.vrt", "land.tif"], check=True)
    result = census_or_none("it.vrt")
    assert result is None or cells_by_class(result) == counts(cells[cells > 0].repeat(4 if "-tr" in options else 1))
