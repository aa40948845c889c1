"""A VRT from gdal_translate does not say why it lacks its file's mask, so the program asks."""

import pytest
from osgeo import gdal
from sample_maps import counts, save
from test_every_role import HAS_DATA, LAND, masked, with_gap
from test_fill import cells_by_class
from test_stored_values import any_cli, shell  # noqa: F401

QUESTION = "it.tif has a mask that its VRT lacks"


def before_the_mask(options):
    shell(f"gdal_translate {options} {save('it.tif', LAND)} it.vrt")
    file = gdal.Open("it.tif", gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray(HAS_DATA * 255)


def mask_as_a_band(options):
    shell(f"gdal_translate {options} -b 1 -b mask {masked()} it.vrt")


def on_purpose(options):
    shell(f"gdal_translate {options} -mask none {masked()} it.vrt")


@pytest.mark.parametrize("options, scale", [("", 1), ("-tr 15 15", 4)])
@pytest.mark.parametrize("make", [before_the_mask, mask_as_a_band, on_purpose])
def test_i414_a_missing_mask_is_asked_about_and_each_answer_works(any_cli, make, options, scale):
    make(options)
    refusal = any_cli.refusal("run", "it.vrt", "--band", 1)
    assert QUESTION in refusal and "--nodata none" in refusal
    assert cells_by_class(any_cli, "it.vrt", "--band", 1, "--nodata", "none") == counts(LAND.repeat(scale))
    shell("gdalwarp -dstnodata 255 it.tif warp.vrt && gdal_translate -mask none it.tif bare.tif")
    assert cells_by_class(any_cli, "it.tif") == cells_by_class(any_cli, "warp.vrt") == counts(LAND[HAS_DATA])
    assert cells_by_class(any_cli, "bare.tif") == counts(LAND)


def test_i414_it_is_asked_about_beneath_another_vrt_and_in_other_roles(any_cli):
    before_the_mask("")
    shell("gdalbuildvrt list.vrt it.vrt && gdalwarp -dstnodata 255 it.vrt warp.vrt")
    land = save("land.tif", LAND)
    for words in ["list.vrt"], ["warp.vrt"], [land, "--mask", "it.vrt"], [land, "--regions", "it.vrt"]:
        assert QUESTION in any_cli.refusal("run", *words), words
    assert QUESTION in any_cli.refusal("import", "it.vrt", "--to", "imported")


def test_masked_cells_can_be_counted_without_those_of_a_no_data_value(any_cli):
    on_purpose("-a_nodata 3")
    assert cells_by_class(any_cli, "it.vrt", "--nodata", "none", "--fill", 3) == counts(LAND[LAND != 3])


def test_nothing_is_asked_if_no_masked_cell_would_count(any_cli):
    shell(f"gdal_translate -mask none -a_nodata 9 {masked(with_gap(9, 'uint8'))} marked.vrt")
    shell("gdal_translate -mask none -srcwin 40 0 20 60 it.tif part.vrt")
    assert cells_by_class(any_cli, "marked.vrt") == counts(LAND[HAS_DATA])
    assert cells_by_class(any_cli, "part.vrt") == counts(LAND[:, 40:])
