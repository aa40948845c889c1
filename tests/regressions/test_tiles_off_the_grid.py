"""A tile that lies beside the grid of a VRT, or drifts off it, gains no cell and loses none."""

import re
import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from .small_maps import LAND, cells_by_class, counts_of, here, result_or_none, write_map
from .test_other_mosaics import CELLS, as_index, as_stac, as_vrt

control = pytest.mark.control
PROGRAMS = ["cli", "cli_of_wheel"]


def three_tiles(shift, nodata=255):
    corners = (500_000, 5_800_000), (500_900 + shift, 5_799_100 + shift), (501_800, 5_798_200)
    return [write_map(here(f"{x}.tif"), CELLS, (x, 30, 0, y, 0, -30), nodata=nodata) for x, y in corners]


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("shift", [pytest.param(0, marks=control), -10, 15, 20])
def test_e80_a_tile_beside_the_grid_of_a_vrt_gains_no_cells(request, program, nodata, shift):
    found = request.getfixturevalue(program).census(as_vrt(three_tiles(shift, nodata)))
    assert cells_by_class(found) == counts_of(CELLS, CELLS, CELLS)


@pytest.mark.parametrize("way", ["nested", "zipped", "inline", "declared"])
def test_e80_nor_does_it_if_the_vrt_is_reached_in_another_way(cli, way):
    tiles = three_tiles(10)
    text = Path(as_vrt(tiles)).read_text()
    gdal.BuildVRT("outer.vrt", ["map.vrt"]).FlushCache()
    Path("declared.vrt").write_text(f'<?xml version="1.0"?>\n{text}')
    with zipfile.ZipFile("map.zip", "w") as archive:
        for name in "map.vrt", *tiles:
            archive.write(Path(name).name)
    name = {"nested": "outer.vrt", "zipped": "/vsizip/map.zip/map.vrt", "inline": text, "declared": "declared.vrt"}[way]
    assert cells_by_class(cli.census(name)) == counts_of(CELLS, CELLS, CELLS)


def test_e80_its_mask_moves_with_it(cli):
    tiles = three_tiles(20, nodata=None)
    for tile in tiles:
        file = gdal.Open(tile, gdal.GA_Update)
        file.CreateMaskBand(gdal.GMF_PER_DATASET)
        file.GetRasterBand(1).GetMaskBand().WriteArray((CELLS != 1) * 255)
        del file
    assert cells_by_class(cli.census(as_vrt(tiles))) == counts_of(*[CELLS[CELLS != 1]] * 3)


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("shift", [pytest.param(0, marks=control), 10, 20])
def test_e80_a_coarser_tile_keeps_its_area(request, program, shift):
    coarse = write_map(here("coarse.tif"), np.full((5, 5), 9, np.uint8), (500_450 + shift, 60, 0, 5_799_550 - shift, 0, -60), nodata=255)
    gdal.BuildVRT("map.vrt", [*three_tiles(0), coarse], resolution="highest").FlushCache()
    assert cells_by_class(request.getfixturevalue(program).census("map.vrt")) == counts_of(CELLS, CELLS, CELLS) | {9: 100}


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
def test_e80_a_sliver_at_the_bounds_fills_no_cell(request, program, nodata):
    gdal.BuildVRT("map.vrt", three_tiles(20, nodata), outputBounds=(500_000, 5_798_000, 500_930, 5_800_000)).FlushCache()
    assert cells_by_class(request.getfixturevalue(program).census("map.vrt")) == counts_of(CELLS)


@control
def test_e80_a_window_that_cuts_cells_is_counted_as_gdal_shows_it(cli):
    gdal.Translate("part.vrt", write_map("land.tif"), options="-srcwin 10.7 20.3 100 100 -r mode").FlushCache()
    assert cells_by_class(cli.census("part.vrt")) == counts_of(gdal.Open("part.vrt").ReadAsArray())


def in_a_row(wests_and_sides):
    ones = np.ones((2, 3600), np.uint8)
    return [write_map(here(f"{n}.tif"), ones, (west, side, 0, 50, 0, -1 / 3600), "EPSG:4326", nodata=255)
            for n, (west, side) in enumerate(wests_and_sides)]


def as_stac_in_degrees(tiles):
    items = Path(as_stac(tiles))
    items.write_text(items.read_text().replace('"proj:epsg": 32632', '"proj:epsg": 4326'))
    return items.name


def patches_and_cells(result):
    return result["landscape"]["patches"], result["landscape"]["cells"]


DRIFTING = {
    "too small": [(west, 0.000277777) for west in range(120)],
    "too large": [(west, 0.000277779) for west in range(120)],
    "cut from a rounded map": [(-1, 1 / 3600)] + [(n * 3600 * 0.000277779, 0.000277779) for n in range(119)],
}


@pytest.mark.parametrize("program, join", [("cli", as_stac_in_degrees), ("cli_of_wheel", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("kind", DRIFTING)
def test_e81_tiles_whose_rounded_size_drifts_by_over_a_cell_keep_their_cells(request, program, join, kind):
    found = request.getfixturevalue(program).census(join(in_a_row(DRIFTING[kind])))
    assert patches_and_cells(found) == (1, 120 * 7200)


def test_e81_tiles_that_fit_no_one_grid_are_refused_and_the_advice_holds(cli_of_wheel):  # noqa: F811
    tiles = in_a_row([(-1, 1 / 3600)] + [(n * 3600 * 0.000277779, 0.000277779) for n in range(90)]
                     + [((-n - 1) * 3600 * 0.000277776 - 1, 0.000277776) for n in range(90)])
    advice = cli_of_wheel.refusal("run", as_index(tiles)).strip().removesuffix(".").split("join them with ")[1]
    subprocess.run([*re.sub("WIDTH|HEIGHT", repr(1 / 3600), advice).split(), "-q", "all.vrt", *tiles], check=True)
    degrees = 1 + 90 * 3600 * (0.000277779 + 0.000277776)
    assert patches_and_cells(cli_of_wheel.census("all.vrt")) == (1, 2 * round(3600 * degrees))


@control
@pytest.mark.parametrize("side", [0.000277777, 0.000277779])
def test_e81_a_vrt_that_states_the_rounded_size_keeps_their_area_and_gets_no_seam(cli, side):
    found = cli.census(as_vrt(in_a_row((west, side) for west in range(120))))
    assert patches_and_cells(found) == (1, 2 * round(119 / side + 3600))


def ten_degrees_each(side, nodata, cols=1200, tiles=12, axis="x"):
    ones = np.ones((4, cols) if axis == "x" else (cols, 4), np.uint8)
    corners = [(-180 + 10 * n, 50) if axis == "x" else (0, 60 - 10 * n) for n in range(tiles)]
    return [write_map(here(f"{x}_{y}.tif"), ones, (x, side, 0, y, 0, -side), "EPSG:4326", nodata=nodata) for x, y in corners]


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("side, tiles, axis", [(0.008333, 12, "x"), (0.008333, 12, "y"), (0.008333, 36, "x"), (0.00833, 5, "x")])
def test_f81_tiles_with_a_coarsely_rounded_size_get_no_seam_in_a_vrt(request, program, nodata, side, tiles, axis):
    found = request.getfixturevalue(program).census(as_vrt(ten_degrees_each(side, nodata, tiles=tiles, axis=axis)))
    assert found["landscape"]["patches"] == 1
    assert 4800 * tiles <= found["landscape"]["cells"] <= 4 * round(10 * (tiles - 1) / side + 1200)


@pytest.mark.parametrize("program, join", [("cli", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side", [0.008333, 0.008334, 0.00833])
def test_f81_nor_do_they_as_items_or_in_an_index_and_they_keep_their_cells(request, program, join, side):
    found = request.getfixturevalue(program).census(join(ten_degrees_each(side, 255, tiles=36)))
    assert patches_and_cells(found) == (1, 36 * 4800)


@pytest.mark.parametrize("gap, patches", [(9, 1), pytest.param(24, 2, marks=control)])
def test_f81_a_gap_of_less_than_half_a_cell_closes_and_makes_up_no_cell(cli, gap, patches):
    ones = np.ones((10, 10), np.uint8)
    tiles = [write_map(here(f"{x}.tif"), ones, (x, 30, 0, 5_800_000, 0, -30), nodata=255) for x in (499_400, 500_010, 500_310 + gap)]
    assert patches_and_cells(cli.census(as_vrt(tiles))) == (1 + patches, 300)


def halved(cols, west=500_040, **how):
    land = write_map(here("land.tif"), np.ones((100, cols), np.uint8), (west, 30, 0, 5_800_020, 0, -30))
    gdal.BuildVRT(here("coarse.vrt"), [land], xRes=60, yRes=60, **how).FlushCache()
    gdal.Translate(here("half.vrt"), here("coarse.vrt"), options="-outsize 25 25").FlushCache()
    return "half.vrt"


@pytest.mark.parametrize("cols", [pytest.param(100, marks=control), 101])
def test_f82_a_coarsened_map_of_odd_width_can_be_resampled(cli, cols):
    assert cells_by_class(cli.census(halved(cols))) == {1: 625}


def test_i80_so_can_one_that_was_aligned_to_another_grid(cli):
    assert cells_by_class(cli.census(halved(100, west=500_050, targetAlignedPixels=True))) == {1: 625}


@pytest.mark.parametrize("side", [pytest.param(1 / 3600, marks=control), 0.000277777, 0.000277779])
def test_f83_tiles_that_overlap_and_drift_keep_their_cells(cli, side):
    ones = np.ones((2, 3601), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (n, side, 0, 50, 0, -1 / 3600), "EPSG:4326", nodata=255) for n in range(120)]
    assert patches_and_cells(cli.census(as_stac_in_degrees(tiles))) == (1, 2 * (120 * 3600 + 1))


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("east_side, east_rows", [(30, 12), (20, 18), (60, 6)])
def test_i81_a_finer_vrt_shows_no_seam_between_resampled_tiles(request, program, nodata, east_side, east_rows):
    west = write_map(here("west.tif"), np.ones((12, 11), np.uint8), nodata=nodata)
    x, _, _, y, _, _ = gdal.Open(west).GetGeoTransform()
    east = write_map(here("east.tif"), np.ones((east_rows, 660 // east_side), np.uint8), (x + 330, east_side, 0, y, 0, -east_side), nodata=nodata)
    gdal.BuildVRT(here("map.vrt"), [west, east], xRes=20, yRes=20, outputBounds=(x, y - 360, x + 900, y)).FlushCache()
    gdal.Translate(here("fine.vrt"), here("map.vrt"), options="-outsize 200% 200%").FlushCache()
    assert patches_and_cells(request.getfixturevalue(program).census("fine.vrt")) == (1, 90 * 36)


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("cols, side", [(101, 60), (102, 120), (102, 100)])
def test_i82_nor_does_it_make_class_0_of_what_a_tile_leaves_of_a_cell(request, program, cols, side):
    gdal.BuildVRT(here("map.vrt"), [write_map(here("land.tif"), np.ones((100, cols), np.uint8))], xRes=side, yRes=side).FlushCache()
    fine = gdal.Translate(here("fine.vrt"), here("map.vrt"), options="-outsize 400% 400%")
    fine.FlushCache()
    assert cells_by_class(request.getfixturevalue(program).census("fine.vrt")) == {1: fine.RasterXSize * fine.RasterYSize}


def with_pixel_function(vrt, function):
    derived = f'dataType="Int16" band="1" subClass="VRTDerivedRasterBand"><PixelFunctionType>{function}</PixelFunctionType>'
    Path("derived.vrt").write_text(Path(vrt).read_text().replace('dataType="Byte" band="1">', derived))
    return "derived.vrt"


@pytest.mark.parametrize("function", ["mul", "diff"])
@pytest.mark.parametrize("cols", [pytest.param(30, marks=control), 29])
def test_c80_a_pixel_function_over_a_coarser_map_keeps_its_arguments(cli, function, cols):
    land = write_map(here("land.tif"), LAND[:100, :100].copy(), nodata=0)
    mask = write_map(here("mask.tif"), np.full((cols, cols), 10, np.uint8), (500_000, 100, 0, 5_800_000, 0, -100), nodata=0)
    gdal.BuildVRT(here("both.vrt"), [land, mask], resolution="highest").FlushCache()
    derived = with_pixel_function("both.vrt", function)
    cells = gdal.Open(derived).ReadAsArray()
    assert cells_by_class(cli.census(derived)) == counts_of(cells[cells != 0])


def test_j80_a_tile_beside_the_grid_of_a_pixel_function_gains_no_cells(cli):
    derived = with_pixel_function(as_vrt(three_tiles(10, nodata=0)), "sum")
    assert cells_by_class(cli.census(derived)) == counts_of(*[CELLS[CELLS != 0]] * 3)


@pytest.mark.parametrize("program, join", [("cli", as_stac), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side, step, cols", [pytest.param(30, 19_980, 667, marks=control), (30, 20_000, 667), (30, 100_000, 3333),
                                              (30, 100_000, 3400), (30, 100_000, 7000), (28.5, 100_000, 3600), (30.48, 20_000, 657)])
def test_c81_tiles_a_round_distance_apart_keep_their_cell_size(request, program, join, side, step, cols):
    ones = np.ones((3, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (300_000 + step * n, side, 0, 5_800_000, 0, -side), nodata=255) for n in range(4)]
    found = result_or_none(request.getfixturevalue(program), join(tiles))
    assert found and found["run"]["map"]["transform"][1] == pytest.approx(side, rel=1e-12)
    assert found["landscape"]["cells"] == 3 * min(4 * cols, round(3 * step / side) + cols)


@pytest.mark.parametrize("side", [pytest.param(231.656358, marks=control), 231.66, 231.65])
def test_j81_tiles_with_a_rounded_size_in_metres_keep_their_cells(cli, side):
    ones = np.ones((3, 4800), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (1_111_950.52 * n, side, 0, 5_800_000, 0, -side), nodata=255) for n in range(9)]
    assert patches_and_cells(cli.census(as_stac(tiles))) == (1, 9 * ones.size)


@pytest.mark.parametrize("program, join", [("cli", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side, cols", [pytest.param(0.08333, 120, marks=control), (0.0833, 120), (0.0417, 240)])
def test_a80_tiles_of_a_size_rounded_to_three_digits_get_no_seam(request, program, join, side, cols):
    ones = np.ones((4, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (10 * n - 180, side, 0, 50, 0, -side), "EPSG:4326", nodata=255) for n in range(36)]
    assert patches_and_cells(request.getfixturevalue(program).census(join(tiles))) == (1, 36 * ones.size)


@pytest.mark.parametrize("program, join", [("cli", as_stac), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("shifts", [pytest.param((0, 12, 14), marks=control), (0, 14, 16)])
def test_a81_a_gap_of_two_metres_is_no_seam(request, program, join, shifts):
    ones = np.ones((50, 50), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (500_000 + 1500 * n + shift, 30, 0, 5_800_000, 0, -30), nodata=255) for n, shift in enumerate(shifts)]
    assert patches_and_cells(request.getfixturevalue(program).census(join(tiles))) == (1, 7500)


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("way", ["plain", "nested", "inline", "one of three"])
def test_a82_a_kind_of_source_that_gdal_does_not_know_is_not_left_out(request, program, way):
    text = Path(as_vrt(three_tiles(0))).read_text()
    gdal.BuildVRT("outer.vrt", ["map.vrt"]).FlushCache()
    text = text.replace("ComplexSource", "NoDataFromMaskSource", 2 if way == "one of three" else -1)
    Path("map.vrt").write_text(text)
    name = {"nested": "outer.vrt", "inline": text}.get(way, "map.vrt")
    is_known, program = program == "cli_of_wheel", request.getfixturevalue(program)
    if is_known:
        assert cells_by_class(program.census(name)) == counts_of(CELLS, CELLS, CELLS)
    else:
        assert "cannot read the NoDataFromMaskSource" in program.refusal("run", name)
