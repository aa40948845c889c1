"""A request on several maps counts one place in all of them, or is refused by every route."""

import json

import numpy as np
import pytest
from api_checks import census
from osgeo import gdal
from program import read_csv
from sample_maps import land, save
from sample_shapes import box, geojson_on, line

CELLS = land(120, 160, codes=(3, 7, 20))
BBOX = "4001200,2997600,4003600,2999400"
ANCHORED = "--grid 600m --grid-origin 4000000,3000000"


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """All its maps show the same land."""
    cluster = new_module_cluster(workers=1)
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(cluster.dir.parent)
        save("first.tif", CELLS)
        save("cut.tif", CELLS[11:, 23:], at=(4e6 + 23 * 30, 3e6 - 11 * 30))
        save("short.tif", CELLS[:100, :140])
        save("fine.tif", np.kron(CELLS, np.ones((2, 2), np.uint8)), cell=(15, 15))
        gdal.Translate("moved.tif", "first.tif", outputBounds=[4_000_300, 3e6, 4_005_100, 2_996_400],
                       outputSRS="+proj=laea +lat_0=52 +lon_0=10 +x_0=4321300 +y_0=3210000 +ellps=GRS80")
        save("flipped.tif", CELLS[::-1], cell=(30, -30), at=(4e6, 3e6 - 120 * 30))
        save("bare", CELLS, epsg=None)  # So that it has one name here and on the cluster.
        cluster.run("import", "bare", "--name", "bare")
        for name in "first", "cut", "short", "fine", "moved", "flipped":
            cluster.run("import", f"{name}.tif", "--name", name)
        for name, shape in ("plot", box(40, 30, 50, 40, name="plot", code=7)), ("road", line((60.3, 20.3), (60.3, 90.3))):
            geojson = geojson_on("first.tif", [shape])
            (cluster.dir.parent / f"{name}.geojson").write_text(json.dumps(geojson))
            gdal.VectorTranslate(f"bare-{name}.shp", f"{name}.geojson")
            (cluster.dir.parent / f"bare-{name}.prj").unlink()
        yield cluster


def routes(other, job):
    """`submit` does not wait, so it fails only if its job is not accepted."""
    files, names = ["first.tif", f"{other}.tif"], ["first", other]
    if job.endswith("TABLE"):
        words = job.split()[:-1]
        return [["run", *files, *words, "--region-table", "table.csv"], ["submit", *names, *words, "--keep-region-table"]]
    return [[verb, *maps, *job.split()] for verb, maps in (("run", files), ("verify", files), ("query", names), ("submit", names))]


@pytest.mark.parametrize(("other", "job", "advice"), [
    ("cut", "--window 40,30,50,40", "--bbox or --regions"),
    ("fine", "--window 40,30,50,40", "--bbox or --regions"),
    ("fine", "--window 40,30,50,40 --kind morphology --forest 7", "--bbox or --regions"),
    ("cut", "--grid 20", "--grid-origin"),
    ("cut", "--grid 600m", "--grid-origin"),
    ("cut", ANCHORED, "--bbox"),
    ("fine", "--grid 20", "in metres"),
    ("fine", "--grid 20 TABLE", "in metres"),
    ("moved", "--window 40,30,50,40", "--regions with a CRS"),
    ("moved", f"--bbox {BBOX}", "--regions with a CRS"),
    ("moved", ANCHORED, "--regions with a CRS"),
    ("moved", "--regions bare-plot.shp", "their CRS"),
    ("moved", "--regions bare-plot.shp TABLE", "their CRS"),
    ("moved", "--mask bare:7", "their CRS"),
    ("fine", "--grid 1km --grid-origin 0,0 --bbox 4000990,2997000,4004000,2999000", "follows the grid's lines"),
    ("flipped", f"--bbox {BBOX} {ANCHORED}", "another corner"),
    ("moved", "--edits bare-plot.shp", "their CRS"),
    ("moved", "--barriers bare-road.shp", "their CRS"),
])
def test_what_would_be_another_place_is_refused(cluster, other, job, advice):
    for words in routes(other, job):
        done = cluster.run(*words, check=False)
        assert (done.returncode, done.stdout) == (2, "") and advice in done.stderr, words


@pytest.mark.parametrize(("other", "job"), [
    ("short", "--window 40,30,50,40"),
    ("cut", f"--bbox {BBOX}"),
    ("cut", f"--bbox {BBOX} {ANCHORED}"),
    ("fine", "--grid 600m"),
    ("fine", "--mask bare:7,20,3"),
    ("cut", "--regions bare-plot.shp"),
    ("fine", "--edits bare-plot.shp"),
    ("moved", "--regions plot.geojson --barriers road.geojson"),
])
def test_one_place_has_the_same_shares_in_each_map(cluster, other, job):
    for words in routes(other, job):
        layers = census(cluster, *words, "--metrics", "pland", *["--wait"] * (words[0] == "submit"))["layers"]
        first, second = (
            {(place.get("region"), each["class"]): each["metrics"]["pland"] for place in layer.get("regions", [layer]) for each in place["classes"]}
            for layer in layers
        )
        assert len(first) >= 3 and second == pytest.approx(first), words


@pytest.mark.parametrize(("job", "advice"), [
    ("--edge-depth 2", "--edge-depth in metres"),
    ("--metrics tca", "--edge-depth in metres"),
    ("--regions plot.geojson --edge-depth 2 TABLE", "--edge-depth in metres"),
    ("--metrics connect --radius 3", "--radius in metres"),
    ("--mmu 6cells", "--mmu as an area"),
    ("--kind morphology --forest 7", "--edge-width in metres"),
    ("--kind density --forest 7 --side 5", "one cell size"),
])
def test_a_size_in_cells_needs_cells_of_one_size(cluster, job, advice):
    for words in routes("fine", job):
        done = cluster.run(*words, check=False)
        assert (done.returncode, done.stdout) == (2, "") and advice in done.stderr, words
    for other in "cut", "moved", "flipped":
        for words in routes(other, job):
            cluster.run(*words, *["--overwrite"] * (words[0] == "run"))


def test_sizes_on_the_ground_suit_any_cells(cluster):
    for words in routes("fine", "--edge-depth 60m --mmu 0.5ha --radius 90m --metrics ta,tca,connect"):
        layers = census(cluster, *words, *["--wait"] * (words[0] == "submit"))["layers"]
        first, fine = (layer["landscape"]["metrics"] for layer in layers)
        assert fine["ta"] == pytest.approx(first["ta"])


def test_a_grid_in_metres_on_different_cells_is_the_same_by_every_route(cluster):
    job = "--grid", "600m", "--tile", 4
    expected = census(cluster, "run", "first.tif", "fine.tif", *job)
    assert census(cluster, "query", "first", "fine", *job) == expected
    assert census(cluster, "submit", "first", "fine", *job, "--wait") == expected
    cluster.run("run", "first.tif", "fine.tif", *job, "--region-table", "here.csv", "--overwrite")
    name = cluster.run("submit", "first", "fine", *job, "--keep-region-table").stdout.strip()
    cluster.run("download", name, "region_table", "there.csv", "--wait", "--overwrite")
    assert sorted(map(str, read_csv("there.csv"))) == sorted(map(str, read_csv("here.csv")))


def test_moving_windows_on_several_maps_give_each_one_s_range(cluster):
    job = "--kind focal --metric ed --radius 90m"
    alone = [census(cluster, "run", name, *job.split(), "--focal", "out.tif", "--overwrite")["values"] for name in ("first.tif", "fine.tif")]
    for words in routes("fine", job):
        words += ["--wait"] * (words[0] == "submit")
        assert [layer["values"] for layer in census(cluster, *words)["layers"]] == alone
        for form in "table", "csv":
            assert "fine" in cluster.run(*words, "--format", form).stdout
    assert "one map at a time" in cluster.run("submit", "first", "fine", *job.split(), "--keep-focal", check=False).stderr
    assert "--focal FILE" in cluster.run("run", "first.tif", *job.split(), check=False).stderr


def test_morphology_in_metres_on_different_cells_is_the_same_by_every_route(cluster):
    first, *others = (census(cluster, *words, *["--wait"] * (words[0] == "submit"))
                      for words in routes("fine", "--kind morphology --forest 7 --edge-width 60m"))
    assert others == [first] * 3
