"""A mosaic gains no cell and loses none, so one whose tiles do not lie on one grid is refused."""

import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, counts_of, here, result_or_none, write_map
from .test_other_mosaics import CELLS, as_index, as_stac, as_vrt

control = pytest.mark.control
PROGRAMS = ["cli", "cli_of_wheel"]


def three_tiles(shift, nodata=255):
    corners = (500_000, 5_800_000), (500_900 + shift, 5_799_100 + shift), (501_800, 5_798_200)
    return [write_map(here(f"{x}.tif"), CELLS, (x, 30, 0, y, 0, -30), nodata=nodata) for x, y in corners]


def check_asks_for_no_data(program, name):
    assert "has no no-data value; make it again with gdalbuildvrt -vrtnodata" in program.refusal("run", name)


def check_is_off_the_grid(program, name):
    assert "off the grid" in program.refusal("run", name)


@pytest.mark.parametrize("program, join", [("cli", as_vrt), ("cli", as_stac), ("cli_of_wheel", as_vrt), ("cli_of_wheel", as_stac),
                                           ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("nodata", [None, 255])
def test_e80_a_tile_beside_the_grid_gains_no_cells(request, program, join, nodata):
    program = request.getfixturevalue(program)
    assert cells_by_class(program.census(join(three_tiles(0, nodata)))) == counts_of(CELLS, CELLS, CELLS)
    for shift in -10, 15, 20:
        Path("map.gti.gpkg").unlink(missing_ok=True)
        check_is_off_the_grid(program, join(three_tiles(shift, nodata)))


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
    check_is_off_the_grid(cli, name)


def test_e80_nor_does_one_with_a_mask(cli):
    def masked(tiles):
        for tile in tiles:
            file = gdal.Open(tile, gdal.GA_Update)
            file.CreateMaskBand(gdal.GMF_PER_DATASET)
            file.GetRasterBand(1).GetMaskBand().WriteArray((CELLS != 1) * 255)
            del file
        return as_vrt(tiles)

    assert cells_by_class(cli.census(masked(three_tiles(0, None)))) == counts_of(*[CELLS[CELLS != 1]] * 3)
    check_is_off_the_grid(cli, masked(three_tiles(20, None)))


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("shift", [pytest.param(0, marks=control), 10, 20])
def test_e80_a_coarser_tile_keeps_its_area(request, program, shift):
    coarse = write_map(here("coarse.tif"), np.full((5, 5), 9, np.uint8), (500_450 + shift, 60, 0, 5_799_550 - shift, 0, -60), nodata=255)
    gdal.BuildVRT("map.vrt", [*three_tiles(0), coarse], resolution="highest").FlushCache()
    assert cells_by_class(request.getfixturevalue(program).census("map.vrt")) == counts_of(CELLS, CELLS, CELLS) | {9: 100}


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
def test_e80_a_sliver_at_the_bounds_fills_no_cell(request, program, nodata):
    gdal.BuildVRT("map.vrt", three_tiles(0, nodata), outputBounds=(499_980, 5_798_000, 500_910, 5_800_000)).FlushCache()
    assert cells_by_class(request.getfixturevalue(program).census("map.vrt")) == counts_of(CELLS)


@control
def test_e80_a_window_that_cuts_cells_is_counted_as_gdal_shows_it(cli):
    gdal.Translate("part.vrt", write_map("land.tif"), options="-srcwin 10.7 20.3 100 100 -r mode -a_nodata 255").FlushCache()
    assert cells_by_class(cli.census("part.vrt")) == counts_of(gdal.Open("part.vrt").ReadAsArray())


def test_e80_such_a_window_without_a_no_data_value_is_counted_too(cli):
    gdal.Translate(here("part.vrt"), write_map(here("land.tif")), options="-srcwin 10.7 20.3 100 100 -r mode").FlushCache()
    assert cli.census("part.vrt")["classes"] == cli.census("part.vrt", "--nodata", "none")["classes"]
    assert cells_by_class(cli.census("part.vrt", "--nodata", "none")) == counts_of(gdal.Open(here("part.vrt")).ReadAsArray())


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


@pytest.mark.parametrize("program, join", [("cli", as_vrt), ("cli", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side", [0.000277777, 0.000277779])
def test_e81_tiles_whose_rounded_size_drifts_keep_their_cells(request, program, join, side):
    program, tiles = request.getfixturevalue(program), in_a_row((west, side) for west in range(120))
    assert patches_and_cells(program.census(join(tiles))) == (1, 120 * 7200)
    subprocess.run(["gdalbuildvrt", "-q", "-tr", repr(1 / 3600), repr(1 / 3600), "all.vrt", *tiles], check=True)
    assert patches_and_cells(program.census("all.vrt")) == (1, 120 * 7200)


@pytest.mark.parametrize("program, join", [("cli", as_vrt), ("cli", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side, cols", [(0.008333, 1200), (0.008334, 1200), (0.00833, 1200), (0.0833, 120), (0.0417, 240)])
def test_f81_tiles_with_a_coarsely_rounded_size_get_no_seam(request, program, join, side, cols):
    ones = np.ones((4, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (10 * n - 180, side, 0, 50, 0, -side), "EPSG:4326", nodata=255) for n in range(5)]
    assert patches_and_cells(request.getfixturevalue(program).census(join(tiles))) == (1, 5 * ones.size)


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


@pytest.mark.parametrize("program, join", [("cli", as_stac_in_degrees), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side, cols", [pytest.param(0.08333, 120, marks=control), (0.0833, 120), (0.0417, 240)])
def test_a80_tiles_of_a_size_rounded_to_three_digits_get_no_seam(request, program, join, side, cols):
    ones = np.ones((4, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (10 * n - 180, side, 0, 50, 0, -side), "EPSG:4326", nodata=255) for n in range(36)]
    assert patches_and_cells(request.getfixturevalue(program).census(join(tiles))) == (1, 36 * ones.size)


@pytest.mark.parametrize("program, join", [("cli", as_vrt), ("cli", as_stac), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("gap_m", [2, 9, 24])
def test_a81_a_gap_of_less_than_a_cell_is_no_seam(request, program, join, gap_m):
    ones = np.ones((10, 10), np.uint8)
    tiles = [write_map(here(f"{x}.tif"), ones, (x, 30, 0, 5_800_000, 0, -30), nodata=255) for x in (500_010, 500_310 + gap_m)]
    check_is_off_the_grid(request.getfixturevalue(program), join(tiles))


def halved(cols, west=500_040, nodata=255, **how):
    land = write_map(here("land.tif"), np.ones((100, cols), np.uint8), (west, 30, 0, 5_800_020, 0, -30))
    gdal.BuildVRT(here("coarse.vrt"), [land], xRes=60, yRes=60, VRTNodata=nodata, **how).FlushCache()
    gdal.Translate(here("half.vrt"), here("coarse.vrt"), options="-outsize 25 25").FlushCache()
    return "half.vrt"


@pytest.mark.parametrize("cols", [pytest.param(100, marks=control), 101])
def test_f82_a_coarsened_map_of_odd_width_can_be_resampled(cli, cols):
    if cols % 2:
        check_asks_for_no_data(cli, halved(cols, nodata=None))
    else:
        assert cells_by_class(cli.census(halved(cols, nodata=None))) == {1: 625}
    assert cells_by_class(cli.census(halved(cols))) == {1: 625}


def test_i80_one_that_was_aligned_to_another_grid_is_refused_and_the_advice_holds(cli):
    check_asks_for_no_data(cli, halved(100, west=500_050, nodata=None, targetAlignedPixels=True))
    assert "with gdalwarp -tr WIDTH HEIGHT -dstnodata" in cli.refusal("run", halved(100, west=500_050, targetAlignedPixels=True))
    gdal.Warp(here("fixed.tif"), here("land.tif"), options="-tr 120 120 -dstnodata 255").FlushCache()
    assert cells_by_class(cli.census("fixed.tif")) == {1: 625}


@pytest.mark.parametrize("side", [pytest.param(1 / 3600, marks=control), 0.000277777, 0.000277779])
def test_f83_tiles_that_overlap_and_drift_keep_their_cells(cli, side):
    ones = np.ones((2, 3601), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (n, side, 0, 50, 0, -1 / 3600), "EPSG:4326", nodata=255) for n in range(120)]
    assert patches_and_cells(cli.census(as_stac_in_degrees(tiles))) == (1, 2 * (120 * 3600 + 1))
    gdal.BuildVRT(here("all.vrt"), tiles, xRes=1 / 3600, yRes=1 / 3600).FlushCache()
    assert patches_and_cells(cli.census("all.vrt")) == (1, 2 * (120 * 3600 + 1))


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("nodata", [None, 255])
@pytest.mark.parametrize("east_side, east_rows", [(30, 12), (20, 18), (60, 6)])
def test_i81_a_finer_vrt_shows_no_seam_between_resampled_tiles(request, program, nodata, east_side, east_rows):
    west = write_map(here("west.tif"), np.ones((12, 11), np.uint8), nodata=nodata)
    x, _, _, y, _, _ = gdal.Open(west).GetGeoTransform()
    east = write_map(here("east.tif"), np.ones((east_rows, 660 // east_side), np.uint8), (x + 330, east_side, 0, y, 0, -east_side), nodata=nodata)

    def finer(**how):
        gdal.BuildVRT(here("map.vrt"), [west, east], xRes=20, yRes=20, outputBounds=(x, y - 360, x + 900, y), **how).FlushCache()
        gdal.Translate(here("fine.vrt"), here("map.vrt"), options="-outsize 200% 200%").FlushCache()
        return "fine.vrt"

    program, name = request.getfixturevalue(program), finer()
    if nodata is None:
        check_asks_for_no_data(program, name)
        name = finer(VRTNodata=255)
    assert patches_and_cells(program.census(name)) == (1, 90 * 36)


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("cols, side", [(101, 60), (102, 120), (102, 100)])
def test_i82_nor_does_it_make_class_0_of_what_a_tile_leaves_of_a_cell(request, program, cols, side):
    def finer(nodata):
        gdal.BuildVRT(here("map.vrt"), [land], xRes=side, yRes=side, VRTNodata=nodata).FlushCache()
        gdal.Translate(here("fine.vrt"), here("map.vrt"), options="-outsize 400% 400%").FlushCache()
        return "fine.vrt"

    program, land = request.getfixturevalue(program), write_map(here("land.tif"), np.ones((100, cols), np.uint8))
    check_asks_for_no_data(program, finer(None))
    assert cells_by_class(program.census(finer(255))) == {1: (gdal.Open(here("fine.vrt")).ReadAsArray() == 1).sum()}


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
    check_is_off_the_grid(cli, with_pixel_function(as_vrt(three_tiles(10, nodata=0)), "sum"))


@pytest.mark.parametrize("program, join", [("cli", as_stac), ("cli_of_wheel", as_index)])
@pytest.mark.parametrize("side, step, cols", [pytest.param(30, 19_980, 667, marks=control), (30, 20_000, 667), (30, 100_000, 7000), (30.48, 20_000, 657)])
def test_c81_tiles_a_round_distance_apart_get_no_other_cell_size(request, program, join, side, step, cols):
    program, ones = request.getfixturevalue(program), np.ones((3, cols), np.uint8)
    name = join([write_map(here(f"{n}.tif"), ones, (300_000 + step * n, side, 0, 5_800_000, 0, -side), nodata=255) for n in range(4)])
    if step % side:
        check_is_off_the_grid(program, name)
        return
    found = result_or_none(program, name)
    assert (found["run"]["map"]["transform"][1], found["landscape"]["cells"]) == (side, 3 * (3 * step // side + cols))


@pytest.mark.parametrize("side", [pytest.param(231.656358, marks=control), 231.66, 231.65])
def test_j81_items_with_a_rounded_size_in_metres_lose_no_cells(cli, side):
    ones = np.ones((3, 4800), np.uint8)
    name = as_stac([write_map(here(f"{n}.tif"), ones, (1_111_950.52 * n, side, 0, 5_800_000, 0, -side), nodata=255) for n in range(9)])
    if side == 231.656358:
        assert patches_and_cells(cli.census(name)) == (1, 9 * ones.size)
    else:
        check_is_off_the_grid(cli, name)


def six_wide_tiles(side, per_degree, cols):
    ones = np.ones((3, cols), np.uint8)
    return [write_map(here(f"{n}.tif"), ones, (n * cols / per_degree - 170, side, 0, 50, 0, -side), "EPSG:4326", nodata=255) for n in range(6)]


def test_m83_wide_items_that_drift_by_under_half_a_cell_keep_their_cells(cli):
    assert patches_and_cells(cli.census(as_stac_in_degrees(six_wide_tiles(0.008333, 120, 2400)))) == (1, 6 * 3 * 2400)


@pytest.mark.parametrize("side, per_degree, cols", [(0.00833, 120, 2400), (0.00278, 360, 720)])
def test_m83_those_that_drift_further_are_refused_and_keep_their_cells_with_the_exact_size(cli, side, per_degree, cols):
    tiles = six_wide_tiles(side, per_degree, cols)
    check_is_off_the_grid(cli, as_stac_in_degrees(tiles))
    gdal.BuildVRT(here("all.vrt"), tiles, xRes=1 / per_degree, yRes=1 / per_degree).FlushCache()
    assert "drifts off the grid" in cli.refusal("run", "all.vrt")
    for tile in tiles:
        subprocess.run(["gdal_edit.py", "-tr", repr(1 / per_degree), repr(-1 / per_degree), tile], check=True)
    assert patches_and_cells(cli.census(as_stac_in_degrees(tiles))) == (1, 6 * 3 * cols)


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
