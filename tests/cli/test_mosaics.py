"""Either we place the tiles of a mosaic or GDAL does. What fits neither is refused, and the remedy works."""

import os
import re
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from osgeo import gdal
from sample_maps import land, save

here = os.path.abspath  # GDAL knows open files by name, and other tests use the same names.
CELLS = land(30, 40, codes=(1, 2, 3))


def cells_of(result):
    return {each["class"]: each["cells"] for each in result["classes"]}


def counts_of(*arrays, but=()):
    codes, counts = np.unique(np.concatenate([each.ravel() for each in arrays]), return_counts=True)
    return {code: count for code, count in zip(codes.tolist(), counts.tolist(), strict=True) if code not in but}


def shell(command, **placeholders):
    for placeholder, value in placeholders.items():
        command = re.sub(rf"\b{placeholder}\b", str(value), command)
    subprocess.run(command, shell=True, check=True, capture_output=True)


def tile(name, cells, col, row=0, nodata=255, **more):
    return save(here(name), cells, nodata, at=(4e6 + 30 * col, 3e6 - 30 * row), **more)


def joined(tiles, options="", name="map.vrt"):
    shell(f"gdalbuildvrt {options} {name} {' '.join(tiles)}")
    return name


@pytest.mark.parametrize("dtype", ["uint8", "int16", "float32"])
@pytest.mark.parametrize("seed", range(6))
def test_a_list_gives_the_census_of_its_tiles_painted_in_order(cli, seed, dtype):
    """The tiles overlap, leave gaps and differ in their no-data values. Half of them lie in a list within the list."""
    dice = np.random.default_rng(seed)
    painted, tiles = np.full((120, 150), 99, dtype), []
    for number in range(8):
        rows, cols = dice.integers(20, 70, 2)
        row, col = {0: (0, 0), 7: (120 - rows, 150 - cols)}.get(number, dice.integers(0, (120 - rows, 150 - cols)))
        cells, nodata = land(rows, cols, codes=(0, 1, 2, 3), seed=seed + number).astype(dtype), int(dice.integers(4))
        np.copyto(painted[row : row + rows, col : col + cols], cells, where=cells != nodata)
        tiles.append(tile(f"{number}.tif", cells, col, row, nodata))
    name = joined([*tiles[:2], joined(tiles[2:6], name="inner.vrt"), *tiles[6:]])
    expected = cli.census(tile("painted.tif", painted, 0, nodata=99))["digest"]
    cli("import", name, "--to", "imported")
    assert [cli.census(*words)["digest"] for words in ([name], [name, "--tile", 17], ["imported"])] == [expected] * 3


def test_a_lower_tile_does_not_show_through_the_cells_that_a_reclass_leaves_out(cli):
    upper = np.repeat(np.float32([0.2, 0.7, -1]), 400).reshape(30, 40)
    name = joined([tile("lower.tif", np.full_like(upper, 0.9), 0, nodata=-1), tile("upper.tif", upper, 0, nodata=-1)])
    assert cells_of(cli.census(name, "--reclass", "0.5..0.8=1,0.85..1=2,*=nodata")) == {1: 400, 2: 400}


def test_a_lower_tile_shows_through_a_no_data_value_that_was_made_a_class(cli):
    name = joined([tile("lower.tif", np.full((30, 20), 7, "uint8"), 0, nodata=1), tile("upper.tif", CELLS, 0, nodata=1)])
    west, east = CELLS[:, :20], CELLS[:, 20:]
    assert cells_of(cli.census(name, "--nodata", "none")) == counts_of(np.where(west == 1, 7, west), east)


@pytest.mark.parametrize("declared, left_out", [("2", (2,)), ("none", ())])
def test_a_vrt_overrules_the_no_data_value_of_its_file(cli, declared, left_out):
    shell(f"gdal_translate -a_nodata {declared} {tile('map.tif', CELLS, 0, nodata=1)} map.vrt")
    assert cells_of(cli.census("map.vrt")) == counts_of(CELLS, but=left_out)


def test_so_it_does_that_of_a_mosaic_whose_gaps_stay_gaps(cli):
    shell(f"gdal_translate -a_nodata 255 {joined([tile('a.tif', CELLS, 0, nodata=1), tile('b.tif', CELLS, 50, nodata=1)])} top.vrt")
    assert cells_of(cli.census("top.vrt")) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("option", ["--nodata", "--fill"])
def test_a_lower_tile_shows_through_padding_that_an_option_names(cli, option):
    padded = np.pad(CELLS, ((0, 0), (10, 0)))
    name = joined([tile("lower.tif", CELLS, 0, nodata=None), tile("upper.tif", padded, 30, nodata=None)])
    assert cells_of(cli.census(name, option, 0)) == counts_of(CELLS, CELLS)


def test_another_no_data_value_makes_no_class_of_the_gaps_of_a_computed_vrt(cli):
    name = joined([tile("a.tif", CELLS, 0), tile("b.tif", CELLS, 50)], "-tr 15 15")
    assert "give --fill 3" in cli.refusal("run", name, "--nodata", 3)
    assert cells_of(cli.census(name, "--fill", 3)) == counts_of(*[CELLS] * 8, but=(3,))


@pytest.mark.parametrize("west", [3_999_890, 3_999_895, 3_999_900, 4_000_075, 4_000_310])
def test_bounds_that_are_off_the_tiles_grid_give_the_nearest_cells(cli, west):
    tiles = [tile("a.tif", CELLS, 0), tile("b.tif", CELLS, 40), tile("c.tif", CELLS, 90, 5)]
    bounds = f"-te {west} 2998910 {west + 4500} 3000110"
    shell(f"gdalwarp {bounds} -tr 30 30 {' '.join(tiles)} nearest.tif")
    assert cli.census(joined(tiles, bounds))["digest"] == cli.census("nearest.tif")["digest"]


def remedy_in(refusal, tool):
    return re.search(rf"{tool} .*?(TILE\b|fixed\.tif)", refusal)[0]


@pytest.mark.parametrize("above", ["", "gdalbuildvrt top.vrt map.vrt", "gdalwarp map.vrt top.vrt"])
@pytest.mark.parametrize("epsg, stated, exact, cols, count", [
    (4326, 0.00833, 1 / 120, 2400, 2), (4326, 0.00278, 1 / 360, 720, 6),
    (3035, 231.66, 231.656358, 4800, 3), (3035, 231.65, 231.656358, 4800, 3)])
def test_tiles_with_a_rounded_cell_size_are_refused_until_they_have_the_exact_one(cli, above, epsg, stated, exact, cols, count):
    ones, (west, north) = np.ones((3, cols), "uint8"), (0, 50) if epsg == 4326 else (2e6, 3e6)
    tiles = [save(here(f"{n}.tif"), ones, 255, (stated, stated), epsg, (west + n * cols * exact, north)) for n in range(count)]

    def build():
        Path("top.vrt").unlink(missing_ok=True)
        joined(tiles)
        shell(above or "cp map.vrt top.vrt")
        return "top.vrt"

    refusal = cli.refusal("run", build())
    assert "1.tif lies" in refusal and "off the grid of" in refusal
    for each in tiles:
        shell(remedy_in(refusal, "gdal_edit.py"), WIDTH=exact, HEIGHT=exact, TILE=each)
    found = cli.census(build())["landscape"]
    assert (found["patches"], found["cells"]) == (1, count * ones.size)


def test_a_vrt_may_state_the_exact_size_of_tiles_that_cannot_be_edited(cli):
    ones = np.ones((3, 4800), "uint8")
    tiles = [save(here(f"{n}.tif"), ones, 255, (231.66, 231.66), at=(1_111_950.52 * n, 3e6)) for n in range(9)]
    found = cli.census(joined(tiles, "-tr 231.656358 231.656358"))["landscape"]
    assert (found["patches"], found["cells"]) == (1, 9 * ones.size)


def with_function(vrt):
    derived = 'band="1" subClass="VRTDerivedRasterBand"><PixelFunctionType>sum</PixelFunctionType>'
    Path(vrt).write_text(Path(vrt).read_text().replace('band="1">', derived))
    return vrt


@pytest.mark.parametrize("change", [str, with_function], ids=["list", "function"])
@pytest.mark.parametrize("shift", [-1 / 3, 0.05, 2 / 3])
def test_a_tile_off_the_grid_is_refused_until_it_is_resampled(cli, change, shift):
    tiles = [tile("a.tif", CELLS, 0, nodata=0), tile("b.tif", CELLS, 50 + shift, nodata=0), tile("c.tif", CELLS, 100, nodata=0)]
    refusal = cli.refusal("run", change(joined(tiles)))
    assert "b.tif lies" in refusal
    shell(remedy_in(refusal, "gdalwarp"), VALUE=255, TILES=" ".join(tiles))
    assert cells_of(cli.census("fixed.tif")) == counts_of(CELLS, CELLS, CELLS)


def test_a_resampled_tile_gains_no_row_and_no_column(cli):
    tiles = [tile("a.tif", CELLS, 0), tile("c.tif", CELLS, 100, 40), tile("b.tif", np.full((5, 5), 9, "uint8"), 50.3, 10.3, cell=(60, 60))]
    assert cells_of(cli.census(joined(tiles, "-resolution highest"))) == counts_of(CELLS, CELLS) | {9: 100}


def test_resampled_tiles_that_touch_are_counted_as_gdal_shows_them(cli):
    name = joined([tile(f"{n}.tif", CELLS, 40 * n) for n in range(3)], "-tr 90 90")
    assert cells_of(cli.census(name)) == counts_of(gdal.Open(here(name)).ReadAsArray())


@pytest.mark.parametrize("tool, command", [
    ("gdalbuildvrt", "gdalbuildvrt OPTION -tr 15 15 map.vrt a.tif b.tif"),
    ("gdal_translate", "gdal_translate OPTION -tr 15 15 -srcwin -5 0 50 30 a.tif map.vrt"),
    ("gdalwarp", "gdalwarp OPTION -overwrite -tr 15 15 -te 3999850 2999100 4001350 3000000 a.tif map.vrt"),
    ("gdalbuildvrt", "gdalbuildvrt OPTION in.vrt a.tif b.tif && gdalwarp -overwrite -tr 15 15 -dstnodata 9 in.vrt map.vrt"),
    ("gdalbuildvrt", "gdalbuildvrt OPTION -tr 15 15 in.vrt a.tif b.tif && gdalbuildvrt map.vrt in.vrt"),
], ids=["resampled mosaic", "resampled file", "warp", "mosaic beneath a warp", "resampled mosaic beneath a list"])
def test_a_computed_vrt_and_each_mosaic_beneath_it_need_a_no_data_value(cli, tool, command):
    cells = CELLS - 1
    tile("a.tif", cells, 0, nodata=None), tile("b.tif", cells, 50, nodata=None)
    shell(command, OPTION="")
    refusal = cli.refusal("run", "map.vrt")
    assert "class 0" in cli.refusal("import", "map.vrt", "--to", "imported")
    shell(command, OPTION=re.search(rf"{tool} (\S+) VALUE", refusal)[1] + " 255")
    assert cells_of(cli.census("map.vrt")) == counts_of(*[cells] * (8 if "b.tif" in command else 4))


def test_a_vrt_that_only_describes_one_file_needs_none(cli):
    """Our advice to assign a CRS makes such a VRT, and that to reproject then warps it."""
    shell(f"gdal_translate -a_srs EPSG:3035 {tile('a.tif', CELLS - 1, 0, nodata=None, epsg=None)} fixed.vrt")
    shell("gdalwarp -dstalpha -tr 15 15 fixed.vrt warp.vrt")
    assert cells_of(cli.census("warp.vrt")) == counts_of(*[CELLS - 1] * 4)


def test_a_pixel_function_needs_one(cli):
    refusal = cli.refusal("run", with_function(joined([tile("a.tif", CELLS, 0, nodata=None), tile("b.tif", CELLS, 50, nodata=None)])))
    assert cells_of(cli.census("map.vrt", "--nodata", 0)) == counts_of(CELLS, CELLS)
    shell(re.search(r"gdal_edit.py \S+ VALUE", refusal)[0] + " map.vrt", VALUE=0)
    assert cells_of(cli.census("map.vrt")) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("inner, outer", [
    ("-vrtnodata 255", "gdalwarp -srcnodata None -dstnodata 9 -tr 15 15"),
    ("-vrtnodata 255", "gdal_translate -a_nodata 9 -tr 15 15"),
    ("-addalpha", "gdal_translate -b 1 -a_nodata 9 -tr 15 15")])
def test_a_computed_vrt_must_pass_on_the_gaps_beneath_it(cli, inner, outer):
    joined([tile("a.tif", CELLS, 0, nodata=None), tile("b.tif", CELLS, 50, nodata=None)], inner, "in.vrt")
    shell(f"{outer} in.vrt map.vrt")
    refusal = cli.refusal("run", "map.vrt")
    assert "gaps of in.vrt would count as a class" in refusal
    shell(re.search(r"gdalwarp \S+ VALUE", refusal)[0] + " -overwrite -tr 15 15 in.vrt map.vrt", VALUE=9)
    assert cells_of(cli.census("map.vrt")) == counts_of(*[CELLS] * 8)


def test_a_mosaic_that_was_resampled_to_an_aligned_grid_needs_a_warp_only_beneath_a_computed_vrt(cli):
    source = tile("map.tif", np.ones((100, 100), "uint8"), 1, nodata=None)
    aligned = joined([source], "-tap -tr 60 60 -vrtnodata 255")
    assert cells_of(cli.census(aligned)) == {1: 2500}
    shell(f"gdal_translate -tr 30 30 {aligned} finer.vrt")
    refusal = cli.refusal("run", "finer.vrt")
    shell(remedy_in(refusal, "gdalwarp"), WIDTH=60, HEIGHT=60, VALUE=255, TILES=f"-tap {source}")
    assert cells_of(cli.census("fixed.tif")) == {1: 2500}


def test_cells_outside_a_valid_range_are_no_data_in_a_list_and_need_a_fill_value_beneath_a_warp(cli):
    cells = np.repeat(np.uint8([1, 2, 3, 100]), 100).reshape(20, 20)

    def write(nodata, south=2999700):
        shell(f"gdal_translate {tile('map.tif', cells, 0, nodata=nodata)} map.nc")
        with netCDF4.Dataset("map.nc", "a") as file:
            file["Band1"].valid_range = np.uint8([1, 3])
        shell(f"gdalwarp -overwrite -dstnodata 255 -te 4000000 {south} 4000600 3000000 map.nc warp.vrt")
        return "warp.vrt"

    assert "give it a _FillValue" in cli.refusal("run", write(None, south=2999520))  # One row of them shows.
    assert cells_of(cli.census(write(None, south=2999550))) == counts_of(cells, but=(100,))
    assert cells_of(cli.census(joined(["map.nc"]))) == counts_of(cells, but=(100,))
    assert cells_of(cli.census(write(255))) == {1: 100, 2: 100}


def test_a_source_that_gdal_does_not_know_matters_only_in_its_own_band(cli):
    text = Path(joined([tile("a.tif", CELLS, 0), tile("b.tif", CELLS, 0)], "-separate")).read_text()
    first, second = text.split('band="2"')
    Path("map.vrt").write_text(first + 'band="2"' + second.replace("ComplexSource", "FutureSource"))
    assert cells_of(cli.census("map.vrt", "--band", 1)) == counts_of(CELLS)
    assert "cannot read the FutureSource" in cli.refusal("run", "map.vrt", "--band", 2)


def test_a_list_without_tiles_has_no_cells(cli):
    assert cells_of(cli.census(joined([tile("a.tif", CELLS, 0, nodata=None)], "-te 0 0 300 300"), "--fill", "none")) == {}
