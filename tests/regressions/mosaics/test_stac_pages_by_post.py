"""A STAC server may ask for its next page with a POST, or with headers."""

import json
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest
from cli.conftest import cli_of_wheel  # noqa: F401

from ..servers import serving_page
from ..reading.test_facts_beside_a_map import program  # noqa: F401
from .test_other_mosaics import CELLS, as_stac, cells_by_class, counts_of, write_tiles


def check_every_page_is_counted(program, way, **notes):  # noqa: F811
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0), (2, 0)], [255] * 3))).read_text())
    items["features"][0]["properties"] |= notes
    cursor = iter([1, 2] if way == "cursor" else [])

    def page(number):
        link = {"rel": "next", "type": "application/json", "href": f"{url}/search"} | {
            "query": {"href": f"{url}/search?page={number + 1}"},
            "body": {"method": "POST", "body": {"page": number + 1}},
            "post": {"method": "post", "body": {"page": number + 1}},
            "cursor": {},
            "headers": {"headers": {"Page": str(number + 1)}},
        }[way]
        return json.dumps(items | {"features": [items["features"][number]], "links": [link] if number < 2 else []}).encode()

    class Search(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
            text = page(int(self.path.partition("page=")[2] or self.headers.get("Page") or body.get("page") or next(cursor, 0)))
            self.send_response(200)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        do_POST = do_GET

    with serving_page(Search) as url:
        Path("items.json").write_bytes(page(0))
        assert cells_by_class(program.census("items.json")) == counts_of(CELLS, CELLS, CELLS)


@pytest.mark.parametrize("way", [pytest.param("query", marks=pytest.mark.control), "body", "headers"])
def test_l34_every_page_is_counted_however_it_is_asked_for(program, way):  # noqa: F811
    check_every_page_is_counted(program, way)


@pytest.mark.parametrize("way, notes", [("post", {}), ("cursor", {}), ("body", {"nodata": float("nan")})])
def test_t57_also_in_lower_case_by_a_cursor_or_after_a_nan(cli, way, notes):
    check_every_page_is_counted(cli, way, **notes)
