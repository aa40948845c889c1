"""A side file that GDAL fetches past our file system is read, or the job fails."""

import zipfile
from pathlib import Path

import numpy as np
import pytest
from cli.conftest import cli_of_wheel  # noqa: F401

from ..servers import Ranges
from ..small_maps import LAND, cells_by_class, counts_of, result_or_none, write_map
from ..reading.test_facts_beside_a_map import NO_DATA_1, inline_vrt, program  # noqa: F401
from ..mosaics.test_other_mosaics import as_stac

control = pytest.mark.control


def in_an_archive(vrt):
    with zipfile.ZipFile("maps.zip", "w") as archive:
        archive.writestr("map.vrt", vrt)
    return "/vsizip/maps.zip/map.vrt"


def within_a_vrt(vrt):
    Path("top.vrt").write_text(inline_vrt(vrt))
    return "top.vrt"


def in_character_data(vrt):
    return vrt.replace("<SourceFilename>", "<SourceFilename><![CDATA[").replace("</SourceFilename>", "]]></SourceFilename>")


def serve_map(site, fault):
    write_map("first.tif", np.full_like(LAND, 7))
    site.files = {"first.tif": Path("first.tif").read_bytes(), "map.tif": Path(write_map("map.tif")).read_bytes(),
                  "map.tif.aux.xml": NO_DATA_1}

    class Failing(Ranges):
        """Fails only GDAL's own client, which alone asks with HEAD first."""

        has_asked = False

        def do_HEAD(self):
            if self.path != "/map.tif.aux.xml" or fault != "refused":
                Failing.has_asked |= self.path == "/map.tif.aux.xml"
                return super().do_GET()
            self.send_response(307)
            self.send_header("Location", "http://127.0.0.1:1/elsewhere")
            self.send_header("Content-Length", 0)
            self.end_headers()

        def do_GET(self):
            if fault in ("body", "every body") and self.path == "/map.tif.aux.xml" and Failing.has_asked:
                Failing.has_asked = fault == "every body"
                return self.send_error(401)
            super().do_GET()

    site.RequestHandlerClass = Failing


@pytest.mark.parametrize("wrap", [in_an_archive, within_a_vrt, in_character_data])
@pytest.mark.parametrize("fault", [pytest.param(None, marks=control), "refused", "body"])
def test_e50_a_side_file_that_cannot_be_fetched_is_not_absent(program, site, wrap, fault):  # noqa: F811
    serve_map(site, fault)
    result = result_or_none(program, wrap(inline_vrt(*(f"/vsicurl/{site.url}/{each}.tif" for each in ("first", "map")))))
    assert result and cells_by_class(result) == counts_of(np.where(LAND == 1, 7, LAND))


def write_ozi_map(image):
    Path("land.map").write_text("\n".join([
        "OziExplorer Map Data File Version 2.2", "land", image, "1 ,Map Code,", "WGS 84,WGS 84,0,0,WGS 84",
        "Reserved 1", "Reserved 2", "Magnetic Variation,,,E", "Map Projection,Latitude/Longitude,PolyCal,No", *["MMPNUM,4"] * 20]))


@pytest.mark.parametrize("fault", ["refused", "every body"])
def test_e50_nor_if_another_driver_names_the_file(cli, site, fault):
    serve_map(site, fault)
    write_ozi_map(f"/vsicurl/{site.url}/map.tif")
    result = result_or_none(cli, "land.map")
    assert result is None
    del site.files["map.tif.aux.xml"]
    site.RequestHandlerClass = Ranges
    assert cells_by_class(cli.census("land.map")) == counts_of(LAND)


def test_e50_the_advice_gives_the_true_counts(cli, site):
    serve_map(site, None)
    write_ozi_map(f"/vsicurl/{site.url}/map.tif")
    assert "download the map with its side files" in cli.refusal("run", "land.map")
    for name, content in site.files.items():
        Path(name).write_bytes(content)
    write_ozi_map("map.tif")
    assert cells_by_class(cli.census("land.map")) == counts_of(LAND[LAND != 1])


@control
def test_e50_the_first_tile_of_stac_items_may_have_a_side_file(program, site):  # noqa: F811
    serve_map(site, None)
    assert 1 not in cells_by_class(program.census(as_stac([f"{site.url}/map.tif"])))
