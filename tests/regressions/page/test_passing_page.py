"""One wrong answer of a server does not make a side file count as absent."""

import json
from pathlib import Path

import pytest

from ..servers import Ranges, Site, serving
from ..small_maps import cells_by_class, census_or_none, write_map

NOTES = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand></PAMDataset>'


class MaintenancePage(Ranges):
    """Answers the first request for the side file with a web page, if the server has that status."""

    def do_GET(self):
        if self.path != "/land.tif.aux.xml" or not self.server.status_of_page:
            return super().do_GET()
        page = b"<html><body>One moment, please.</body></html>"
        self.send_response_only(self.server.status_of_page)
        self.server.status_of_page = None
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", len(page))
        self.end_headers()
        self.wfile.write(page)


@pytest.fixture(params=[pytest.param(503, marks=pytest.mark.control), 200])
def server(request):
    with serving(Site()) as site:
        site.RequestHandlerClass, site.status_of_page = MaintenancePage, request.param
        site.files = {"land.tif": Path(write_map("land.tif")).read_bytes(), "land.tif.aux.xml": NOTES}
        yield site


def test_l9_run_does_not_lose_a_side_file_to_a_passing_page(server):
    result = census_or_none(f"{server.url}/land.tif")
    assert sorted(cells_by_class(result)) == [2, 3, 4, 5]


def test_l9_an_import_does_not_lose_a_side_file_to_a_passing_page(server, small):
    cluster = small("--set", f"import_url_prefixes={json.dumps([server.url])}")
    cluster.run("import", f"{server.url}/land.tif", "--name", "land")
    result = json.loads(cluster.run("submit", "land", "--wait", "--format=json").stdout)
    assert sorted(cells_by_class(result)) == [2, 3, 4, 5]
