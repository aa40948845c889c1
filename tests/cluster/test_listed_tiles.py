"""Maps as their publishers list them: in STAC, in text files and zips, and in tiles that overlap."""

import functools
import http.server
import json
import os
import threading
import zipfile
from collections import Counter
from pathlib import Path

import numpy as np
import patchcensus
import pytest
from import_places import only, place, reading_cluster  # noqa: F401
from osgeo import gdal
from sample_maps import save, squares

YEARS = 2021, 2022
CLASSES = [{"values": [code], "summary": name} for code, name in {0: "No Data", 1: "Water", 2: "Trees", 5: "Crops"}.items()]


def land(year):
    return np.random.default_rng(year).choice(np.array([0, 1, 2, 5], "u1"), (200, 400))


def cut(cells, name, start, end, **options):
    os.makedirs(Path(name).parent, exist_ok=True)
    return save(name, cells[..., start:end], at=(4e6 + 30 * start, 3e6), **options)


def whole(year):
    return save(f"whole-{year}.tif", land(year), nodata=0)


def write(name, document):
    os.makedirs(Path(name).parent, exist_ok=True)
    Path(name).write_text(json.dumps({"stac_version": "1.0.0"} | document))
    return name


def items(prefix="../"):
    """As Impact Observatory's, whose years end where the next begins. Only the catalogue says what 0 is."""
    for year in YEARS:
        for col in 0, 200:
            href = prefix + cut(land(year), f"data/{year}/{col}.tif", col, col + 200)
            dates = {"datetime": None, "start_datetime": f"{year}-01-01T00:00:00Z", "end_datetime": f"{year + 1}-01-01T00:00:00Z"}
            assets = {"data": {"href": href, "type": "image/tiff; application=geotiff", "roles": ["data"], "file:values": CLASSES},
                      "quality": {"href": "none.tif", "roles": ["metadata"]}, "preview": {"href": "none.png"}}
            yield {"type": "Feature", "id": f"{col}-{year}", "collection": "lulc", "properties": dates, "assets": assets}


def catalogue():
    links = [{"rel": "item", "href": "../" + write(f"items/{each['id']}.json", each)} for each in items()]
    write("lulc/collection.json", {"type": "Collection", "links": [*links, {"rel": "parent", "href": "../catalog.json"}]})
    return write("catalog.json", {"type": "Catalog", "links": [{"rel": "child", "href": "./lulc/collection.json"}]})


def assert_has_the_years(place, name):
    for year in YEARS:
        result = place.census(name.replace("*", str(year)))
        assert result["digest"] == place.digest_of_file(whole(year))
        assert [each["name"] for each in result["classes"]] == ["Water", "Trees", "Crops"]


@pytest.fixture
def plain_server(tmp_path):
    """Serves the test's folder and ignores ranges. Gives its URL, and how often it was asked for each path."""
    asked = Counter()

    class Handler(http.server.SimpleHTTPRequestHandler):
        def log_request(self, *_):
            asked[self.path] += 1

        def log_error(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/", asked
        server.shutdown()


def test_each_date_of_a_catalogue_becomes_a_map(place):
    place.add(catalogue(), "lulc_*")
    assert_has_the_years(place, "lulc_*")
    assert "put a *" in place.refusal("catalog.json", "lulc")
    here = patchcensus if place.way == "folder" else patchcensus.Client()
    here.import_map(place.source("lulc/collection.json"), f"{place.way}_*")
    assert_has_the_years(place, f"{place.way}_*")


@only("folder", "workers")
def test_an_apis_pages_are_followed(place, plain_server):
    url, _ = plain_server
    found = list(items(f"file://{Path.cwd()}/"))
    write("search", {"type": "FeatureCollection", "features": found[:1], "links": [{"rel": "next", "href": "more?page=2"}]})
    write("more", {"type": "FeatureCollection", "features": found[1:]})
    place.cli("import", url + "search?collections=lulc", *place.target("api_*"))
    assert_has_the_years(place, "api_*")


@only("folder", "workers")
@pytest.mark.parametrize("lost", ["data/2021/200.tif", "items/0-2022.json"])
def test_a_catalogue_with_a_broken_link_makes_no_map_with_a_gap(place, lost):
    catalogue()
    os.remove(lost)
    assert Path(lost).name in place.refusal("catalog.json", "broken_*") and "broken_2021" not in place.names()


@only("folder")
def test_an_item_is_a_map_and_several_dates_are_not(place):
    catalogue()
    assert place.digest("items/0-2021.json") == place.digest_of_file("data/2021/0.tif", "--nodata=0")
    assert "2 dates" in place.cli.refusal("run", "catalog.json")
    item = next(items())
    item["assets"]["quality"]["roles"] = ["data"]
    assert "--asset" in place.refusal(write("items/two.json", item), "two")
    place.add("items/two.json", "two", "--asset=data")


@only("workers")
def test_the_workers_read_no_asset_outside_the_allowed_places(place):
    item = next(items())
    item["assets"]["data"]["href"] = "file:///elsewhere/0.tif"
    assert "not a plain one below" in place.cli.attempt("import", place.source(write("item.json", item)), "--name=outside").stderr


def test_a_long_list_of_files_and_a_pattern_choose_among_a_folders_tiles(place):
    names = [cut(land(2021), f"all/a_rather_long_name_of_the_tree_cover_{col}.tif", col, col + 5, nodata=0) for col in range(0, 400, 5)]
    cut(land(2022), "all/loss_0.tif", 0, 400, nodata=0)
    Path("cover.txt").write_text("\ufeff" + "\r\n".join(names) + "\r\n\r\n")
    for source in "cover.txt", "all/*cover*":
        place.add(source, source[:2])
        assert place.digest(source[:2]) == place.digest_of_file(whole(2021))


def test_tiles_may_overlap_where_they_agree_or_one_has_no_data(place):
    cells = land(2021)
    cut(np.where(np.indices(cells.shape)[1] > 220, 0, cells).astype("u1"), "tiles/a.tif", 0, 250, nodata=0)
    cut(cells, "tiles/b.tif", 150, 400, nodata=0)
    place.add("tiles/", "agreed")
    assert place.digest("agreed") == place.digest_of_file(whole(2021))
    cut(land(2022), "tiles/c.tif", 390, 400, nodata=0)
    assert "c.tif overlaps b.tif" in place.refusal("tiles/", "asked")
    for top, order in ("first", "cba"), ("last", "abc"):
        place.add("tiles/", top, "--on-top", top)
        gdal.Warp("plain.tif", [f"tiles/{each}.tif" for each in order])
        assert place.digest(top) == place.digest_of_file("plain.tif")


@only("folder", "upload")
def test_a_server_that_ignores_ranges_is_asked_for_each_tile_once(place, plain_server):
    url, asked = plain_server
    names = [cut(land(2021), f"tiles/{col}.tif", col, col + 210, nodata=0, options=()) for col in (0, 190)]
    Path("tiles.txt").write_text("\n".join(url + name for name in names))
    place.add("tiles.txt", "tmf", *["--upload"] * (place.way == "upload"))
    assert place.digest("tmf") == place.digest_of_file(whole(2021))
    assert [asked["/" + name] for name in names] == [1, 1]


def test_tiles_with_a_band_for_each_year_may_lie_in_zips(place):
    stack = np.stack([land(year) for year in YEARS])
    os.mkdir("zips")
    for col in 0, 200:
        with zipfile.ZipFile(f"zips/{col}.zip", "w", zipfile.ZIP_DEFLATED) as archive:
            for start in col, col + 100:
                archive.write(cut(stack, f"inner/{start}_Annual.tif", start, start + 100, nodata=0))
    expected = [place.digest_of_file(whole(year)) for year in YEARS]
    for source in "zips/", "inner/":
        place.add(source, source[:3] + "_*", "--band=all")
        assert [place.digest(f"{source[:3]}_{band}") for band in (1, 2)] == expected
    with zipfile.ZipFile("zips/0.zip", "a") as archive:
        archive.write(cut(stack[::-1], "inner/0_5years.tif", 0, 100, nodata=0))
    place.add("zips/*Annual*", "annual_*", "--band=all")
    assert place.digest("annual_2") == expected[1]


def test_an_import_takes_classes_and_the_new_legends(place):
    place.add(save("esri.tif", squares([0, 1, 2, 11])), "esri", "--legend=esri", "--reclass=11=5")
    assert [(each["class"], each.get("name")) for each in place.census("esri")["classes"]][:2] == [(1, "Water"), (2, "Trees")]
    assert place.digest("esri") == place.digest_of_file("esri.tif", "--reclass=0=nodata,11=5")


def test_a_reclass_does_not_hide_fill(place):
    clip = save("clip.tif", np.pad(squares([10, 20, 30]), 30, constant_values=255))
    assert "--fill 255" in place.refusal(clip, "clip", "--reclass=10=1,*=2")
    assert "--fill 255" in place.refusal(clip, "clip", "--to-crs=EPSG:32632", "--to-cell-size=30")
