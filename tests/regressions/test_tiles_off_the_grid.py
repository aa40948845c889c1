"""A tile that lies beside the grid of a VRT, or drifts off it, gains no cell and loses none."""

import re
import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from .small_maps import cells_by_class, counts_of, here, write_map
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
