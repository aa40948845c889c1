"""Questions about whole patches: at points, the largest, across borders, too small, and after each candidate."""

import json
from pathlib import Path

import numpy as np
import patchcensus
import pytest
from osgeo import ogr
from program import metrics_of, read_csv
from sample_maps import land, save
from sample_shapes import box, geojson_on, line, point, random_shapes, save_shapes
from scipy import ndimage

ROWS, COLS = 300, 720
PLACES = {"metres": {}, "world": {"cell": (0.5, 0.5), "epsg": 4326, "at": (-180, 75)}}
EIGHT = np.ones((3, 3))


def some_land(rows=ROWS, cols=COLS):
    return land(rows, cols, codes=(1, 1, 2, 3, 9, 200))


def sizes_of_patches(cells):
    sizes = np.zeros(cells.shape, int)
    for code in np.unique(cells[cells != 200]):
        labels = ndimage.label(cells == code, EIGHT)[0]
        sizes[cells == code] = np.bincount(labels.ravel())[labels[cells == code]]
    return sizes


def with_table(cli, *job, verb="run", output="--patches"):
    result = cli.census(*job, output, "table.csv", "--overwrite", verb=verb)
    return result, read_csv("table.csv")


def in_order(result, rows):
    return result, sorted(rows, key=lambda row: list(row.values()))


def candidates(seed, rows=ROWS, cols=COLS, count=12):
    polygons = [shape for shape, _ in random_shapes(seed, rows, cols, count) if shape["type"] == "Polygon"]
    polygons += [box(250, 250, 12, 12)[0], box(-3, 100, 9, 30)[0], box(256, 0, 256, 256)[0], box(5, rows + 9, 3, 3)[0]]
    return [(shape, {"name": f"site {number}"}) for number, shape in enumerate(polygons)]


def test_eca_is_the_root_of_the_squared_areas(cli):
    result, rows = with_table(cli, save("map.tif", some_land(60, 70), nodata=200), "--metrics", "eca")
    for code in None, 1, 9:
        areas = [float(row["area_ha"]) for row in rows if code in (None, int(row["class"]))]
        assert metrics_of(result)[code, "eca"] == pytest.approx(np.linalg.norm(areas))


def test_each_point_has_a_row_with_its_whole_patch(cli):
    cells = some_land()
    save("map.tif", cells, nodata=200)
    places = np.random.default_rng(1).integers(0, (COLS, ROWS), (200, 2)).tolist()
    points = [point(col + 0.5, row + 0.5, name=f"0{col}") for col, row in [*places, (-7, 3)]]
    result, rows = with_table(cli, "map.tif", "--at", save_shapes("sites.geojson", "map.tif", points, 4326))
    sizes = sizes_of_patches(cells)
    expected = [(f"0{col}", str(sizes[row, col] or "")) for col, row in places]
    assert [(row["name"], row["cells"]) for row in rows] == [*expected, ("0-7", "")]
    assert result == cli.census("map.tif")


def test_the_largest_patches_of_each_class_and_region_stay(cli):
    job = save("map.tif", some_land(), nodata=200), "--grid", 200, "--patch-metrics", "shape"
    groups = {}
    for row in sorted(with_table(cli, *job)[1], key=lambda row: (-int(row["cells"]), int(row["row"]), int(row["col"]))):
        groups.setdefault((row["region"], row["class"]), []).append(row)
    expected = [row for group in groups.values() for row in group[:40]]
    assert in_order(*with_table(cli, *job, "--largest", 40))[1] == in_order(None, expected)[1]


def test_a_cut_patch_shows_its_whole_area(cli):
    # With so many patches, their areas are looked up while a tile is still being labeled.
    cells = np.random.default_rng(1).integers(1, 20, (400, 400), dtype=np.uint8)
    rows = with_table(cli, save("map.tif", cells), "--grid", 350, "--patch-metrics", "whole_area", "--threads", 1)[1]
    sizes = sizes_of_patches(cells)
    expected = [0.09 * sizes[int(row["row"]), int(row["col"])] for row in rows]
    assert np.allclose([float(row["whole_area_ha"]) for row in rows], expected)
    assert any(row["whole_area_ha"] != row["area_ha"] for row in rows)


@pytest.mark.parametrize(("fill", "code"), [("nodata", 200), ("background", 50), (2, 2)])
def test_patches_under_the_mapping_unit_are_replaced_after_the_reclass(cli, fill, code):
    cells = some_land()
    save("map.tif", cells, nodata=200)
    cells[cells == 2] = 1
    cells[(sizes_of_patches(cells) < 10) & (cells != 200)] = code
    window = "--window", "30,40,500,200"
    expected = cli.census(save("sieved.tif", cells, nodata=200), "--reclass", "50=background", *window)
    found = cli.census("map.tif", "--reclass", "2=1", "--mmu", "0.9ha", "--mmu-fill", fill, *window)
    assert (found["digest"], metrics_of(found)) == (expected["digest"], metrics_of(expected))


@pytest.mark.parametrize("verb", ["run", "verify"])
def test_a_small_patch_joins_its_largest_neighbour_and_of_equals_the_first(cli, verb):
    def census(text, *job):
        return cli.census(save("map.tif", np.array([list(map(int, text))], np.uint8), nodata=0), *job, verb=verb)

    found = census("11123330111244440566111078", "--mmu", "3cells", "--mmu-fill", "neighbour")
    assert found == census("11113330111444440111111078")


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize(
    "job",
    [
        "--at sites.geojson --barriers road.geojson --window 0,20,720,270",
        "--at sites.geojson --patch-metrics enn,whole_area --edge-depth 1 --medians --window 200,200,90,90",
        "--largest 7 --connectivity 4 --edge-depth 2",
        "--regions plots.geojson --patch-metrics whole_area,gyrate --largest 30 --metrics mesh_cbc",
        "--mmu 30cells --mmu-fill 3 --edge-depth 2 --connectivity 4",
        "--mmu 12cells --mmu-fill neighbour --reclass 9=background --at sites.geojson",
        "--mmu 12cells --mmu-fill neighbour --regions plots.geojson --patch-metrics whole_area --window 9,9,600,280",
    ],
)
def test_run_agrees_with_verify(cli, place, job):
    cli("import", save("map.tif", some_land(), nodata=200, **PLACES[place]), "--to", "imported")
    places = np.random.default_rng(2).uniform(0, (COLS, ROWS), (300, 2)).tolist()
    save_shapes("sites.geojson", "map.tif", [point(*each) for each in places])
    save_shapes("road.geojson", "map.tif", [line((0, 0), (350, 145), (700, 290))])
    save_shapes("plots.geojson", "map.tif", candidates(3))
    expected = in_order(*with_table(cli, "map.tif", *job.split(), verb="verify"))
    for raster in "map.tif", "imported":
        assert in_order(*with_table(cli, raster, *job.split())) == expected


@pytest.mark.parametrize(("rows", "cols", "connectivity"), [(270, 8300, 8), (8300, 270, 4)])
def test_patches_that_cross_packs_are_found_whole(cli, rows, cols, connectivity):
    cells = land(rows, cols, codes=(1, 1, 1, 2, 3, 200))
    cli("import", save("map.tif", cells, nodata=200, cell=(0.01, 0.01), epsg=4326, at=(0, 60)), "--to", "imported")
    places = np.random.default_rng(3).uniform(0, (cols, rows), (2000, 2)).tolist()
    save_shapes("sites.geojson", "map.tif", [point(*each) for each in places])
    corners = [(along, 90) if cols > rows else (90, along) for along in (0, 900, 4000, 4056, 4090, 4097, 8200, 950)]
    save_shapes("plots.geojson", "map.tif", [box(*corner, 40, 40, name=str(corner)) for corner in corners])
    rule = "--connectivity", connectivity
    for job in ["--at", "sites.geojson"], ["--mmu", "40cells", "--mmu-fill", "neighbour", "--largest", 5]:
        assert with_table(cli, "imported", *job, *rule) == with_table(cli, "map.tif", *job, *rule, verb="verify")
    job = "--kind", "rank", "--regions", "plots.geojson", "--to-class", 2, *rule
    assert cli.census("imported", *job, "--threads", 1) == cli.census("map.tif", *job, verb="verify")


def test_the_outlines_of_the_largest_patches(cli):
    job = save("map.tif", some_land(60, 70), nodata=200), "--largest", 2
    found = with_table(cli, *job, output="--polygons")
    assert len(found[1]) == 8
    assert found == with_table(cli, *job, output="--polygons", verb="verify")


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("job", ["--reclass 1=2,3=1,9=background", "--barriers road.geojson --edge-depth 2 --metrics default,contig"])
def test_each_candidate_holds_what_its_edit_alone_would_give(cli, place, job):
    save("map.tif", some_land(), nodata=200, **PLACES[place])
    save_shapes("road.geojson", "map.tif", [line((0, 0), (350, 145), (700, 290))])
    shapes = candidates(4, count=6)
    ranking = "map.tif", "--candidates", save_shapes("sites.geojson", "map.tif", shapes), "--to-class", 1, *job.split()
    result = cli.census(*ranking, verb="rank")
    assert result == cli.census(*ranking, "--kind", "rank", verb="verify")
    assert result["baseline"]["digest"] == result["candidates"][-1]["digest"]  # That one lies off the map.
    for (shape, fields), found in zip(shapes[:-1], result["candidates"][:-1], strict=True):
        edits = json.dumps({"edits": geojson_on("map.tif", [(shape, {"code": 1})])})
        alone = cli.census("map.tif", "--job", edits, *job.split())
        assert [found[key] for key in ("candidate", "landscape", "classes")] == [fields["name"], alone["landscape"], alone["classes"]]


def test_a_ranking_is_a_table_or_goes_onto_the_polygons(cli):
    cells = np.full((20, 30), 2, np.uint8)
    cells[:10, :10] = cells[:10, 12:22] = 1
    shapes = [box(5, 15, 4, 4, name="apart"), box(10, 0, 2, 1, name="bridge")]
    save_shapes("sites.geojson", save("map.tif", cells), shapes)
    job = "--candidates", "sites.geojson", "--to-class", 1, "--metrics", "eca,np"
    table = cli("rank", "map.tif", *job, "--regions-out", "ranked.gpkg")
    assert [row.split()[0] for row in table.splitlines() if row.startswith(("apart", "bridge"))] == ["bridge", "apart"]
    package = ogr.Open("ranked.gpkg")
    assert {each["name"]: each["np"] for each in package.GetLayer("class_1")} == {"apart": 3, "bridge": 1}
    layers = cli.census("map.tif", save("other.tif", cells), "--kind", "rank", *job)["layers"]
    assert [each["candidate"] for each in layers[1]["candidates"]] == ["apart", "bridge"]


def test_python_ranks_frames_and_asks_at_their_points(cli, monkeypatch):
    geopandas = pytest.importorskip("geopandas")
    monkeypatch.setenv("PATCHCENSUS", str(cli.path))
    save_shapes("sites.geojson", save("map.tif", some_land(), nodata=200), candidates(5)[:-1])
    sites = geopandas.read_file("sites.geojson")
    ranked = patchcensus.rank("map.tif", sites, to_class=1, metrics="eca").for_class(1)
    alone = patchcensus.run("map.tif", edits=sites[:1].assign(**{"class": 1}), metrics="eca")
    assert ranked.loc["site 0", "eca"] == alone.classes.loc[1, "eca"]
    table = patchcensus.run("map.tif", at=sites.set_geometry(sites.centroid), patches=True).table("patches")
    assert list(table["name"]) == list(sites["name"])


@pytest.mark.parametrize(
    ("job", "words"),
    [
        ("--at sites.csv", "--at needs --patches"),
        ("--at plots.geojson --patches out.csv", "Feature 1 of the points must be one point"),
        ("--at sites.csv --patches out.csv", "None of the points lies on the map"),
        ("--at sites.csv --patches out.csv --grid 9", "leave the regions out"),
        ("--largest 3", "--largest needs --patches"),
        ("--mmu 0.5", "an area with a unit"),
        ("--mmu 900km2", "100000 cells at most"),
        ("--mmu-fill 3", "--mmu-fill needs --mmu"),
        ("--kind density --forest 1 --side 3 --mmu 1ha --mmu-fill neighbour", "must be nodata or a class"),
        ("--kind rank --to-class 1", "name them with --candidates"),
        ("--kind rank --to-class 200 --candidates plots.geojson", "its no-data value"),
        ("--kind rank --to-class 1 --candidates plots.geojson --metrics enn", "two passes"),
    ],
)
def test_a_question_that_makes_no_sense_is_refused(cli, job, words):
    save_shapes("plots.geojson", save("map.tif", some_land(20, 20), nodata=200), [box(1, 1, 5, 5)])
    Path("sites.csv").write_text("name,lon,lat\nfar,100,10\n")
    assert words in cli.refusal("run", "map.tif", *job.split())
