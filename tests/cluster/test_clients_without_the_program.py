"""On a Mac there is no program. Python and R still import a URL and send files, with the answers that the program gives."""

import json
import subprocess
import sys
from pathlib import Path

import geopandas
import patchcensus
import pytest
from osgeo import gdal
from shapely.geometry import LineString, box

TABLES = {
    "saved by Excel.csv": "\ufeffColour;Value;Name\r\n#006400;10;Wälder\r\n;20;\"Shrubs; low\"\r\n",
    "colours.clr": "10 0 100 0 Tall forest\n20 255 187 34 Shrubs\n",
    "descriptor.fcd": "ID, Name, Enabled, IsBackground\n10, Forest, true, false\n20, Shrubs, true, true\n",
    "rules.CSV": "old,remark,new,kind\n10,,1,wood\n20..40,,2,open\n",
}
JOBS = [
    {"legend": "saved by Excel.csv"},
    {"legend": "colours.clr"},
    {"legend": "descriptor.fcd"},
    {"reclass": "rules.CSV:old:new"},
    {"group": "rules.CSV:old:kind"},
    {"barriers": "roads.shp"},
    {"edits": "plans.gpkg"},
]



def save_files(folder):
    for name, text in TABLES.items():
        (folder / name).write_bytes(text.encode())
    land = gdal.Open(str(folder / "land.tif"))
    west, side, _, north, _, _ = land.GetGeoTransform()
    road = LineString([(west, north - 90 * side), (west + 600 * side, north - 310 * side)])
    plot = box(west + 50 * side, north - 200 * side, west + 250 * side, north - 20 * side)
    geopandas.GeoDataFrame(geometry=[road], crs=land.GetProjection()).to_file(folder / "roads.shp")
    plans = {"Class": [10, 20], "width": [None, 4.5 * side], "name": ["wood", "lane"]}
    plans = geopandas.GeoDataFrame(plans, geometry=[plot, road], crs=land.GetProjection()).to_crs(4326)
    plans.to_file(folder / "plans.gpkg")
    plans[:1].to_file(folder / "parks.gpkg")


@pytest.fixture(scope="module")
def with_files(new_module_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    cluster = new_module_cluster("--set", f'import_url_prefixes=["file://{folder}/"]')
    cluster.folder, cluster.url_of_land = folder, f"file://{folder}/land.tif"
    cluster.run("synth", folder / "land.tif", "--size", "600x400", "--preset", "typical")
    cluster.run("import", folder / "land.tif", "--name", "land")
    save_files(folder)
    return cluster


@pytest.fixture
def served(with_files, patchcensus_path, monkeypatch):
    """A cluster with the map "land", named by the environment. Its files are in the current folder."""
    monkeypatch.chdir(with_files.folder)
    monkeypatch.setenv("PATCHCENSUS", str(patchcensus_path))
    monkeypatch.setenv("PATCHCENSUS_SERVER", ",".join(with_files.roster["servers"]))
    monkeypatch.setenv("PATCHCENSUS_TOKEN", with_files.roster["token"])
    return with_files


def seen(result):
    return str(result.digest), result.classes.to_csv()


@pytest.mark.parametrize("job", JOBS, ids=str)
def test_python_sends_a_file_as_the_program_reads_it(served, monkeypatch, job):
    client = patchcensus.Client()
    expected = seen(client.query("land", **job))
    assert expected != seen(client.query("land"))
    monkeypatch.setenv("PATCHCENSUS", "none")
    assert seen(client.query("land", **job)) == expected


def test_python_imports_a_url_with_rules_and_keeps_regions(served, monkeypatch):
    client, rules = patchcensus.Client(), {"reclass": "rules.CSV:old:new", "legend": {1: "Wood"}}
    client.import_map(served.url_of_land, "by-the-program", **rules)
    expected = seen(client.query("by-the-program", regions="parks.gpkg"))
    monkeypatch.setenv("PATCHCENSUS", "none")
    client.import_map(served.url_of_land, "by-python", **rules)
    client.add_regions("parks.gpkg", "parks")
    assert seen(client.query("by-python", region_set="parks")) == expected


def test_r_does_the_same(served, r_package):
    script = """
        library(patchcensus)
        jobs <- jsonlite::parse_json(commandArgs(TRUE)[1])
        answers <- function() {
          name <- "by-r"
          import_map(commandArgs(TRUE)[2], name, overwrite = TRUE, fill = 30, reclass = "rules.CSV:old:new")
          c(list(c(query(name))), lapply(c(list(list()), jobs), function(job) {
            list(c(do.call(query, c("land", job))), patchcensus:::request_of(job, cluster_map("land")$cluster)[["legend"]])
          }))
        }
        expected <- answers()
        Sys.setenv(PATCHCENSUS = "none")
        found <- answers()
        for (i in seq_along(found)) stopifnot(all.equal(found[[i]], expected[[i]], tolerance = 0))
        stopifnot(length(unique(found)) == length(found))
        cat(tryCatch(import_map(commandArgs(TRUE)[2], "by-r"), error = conditionMessage), "\\n")
        cat(patchcensus:::want_of_program("import", "Darwin"))
    """
    Path("script.R").write_text(script)
    done = subprocess.run(["Rscript", "script.R", json.dumps(JOBS), served.url_of_land], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    taken, on_a_mac = done.stdout.splitlines()
    assert "by-r" in taken
    assert "only for Linux and Windows" in on_a_mac


@pytest.mark.parametrize(
    ("name", "content", "words"),
    [
        ("style.qml", b"<qgis/>", "save it as CSV"),
        ("book.xlsx", b"PK", "save it as CSV"),
        ("latin.csv", "10,Wälder".encode("latin-1"), "UTF-8"),
        ("empty.csv", b"", "names no classes"),
        ("long.csv", b"1,a\n" * 10_001, "over 10000 rows"),
        ("wide.csv", b"1," * 201, "200 columns"),
        ("absent.csv", None, "cannot be read"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_legend_that_the_cluster_cannot_read_is_refused(served, monkeypatch, name, content, words):
    monkeypatch.setenv("PATCHCENSUS", "none")
    if content is not None:
        Path(name).write_bytes(content)
    with pytest.raises(patchcensus.BadInput, match=f"{name}.*{words}"):
        patchcensus.Client().query("land", legend=name)


def test_a_mac_is_not_told_to_install_the_program(served, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", "none")
    monkeypatch.setattr(sys, "platform", "darwin")
    with pytest.raises(patchcensus.Error, match="only for Linux and Windows; import the map from a URL"):
        patchcensus.Client().import_map("land.tif", "other")
