"""Whatever marks cells as no-data is used or refused, and nothing else hides any."""

from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import save

CELLS = np.repeat(np.uint8([[1, 2, 3, 255]]), 10, axis=0)


def cells_by_class(cli, *words):
    return {level["class"]: level["cells"] for level in cli.census(*words)["classes"]}


def four_years(nodata):
    """As rasterio and terra write them."""
    years = gdal.GetDriverByName("GTiff").Create("years.tif", 10, 10, 4)
    for band, code in enumerate([1, 1, 1, 0], 1):
        years.GetRasterBand(band).Fill(code)
        if nodata is not None:
            years.GetRasterBand(band).SetNoDataValue(nodata)
    assert years.GetRasterBand(4).GetColorInterpretation() == gdal.GCI_AlphaBand
    return "years.tif"


def test_the_fourth_year_does_not_mask_the_others(cli):
    assert cells_by_class(cli, four_years(255), "--band", 1) == {1: 100}


def test_without_a_no_data_value_we_ask_what_the_fourth_band_is(cli):
    path = four_years(None)
    advice = cli.refusal("run", path, "--band", 2).split("gdal_translate ")[1]
    assert cells_by_class(cli, path, "--band", 2, "--nodata", 255) == {1: 100}
    assert cells_by_class(cli, path, "--band", 2, "--nodata", "none") == {1: 100}
    assert cells_by_class(cli, path, "--band", 4) == {0: 100}
    gdal.Translate("fixed.vrt", path, options=advice.split()[:-2]).FlushCache()
    assert "no cell with data" in cli.refusal("run", "fixed.vrt")
    assert cells_by_class(cli, "fixed.vrt", "--fill", "none") == {}


def test_replacing_the_no_data_value_comes_with_a_warning(cli):
    path = save("map.tif", CELLS, 255)
    assert "--fill 255" in cli.refusal("run", path, "--nodata", 1)
    assert "255 counts as a class" in cli.census(path, "--nodata", 1, "--fill", "none")["warnings"][0]
    assert cli.census(path, "--nodata", 255)["warnings"] == []


@pytest.mark.parametrize("kind", [gdal.GDT_Int16, gdal.GDT_Float32])
def test_both_markers_of_a_netcdf_file_are_no_data(cli, kind):
    draft = gdal.Translate("", save("map.tif", CELLS, 255), format="MEM", outputType=kind)
    gdal.Translate("map.nc", draft)
    file = gdal.OpenEx("map.nc", gdal.OF_MULTIDIM_RASTER | gdal.OF_UPDATE)
    band = file.GetRootGroup().OpenMDArray("Band1")
    band.CreateAttribute("missing_value", [], gdal.ExtendedDataType.Create(kind)).Write(3)
    del band, file
    assert cells_by_class(cli, "map.nc") == {1: 10, 2: 10}


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("nodata", [-3.402823e38, -3.4e38])
def test_a_huge_no_data_value_may_be_rounded(cli, dtype, nodata):
    cells = np.where(CELLS == 255, np.finfo(np.float32).min, CELLS).astype(dtype)
    assert cells_by_class(cli, save("map.tif", cells, nodata)) == {1: 10, 2: 10, 3: 10}


@pytest.mark.parametrize("dtype, value", [(np.float32, np.nan), (np.float32, -3.4e38), (np.int32, -(2**31))])
def test_the_option_takes_any_value_that_a_file_can_declare(cli, dtype, value):
    path = save("map.tif", np.where(CELLS == 255, value, CELLS.astype(dtype)).astype(dtype))
    assert cells_by_class(cli, path, f"--nodata={value}") == {1: 10, 2: 10, 3: 10}


@pytest.mark.parametrize("ending, content", [("aux.xml", '<PAMDataset><PAMRasterBand band="1"><NoDa'), ("msk", "")])
def test_a_damaged_side_file_is_not_taken_for_absent(cli, ending, content):
    Path(f"map.tif.{ending}").write_text(content)
    Path(save("other.tif", CELLS)).rename("map.tif")
    assert f"map.tif.{ending} could not be read (it is damaged" in cli.refusal("run", "map.tif")


@pytest.mark.parametrize("dtype", [np.uint8, np.int16])
def test_a_leftover_missing_value_hides_no_class(cli, dtype):
    def with_marker(marker):
        file = gdal.Open(save("map.tif", CELLS.astype(dtype), 255), gdal.GA_Update)
        file.GetRasterBand(1).SetMetadataItem("missing_value", str(marker))
        return "map.tif"

    assert cells_by_class(cli, with_marker(7)) == {1: 10, 2: 10, 3: 10}
    assert "pass --nodata 255" in cli.refusal("run", with_marker(2))
    assert cells_by_class(cli, "map.tif", "--nodata", 255) == {1: 10, 2: 10, 3: 10}
    assert cells_by_class(cli, "map.tif", "--nodata", 255, "--reclass", "2=nodata") == {1: 10, 3: 10}


def test_the_alpha_band_of_a_warp_of_three_bands_is_a_mask(cli):
    source = save(str(Path("three.tif").resolve()), np.stack([CELLS] * 3))
    for name in "warped.vrt", "warped.tif":
        gdal.Warp(str(Path(name).resolve()), source, options="-dstalpha -te 3999940 2999700 4000120 3e6")
    assert cells_by_class(cli, "warped.vrt", "--band", 1, "--nodata", 255) == {1: 10, 2: 10, 3: 10}
    assert "marked as alpha" in cli.census("warped.tif", "--band", 1, "--nodata", 255)["warnings"][0]
