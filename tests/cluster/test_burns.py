"""One raster edits another, as NumPy does it."""

import json
import subprocess

import numpy as np
import patchcensus
import pytest
from import_places import only, place, reading_cluster  # noqa: F401
from osgeo import gdal
from sample_maps import save, squares

STRIPS = "BLOCKYSIZE=1", "COMPRESS=LZW"
COVER = np.tile(squares([0, 10, 45, 80, 100], 120), (1, 36))
LOSS = np.tile(squares([0, 0, 0, 1, 2, 3, 9], 120, seed=2), (1, 36))
LOSS[:, 4000:] = 0
SEA = np.tile(squares([1, 1, 1, 1, 2], 120, seed=3), (1, 36))
YEARS = ["2000", "2001", "2002", "2003"]
BINS = "--reclass", "0..29=1,30..74=2,75..100=3"


def hansen():
    """The three layers, and a plain copy for each year."""
    for name, cells in ("cover", COVER), ("loss", LOSS), ("sea", SEA):
        save(f"{name}.tif", cells, options=STRIPS)
    for n, year in enumerate(YEARS):
        save(f"{year}.tif", np.where(SEA == 2, 255, np.where((LOSS > 0) & (n >= LOSS), 0, COVER)).astype("u1"), nodata=255)


def test_each_year_of_loss_becomes_a_map(place):
    hansen()
    place.add("cover.tif", "forest_*", *BINS, "--loss-year", place.source("loss.tif") + "=0", "--years", "2000..2003",
              "--burn", place.source("sea.tif") + ":2=nodata")
    assert [place.digest(f"forest_{year}") for year in YEARS] == [place.digest_of_file(f"{year}.tif", *BINS) for year in YEARS]
    assert not [name for name in place.names() if "importing" in name]


@only("folder", "upload")
def test_each_year_of_loss_becomes_a_layer(place):
    hansen()
    for name in "cover", "loss", "sea":
        place.add(f"{name}.tif", name, "--fill=none")
    expected = [(year, place.digest_of_file(f"{year}.tif", *BINS)) for year in YEARS]
    job = *BINS, "--years", "2000..2003", "--loss-year", "loss{}=0", "--burn", "sea{}:2=nodata"
    calls = [("run", ".tif"), ("verify", ".tif"), ("run", "")] if place.way == "folder" else [("query", "")] * 2 + [("submit", "")]
    for verb, ending in calls:
        words = [each.format(ending) for each in ("cover{}", *job, *["--wait"] * (verb == "submit"))]
        assert [(each["layer"], each["digest"]) for each in place.cli.census(*words, verb=verb)["layers"]] == expected
    assert "one map" in place.cli.refusal(calls[-1][0], "cover", "sea", *(each.format("") for each in job))


@only("folder", "upload")
def test_python_and_r_take_years(place, r_package):
    hansen()
    here = patchcensus if place.way == "folder" else patchcensus.Client()
    here.import_map("cover.tif", "py_*", loss_year="loss.tif=0", years=range(2000, 2004), burn="sea.tif:2=nodata")
    assert place.digest("py_2002") == place.digest_of_file("2002.tif")
    here.import_map("loss.tif", "py_loss", fill="none")
    layers = here.run("py_2000", loss_year="py_loss=0", years=range(2000, 2002))
    assert [each["layer"] for each in layers.document["layers"]] == YEARS[:2]
    start = '"py_2000"' if place.way == "folder" else 'cluster_map("py_2000")'
    script = f"""library(patchcensus); cat(unique(census({start}, loss_year = "py_loss=0", years = 2000:2001)$layer))
                 update_map({start}, "r_*", loss_year = "py_loss=0", years = 2000:2001)"""
    assert subprocess.check_output(["Rscript", "-e", script], text=True) == "2000 2001"
    assert place.digest("r_2001") == layers.document["layers"][1]["digest"] != place.digest("r_2000")


@only("folder", "upload")
def test_a_days_alerts_are_burnt_into_an_old_map(place):
    """They are dates, more than a map may have classes, on another grid."""
    place.add(save("cover.tif", COVER), "old")
    dates = np.random.default_rng(1).integers(19_000, 21_000, (40, 40)).astype("u2")
    dates[::3] = 0
    save("alerts.tif", dates, nodata=0, cell=(60, 60), at=(4e6 + 300, 3e6 - 600))
    for name, rule, chosen in ("new", ":20000..", dates >= 20_000), ("all", "", dates > 0):
        place.cli("import", "--from", "old", "--burn", f"alerts.tif{rule}=10", *place.target(name))
        expected = COVER.copy()
        expected[20:100, 10:90][np.kron(chosen, np.ones((2, 2), bool))] = 10
        assert place.digest(name) == place.digest_of_file(save("expected.tif", expected))


@only("folder")
def test_burns_come_in_order_before_edits_and_the_mask(place):
    land, one, two = (squares([1, 2, 3], seed=seed) for seed in range(3))
    save("land.tif", land)
    gdal.Warp("one.tif", save("plain.tif", one), dstSRS="EPSG:32632", xRes=7, yRes=7, dstNodata=0)
    job = "land.tif", "--burn", "one.tif:1=7", "--burn", save("two.tif", two) + ":2..=8", "--mask", "two.tif:..2"
    expected = np.where(two == 3, 0, np.where(two == 2, 8, np.where(one == 1, 7, land))).astype("u1")
    assert place.cli.census(*job) == place.cli.census(*job, verb="verify")
    assert place.cli.census(*job)["digest"] == place.digest_of_file(save("expected.tif", expected, nodata=0))
    changed = json.loads(place.cli("change", "land.tif", "land.tif", "--burn", "two.tif:2=1", "--format=json"))["transitions"]
    assert sum(each["cells"] for each in changed if each["from"] != each["to"]) == ((two == 2) & (land != 1)).sum()


@only("folder")
@pytest.mark.parametrize(("options", "words"), [
    ("--edits loss.tif", "--burn"),
    ("--burn loss.tif", "a class or nodata"),
    ("--burn cover.tif=10", "zeros"),
    ("--loss-year loss.tif=0", "needs --years"),
    ("--loss-year loss.tif=0 --years 2003..2000", "2000..2025"),
    ("--loss-year calendar.tif=0 --years 2000..2003", "holds 200"),
])
def test_what_makes_no_sense_is_refused(place, options, words):
    hansen()
    save("calendar.tif", np.where(LOSS > 0, LOSS + np.uint16(2000), 0).astype("u2"))
    assert words in place.cli.refusal("run", "cover.tif", *options.split())
