"""A mosaic loses no page, no resampling and no warning, and an archive no side file."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401
from osgeo import gdal

from ..small_maps import cells_by_class, census_or_none, counts_of, here, result_or_none, write_map
from ..reading.test_facts_beside_a_map import program  # noqa: F401
from .test_other_mosaics import CELLS, as_index, as_stac, as_vrt, beneath_a_vrt, is_counted, write_tiles

control = pytest.mark.control


def three_items():
    return json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0), (2, 0)], [255] * 3))).read_text())


@pytest.mark.parametrize("link", [pytest.param({"type": "application/geo+json"}, marks=control), {"type": "application/json"},
                                  {"type": "application/geo+json; charset=utf-8"}])
def test_p20_the_next_page_of_stac_items_is_counted(cli_of_wheel, link):  # noqa: F811
    items = three_items()
    Path("next.json").write_text(json.dumps(items | {"features": items["features"][2:]}))
    links = [{"rel": "next", "href": here("next.json"), **link}]
    Path("items.json").write_text(json.dumps(items | {"features": items["features"][:2], "links": links}))
    is_counted(cli_of_wheel, "items.json", CELLS, CELLS, CELLS)


@pytest.mark.parametrize("resampling", [pytest.param("nearest", marks=control), "mode"])
def test_p21_a_tile_index_keeps_its_resampling(cli_of_wheel, resampling):  # noqa: F811
    cells = np.ones((30, 30), np.uint8)
    cells[1::3, 1::3] = 2  # The middle of each coarse cell.
    Path("map.gti").write_text(
        f"<GDALTileIndexDataset><IndexDataset>{as_index([write_map(here('0.tif'), cells, nodata=255)])}</IndexDataset>"
        f"<ResX>90</ResX><ResY>90</ResY><Resampling>{resampling}</Resampling></GDALTileIndexDataset>")
    result = result_or_none(cli_of_wheel, "map.gti")
    assert result and cells_by_class(result) == {1 if resampling == "mode" else 2: 100}


@pytest.mark.parametrize("join", [pytest.param(lambda tiles: tiles[0], marks=control, id="alone"), as_vrt, as_index, as_stac])
def test_p22_a_mosaic_of_jpeg_tiles_is_refused(cli_of_wheel, join):  # noqa: F811
    gdal.Translate(here("0.tif"), write_map(here("m.tif")), options="-co COMPRESS=JPEG")
    assert "JPEG" in cli_of_wheel.refusal("run", join([here("0.tif")]))


@pytest.mark.parametrize("prefix", [pytest.param("", marks=control), "vrt://"])
def test_p23_another_driver_hides_no_skipped_asset(cli, prefix):
    items = three_items()
    del items["features"][2]["assets"]["map"]["proj:shape"]
    Path("items.json").write_text(json.dumps(items))
    assert "Not every item" in cli.refusal("run", prefix + "items.json")


@pytest.mark.parametrize("path", [pytest.param("/elsewhere", marks=control), "/", "/vsizip/"])
def test_p24_a_setting_for_one_path_hides_no_side_file_in_an_archive(monkeypatch, path):
    Path("in").mkdir()
    write_map("in/map.tif")
    Path("in/map.tif.aux.xml").write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>')
    shutil.make_archive("maps", "zip", "in")
    Path("gdalrc").write_text(f"[credentials]\n[.mine]\npath={path}\nGDAL_DISABLE_READDIR_ON_OPEN=EMPTY_DIR\n")
    monkeypatch.setenv("GDAL_CONFIG_FILE", here("gdalrc"))
    assert 1 not in cells_by_class(census_or_none("/vsizip/maps.zip/map.tif"))


def test_p20_a_page_on_a_server_is_counted_or_named(cli, site):
    items = three_items()
    site.sends_etag = False
    site.files["next?page=2"] = json.dumps(items | {"features": items["features"][2:]}).encode()
    links = [{"rel": "next", "href": f"{site.url}/page.html", "type": "text/html"},
             {"rel": "next", "href": f"{site.url}/next?page=2", "type": "application/json"}]
    Path("items.json").write_text(json.dumps(items | {"features": items["features"][:2], "links": links}))
    for name in "items.json", 'STACIT:"items.json":asset=map':
        assert cells_by_class(cli.census(name)) == counts_of(CELLS, CELLS, CELLS)
    site.files.clear()
    assert "404" in cli.refusal("run", "items.json")


def test_e41_an_item_whose_only_asset_is_skipped_is_no_gap(program):  # noqa: F811
    items = three_items()
    assets = items["features"][2]["assets"]
    assets["cover"] = assets.pop("map")
    del assets["cover"]["proj:shape"]
    Path("items.json").write_text(json.dumps(items))
    assert "Not every item" in program.refusal("run", "items.json")
    assert cells_by_class(program.census('STACIT:"items.json":asset=map')) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("mistake", [{"type": "application/xml"}, {"roles": ["data", "thumbnail"]}])
def test_e41_nor_is_a_map_that_is_declared_something_else(program, mistake):  # noqa: F811
    items = three_items()
    items["features"][2]["assets"]["map"] |= mistake
    Path("items.json").write_text(json.dumps(items))
    assert 'the item "2"' in program.refusal("run", "items.json")


@control
def test_e41_assets_that_are_no_maps_do_no_harm(program):  # noqa: F811
    items = three_items()
    for item in items["features"]:
        item["assets"]["licence"] = {"href": "licence.html", "type": "text/html"}
    items["features"].append(items["features"][0] | {"id": "notes", "assets": {"notes": {"href": "a.txt", "type": "text/plain"}}})
    Path("items.json").write_text(json.dumps(items))
    for name in "items.json", 'STACIT:"items.json":asset=map':
        assert cells_by_class(program.census(name)) == counts_of(CELLS, CELLS, CELLS)


def test_e42_one_lossy_tile_among_many_is_refused(cli):
    tiles = write_tiles([(i, 0) for i in range(65)], [255] * 65)
    gdal.Translate(here("lossy.tif"), tiles[1], options="-co COMPRESS=JPEG")
    shutil.move("lossy.tif", tiles[1])
    assert "JPEG" in cli.refusal("run", as_vrt(tiles))


@pytest.mark.parametrize("above", [None, gdal.BuildVRT, gdal.Warp], ids=["alone", "mosaic", "warp"])
def test_e42_a_lossy_tile_on_a_server_is_refused_in_any_job(cli, site, above):
    tiles = write_tiles([(0, 0), (1, 0)], [255, 255])
    gdal.Translate(here("lossy.tif"), tiles[1], options="-co COMPRESS=JPEG")
    site.files["1.tif"] = Path("lossy.tif").read_bytes()
    name = as_vrt(tiles)
    gdal.Translate(here("sound.tif"), here(name))
    if above:
        above(here("top.vrt"), [here(name)]).FlushCache()
    Path(name).write_text(Path(name).read_text().replace('"1">1.tif', f'"0">/vsicurl/{site.url}/1.tif'))
    name = "top.vrt" if above else name
    for words in (["import", name, "--to", "imported"], ["run", name], ["run", name, "--reclass=1=2"], ["run", name, "--grid=10"],
                  ["change", "sound.tif", name]):
        assert "JPEG" in cli.refusal(*words)


def test_e43_stac_items_of_any_name_are_counted_beneath_a_vrt(cli):
    Path(as_stac(write_tiles([(0, 0), (1, 1)], [255, 255]))).rename("items")
    assert cells_by_class(cli.census(beneath_a_vrt("items"))) == counts_of(CELLS, CELLS)


def test_e43_so_is_a_tile_index_on_a_disk_or_a_server(cli_of_wheel, site):  # noqa: F811
    index = here(as_index(write_tiles([(0, 0), (1, 1)], [255, 255])))
    site.files["index"] = f"<GDALTileIndexDataset><IndexDataset>{index}</IndexDataset></GDALTileIndexDataset>".encode()
    Path("a&b").write_bytes(site.files["index"])
    for name in "a&amp;b", f"/vsicurl/{site.url}/index":
        assert cells_by_class(cli_of_wheel.census(beneath_a_vrt(name))) == counts_of(CELLS, CELLS)


def test_e43_so_are_items_beneath_a_vrt_in_an_archive(program):  # noqa: F811
    Path("in").mkdir()
    Path(as_stac(write_tiles([(0, 0), (1, 1)], [255, 255]))).rename("in/items")
    Path(beneath_a_vrt("items")).rename("in/inner.vrt")
    beneath_a_vrt("inner.vrt", "in/")
    shutil.make_archive("maps", "zip", "in")
    assert cells_by_class(program.census("/vsizip/maps.zip/top.vrt")) == counts_of(CELLS, CELLS)


@pytest.mark.parametrize("name", [pytest.param("top.vrt", marks=control), "top.json"])
def test_e43_a_vrt_that_names_itself_is_refused(cli, name):
    Path(beneath_a_vrt(name)).rename(name)
    assert cli.refusal("run", name)
