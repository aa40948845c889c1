"""Unusual servers, sources and outputs give the right answer, or are refused."""

import gzip
import json
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from osgeo import gdal, ogr

from ..servers import Ranges
from ..small_maps import LAND, UTM, cells_by_class, census_or_none, collection, counts_of, here, plot, run_program, write_map
from ..mosaics.test_listed_tiles import ListedBucket, cells_in, tiles  # noqa: F401


def control(*values):
    return pytest.param(*values, marks=pytest.mark.control)


@pytest.mark.parametrize("is_in_mosaic", [False, True])
@pytest.mark.parametrize("name", [control("inner.vrt"), "inner.tif"])
def test_e1_the_gaps_of_a_remote_vrt_beneath_a_warp_are_no_class(site, name, is_in_mosaic):
    tile = LAND[:, :100].copy()
    members = [write_map(here("west.tif"), tile), write_map(here("east.tif"), tile, (506_000, *UTM[1:]))]
    gdal.BuildVRT(here("inner.vrt"), members)
    gdal.Warp(here("warp.vrt"), here("inner.vrt"), format="VRT", dstNodata=99)
    site.files = {each: Path(each).read_bytes() for each in ("west.tif", "east.tif")}
    site.files[name] = Path("inner.vrt").read_bytes()
    Path("top.vrt").write_text(Path("warp.vrt").read_text().replace('"1">inner.vrt', f'"0">/vsicurl/{site.url}/{name}'))
    if is_in_mosaic:
        gdal.BuildVRT(here("mosaic.vrt"), [here("inner.vrt")])
        Path("mosaic.vrt").write_text(Path("mosaic.vrt").read_text().replace('"1">inner.vrt', f'"0">/vsicurl/{site.url}/{name}'))
        Path("top.vrt").write_text(Path("warp.vrt").read_text().replace("inner.vrt", "mosaic.vrt"))
    result = census_or_none("top.vrt")
    assert result is None


@pytest.mark.parametrize("status, body", [
    control(503, b"<Error/>"), (503, b"no healthy upstream"), (429, b'{"message": "slow down"}'),
    (200, b"<html><body>Maintenance</body></html>")])
def test_e2_a_listing_that_a_proxy_breaks_off_is_not_taken_for_whole(tiles, status, body):  # noqa: F811
    class Third(ListedBucket):
        def do_GET(self):
            if parse_qs(urlsplit(self.path).query).get("marker", [""])[0] < "tiles/3.tif":
                return super().do_GET()
            self.send_response_only(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)
        do_HEAD = do_GET

    tiles.files["bucket/tiles/4.tif"] = Path(write_map("4.tif", LAND[:, :100].copy(), (UTM[0] + 12_000, *UTM[1:]))).read_bytes()
    tiles.RequestHandlerClass, tiles.page_size = Third, 2
    assert cells_in(tiles) is None


@pytest.mark.parametrize("name, driver", [("m.tif", "GTiff"), ("m.xyz", "XYZ")])
@pytest.mark.parametrize("last", [control(()), ("Location",), ("Date", "Date")])
def test_e3_headers_of_the_only_answer_are_not_taken_for_a_redirects(site, last, name, driver):
    class More(Ranges):
        def end_headers(self):
            for header in last:
                self.send_header(header, self.path if header == "Location" else self.date_time_string())
            super().end_headers()

    cells = LAND[:40, :64].copy() if driver == "XYZ" else LAND
    # A line of the XYZ file has 16 bytes, so the first answer ends with a row.
    write_map(name, cells, (499_985, 30, 0, 900_015, 0, -30), driver=driver)
    site.RequestHandlerClass, site.files[name] = More, Path(name).read_bytes()
    result = census_or_none(f"/vsicurl/{site.url}/{name}")
    assert result and cells_by_class(result) == counts_of(cells)


@pytest.mark.parametrize("has_etag", [control(False), True])
def test_e4_a_redirects_etag_is_no_version_of_a_file_that_has_none(site, has_etag):
    class Redirect(Ranges):
        def do_GET(self):
            if not self.path.startswith("/r/"):
                return super().do_GET()
            self.send_response_only(302)
            self.send_header("Content-Length", 0)
            self.send_header("Location", self.path[2:])
            if has_etag:
                self.send_header("ETag", '"r"')
            self.end_headers()
        do_HEAD = do_GET

    old, new = (Path(write_map("m.tif", np.full((1200, 1200), code, np.uint8))).read_bytes() for code in (1, 2))
    site.RequestHandlerClass, site.sends_etag, site.files["m.tif"] = Redirect, False, old
    site.before = lambda name, first: first > len(old) // 2 and site.files.update({"m.tif": new})
    result = census_or_none(f"/vsicurl/{site.url}/r/m.tif", "--threads", 1)
    assert result is None


@pytest.mark.parametrize("size", [control(LAND.size), LAND.size // 2])
def test_e5_a_gzipped_envi_file_is_as_long_as_its_header_says(size):
    write_map("m.dat", driver="ENVI")
    Path("m.dat").write_bytes(gzip.compress(Path("m.dat").read_bytes()[:size]))
    Path("m.hdr").write_text(Path("m.hdr").read_text() + "file compression = 1\n")
    result = census_or_none("m.dat")
    assert cells_by_class(result) == counts_of(LAND) if size == LAND.size else result is None


@pytest.mark.parametrize("name", [control("links.geojson"), "links.kml"])
def test_e6_a_link_across_180_degrees_does_not_go_round_the_earth(name):
    cells = np.full((10, 20), 2, np.uint8)
    cells[5, 7] = cells[5, 12] = 1
    write_map("m.tif", cells, (-1e4, 1e3, 0, 5e3, 0, -1e3), "+proj=laea +lat_0=-17 +lon_0=180 +datum=WGS84")
    assert run_program("run", "m.tif", "--radius", 9, "--links", name).returncode == 0
    layers = ogr.Open(name)
    assert [link.GetGeometryRef().Length() for link in layers.GetLayer(0)] == [pytest.approx(0.047, abs=0.001)]


@pytest.mark.parametrize("name", [control("links.geojsonl"), "links.kml"])
def test_e6_nor_does_one_on_a_map_in_degrees(name):
    cells = np.full((10, 20), 2, np.uint8)
    cells[5, 7] = cells[5, 12] = 1
    write_map("m.tif", cells, (179, 0.1, 0, 5, 0, -0.1), "EPSG:4326")
    assert run_program("run", "m.tif", "--radius", "90000m", "--links", name).returncode == 0
    layers = ogr.Open(name)
    assert [link.GetGeometryRef().Length() for link in layers.GetLayer(0)] == [pytest.approx(0.5, abs=0.001)]


@pytest.mark.parametrize("output", [control("other.tif"), "out.tif"])
def test_e7_a_style_that_the_job_reads_as_its_legend_is_not_replaced(output):
    write_map("m.tif")
    census_or_none("m.tif", "--labels", "out.tif")
    Path("out.tif").unlink()
    before = Path("out.qml").read_bytes()
    census_or_none("m.tif", "--legend", "out.qml", "--labels", output, "--label-with", "area")
    assert Path("out.qml").read_bytes() == before


@pytest.mark.parametrize("output, name", [control("out.gpkg", 'Łódź "a"'), ("out.gmt", 'a "b"')])
def test_e10_a_layer_keeps_the_names_of_regions(output, name):
    Path("plots.geojson").write_text(json.dumps(collection([(name, plot(0, 300))])))
    status = run_program("run", write_map("m.tif"), "--regions=plots.geojson", "--patches", output).returncode
    assert status == (2 if output.endswith(".gmt") else 0)
    if status == 0:
        layers = ogr.Open(output)
        assert {patch["region"] for patch in layers.GetLayer(0)} == {name}


@pytest.mark.parametrize("name, options, is_lossy", [
    control("m.gpkg", "-co TILE_FORMAT=PNG", False), control("m.jp2", "-co QUALITY=100 -co REVERSIBLE=YES", False),
    ("m.gpkg", "-co TILE_FORMAT=JPEG", True), ("m.jp2", "-co QUALITY=20", True)])
def test_e24_jpeg_is_refused_in_any_file(name, options, is_lossy):
    gdal.Translate(here(name), write_map(here("m.tif")), options=options)
    done = run_program("run", name, "--band=1")
    assert (done.returncode, "JPEG" in done.stderr) == ((2, True) if is_lossy else (0, False))
