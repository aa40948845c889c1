"""An array or a proxy is counted as it is after an edit, a circle of pages ends, and tiles share no CRS unasked."""

import contextlib
import itertools
import json
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import numpy as np
import pytest
from osgeo import gdal

from ..servers import serving_page
from ..small_maps import LAND, here, result_or_none, write_map
from ..reading.test_facts_beside_a_map import METADATA, NEW_YORK, area_of
from ..mosaics.test_other_mosaics import as_stac, write_tiles
from ..in_qgis.test_r_and_qgis import in_r  # noqa: F401

control = pytest.mark.control


@pytest.mark.parametrize("step", [pytest.param("array = array - 1", marks=control), "array -= 1", "array.values[array.values == 1] = 0"])
def test_l50_a_decoded_array_may_have_its_files_no_data_value_as_a_class(in_python, step):
    write_map("map.tif", np.tile(np.arange(4, dtype=np.uint8).repeat(10), (20, 1)), nodata=0)
    assert in_python(f"""
        import rioxarray
        array = rioxarray.open_rasterio("map.tif", masked=True).load()  # No-data is NaN now.
        {step}
        answer = unless_refused(lambda: int(patchcensus.run(array).landscape["cells"][0]))
    """) == 600


@pytest.mark.parametrize("kind", [pytest.param("whole", marks=control), "crs", "NA_value", "crop of a mask", "crop of a mosaic"])
def test_l53_a_stars_proxy_is_counted_rightly_or_refused(in_r, kind):  # noqa: F811
    write_map("land.tif")
    file = gdal.Open(write_map("masked.tif"), gdal.GA_Update)
    file.CreateMaskBand(gdal.GMF_PER_DATASET)
    file.GetRasterBand(1).GetMaskBand().WriteArray((LAND != 1) * 255)
    del file
    gdal.BuildVRT(here("gaps.vrt"), write_tiles([(0, 0), (2, 0)], [None, None])).FlushCache()
    made, expected = {
        "whole": ('open("land.tif")', 'area("land.tif")'),
        "crs": ('suppressWarnings(sf::st_set_crs(open("land.tif"), 2263))', 'area("land.tif") * (1200 / 3937)^2'),
        "NA_value": ('open("land.tif", NA_value = 1)', 'area("land.tif", nodata = 1)'),
        "crop of a mask": ('top(open("masked.tif"))', 'area("masked.tif", window = c(0, 0, 400, 5))'),
        "crop of a mosaic": ('top(open("gaps.vrt"))', 'area("gaps.vrt", window = c(0, 0, 30, 5))'),
    }[kind]
    found, expected = in_r(f"""
        library(stars)
        open <- function(...) read_stars(..., proxy = TRUE)
        top <- function(x) {{ box <- st_bbox(x); box[2] <- box[4] - 150; st_crop(x, box) }}
        area <- function(x, ...) suppressWarnings(census(x, metrics = "ta", ...)$value)
        answer <- c(tryCatch(area({made}), patchcensus_error = function(...) -1), {expected})
    """)
    assert found == (-1 if kind.startswith("crop") else pytest.approx(expected, rel=1e-4))


@pytest.mark.parametrize("is_signed", [pytest.param(False, marks=control), True])
def test_l56_a_last_page_that_links_to_itself_ends(cli, is_signed):
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0)], [255] * 2))).read_text())
    asked, fetches = itertools.count(), itertools.count()

    def page(number):
        item = items["features"][number] | ({"expires": next(asked)} if is_signed else {})  # As a signed href changes.
        return json.dumps(items | {"features": [item], "links": [{"rel": "next", "href": f"{url}/2"}]}).encode()

    class Last(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            text = page(1) if next(fetches) < 20 else b""
            self.send_response(200)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

    with serving_page(Last) as url:
        Path("items.json").write_bytes(page(0))
        assert cli.census("items.json")["landscape"]["cells"] == 200
    assert next(fetches) <= 3


@pytest.mark.parametrize("code", [pytest.param(b"2263", marks=control), b"32118"])
def test_l57_a_vrt_does_not_give_one_tile_the_crs_of_another(cli, code):
    write_map("first.tif", transform=NEW_YORK, crs=None)
    write_map("second.tif", transform=(NEW_YORK[0] + 12_000, *NEW_YORK[1:]), crs=None)
    Path("first.tif.xml").write_bytes(METADATA)
    Path("second.tif.xml").write_bytes(METADATA.replace(b"2263", code))
    gdal.BuildVRT(here("all.vrt"), [here("first.tif"), here("second.tif")]).FlushCache()
    found = result_or_none(cli, "all.vrt")
    both = pytest.approx(sum(area_of(cli.census(f"{each}.tif")) for each in ("first", "second")))
    assert (found and area_of(found)) == (both if code == b"2263" else None)


@contextlib.contextmanager
def pages_of_items(second_on, last=None, then="nothing", states_total=False, link="{}"):
    """Two items, on page 0 and page `second_on`. The server keeps the place itself, and gives the first page as items.json."""
    items = json.loads(Path(as_stac(write_tiles([(0, 0), (1, 0)], [255] * 2))).read_text())
    first, second = items["features"]
    numbers = itertools.count()

    def next_page():
        number = next(numbers)
        found = [first] if number == 0 else [second] if number == second_on or (number > second_on and then != "nothing") else []
        if then == "the last altered":
            found = [each | {"properties": each["properties"] | {"served": number}} for each in found]
        links = [] if number == last else [{"rel": "next", "href": f"{url}/{link.format(number + 1)}"}]
        page = items | {"features": found, "links": links} | ({"numberMatched": 2} if states_total else {})
        return json.dumps(page).encode() if number < 5000 else b""  # A reader that loops gets an error.

    class Pages(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            text = next_page()
            self.send_response(200)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

    with serving_page(Pages) as url:
        Path("items.json").write_bytes(next_page())
        yield "items.json"


@pytest.mark.parametrize("then", ["nothing", "the last again", "the last altered"])
def test_t75_pages_that_link_on_for_ever_end_once_the_stated_items_have_come(cli, then):
    with pages_of_items(second_on=3, then=then, states_total=True) as name:
        assert cli.census(name)["landscape"]["cells"] == 200


@pytest.mark.parametrize("then", ["nothing", "the last again", "the last altered"])
def test_t75_without_that_number_they_are_refused_and_the_advice_holds(cli, then):
    with pages_of_items(second_on=3, then=then) as name:
        assert "save all the items in one file" in cli.refusal("run", name)
    assert cli.census(as_stac(write_tiles([(0, 0), (1, 0)], [255] * 2)))["landscape"]["cells"] == 200


@pytest.mark.parametrize("states_total", [False, True])
def test_f80_a_server_that_keeps_the_place_loses_no_item_after_many_empty_pages(cli, states_total):
    with pages_of_items(second_on=60, last=60, link="more", states_total=states_total) as name:
        assert cli.census(name)["landscape"]["cells"] == 200


def test_f80_if_it_never_ends_only_the_stated_number_shows_that_all_have_come(cli):
    with pages_of_items(second_on=3, link="more", states_total=True) as name:
        assert cli.census(name)["landscape"]["cells"] == 200
    with pages_of_items(second_on=3, link="more") as name:
        assert "save all the items in one file" in cli.refusal("run", name)


@pytest.mark.parametrize("second_on, link, states_total", [(120, "{}", False), (120, "{}", True), (5, "more", False)])
def test_t75_an_item_after_many_empty_pages_is_counted(cli, second_on, link, states_total):
    with pages_of_items(second_on, last=second_on, link=link, states_total=states_total) as name:
        assert cli.census(name)["landscape"]["cells"] == 200
