"""Sources that the checks of whole files and of each answer missed, or spoilt."""

import gzip
import os
import zipfile
from pathlib import Path

import pytest

from ..servers import Ranges
from ..small_maps import LAND, cells_by_class, counts_of, here, result_or_none, write_map
from .test_remote_maps import replace_halfway, two_versions


def answering(site, answer):
    """answer(path) gives a status, headers and a body, or None for the site's usual answer."""

    class Handler(Ranges):
        def do_GET(self):
            if not (own := answer(self.path)):
                return super().do_GET()
            status, headers, body = own
            self.send_response_only(status)
            for key, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(key, value)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    site.RequestHandlerClass = Handler


@pytest.mark.parametrize("name, driver", [("map.gpkg", "GPKG"), ("map.bil", "EHdr"), ("map.dat", "ENVI")])
def test_f1_vsicurl_reads_the_formats_that_a_plain_url_does(cli, site, name, driver):
    write_map(here(name), nodata=255, driver=driver)
    site.files = {each.name: each.read_bytes() for each in Path().glob("map.*")}
    assert cli.census(f"/vsicurl/{site.url}/{name}")["digest"] == cli.census(name)["digest"]


@pytest.mark.parametrize("own", [{}, {"ETag": '"of the link"'}, {"Last-Modified": "Wed, 21 Oct 2015 07:28:00 GMT"}])
def test_f2_a_file_that_changes_behind_a_redirect_gives_no_mixture(cli, site, own):
    contents, digests = two_versions(cli, site)
    answering(site, lambda path: path == "/link.tif" and (302, {"Location": "/map.tif", **own}, b""))
    assert cli.census(f"/vsicurl/{site.url}/link.tif")["digest"] == digests[0]
    replace_halfway(site, *contents)
    result = result_or_none(cli, f"/vsicurl/{site.url}/link.tif", "--threads", 1)
    assert result is None, f"counted {cells_by_class(result)}"


def test_f2_a_redirect_whose_own_etag_changes_is_no_change_of_the_file(cli, site):
    _, digests = two_versions(cli, site)
    answering(site, lambda path: path == "/link.tif" and (
        302, {"Location": "/map.tif", "ETag": f'W/"{os.urandom(8).hex()}"'}, b""))
    assert cli.census(f"/vsicurl/{site.url}/link.tif")["digest"] == digests[0]


@pytest.mark.parametrize("status, size", [(404, 1), (200, 20_000), (401, 1), (400, 1)])
def test_f3_a_remote_archive_does_not_depend_on_the_servers_home_page(cli, site, status, size):
    with zipfile.ZipFile("map.zip", "w") as archive:
        archive.write(write_map(here("map.tif")), "map.tif")
    site.files["data/map.zip"] = Path("map.zip").read_bytes()
    answering(site, lambda path: path == "/" and (status, {"Content-Type": "text/html"}, b"<html>".ljust(size)))
    assert cells_by_class(cli.census(f"/vsizip//vsicurl/{site.url}/data/map.zip/map.tif")) == counts_of(LAND)


def test_f4_a_raw_file_beneath_a_vrt_that_is_cut_short_is_refused(cli):
    rows, cols = LAND.shape
    Path("map.vrt").write_text(f"""<VRTDataset rasterXSize="{cols}" rasterYSize="{rows}">
        <SRS>EPSG:32632</SRS><GeoTransform>500000, 30, 0, 5800000, 0, -30</GeoTransform>
        <VRTRasterBand dataType="Byte" band="1" subClass="VRTRawRasterBand"><NoDataValue>255</NoDataValue>
        <SourceFilename relativeToVRT="1">map.raw</SourceFilename></VRTRasterBand></VRTDataset>""")
    LAND.tofile("map.raw")
    assert cells_by_class(cli.census("map.vrt")) == counts_of(LAND)
    os.truncate("map.raw", LAND.size // 2)
    result = result_or_none(cli, "map.vrt")
    assert result is None, f"counted {cells_by_class(result)}"


def test_f5_a_gzipped_envi_file_that_fails_its_checksum_is_refused(cli):
    write_map(here("map.dat"), nodata=255, driver="ENVI")
    Path("map.hdr").write_text(Path("map.hdr").read_text() + "file compression = 1\n")
    packed = gzip.compress(Path("map.dat").read_bytes(), mtime=0)
    Path("map.dat").write_bytes(packed)
    assert cells_by_class(cli.census("map.dat")) == counts_of(LAND)
    for at in range(len(packed) // 2, len(packed) - 8, len(packed) // 40):
        Path("map.dat").write_bytes(packed[:at] + bytes([packed[at] ^ 8]) + packed[at + 1 :])
        result = result_or_none(cli, "map.dat")
        assert result is None, f"a bit of byte {at}"


@pytest.mark.parametrize("name, driver", [("map.png", "PNG"), ("map.bmp", "BMP"), ("map.gif", "GIF"), ("map.jp2", "JP2OpenJPEG")])
def test_f6_a_damaged_world_file_is_an_error_under_its_long_name_too(cli, name, driver):
    write_map(here(name), transform=(0, 1, 0, 0, 0, 1), crs=None, driver=driver,
              options=["REVERSIBLE=YES", "QUALITY=100"] if name == "map.jp2" else [])
    Path(f"{name}.aux.xml").unlink(missing_ok=True)
    Path(f"{name}w").write_text("30\n0\n0\n-30\n500015\n5799985\n")
    assert cli.census(name)["landscape"]["metrics"]["ta"] == 10800
    Path(f"{name}w").write_text("30\n0\n0\n")
    assert result_or_none(cli, name) is None


@pytest.mark.parametrize("prefix", ["", "/vsicurl/"])
def test_f3_a_zarr_array_does_not_depend_on_the_length_of_its_folders_page(cli, site, prefix):
    write_map(here("map.zarr"), nodata=255, driver="Zarr")
    site.files = {str(each): each.read_bytes() for each in Path("map.zarr").rglob("*") if each.is_file()}
    index = 200, {"Content-Type": "text/html"}, b"<!DOCTYPE html>".ljust(20_000)
    answering(site, lambda path: Path(f".{path}").is_dir() and index)
    assert cells_by_class(cli.census(f'ZARR:"{prefix}{site.url}/map.zarr"')) == counts_of(LAND)
