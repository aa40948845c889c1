"""Names that others chose are harmless in a spreadsheet and on a terminal."""

import csv
import io
import json
import re
from pathlib import Path

import patchcensus
import pytest
from osgeo import ogr
from program import read_csv
from sample_maps import land, save
from sample_regions import box, polygon, save_regions

# Each name, and how a CSV file holds it.
NAMES = {
    '=HYPERLINK("http://x",A1)': '\'=HYPERLINK("http://x",A1)',
    "+1+cmd|' /C calc'!A0": "'+1+cmd|' /C calc'!A0",
    "-2+3": "'-2+3",
    " @SUM(A1)": "' @SUM(A1)",
    "'=quoted": "''=quoted",
    "north;=1+1": "north;'=1+1",
    "csi\x9b2J\x7f\u202e": "csi\\u009b2J\\u007f\\u202e",
    "-12.5": "-12.5",
    "+3e-4": "+3e-4",
    "'s-Hertogenbosch": "'s-Hertogenbosch",
    "Saint-Étienne – Sud §2": "Saint-Étienne – Sud §2",
}
ESCAPES = "\x1b]0;owned\x07\x1b[2J\r\x9b31m"
CONTROL = re.compile("[\x00-\x09\x0b-\x1f\x7f-\x9f\u202e]")


@pytest.fixture
def job(cli):
    save("map.tif", land(20, 20), nodata=255)
    square = polygon("map.tif", box(0, 0, 10, 10))
    return "map.tif", "--regions", save_regions("r.gpkg", [(name, square) for name in NAMES])


def regions_in(text):
    return {row["region"] for row in csv.DictReader(io.StringIO(text))}


def test_no_csv_holds_a_formula_and_numbers_stay_numbers(cli, job):
    tidy = cli("run", *job, "--format", "csv", "--patches", "p.csv")
    assert regions_in(tidy) == {row["region"] for row in read_csv("p.csv")} == set(NAMES.values())


def test_json_and_points_keep_the_names_as_they_are(cli, job):
    text = cli("run", *job, "--format", "json", "--patches", "p.gpkg")
    assert not CONTROL.search(text)
    assert [region["region"] for region in json.loads(text)["regions"]] == list(NAMES)
    points = ogr.Open("p.gpkg")
    found = {point["region"] for point in points.GetLayer()}
    assert found >= {name for name in NAMES if not CONTROL.search(name)}


def test_python_reads_the_true_names_and_can_write_them_safely(cli, job, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    result = patchcensus.run("map.tif", regions="r.gpkg", patches=True)
    assert set(result.patches()["region"]) == set(NAMES)
    assert set(next(result.patches(chunksize=10**6))["region"]) == set(NAMES)
    for table in result.classes, result.landscape, result.tidy(), result.patches():
        assert regions_in(patchcensus.to_csv(table)) == set(NAMES.values())
    assert not CONTROL.search(str(patchcensus.JobFailed(ESCAPES)))


def test_nothing_that_is_printed_drives_the_terminal(cli, job, monkeypatch):
    names = "<Category>%s</Category>" % "".join(f"&#{ord(letter)};" for letter in ESCAPES) * 255
    band = f'<PAMRasterBand band="1"><CategoryNames>{names}</CategoryNames></PAMRasterBand>'
    Path("map.tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")
    assert "\\u001b[2J" in cli("run", "map.tif")
    for words in job, ("map.tif",), ("map.tif", "--format", "json"), (f"no{ESCAPES}.tif",):
        outcome = cli.attempt("run", *words)
        assert not CONTROL.search(outcome.stdout + outcome.stderr), words
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    assert not CONTROL.search("".join(patchcensus.run("map.tif").classes["name"]))
