"""A VRT gives its scale to every tile of the list beneath it."""

import subprocess

import pytest

from ..small_maps import LAND, cells_by_class, counts_of, write_map


@pytest.mark.parametrize("tiles", [pytest.param(["b.tif"], marks=pytest.mark.control), ["b.tif", "c.tif"]], ids=len)
def test_n325_a_list_may_get_its_scale_from_a_vrt(cli, tiles):
    for place, name in enumerate("abc"):
        write_map(f"{name}.tif", LAND, (500_000 + 12_000 * place, 30, 0, 5_800_000, 0, -30), nodata=255)
    subprocess.run(f"gdal_translate -a_scale 0.01 a.tif west.tif && gdalbuildvrt list.vrt {' '.join(tiles)} && "
                   "gdal_translate -a_scale 0.01 list.vrt east.vrt && gdalbuildvrt all.vrt west.tif east.vrt", shell=True, check=True)
    assert cells_by_class(cli.census("all.vrt")) == counts_of(*[LAND] * (1 + len(tiles)))


@pytest.mark.control
@pytest.mark.parametrize("odd", ["c.tif", "a.tif"])
def test_n325_scales_that_differ_within_the_list_or_beside_it_are_refused(cli, odd):
    for place, name in enumerate("abc"):
        write_map(f"{name}.tif", LAND, (500_000 + 12_000 * place, 30, 0, 5_800_000, 0, -30), nodata=255)
    subprocess.run("gdal_edit.py -scale 0.01 a.tif && gdalbuildvrt list.vrt b.tif c.tif && gdal_translate -a_scale 0.01 list.vrt east.vrt && "
                   f"gdalbuildvrt all.vrt a.tif east.vrt && gdal_edit.py -scale 0.5 {odd}", shell=True, check=True)
    assert "-unscale" in cli.refusal("run", "all.vrt")
