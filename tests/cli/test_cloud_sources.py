"""Each answer to one of GDAL's clients for clouds is checked, whatever the prefix and the GDAL."""

import base64
import json
from pathlib import Path
from urllib.parse import parse_qs, urlsplit
from xml.sax.saxutils import escape

import pytest
from regressions.servers import Ranges, Site, serving
from sample_maps import land, save
from test_web_sources import NO_DATA_1

PREFIXES = ["/vsis3/", "/vsigs/", "/vsiaz/", "/vsiadls/", "/vsioss/", "/vsiswift/", "/vsis3_streaming/",
            "/vsiaz_streaming/", "/vsicurl?url={}/", "/vsicurl_streaming/{}/"]


@pytest.fixture(params=["cli", "cli_of_wheel"])
def program(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def site(cli, monkeypatch):
    """It stands in for every cloud, and serves the local file map.tif. other.tif has the same size."""
    for name, codes in ("map.tif", (1, 2)), ("other.tif", (3, 4)):
        save(name, land(900, 900, codes=codes), options=["TILED=YES"])
    with serving(Site()) as server:
        server.files["bucket/map.tif"] = Path("map.tif").read_bytes()
        host, key = server.url.removeprefix("http://"), base64.b64encode(b"secret").decode()
        for name, value in {
            "no_proxy": "127.0.0.1", "PATCHCENSUS_OUTAGE_SECONDS": "1",
            "AWS_S3_ENDPOINT": host, "AWS_HTTPS": "NO", "AWS_VIRTUAL_HOSTING": "FALSE",
            "AWS_ACCESS_KEY_ID": "ann", "AWS_SECRET_ACCESS_KEY": key,
            "CPL_GS_ENDPOINT": server.url + "/", "GS_ACCESS_KEY_ID": "ann", "GS_SECRET_ACCESS_KEY": key,
            "OSS_ENDPOINT": host, "OSS_HTTPS": "NO", "OSS_VIRTUAL_HOSTING": "FALSE",
            "OSS_ACCESS_KEY_ID": "ann", "OSS_SECRET_ACCESS_KEY": key,
            "SWIFT_STORAGE_URL": server.url, "SWIFT_AUTH_TOKEN": key,
            "AZURE_STORAGE_CONNECTION_STRING":
                f"DefaultEndpointsProtocol=http;AccountName=ann;AccountKey={key};BlobEndpoint={server.url}",
        }.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.mark.parametrize("prefix", PREFIXES)
def test_each_answer_has_the_range_and_the_version_of_the_first(program, site, prefix):
    name, sound = prefix.format(site.url) + "bucket/map.tif", site.files["bucket/map.tif"]
    assert program.census(name)["digest"] == program.census("map.tif")["digest"]
    site.shift = 100
    assert "does not serve ranges" in program.refusal("run", name)
    site.shift, other = 0, Path("other.tif").read_bytes()
    site.before = lambda _, first: site.files.update({"bucket/map.tif": other if first > 0 else sound})
    assert "changed while it was being read" in program.refusal("run", name)


def test_so_has_each_for_a_file_that_gdal_names_by_itself(program, site):
    """Here it is the member of a VRT that stands in the place of a file's name."""
    def vrt_of(name):
        return ('<VRTDataset rasterXSize="900" rasterYSize="900"><VRTRasterBand dataType="Byte" band="1">'
                f"<NoDataValue>9</NoDataValue><ComplexSource><SourceFilename>{escape(name)}</SourceFilename>"
                "<NODATA>9</NODATA><ScaleRatio>1</ScaleRatio></ComplexSource></VRTRasterBand></VRTDataset>")

    Path("remote.vrt").write_text(vrt_of(vrt_of("/vsis3/bucket/map.tif")))
    Path("local.vrt").write_text(vrt_of("map.tif"))
    assert program.census("remote.vrt")["digest"] == program.census("local.vrt")["digest"]
    site.shift = 100
    assert "does not serve ranges" in program.refusal("run", "remote.vrt")
    site.shift, sound, other = 0, site.files["bucket/map.tif"], Path("other.tif").read_bytes()
    site.before = lambda _, first: site.files.update({"bucket/map.tif": other if first > 0 else sound})
    assert "changed while it was being read" in program.refusal("run", "remote.vrt")


def test_a_notice_of_maintenance_among_a_buckets_answers_is_an_outage(program, site):
    left = list(range(3))

    class Notices(Ranges):
        def do_GET(self):
            if self.headers.get("Range", "bytes=0-").startswith("bytes=0-") or not left:
                return super().do_GET()
            left.pop()
            self.send_response_only(200)
            self.send_header("Content-Type", "text/html")
            self.send_header("Content-Length", 1 << 16)
            self.end_headers()
            self.wfile.write(b"<html>".ljust(1 << 16))

    site.RequestHandlerClass = Notices
    assert program.census("s3://bucket/map.tif", "--threads", 1)["digest"] == program.census("map.tif")["digest"]
    assert not left


def test_a_streamed_file_comes_from_one_answer_if_its_server_has_no_ranges(program, site):
    class Whole(Ranges):
        def do_GET(self):
            del self.headers["Range"]
            super().do_GET()
            site.files["bucket/map.tif"], others[0] = others[0], site.files["bucket/map.tif"]

    others, site.RequestHandlerClass = [Path("other.tif").read_bytes()], Whole
    found = program.census(f"/vsicurl_streaming/{site.url}/bucket/map.tif")
    assert found["digest"] in [program.census(name)["digest"] for name in ("map.tif", "other.tif")]


def test_a_list_of_allowed_extensions_hides_no_side_file(program, site, monkeypatch):
    site.files["bucket/map.tif.aux.xml"] = NO_DATA_1
    Path("map.tif.aux.xml").write_bytes(NO_DATA_1)
    monkeypatch.setenv("CPL_VSIL_CURL_ALLOWED_EXTENSIONS", ".tif")
    assert program.census("s3://bucket/map.tif")["digest"] == program.census("map.tif")["digest"]


def test_credentials_may_be_in_gdals_own_file(program, site, monkeypatch):
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("GDAL_CONFIG_FILE", str(Path("gdalrc").absolute()))
    for text in ("[configoptions]\nAWS_SECRET_ACCESS_KEY=key\n",
                 "[credentials]\n[.mine]\npath=/vsis3/bucket\nAWS_SECRET_ACCESS_KEY=key\n"):
        Path("gdalrc").write_text(text)
        assert program.census("s3://bucket/map.tif")["digest"] == program.census("map.tif")["digest"]


def test_no_credentials_reach_a_log(program, site, monkeypatch):
    """GDAL fetches those of a virtual machine with an error handler of its own."""
    class Machine(Ranges):
        def do_PUT(self):
            self.do_GET()

    site.RequestHandlerClass = Machine
    site.files |= {
        "latest/api/token": b"hush", "latest/meta-data/iam/security-credentials/": b"role",
        "latest/meta-data/iam/security-credentials/role":
            b'{"AccessKeyId": "hush", "SecretAccessKey": "hush", "Token": "hush", "Expiration": "2999-01-01T00:00:00Z"}'}
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    for name, value in {"CPL_AWS_EC2_API_ROOT_URL": site.url, "CPL_AWS_AUTODETECT_EC2": "NO", "CPL_DEBUG": "ON"}.items():
        monkeypatch.setenv(name, value)
    done = program.attempt("run", "s3://bucket/map.tif")
    assert done.returncode == 0 and "hush" not in done.stderr


def page_of(protocol, names, sizes, is_last):
    """The headers and the text of a listing's page."""
    marker = "" if is_last else names[-1]
    if protocol == "/vsiadls/":
        paths = [{"name": name, "contentLength": sizes[name]} for name in names]
        return ({} if is_last else {"x-ms-continuation": marker}), json.dumps({"paths": paths})
    if protocol == "/vsiaz/":
        blobs = "".join(f"<Blob><Name>{name}</Name><Properties><Content-Length>{sizes[name]}</Content-Length>"
                        "</Properties></Blob>" for name in names)
        return {}, (f"<EnumerationResults><Prefix>tiles/</Prefix><Blobs>{blobs}</Blobs>"
                    f"<NextMarker>{marker}</NextMarker></EnumerationResults>")
    keys = "".join(f"<Contents><Key>{name}</Key><Size>{sizes[name]}</Size></Contents>" for name in names)
    token = marker and f"<NextContinuationToken>{marker}</NextContinuationToken>"  # Newer versions of GDAL go by it.
    return {}, (f"<ListBucketResult><Prefix>tiles/</Prefix><IsTruncated>{str(not is_last).lower()}</IsTruncated>"
                f"{keys}{token}</ListBucketResult>")


@pytest.mark.parametrize("protocol", ["/vsis3/", "/vsigs/", "/vsiaz/", "/vsiadls/"])
def test_a_listing_has_all_its_pages(program, site, protocol):
    tile, faults = land(60, 90), []
    for i in range(5):
        site.files[f"bucket/tiles/{i}.tif"] = Path(save(f"{i}.tif", tile, at=(4e6 + 2700 * i, 3e6))).read_bytes()
    sizes = {f"tiles/{i}.tif": Path(f"{i}.tif").stat().st_size for i in range(5)}

    class Pages(Ranges):
        """Two names to a page, in chunks that cut every word."""

        def do_GET(self):
            if not (query := parse_qs(urlsplit(self.path).query)):
                return super().do_GET()
            after = max(query.get(word, [""])[0] for word in ("marker", "continuation", "continuation-token"))
            left = [name for name in sizes if name > after]
            status, (headers, text) = 200, page_of(protocol, left[:2], sizes, len(left) <= 2)
            if faults and len(left) == 1:
                headers, (status, text) = {}, faults[0]
            self.send_response_only(status)
            for name, value in {**headers, "Transfer-Encoding": "chunked"}.items():
                self.send_header(name, value)
            self.end_headers()
            pieces = [text[at:at + 11] for at in range(0, len(text), 11)]
            self.wfile.write("".join(f"{len(piece):x}\r\n{piece}\r\n" for piece in [*pieces, ""]).encode())

    site.RequestHandlerClass = Pages
    assert program.census(protocol + "bucket/tiles/")["landscape"]["cells"] == 5 * tile.size
    for faults[:] in [(503, "no healthy upstream")], [(200, '{"message": "slow down"}')]:
        assert "cannot be listed" in program.refusal("run", protocol + "bucket/tiles/")
