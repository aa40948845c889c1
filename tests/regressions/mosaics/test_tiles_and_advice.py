"""Tiles keep their cell size and their metadata, and following a refusal's advice gives the right number."""

import json
import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, counts_of, here, write_map
from ..reading.test_facts_beside_a_map import METADATA, NEW_YORK, area_of
from .test_other_mosaics import CELLS, as_index, as_stac, beneath_a_vrt, write_tiles
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control
METRES_PER_FOOT = 1200 / 3937


def tiles_of_two_cell_sizes():
    return [write_map(here("coarse.tif"), LAND[::2, ::2].copy(), (488_000, 60, 0, 5_800_000, 0, -60), nodata=255),
            write_map(here("fine.tif"), nodata=255)]


def test_e60_a_tile_index_resamples_no_tile_unasked(cli_of_wheel):  # noqa: F811
    tiles = tiles_of_two_cell_sizes()
    assert "gdalwarp -tr WIDTH HEIGHT -dstnodata VALUE TILES fixed.tif" in cli_of_wheel.refusal("run", as_index(tiles))
    subprocess.run(["gdalwarp", "-q", "-tr", "30", "30", "-dstnodata", "255", *tiles, "fixed.tif"], check=True)
    assert cells_by_class(cli_of_wheel.census("fixed.tif")) == counts_of(LAND, LAND)


@control
@pytest.mark.parametrize("grid", [{"ResX": 30, "ResY": 30}, {"GeoTransform": "488000,30,0,5800000,0,-30", "XSize": 800, "YSize": 300}])
def test_e60_a_tile_index_may_state_its_cell_size(cli_of_wheel, grid):  # noqa: F811
    index = as_index(tiles_of_two_cell_sizes())
    elements = "".join(f"<{key}>{value}</{key}>" for key, value in grid.items())
    Path("map.gti").write_text(f"<GDALTileIndexDataset><IndexDataset>{index}</IndexDataset>{elements}</GDALTileIndexDataset>")
    assert cells_by_class(cli_of_wheel.census("map.gti")) == counts_of(LAND, LAND)
    file = gdal.OpenEx(index, gdal.OF_VECTOR | gdal.OF_UPDATE)
    file.GetLayer().SetMetadata({key.upper(): str(value) for key, value in grid.items()})
    del file
    assert cells_by_class(cli_of_wheel.census(index)) == counts_of(LAND, LAND)


def test_e61_the_metadata_of_tiles_counts_in_any_case(cli, new_cluster):
    Path("tiles").mkdir()
    for number, (tile, name) in enumerate([("A.TIF", "A.TIF.XML"), ("B.tif", "b.Xml")]):
        write_map(f"tiles/{tile}", transform=(NEW_YORK[0] + 12_000 * number, *NEW_YORK[1:]), crs=None)
        Path("tiles", name).write_bytes(METADATA)
    with zipfile.ZipFile("tiles.zip", "w") as archive:
        for file in Path("tiles").iterdir():
            archive.write(file)
    hectares = pytest.approx(2 * 10_800 * METRES_PER_FOOT**2)
    assert area_of(cli.census("tiles")) == hectares
    assert area_of(cli.census("/vsizip/tiles.zip/")) == hectares
    cluster = new_cluster("--control-nodes", 1, "--set", f'import_url_prefixes=["file://{here("tiles")}/"]', workers=1)
    cluster.run("import", f"file://{here('tiles')}/", "--name", "map")
    assert area_of(json.loads(cluster.run("submit", "map", "--wait", "--format=json").stdout)) == hectares


def test_l57_the_advice_gives_the_true_area(cli):
    x, width, _, y, _, height = NEW_YORK
    in_metres = [term * METRES_PER_FOOT for term in (x + 15_000, width, 0, y, 0, height)]  # Beyond a gap.
    tiles = {write_map("first.tif", transform=NEW_YORK, crs=None): 2263, write_map("second.tif", transform=in_metres, crs=None): 32118}
    for tile, code in tiles.items():
        Path(f"{tile}.xml").write_bytes(METADATA.replace(b"2263", str(code).encode()))
    gdal.BuildVRT(here("all.vrt"), list(tiles)).FlushCache()
    edit, warp = cli.refusal("run", "all.vrt").strip().removesuffix(".").split("its CRS with ")[1].split(", and join them with ")
    for tile, code in tiles.items():
        subprocess.run([*edit.split(), f"EPSG:{code}", tile], check=True)
    subprocess.run([*warp.replace("VALUE", "255").split(), *tiles, "all.tif"], check=True, capture_output=True)
    result = cli.census("all.tif")
    assert cells_by_class(result) == counts_of(LAND, LAND)
    assert area_of(result) == pytest.approx(2 * 10_800 * METRES_PER_FOOT**2)


def test_l53_the_advice_gives_the_true_area(in_r):  # noqa: F811
    file = gdal.Open(write_map("masked.tif"), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray((LAND != 1) * 255)
    del file
    gdal.BuildVRT(here("gaps.vrt"), write_tiles([(0, 0), (2, 0)], [None, None])).FlushCache()
    said, *found = in_r("""
        top <- function(x) { box <- sf::st_bbox(x); box[2] <- box[4] - 150; box }
        area <- function(x, ...) suppressWarnings(census(x, metrics = "ta", ...)$value)
        masked <- stars::read_stars("masked.tif", proxy = TRUE)
        answer <- list(tryCatch(area(sf::st_crop(masked, top(masked))), patchcensus_error = conditionMessage),
          area("masked.tif", window = c(0, 0, 400, 5)), area("gaps.vrt", window = c(0, 0, 30, 5)),
          area("masked.tif", bbox = top(masked)), area("gaps.vrt", bbox = top(stars::read_stars("gaps.vrt"))))
    """)
    assert "give its path, and for a part of it window or bbox" in str(said)  # terra::crop() would make zeros too.
    assert np.ravel(found) == pytest.approx([0.09 * (LAND[:5] != 1).sum(), 9] * 2)


def test_f74_tiles_that_touch_get_no_seam_at_a_stated_resolution(cli_of_wheel):  # noqa: F811
    side, cols = 30.1, 100
    ones = np.ones((2, cols), np.uint8)
    tiles = [write_map(here(f"{n}.tif"), ones, (cols * side * n, side, 0, 5_800_000, 0, -30), nodata=255) for n in range(6)]
    Path("map.gti").write_text(f"<GDALTileIndexDataset><IndexDataset>{as_index(tiles)}</IndexDataset>"
                               "<ResX>30</ResX><ResY>30</ResY></GDALTileIndexDataset>")
    found = cli_of_wheel.census("map.gti")["landscape"]
    assert (found["patches"], found["cells"]) == (1, 2 * round(6 * cols * side / 30))


@pytest.mark.parametrize("side, shift", [(1 / 3600, 0.5), (0.000277778, 0.5), (0.000277777, 0.505)])
def test_q71_a_tile_half_a_cell_off_is_refused(cli_of_wheel, side, shift):  # noqa: F811
    ones = np.ones((2, 3600), np.uint8)
    tiles = [write_map(here(f"{west}.tif"), ones, (west, width, 0, 50, 0, -1 / 3600), "EPSG:4326", nodata=255)
             for west, width in ((9, 1 / 3600), (11 + shift / 3600, side))]
    assert "off the grid" in cli_of_wheel.refusal("run", as_index(tiles))


def test_y54_a_tiny_tile_of_larger_cells_is_refused(cli_of_wheel):  # noqa: F811
    tiles = [write_map(here("west.tif"), nodata=255),
             write_map(here("east.tif"), LAND[:1, :1].copy(), (512_000, 40, 0, 5_800_000, 0, -40), nodata=255)]
    assert "different sizes" in cli_of_wheel.refusal("run", as_index(tiles))


@pytest.mark.parametrize("side, is_refused", [pytest.param(30.0001, False, marks=control), (30.1, True)])
def test_b72_items_whose_cells_differ_by_more_than_rounding_are_refused(cli, side, is_refused):
    tiles = [write_map(here(f"{x}.tif"), CELLS, (x, size, 0, 5_800_000, 0, -size), nodata=255) for x, size in ((499_700, 30), (500_000, side))]
    if is_refused:
        assert "different sizes" in cli.refusal("run", as_stac(tiles))
    else:
        assert cells_by_class(cli.census(as_stac(tiles))) == counts_of(CELLS, CELLS)


def test_n72_a_refusal_names_the_items_beneath_a_vrt_and_its_advice_holds(cli):
    tiles = write_tiles([(0, 0), (1, 1)], [None, None])

    def rescaled(name):
        top = Path(beneath_a_vrt(name))
        top.write_text(top.read_text().replace("SimpleSource", "ComplexSource").replace("</Complex", "<NODATA>255</NODATA><LUT>0:0,9:9</LUT></Complex"))
        return top

    said = cli.refusal("run", rescaled(as_stac(tiles)))
    assert "since items.json has no no-data value; join its tiles with gdalbuildvrt -vrtnodata" in said
    gdal.BuildVRT(here("joined.vrt"), tiles, options="-vrtnodata 255").FlushCache()
    assert cells_by_class(cli.census(rescaled("joined.vrt"))) == counts_of(CELLS, CELLS)
