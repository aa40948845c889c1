"""Unusual STAC items, warps, side files and answers give the right census, or are refused."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal, ogr

from ..servers import Ranges
from ..small_maps import BLOBS, LAND, PLAIN, cells_by_class, census_or_none, counts_of, here, run_program, write_map
from ..mosaics.test_other_mosaics import CELLS, as_stac, is_counted, write_tiles
from .test_side_files_in_another_case import write_masked_map

control = pytest.mark.control


@pytest.mark.parametrize("lacking", [pytest.param("nothing", marks=control), "proj:epsg", "proj:shape", "proj:transform"])
def test_f20_an_item_whose_asset_gdal_would_skip_is_no_gap(cli, lacking):
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0), (2, 0)], [255] * 3))).read_text())
    item = items["features"][1]
    for part in item["properties"], item["assets"]["map"]:
        part.pop(lacking, None)
    for each in items["features"]:
        each["assets"]["licence"] = {"href": "licence.txt"}
    Path("items.json").write_text(json.dumps(items))
    if lacking == "nothing":
        is_counted(cli, "items.json", CELLS, CELLS, CELLS)
    else:
        assert "Not every item" in cli.refusal("run", "items.json")


@pytest.mark.parametrize("kind", ["uint8", "int16", "uint16"])
@pytest.mark.parametrize("resampling", [pytest.param("near", marks=control), "mode"])
def test_f21_a_warp_by_the_mode_moves_no_class_off_its_no_data_value(kind, resampling):
    cells = (LAND - 1).astype(kind)
    gdal.Warp(here("map.vrt"), write_map(here("map.tif"), cells), options=f"-of VRT -r {resampling} -tr 60 60 -dstnodata 0")
    result, coarse = census_or_none("map.vrt"), cells[::2, ::2]
    assert (result and cells_by_class(result)) == (counts_of(coarse[coarse != 0]) if resampling == "near" else None)


@pytest.mark.parametrize("side", [pytest.param("LAND.TIF.aux.xml", marks=control), "LAND.TIF.AUX.XML"])
def test_f22_a_tile_has_the_side_files_that_it_has_alone(side):
    os.mkdir("tiles")
    write_map("tiles/LAND.TIF")
    Path("tiles", side).write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>')
    assert cells_by_class(census_or_none("tiles/")) == cells_by_class(census_or_none("tiles/LAND.TIF"))


@pytest.mark.parametrize("output", [pytest.param("other.tif", marks=control), "land.tif"])
def test_f23_no_output_removes_the_maps_mask(output):
    write_masked_map()
    os.rename("land.tif", "Land.tif")
    run_program("run", "Land.tif", "--labels", output, "--overwrite")
    assert 4 not in cells_by_class(census_or_none("Land.tif"))


@pytest.mark.parametrize("status", [pytest.param(503, marks=control), 426])
def test_f24_the_text_of_an_error_is_never_cells(site, status):
    site.files["map.tif"], left = Path(write_map("map.tif", np.tile(BLOBS, (2, 2)), options=PLAIN)).read_bytes(), [1]

    class Errs(Ranges):
        def do_GET(self):
            if self.headers.get("Range", "bytes=0-").startswith("bytes=0-") or not left:
                return super().do_GET()
            left.pop()
            self.send_response_only(status)
            self.send_header("Content-Length", 1 << 14)
            self.end_headers()
            self.wfile.write(b"Upgrade Required".ljust(1 << 14))

    site.RequestHandlerClass = Errs
    result = census_or_none(f"/vsicurl?url={site.url}/map.tif", "--threads=1")
    assert result and cells_by_class(result) == counts_of(np.tile(BLOBS, (2, 2)))


@pytest.mark.parametrize("west", [pytest.param(-1e4, marks=control), -7.5e3])
def test_f25_a_link_that_starts_on_180_degrees_does_not_go_round_the_earth(west):
    cells = np.full((10, 20), 2, np.uint8)
    cells[5, 7] = cells[5, 12] = 1
    write_map("m.tif", cells, (west, 1e3, 0, 5e3, 0, -1e3), "+proj=laea +lat_0=-17 +lon_0=180 +datum=WGS84")
    assert run_program("run", "m.tif", "--radius", 9, "--links", "links.geojsonl").returncode == 0
    layers = ogr.Open(here("links.geojsonl"))
    assert [link.GetGeometryRef().Length() for link in layers.GetLayer(0)] == [pytest.approx(0.047, abs=0.001)]


@pytest.mark.parametrize("is_for_this_folder", [pytest.param(False, marks=control), True])
def test_f26_a_setting_for_one_folder_hides_no_side_file(monkeypatch, is_for_this_folder):
    write_map("map.tif")
    Path("map.tif.aux.xml").write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>')
    folder = os.getcwd() if is_for_this_folder else "/elsewhere"
    Path("gdalrc").write_text(f"[credentials]\n[.mine]\npath={folder}\nGDAL_DISABLE_READDIR_ON_OPEN=EMPTY_DIR\n")
    monkeypatch.setenv("GDAL_CONFIG_FILE", here("gdalrc"))
    assert 1 not in cells_by_class(census_or_none(here("map.tif")))
