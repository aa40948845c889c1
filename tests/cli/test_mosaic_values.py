"""What a VRT computes is never made from no-data, and lists keep to their options."""

import re
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save
from test_mosaics import CELLS, cells_of, counts_of, here, joined, shell, tile


def with_function(vrt, function):
    derived = f'"Int16" band="1" subClass="VRTDerivedRasterBand"><PixelFunctionType>{function}</PixelFunctionType>'
    Path(vrt).write_text(re.sub(r'"\w+" band="1">', derived, Path(vrt).read_text()))
    return vrt


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
@pytest.mark.parametrize("above", ["", "gdalbuildvrt top.vrt map.vrt", "gdalwarp -tr 15 15 map.vrt top.vrt"])
def test_a_pixel_function_makes_no_class_of_a_gap(request, program, above):
    program = request.getfixturevalue(program)
    tiles = [tile("a.tif", CELLS, 0), tile("b.tif", CELLS, 50)]
    with_function(joined(tiles), "diff")
    shell(above or "cp map.vrt top.vrt")
    assert "would make a class of the cells for which" in program.refusal("run", "top.vrt")
    assert cells_of(program.census(joined(tiles))) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("function, formula", [("sum", "A+B"), ("diff", "A-B")])
def test_nor_of_a_members_no_data(cli, function, formula):
    def layers(first):
        return with_function(joined([tile("a.tif", first + 10, 0, nodata=99), tile("b.tif", CELLS, 0, nodata=99)]), function)

    whole = CELLS + 10 + (CELLS if function == "sum" else -CELLS.astype(int))
    assert cells_of(cli.census(layers(CELLS))) == counts_of(whole)
    assert "use gdal_calc.py" in cli.refusal("run", layers(np.where(CELLS == 2, 89, CELLS).astype("uint8")))
    shell(f"gdal_calc.py -A a.tif -B b.tif --calc {formula} --outfile fixed.tif")
    assert cells_of(cli.census("fixed.tif")) == counts_of(whole[CELLS != 2])


@pytest.mark.parametrize("option", ["--nodata", "--fill"])
@pytest.mark.parametrize("between", ["", "-tr 15 15"])
def test_calling_0_no_data_does_not_cover_gaps_that_are_rescaled(cli, option, between):
    def rescaled(marks):
        joined([tile("a.tif", CELLS, 0, nodata=None), tile("b.tif", CELLS, 50, nodata=None)], marks, "in.vrt")
        shell(f"gdal_translate {between} -r mode in.vrt mid.vrt && gdal_translate -scale 0 3 10 13 mid.vrt map.vrt")
        return "map.vrt"

    refusal = cli.refusal("run", rescaled(""), option, 0)
    marks = re.search(r"gdalbuildvrt (\S+) VALUE", refusal)[1] + " 0"
    assert cells_of(cli.census(rescaled(marks), option, 0)) == counts_of(*[CELLS + 10] * (8 if between else 2))


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
@pytest.mark.parametrize("options", [["--fill", 3], ["--reclass", "0..1.5=7,1.6..3=8"], ["--fill", 3, "--reclass", "0..1.5=7,1.6..3=8"]])
@pytest.mark.parametrize("dtype", ["uint8", "float32"])
def test_nested_lists_with_mixed_no_data_heed_fill_and_ranges(request, program, options, dtype):
    program, dice = request.getfixturevalue(program), np.random.default_rng(1)
    painted, tiles = np.full((120, 150), 99, dtype), []
    for number in range(8):
        rows, cols = dice.integers(20, 70, 2)
        row, col = {0: (0, 0), 7: (120 - rows, 150 - cols)}.get(number, dice.integers(0, (120 - rows, 150 - cols)))
        cells, nodata = land(rows, cols, codes=(0, 1, 2, 3), seed=number).astype(dtype), int(dice.integers(3))
        shown = (cells != nodata) & ((cells != 3) | ("--fill" not in options))
        np.copyto(painted[row : row + rows, col : col + cols], cells, where=shown)
        tiles.append(tile(f"{number}.tif", cells, col, row, nodata))
    name = joined([joined(tiles[:3], name="low.vrt"), joined(tiles[3:6], name="high.vrt"), *tiles[6:]])
    if "--reclass" in options:
        painted = np.select([painted < 2, painted < 4], [7, 8], 99).astype(dtype)
    assert program.census(name, *options)["digest"] == program.census(tile("painted.tif", painted, 0, nodata=99))["digest"]


def test_a_band_of_a_list_may_be_named(cli):
    name = joined([tile(f"{col}.tif", np.stack([CELLS, CELLS + 10]), col, nodata=None) for col in (0, 50)])
    Path(name).write_text(Path(name).read_text().replace('band="2">', 'band="2"><Description>later</Description>'))
    assert cells_of(cli.census(name, "--band", "later")) == counts_of(CELLS + 10, CELLS + 10)


def test_the_advice_to_reproject_holds_for_a_mosaic_without_no_data(cli):
    tiles = [save(here(f"{x}.tif"), CELLS - 1, None, (300, 300), 32632, (x, 2e6)) for x in (4e6, 4_015_000)]
    refusal = cli.refusal("run", joined(tiles), "--metrics", "ca")
    shell(re.search(r"gdal\w+ .*equal-area\.vrt", refusal)[0], TILES=" ".join(tiles), INPUT="map.vrt")
    shell(re.search(r"gdalwarp .*? -t_srs '.*?'", refusal)[0] + f" {joined(tiles, '-vrtnodata 255', 'right.vrt')} right.tif")
    cells = gdal.Open(here("right.tif")).ReadAsArray()
    assert cells_of(cli.census("equal-area.vrt")) == counts_of(cells[0][cells[1] > 0])


def masked_tile(name, col, nodata=None):
    """Class 1 is masked, and 0 is stored in its place."""
    file = gdal.Open(tile(name, np.where(CELLS == 1, 0, CELLS).astype("uint8"), col, nodata=nodata), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray((CELLS != 1) * 255)
    return name


@pytest.mark.parametrize("nested", [False, True])
def test_an_added_alpha_band_makes_no_class_of_masked_cells(cli, nested):
    tiles = [masked_tile("a.tif", 0), masked_tile("b.tif", 50)]
    members = [joined(tiles, name="in.vrt")] if nested else tiles
    assert "again without -addalpha" in cli.refusal("run", joined(members, "-addalpha"))
    assert cells_of(cli.census(joined(members))) == counts_of(CELLS, CELLS, but=(1,))


def test_masked_cells_do_not_replace_those_of_a_lower_tile(cli):
    painted = np.pad(CELLS, ((0, 0), (0, 20)), constant_values=1)
    np.copyto(painted[:, 20:], CELLS, where=CELLS != 1)
    tiles = [masked_tile("a.tif", 0), masked_tile("b.tif", 20)]
    assert cells_of(cli.census(joined(tiles))) == counts_of(painted, but=(1,))
    assert cells_of(cli.census(joined(tiles, "-srcnodata 0"))) == counts_of(painted, but=(1,))
    refusal = cli.refusal("run", joined(tiles, "-srcnodata 255"))
    shell(re.search(r"gdalwarp .*fixed\.tif", refusal)[0], VALUE=255, TILES=" ".join(tiles))
    assert cells_of(cli.census("fixed.tif")) == counts_of(painted, but=(1,))
