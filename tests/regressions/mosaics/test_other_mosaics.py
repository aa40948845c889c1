"""GDAL's other mosaics, a tile index and a collection of STAC items, are read as lists of tiles."""

import json
import subprocess
import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..small_maps import LAND, cells_by_class, counts_of, here, write_map

control = pytest.mark.control
CELLS = LAND[::10, ::10][:10, :10].copy()


def write_tiles(places, nodatas):
    return [write_map(here(f"{number}.tif"), CELLS, (500_000 + 300 * col, 30, 0, 5_800_000 - 300 * row, 0, -30), nodata=nodata)
            for number, ((col, row), nodata) in enumerate(zip(places, nodatas))]


def as_vrt(tiles):
    gdal.BuildVRT(here("map.vrt"), tiles).FlushCache()
    return "map.vrt"


def as_index(tiles):
    subprocess.run(["gdaltindex", "-f", "GPKG", "map.gti.gpkg", *tiles], check=True, capture_output=True)
    return "map.gti.gpkg"


def as_stac(tiles):
    def item(tile):
        file = gdal.Open(Path(tile).name)  # It has a local copy, if it is remote.
        x, width, _, y, _, height = file.GetGeoTransform()
        asset = {"href": tile, "type": "image/tiff; application=geotiff", "roles": ["data"],
                 "proj:shape": [file.RasterYSize, file.RasterXSize], "proj:transform": [width, 0, x, 0, height, y]}
        return {"type": "Feature", "stac_version": "1.0.0", "id": Path(tile).stem, "geometry": None, "collection": "land",
                "stac_extensions": ["https://stac-extensions.github.io/projection/v1.0.0/schema.json"],
                "properties": {"datetime": "2021-01-01T00:00:00Z", "proj:epsg": 32632}, "assets": {"map": asset}}

    Path("items.json").write_text(json.dumps({"type": "FeatureCollection", "features": list(map(item, tiles))}))
    return "items.json"


def beneath_a_vrt(name, folder=""):
    Path(f"{folder}top.vrt").write_text(
        '<VRTDataset rasterXSize="20" rasterYSize="20"><VRTRasterBand dataType="Byte" band="1"><NoDataValue>255</NoDataValue>'
        f'<SimpleSource><SourceFilename relativeToVRT="1">{name}</SourceFilename></SimpleSource></VRTRasterBand></VRTDataset>')
    return f"{folder}top.vrt"


def is_counted(program, name, *cells):
    assert cells_by_class(program.census(name)) == counts_of(*cells)


@pytest.mark.parametrize("join", [pytest.param(as_vrt, marks=control), as_index, as_stac])
def test_u5_the_gaps_of_any_mosaic_are_no_class(cli_of_wheel, join):  # noqa: F811
    name = join(write_tiles([(0, 0), (1, 1)], [None, None]))
    assert cells_by_class(cli_of_wheel.census(name)) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("join", [pytest.param(as_vrt, marks=control), as_index, as_stac])
def test_u5_no_mosaic_hides_a_class_as_another_tiles_no_data(cli_of_wheel, join):  # noqa: F811
    name = join(write_tiles([(0, 0), (1, 0)], [4, 3]))
    is_counted(cli_of_wheel, name, CELLS[CELLS != 4], CELLS[CELLS != 3])


@pytest.mark.parametrize("count", [pytest.param(1000, marks=control), 1100])
def test_u6_every_item_of_a_stac_collection_is_counted(cli, count):
    tiles = write_tiles([(i % 50, i // 50) for i in range(count)], [255] * count)
    assert cells_by_class(cli.census(as_stac(tiles))) == counts_of(np.tile(CELLS, count))


def test_u5_an_index_in_xml_keeps_its_filter_and_its_order(cli_of_wheel):  # noqa: F811
    tiles = [write_map(here(f"{code}.tif"), np.full_like(CELLS, code)) for code in (1, 2, 3)]
    Path("map.gti").write_text(
        f"<GDALTileIndexDataset><IndexDataset>{as_index(tiles)}</IndexDataset><Filter>location NOT LIKE '%1.tif'</Filter>"
        "<SortField>location</SortField><SortFieldAsc>false</SortFieldAsc></GDALTileIndexDataset>")
    assert cells_by_class(cli_of_wheel.census("map.gti")) == {2: CELLS.size}
    assert cells_by_class(cli_of_wheel.census("GTI:map.gti.gpkg")) == {3: CELLS.size}


@pytest.mark.parametrize("join", [as_index, as_stac])
def test_u5_a_missing_tile_is_no_gap(cli_of_wheel, join):  # noqa: F811
    name = join(write_tiles([(0, 0), (1, 0)], [255, 255]))
    Path("1.tif").unlink()
    assert "1.tif" in cli_of_wheel.refusal("run", name)


@pytest.mark.parametrize("join", [as_index, as_stac])
@pytest.mark.parametrize("folder", ["", "maps/"])
def test_e36_such_a_mosaic_is_counted_beneath_a_vrt(cli_of_wheel, join, folder):  # noqa: F811
    Path("maps").mkdir()
    name = Path(join(write_tiles([(0, 0), (1, 1)], [255, 255])))
    name.rename(f"{folder}{name}")
    assert cells_by_class(cli_of_wheel.census(beneath_a_vrt(name, folder))) == counts_of(CELLS, CELLS)
    Path("1.tif").unlink()
    assert "1.tif" in cli_of_wheel.refusal("run", f"{folder}top.vrt")


@pytest.mark.parametrize("join", [pytest.param(as_vrt, marks=control), as_index, as_stac])
@pytest.mark.parametrize("nodatas", [[None, None], [4, 3]])
def test_u5_such_a_mosaic_makes_up_and_hides_nothing_beneath_a_vrt(cli_of_wheel, join, nodatas):  # noqa: F811
    top = beneath_a_vrt(join(write_tiles([(0, 0), (1, 1)], nodatas)))
    if nodatas[0]:  # Or else the top would overrule the mosaic's no-data value.
        Path(top).write_text(Path(top).read_text().replace("SimpleSource", "ComplexSource").replace("</Complex", "<NODATA>4</NODATA></Complex"))
    is_counted(cli_of_wheel, top, *(CELLS[CELLS != each] for each in nodatas))


def test_u5_one_whose_name_does_not_show_what_it_is_makes_up_nothing_beneath_a_vrt(cli_of_wheel):  # noqa: F811
    Path(as_stac(write_tiles([(0, 0), (1, 1)], [None, None]))).rename("items")
    is_counted(cli_of_wheel, beneath_a_vrt("items"), CELLS, CELLS)
    with zipfile.ZipFile("top.zip", "w") as archive:
        archive.write(beneath_a_vrt(here("items")))
    is_counted(cli_of_wheel, "/vsizip/top.zip/top.vrt", CELLS, CELLS)


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
def test_u6_an_item_that_gdal_would_skip_is_no_gap(request, program):
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0)], [255, 255]))).read_text())
    items["features"][1]["stac_extensions"] = []
    Path("items.json").write_text(json.dumps(items))
    assert "Not every item" in request.getfixturevalue(program).refusal("run", "items.json")


@pytest.mark.parametrize("join", [as_index, as_stac])
def test_u5_the_answers_for_remote_tiles_are_checked(cli_of_wheel, site, join):  # noqa: F811
    tile = write_map(here("0.tif"), np.tile(LAND, (3, 3)), (500_000, 30, 0, 5_800_000, 0, -30), nodata=255)
    site.files["0.tif"] = Path(tile).read_bytes()
    name = join([f"/vsicurl/{site.url}/0.tif"])
    assert cli_of_wheel.census(name)["digest"] == cli_of_wheel.census(tile)["digest"]
    site.shift = 100
    assert "does not serve ranges" in cli_of_wheel.refusal("run", name)


@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
def test_u6_another_driver_hides_no_item_and_no_gap(request, program):
    cli = request.getfixturevalue(program)
    tiles = write_tiles([(i % 50, i // 50) for i in range(1001)], [255] * 1001)
    is_counted(cli, "vrt://" + as_stac(tiles), np.tile(CELLS, 1001))
    gappy = as_vrt(write_tiles([(0, 0), (1, 1)], [None, None]))
    assert "name map.vrt itself" in cli.refusal("run", "DERIVED_SUBDATASET:AMPLITUDE:" + gappy)
