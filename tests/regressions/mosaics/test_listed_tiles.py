"""A tile that is in the bucket is counted, or the set is refused. It is never a gap."""

import json
import os
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest

from ..servers import Ranges, Site, serving
from ..small_maps import LAND, UTM, run_program, write_map


class ListedBucket(Ranges):
    def send_xml(self, status, text):
        body = f'<?xml version="1.0" encoding="UTF-8"?>\n{text}'.encode()
        self.send_response_only(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    def do_GET(self):
        site, name = self.server, self.path.lstrip("/")
        if query := parse_qs(urlsplit(self.path).query):
            if "marker" in query and site.fails_on_later_pages:
                return self.send_xml(503, "<Error><Code>SlowDown</Code></Error>")
            left = [key for key in sorted(site.files) if key > "bucket/" + query.get("marker", [""])[0]]
            page = left[:min(site.page_size, int(query.get("max-keys", [1000])[0]))]
            entries = "".join(
                f"<Contents><Key>{key.removeprefix('bucket/')}</Key><Size>{len(site.files[key])}</Size>"
                f"<StorageClass>{site.classes.get(key, 'STANDARD')}</StorageClass></Contents>"
                for key in page)
            return self.send_xml(200, "<ListBucketResult><Prefix>tiles/</Prefix>"
                                      f"<IsTruncated>{str(page != left).lower()}</IsTruncated>{entries}</ListBucketResult>")
        if name in site.frozen:
            return self.send_xml(403, "<Error><Code>InvalidObjectState</Code><Message>Archived</Message></Error>")
        super().do_GET()

    do_HEAD = do_GET


@pytest.fixture
def tiles():
    with serving(Site()) as site:
        site.RequestHandlerClass = ListedBucket
        site.classes, site.frozen, site.page_size, site.fails_on_later_pages = {}, (), 1000, False
        for i in range(4):
            tile = write_map(f"{i}.tif", LAND[:, 100 * i:100 * (i + 1)].copy(), (UTM[0] + 3000 * i, *UTM[1:]))
            site.files[f"bucket/tiles/{i}.tif"] = Path(tile).read_bytes()
        yield site


def cells_in(site):
    """None after a refusal."""
    done = run_program("run", "s3://bucket/tiles/", "--format=json", env=os.environ | {
        "AWS_S3_ENDPOINT": site.url.removeprefix("http://"), "AWS_HTTPS": "NO", "AWS_VIRTUAL_HOSTING": "FALSE",
        "AWS_NO_SIGN_REQUEST": "YES", "PATCHCENSUS_OUTAGE_SECONDS": "1"})
    assert done.returncode in (0, 2, 3), done.stderr
    return json.loads(done.stdout)["landscape"]["cells"] if done.returncode == 0 else None


@pytest.mark.parametrize("storage_class, is_readable", [
    pytest.param("STANDARD_IA", True, marks=pytest.mark.control),
    ("GLACIER", True),  # It has been restored, and S3 still lists it so.
    ("GLACIER", False),
    ("DEEP_ARCHIVE", False),
])
def test_l10_an_archived_tile_is_no_gap(tiles, storage_class, is_readable):
    tiles.classes = {"bucket/tiles/1.tif": storage_class}
    tiles.frozen = () if is_readable else tiles.classes
    assert cells_in(tiles) == (LAND.size if is_readable else None)


@pytest.mark.parametrize("fails", [pytest.param(False, marks=pytest.mark.control), True])
def test_l13_a_listing_in_short_pages_that_breaks_off_is_not_taken_for_whole(tiles, fails):
    tiles.page_size, tiles.fails_on_later_pages = 2, fails
    assert cells_in(tiles) == (None if fails else LAND.size)


def test_l13_a_listing_that_breaks_off_at_its_third_page(tiles):
    class Third(ListedBucket):
        def do_GET(self):
            marker = parse_qs(urlsplit(self.path).query).get("marker", [""])[0]
            if marker >= "tiles/3.tif":
                return self.send_xml(503, "<Error><Code>SlowDown</Code></Error>")
            super().do_GET()
        do_HEAD = do_GET

    tiles.files["bucket/tiles/4.tif"] = Path(write_map("4.tif", LAND[:, :100].copy(), (UTM[0] + 12_000, *UTM[1:]))).read_bytes()
    tiles.RequestHandlerClass, tiles.page_size = Third, 2
    assert cells_in(tiles) is None
