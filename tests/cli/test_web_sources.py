"""Every byte from a server belongs to one version of the map, by whatever name it is reached."""

import os
import re
from pathlib import Path

import pytest
from osgeo import gdal
from regressions.servers import Ranges, Site, serving
from sample_maps import land, save

here = os.path.abspath  # GDAL knows open files by name, and other tests use the same names.


@pytest.fixture
def site(cli, monkeypatch):
    """It serves the local file map.tif. other.tif has the same size."""
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    for name, codes in ("map.tif", (1, 2)), ("other.tif", (3, 4)):
        save(here(name), land(900, 900, codes=codes), options=["TILED=YES"])
    with serving(Site()) as server:
        server.files["map.tif"] = Path("map.tif").read_bytes()
        yield server


def warp_of(member):
    gdal.BuildVRT(here("inner.vrt"), [here("map.tif")], VRTNodata=99)
    gdal.Warp(here("warped.vrt"), here("inner.vrt"), format="VRT")
    Path("inner.vrt").write_text(re.sub(r'"1">map.tif', f'"0">{member}', Path("inner.vrt").read_text()))
    return "warped.vrt"


@pytest.mark.parametrize("prefix", ["", "/vsicurl/"])
def test_answers_are_checked_beneath_a_warp(cli, site, prefix):
    vrt, sound = warp_of(f"{prefix}{site.url}/map.tif"), site.files["map.tif"]
    assert cli.census(vrt)["digest"] == cli.census("map.tif")["digest"]
    other = Path("other.tif").read_bytes()
    site.before = lambda name, first: site.files.update({"map.tif": other if first > len(sound) // 2 else sound})
    assert "changed while it was being read" in cli.refusal("run", vrt)


@pytest.mark.parametrize("prefix", ["", "/vsicurl/", "/vsicurl?url="])
def test_a_server_must_say_which_version_it_sends(cli, site, prefix):
    url = f"{prefix}{site.url}/map.tif"
    assert cli.census(url)["digest"] == cli.census("map.tif")["digest"]
    site.sends_etag = False
    assert "download the file" in cli.refusal("run", url)


def test_a_file_that_comes_in_one_answer_needs_no_version(cli, site):
    site.sends_etag = False
    site.files["small.tif"] = Path(save("small.tif", land(60, 90))).read_bytes()
    assert cli.census(f"{site.url}/small.tif") == cli.census("small.tif")


@pytest.mark.parametrize(
    "settings, expected",
    [
        ({"GDAL_HTTP_USERPWD": "ann:secret"}, {"Authorization": "Basic YW5uOnNlY3JldA=="}),
        ({"GDAL_HTTP_HEADERS": "Key: a,b"}, {"Key": "a,b"}),
        ({"GDAL_HTTP_HEADERS": 'Key: a,"Other: b,c"'}, {"Key": "a", "Other": "b,c"}),
        ({"GDAL_HTTP_HEADER_FILE": "headers"}, {"Key": "filed"}),
    ],
)
@pytest.mark.parametrize("program", ["cli", "cli_of_wheel"])
def test_vsicurl_has_gdals_settings(request, site, program, settings, expected):
    cli = request.getfixturevalue(program)

    class Guarded(Ranges):
        def do_GET(self):
            return super().do_GET() if expected.items() <= dict(self.headers).items() else self.send_error(401)

    site.RequestHandlerClass = Guarded
    Path("headers").write_text("Key: filed\n")
    url = f"/vsicurl/{site.url}/map.tif"
    assert "401" in cli.refusal("run", url)
    assert cli.census(url, env=os.environ | settings) == cli.census("map.tif")


@pytest.mark.parametrize("prefix", ["", "/vsicurl/"])
@pytest.mark.parametrize("withheld", ["map.tif.aux.xml", "map.tif.msk"])
def test_a_403_among_404s_is_meant(cli, site, prefix, withheld):
    site.forbidden = {withheld}
    assert f"withholds {prefix}{site.url}/{withheld}" in cli.refusal("run", f"{prefix}{site.url}/map.tif")


def test_a_server_that_says_403_for_all_that_it_lacks_gets_a_warning(cli, site):
    class AllButFiles:
        def __contains__(self, name):
            return name not in site.files

    site.forbidden = AllButFiles()
    found = cli.census(f"{site.url}/map.tif")
    assert found["digest"] == cli.census("map.tif")["digest"]
    assert "403" in found["warnings"][0]


NO_DATA_1 = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>'


def answer_with_pages(site, is_page):
    class Pages(Ranges):
        def do_GET(self):
            if not is_page(self.path.lstrip("/")):
                return super().do_GET()
            self.send_response_only(200)
            self.send_header("Content-Type", "text/html")
            self.send_header("Content-Length", 6)
            self.end_headers()
            self.wfile.write(b"<html>" if self.command == "GET" else b"")

        do_HEAD = do_GET

    site.RequestHandlerClass = Pages


@pytest.mark.parametrize("prefix", ["", "/vsicurl/"])
def test_a_server_may_have_a_page_for_every_name_that_it_lacks(cli, site, prefix):
    answer_with_pages(site, lambda name: name not in site.files)
    assert cli.census(f"{prefix}{site.url}/map.tif") == cli.census("map.tif")


@pytest.mark.parametrize("has_404", [True, False])
@pytest.mark.parametrize("pages", [1, 2, 3, 7])
@pytest.mark.parametrize("first_of", ["map.tif.aux.xml", "the cells"])
def test_a_notice_of_maintenance_is_an_outage(cli, site, first_of, pages, has_404):
    site.files["map.tif.aux.xml"] = NO_DATA_1
    Path("map.tif.aux.xml").write_bytes(NO_DATA_1)
    has_begun, left = [], list(range(pages))
    site.before = lambda name, first: first > 0 and has_begun.append(True)

    def is_page(name):
        if name == first_of:
            has_begun.append(True)
        if has_begun and left:
            return left.pop() is not None
        return not has_404 and name not in site.files

    answer_with_pages(site, is_page)
    assert cli.census(f"{site.url}/map.tif", "--threads", 1) == cli.census("map.tif")
    assert not left
