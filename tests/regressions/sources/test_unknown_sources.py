"""A VRT is refused for a kind of source that GDAL skips, however it is named, and for nothing else."""

from pathlib import Path

import pytest

from ..small_maps import cells_by_class, counts_of
from ..mosaics.test_other_mosaics import CELLS, as_vrt
from ..mosaics.test_tiles_off_the_grid import three_tiles

ALL = counts_of(CELLS, CELLS, CELLS)


@pytest.mark.parametrize("end", [pytest.param('band="1">', marks=pytest.mark.control), 'band="1" dataSource="ESA">', 'band="1"><Source>ESA</Source>'])
def test_m80_a_remark_in_a_band_is_no_source(cli, end):
    file = Path(as_vrt(three_tiles(0)))
    file.write_text(file.read_text().replace('band="1">', end))
    assert cells_by_class(cli.census(file)) == ALL


@pytest.mark.parametrize("name", [pytest.param("map.vrt", marks=pytest.mark.control), "vrt://map.vrt?bands=1"])
def test_m81_an_unknown_source_is_not_left_out_beneath_a_vrt_url(cli, name):
    file = Path(as_vrt(three_tiles(0)))
    file.write_text(file.read_text().replace("ComplexSource", "NoDataFromMaskSource", 2))
    assert "cannot read the NoDataFromMaskSource" in cli.refusal("run", name)


@pytest.mark.parametrize("scheme", [pytest.param("vrt", marks=pytest.mark.control), "VRT"])
def test_r81_an_unknown_source_is_not_left_out_beneath_a_view_in_capitals(cli, scheme):
    file = Path(as_vrt(three_tiles(0)))
    file.write_text(file.read_text().replace("ComplexSource", "NoDataFromMaskSource", 2))
    assert "cannot read the NoDataFromMaskSource" in cli.refusal("run", f"{scheme}://{file.resolve()}?bands=1")


def test_r82_a_nested_remark_is_no_source_either(cli):
    file = Path(as_vrt(three_tiles(0)))
    file.write_text(file.read_text().replace('band="1">', 'band="1"><DataSource><Name>ESA</Name></DataSource>'))
    assert cells_by_class(cli.census(file)) == ALL
