"""Ranges, groups, thresholds, legends, windows in coordinates and lengths in metres."""

import json
from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import gdal
from sample_maps import land, save

WORLDCOVER = (10, 20, 30, 40, 50, 80)


@pytest.fixture(autouse=True)
def program_for_python(cli, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))


def full(cli, *args):
    return json.loads(cli("run", *args, "--format", "json"))


def styles(result):
    return {each["class"]: (each.get("name"), each.get("colour")) for each in result["classes"]}


@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.float32])
def test_ranges_and_all_others_give_what_listing_every_class_does(cli, dtype):
    path = save("map.tif", land(150, 170, (*WORLDCOVER, 99), dtype=dtype), 99)
    listed = cli.census(path, "--reclass", "10=1,20=2,30=2,40=0,50=nodata,80=1")
    cli("import", path, "--to", "imported")
    for source, verb in (path, "run"), (path, "verify"), ("imported", "run"):
        assert cli.census(source, "--reclass", "10=1,20..<40=2,50..50=nodata,60..=1,*=0", verb=verb) == listed
    assert cli.census(path, "--reclass", "..25=10") == cli.census(path, "--reclass", "20=10")


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_a_threshold_is_as_numpy_has_it(cli, dtype):
    cover = np.random.default_rng(1).random((200, 130)).astype(dtype)
    cover[5:20, ::2], cover[30:40], cover[50:60], cover[70:80, ::2] = 0.7, np.nan, -9999, 0.25
    classes = np.select([cover >= dtype(0.7), cover >= 0.25, cover >= 0], [1, 2, 0], 255)
    expected = cli.census(save("classes.tif", classes.astype(np.uint8), 255))
    rules = "0.7..=1,0.25..<0.7=2,*=0"
    path = save("cover.tif", cover, -9999)
    assert cli.census(path, "--reclass", rules) == expected
    assert patchcensus.run(cover, nodata=-9999, reclass=rules, cell_size=30).digest == expected["digest"]

    Path("tiles").mkdir()
    save("tiles/north.tif", cover[:90], -9999)
    save("tiles/south.tif", cover[90:], -9999, at=(4e6, 3e6 - 90 * 30))
    assert cli.census("tiles", "--reclass", rules) == expected
    cli("import", "tiles", "--reclass", rules, "--to", "imported")
    assert cli.census("imported") == expected
    assert "30..=1,*=0" in cli.refusal("run", path, "--reclass", "0.7..=1")


@pytest.mark.parametrize("dtype, fill", [(np.int16, -9999), (np.uint16, 65535), (np.float32, -3.4e38)])
def test_an_undeclared_fill_value_does_not_vanish_into_a_class(cli, dtype, fill):
    cover = land(40, 40, (5, 50), dtype=dtype)
    cover[30:] = fill
    path = save("cover.tif", cover)
    for rules in "30..99=1,*=0", "..<30=0,30..=1":
        assert f"give --fill {fill:g} to leave it out" in cli.refusal("run", path, "--reclass", rules)
        for flag in "--nodata", "--fill":
            assert cli.census(path, "--reclass", rules, f"{flag}={fill}")["landscape"]["cells"] == 1200
        assert cli.census(path, "--reclass", rules, "--fill=none")["landscape"]["cells"] == 1600


@pytest.mark.parametrize("rules", ["10=1,20=1", "10=20,80=nodata", "..30=1,*=2"])
def test_importing_with_a_reclass_is_as_running_with_it(cli, rules):
    path = save("map.tif", land(700, 600, WORLDCOVER))
    cli("import", path, "--reclass", rules, "--to", "imported")
    for job in [], ["--connectivity", 4], ["--window", "9,70,500,333"], ["--edge-depth", 1]:
        assert cli.census("imported", *job) == cli.census(path, "--reclass", rules, *job)


def test_a_threshold_takes_more_values_than_a_map_may_have_classes(cli):
    ndvi = np.random.default_rng(1).integers(-2_000, 10_000, (90, 90), np.int16)
    found = cli.census(save("ndvi.tif", ndvi), "--group", "green=3000..", "--group", "other=*")
    assert [each["cells"] for each in found["classes"]] == [(ndvi >= 3000).sum(), (ndvi < 3000).sum()]


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16])
def test_groups_are_numbered_in_order_and_named(cli, dtype):
    path = save("map.tif", land(80, 80, WORLDCOVER, dtype=dtype))
    groups = "--group", "wet land=80", "--group", "a=b=10,20..30", "--legend", "worldcover"
    found = cli.census(path, *groups)
    assert styles(found) == {1: ("wet land", "#0064c8"), 2: ("a=b", "#006400")}
    assert found["digest"] == cli.census(path, "--reclass", "80=1,10..30=2,*=nodata")["digest"]
    in_python = patchcensus.run(path, group={"wet land": 80, "a=b": [10, "20..30"]})
    assert in_python.digest == found["digest"]
    assert list(in_python.classes["name"]) == ["wet land", "a=b"]
    assert patchcensus.run(path, reclass={80: 1, range(10, 40): 2, "*": None}).digest == found["digest"]
    cli("import", path, *groups, "--to", "imported")
    assert cli.census("imported") == found


def test_a_mistyped_class_in_a_group_gets_a_warning(cli):
    path = save("map.tif", land(40, 40, WORLDCOVER))
    (warning,) = cli.census(path, "--group", "forest=10,96", "--group", "other=*")["warnings"]
    assert "absent from the map: 96" in warning


def test_legends_are_suggested_and_read_from_files(cli):
    path = save("map.tif", land(90, 90, WORLDCOVER))
    assert full(cli, path)["run"]["legends_that_fit"][0] == "worldcover"
    assert "--legend worldcover" in cli.attempt("run", path).stderr
    assert "--legend" not in cli.attempt("run", save("five.tif", land(90, 90, (1, 2, 3, 4, 5)))).stderr

    named = full(cli, path, "--legend", "worldcover", "--reclass", "30=20")
    assert styles(named)[10] == ("Tree cover", "#006400") and styles(named)[20] == (None, None)
    assert "legends_that_fit" not in named["run"]

    files = {
        "plain.csv": '10,"Wood, old & dark",#00FF00\n20,Scrub\n',
        "excel.csv": '\ufeffColor;Value;Label\r\n00ff00;10;Wood, old & dark\r\n;20;Scrub\r\n',
        "table.csv": 'id,value,name,hex\n1,10,"Wood, old & dark",#00ff00\n2,20,Scrub,\n',
        "style.qml": "<!DOCTYPE qgis PUBLIC 'http://mrcc.com/qgis.dtd' 'SYSTEM'>\n<qgis><colorPalette>"
        '<paletteEntry color="#00ff00" value="10" label="Wood, old &amp; dark"/>'
        '<paletteEntry value="20" label="Scrub"/></colorPalette></qgis>',
    }
    for name, text in files.items():
        Path(name).write_text(text, encoding="utf-8")
        for result in cli.census(path, "--legend", name), patchcensus.run(path, legend=name).document:
            assert styles(result)[10] == ("Wood, old & dark", "#00ff00"), name
            assert styles(result)[20] == ("Scrub", None), name


@pytest.mark.parametrize("height", [30, -30])
def test_a_bbox_takes_the_cells_whose_centres_it_holds(cli, height):
    path = save("map.tif", land(60, 80), cell=(30, height), at=(-600, 0))
    ys = sorted([-height * 10.4, -height * 99])
    result = full(cli, path, "--bbox", f"-520,{ys[0]},-285,{ys[1]}")
    assert result["run"]["job"]["window"] == [3, 10, 8, 50]
    assert result["digest"] == cli.census(path, "--window", "3,10,8,50")["digest"]
    assert "within -600," in cli.refusal("run", path, "--bbox", "5000,0,6000,10")


def test_metres_become_cells_and_the_result_says_how_many(cli):
    path = save("map.tif", land(100, 100))
    in_steps = "--convention", "landscapemetrics", "--edge-depth"
    in_cells = cli.census(path, *in_steps, 3, "--grid", 50)
    assert cli.census(path, *in_steps, "90m", "--grid", "1.5km") == in_cells
    rounded = full(cli, path, *in_steps, "100m", "--grid", "1490m")
    assert rounded["regions"] == in_cells["regions"]
    assert (rounded["run"]["job"]["edge_depth"], rounded["run"]["job"]["grid"]) == (3, 50)
    assert "The edge depth of 100 m came to 3 cells, which is 90 m." in rounded["warnings"]

    # At 60 degrees, these cells are 5.58 m wide and 11.14 m high.
    path = save("degrees.tif", land(100, 100), cell=(1e-4, 1e-4), epsg=4326, at=(10, 60))
    result = full(cli, path, *in_steps, "80m")
    assert result["run"]["job"]["edge_depth"] == 10
    assert "55.8" in result["warnings"][0] and "111.4" in result["warnings"][0]


@pytest.mark.parametrize(
    "job, words",
    [
        (("--reclass", "10..30=1,30..=2"), "10..<30"),
        (("--reclass", "20=1,10..30=2"), "rule for 20"),
        (("--reclass", "10..30=2,20=1"), "rule for 20"),
        (("--reclass", "..5=1,..9=2"), "more than one"),
        (("--reclass", "*=1,*=2"), "twice"),
        (("--reclass", "40..20=1"), "malformed"),
        (("--reclass", "nan..=1"), "malformed"),
        (("--group", "forest"), "forest=10,95"),
        (("--group", "a=10", "--group", "b=10"), "rule for 10"),
        (("--group", "a=10", "--group", "a=20"), "twice"),
        (("--group", "a=10", "--reclass", "10=1"), "either"),
        (("--legend", "globcover"), "worldcover"),
        (("--legend", "missing.csv"), "missing.csv"),
        (("--legend", "map.tif"), "is no text"),
        (("--job", '{"legend": "/etc/passwd"}'), "worldcover"),
        (("--job", '{"legend": {"1": {"colour": "red"}}}'), "#1f8d49"),
        (("--bbox", "9,0,1,5"), "XMIN"),
        (("--bbox", "0,0,1,1", "--window", "0,0,1,1"), "either"),
        (("--edge-depth", "4km"), "133 cells"),
    ],
)
def test_a_mistake_gets_one_sentence(cli, job, words):
    assert words in cli.refusal("run", save("map.tif", land(9, 9)), *job)


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_a_thresholded_map_with_all_256_values_has_room_for_no_data(cli, verb):
    """A region's outside and a moving window's overhang each need a byte of their own."""
    values = np.random.default_rng(0).integers(256, size=(90, 90), dtype=np.uint8)
    save("index.tif", values)
    save("classes.tif", np.where(values >= 128, 1, 2).astype(np.uint8))
    Path("points.csv").write_text("name,WKT\nplot,POINT (4001000 2999000)\n")
    rule = "--reclass", "128..=1,*=2"
    job = "--points", "points.csv", "--radii", "1200m", "--edge-depth", 2
    found, expected = (cli.census(*start, *job, verb=verb)["regions"][0] for start in (("index.tif", *rule), ["classes.tif"]))
    assert (found["digest"], found["landscape"]) == (expected["digest"], expected["landscape"])
    for start in ("index.tif", "found.tif", *rule), ("classes.tif", "expected.tif"):
        cli("focal", *start, "--metric", "shdi", "--side", 5)
    assert np.array_equal(*(gdal.Open(name).ReadAsArray() for name in ("found.tif", "expected.tif")))
