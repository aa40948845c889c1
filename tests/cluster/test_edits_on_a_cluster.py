"""Jobs and queries with edits, barriers and a mask, whatever the cluster remembers of others."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from local_cluster import eventually
from osgeo import gdal
from program import Program, read_csv
from sample_maps import land, save
from sample_shapes import box, geojson_on, line, point, random_shapes, save_shapes

ROWS, COLS = 600, 8400


def figures(result):
    return {name: value for name, value in result.items() if name != "run"}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("edits")
    cells = np.pad(land(ROWS, 4400, codes=(1, 2, 3, 200)), ((0, 0), (0, COLS - 4400)), constant_values=200)
    save(str(folder / "land.tif"), cells, nodata=200)
    save(str(folder / "coarse.tif"), land(200, 2000, codes=(1, 2, 3)), cell=(70, 70))
    return folder


@pytest.fixture(scope="module")
def cluster(new_module_cluster, folder):
    cluster = new_module_cluster()
    for name in "land", "coarse":
        cluster.run("import", folder / f"{name}.tif", "--name", name)
    return cluster


@pytest.fixture
def cli(patchcensus_path, folder, monkeypatch):
    monkeypatch.chdir(folder)
    return Program(patchcensus_path)


def both_ways(cluster, *job):
    results = [cluster.run(*verb, *job, "--format=json").stdout for verb in (["query"], ["submit", "--wait"])]
    query, submitted = (figures(json.loads(each)) for each in results)
    assert query == submitted
    return query


@pytest.mark.parametrize("count", [5, 3000], ids=["sent", "stored"])
@pytest.mark.parametrize("place", [(), ("--grid", 2500, "--metrics", "np,mesh_cbc")], ids=["whole", "grid"])
def test_a_cluster_agrees_with_one_machine(cluster, cli, folder, count, place):
    shapes = [box(8300, 9, 5, 5, code=2), *random_shapes(count, ROWS, COLS, count)]
    file = save_shapes(folder / "shapes.geojson", "land.tif", shapes, 4326)
    job = "--edits", file, "--barriers", file, "--barrier-width", "50m", "--reclass", "7=1", *place
    assert both_ways(cluster, "land", *job) == cli.census("land.tif", *job)


def test_maps_on_two_grids_each_get_their_own(cluster, cli, folder):
    job = "--barriers", save_shapes(folder / "road.geojson", "land.tif", [line((0, 0), (4000, 400))])
    expected = cli.census("land.tif", "coarse.tif", *job, "--mask", "coarse.tif:1,2")
    assert both_ways(cluster, "land", "coarse", *job, "--mask", "coarse:1,2") == expected


@pytest.mark.parametrize("with_region", [False, True])
def test_nothing_that_is_remembered_stands_in_for_other_changes(cluster, cli, folder, with_region):
    place = ["--metrics", "np,ed,mesh_cbc"]
    if with_region:
        place += ["--regions", save_shapes(folder / "town.geojson", "land.tif", [box(10, 10, 1200, 580, name="a")])]

    def check(on_the_cluster, here):
        expected = cli.census("land.tif", *place, *here)
        for _ in range(4):  # Some summaries are remembered only once they have been needed several times.
            found = cluster.run("query", "land", *place, *on_the_cluster, "--format=json").stdout
            assert figures(json.loads(found)) == expected

    check([], [])
    for col in 300, 1300:  # The second lies outside the region, but changes patches that reach into it.
        file = save_shapes(folder / "plot.geojson", "land.tif", [box(col - 89, 20, 90, 500, code=1)])
        cluster.run("regions", "add", "plot", file, "--as", "edits", "--overwrite")
        for option in "--edits", "--barriers":
            check([option, file], [option, file])
            check([option, "plot"], [option, file])
        save("mask.tif", np.ones((ROWS, col - 89), np.uint8))
        cluster.run("import", folder / "mask.tif", "--name", "mask", "--overwrite")
        check(["--mask", "mask"], ["--mask", "mask.tif"])
    for sieve in ["--mmu", "1ha"], ["--mmu", "1ha", "--mmu-fill", 1, "--reclass", "3=2"]:
        check(sieve, sieve)
    check([], [])


def test_a_job_keeps_its_mask_and_its_set_when_they_are_replaced(cluster, cli, folder):
    file = save_shapes(folder / "many.geojson", "land.tif", random_shapes(1, ROWS, COLS, 3000))
    cluster.run("regions", "add", "brief", file, "--as", "barriers")
    cluster.run("import", folder / "coarse.tif", "--name", "brief")
    workers = cluster.names("worker")
    cluster.freeze(*workers)
    try:
        job = cluster.run("submit", "land", "--barriers", "brief", "--mask", "brief:1").stdout.strip()
        cluster.run("regions", "delete", "brief")
        cluster.run("maps", "delete", "brief")
    finally:
        cluster.thaw(*workers)
    result = json.loads(cluster.run("result", job, "--wait", "--format=json").stdout)
    assert figures(result) == cli.census("land.tif", "--barriers", file, "--mask", "coarse.tif:1")
    assert cluster.request("GET", f"/v1/jobs/{job}").json()["request"]["barriers"] == "brief"


@pytest.mark.parametrize("path", ["/v1/query", "/v1/jobs"])
def test_bad_changes_are_refused_at_once(cluster, folder, path):
    for changes, status, words in [
        ({"mask": str(Path(folder, "coarse.tif"))}, 400, "a mask is the name of a map"),
        ({"mask": "nowhere:1"}, 404, "nowhere"),
        ({"edits": "nothing"}, 404, "nothing"),
        ({"edits": geojson_on(folder / "land.tif", [box(1, 1, 5, 5)])}, 400, "Feature 1 of the edits has no class"),
        ({"edits": geojson_on(folder / "land.tif", [box(1, 1, 5, 5, code=200)])}, 400, "its no-data value"),
        ({"barriers": {"type": "LineString", "coordinates": [[4e6, 3e6], [5e6, 2e6]]}}, 400, "true CRS"),
        ({"barriers": {"type": "LineString", "coordinates": [[5, 50]]}}, 400, "a line of one vertex"),
        ({"barriers": {"sha256": "0"}}, 400, "send them again"),
        ({"barriers": [1]}, 400, "GeoJSON"),
    ]:
        answer = cluster.request("POST", path, json={"raster": "land"} | changes)
        assert (answer.status_code, words in answer.text) == (status, True), answer.text


def test_candidates_are_ranked_as_on_one_machine(cluster, cli, folder):
    shapes = [box(col, 250, 30, 20, name=str(col)) for col in (100, 4080, 4390, 8180, 9000)]
    file = save_shapes(folder / "sites.geojson", "land.tif", shapes, 4326)
    job = "--kind", "rank", "--candidates", file, "--to-class", 1
    assert both_ways(cluster, "land", "coarse", *job) == cli.census("land.tif", "coarse.tif", *job)
    request = {"kind": "rank", "candidates": json.loads(file.read_text()), "to_class": 1}
    alone, listed = (cluster.request("POST", "/v1/query", json=request | {"raster": each}).json() for each in ("land", ["land"]))
    assert alone["candidates"] == listed["layers"][0]["candidates"] == cli.census("land.tif", *job)["candidates"]


def test_a_mapping_unit_sees_across_tasks(cluster, cli):
    job = "--mmu", "1ha", "--mmu-fill", "neighbour", "--grid", 3000, "--metrics", "np,mesh_cbc"
    assert both_ways(cluster, "land", *job) == cli.census("land.tif", *job)


@pytest.mark.parametrize(
    "job",
    [
        "--at points.geojson",
        "--at points.geojson --patch-metrics gyrate",
        "--largest 50",
        "--grid 3000 --patch-metrics whole_area --min-cells 20",
    ],
)
def test_tables_of_whole_patches_are_those_of_one_machine(cluster, cli, folder, job):
    save_shapes("points.geojson", "land.tif", [point(col + 0.5, 300.5) for col in range(4000, 4500)])
    expected = cli.census("land.tif", *job.split(), "--patches", "here.csv", "--overwrite")
    job_id = cluster.run("submit", "land", *job.split(), "--keep-patches").stdout.strip()
    assert figures(json.loads(cluster.run("result", job_id, "--wait", "--format=json").stdout)) == expected
    cluster.run("patches", job_id, folder / "there.csv", "--overwrite")
    assert sorted(Path("there.csv").read_text().splitlines()) == sorted(Path("here.csv").read_text().splitlines())


@pytest.mark.parametrize("epsg", [3035, 4326])
def test_an_imported_map_serves_as_zones_and_may_be_replaced(cluster, cli, tmp_path, epsg):
    namesake = save_shapes(tmp_path / "set.geojson", "land.tif", [box(0, 0, 5, 5, name="300")])
    cluster.run("regions", "add", "zones", namesake, "--overwrite")
    for seed in 1, 2:
        zones = str(tmp_path / f"{seed}.tif")
        drawn = save(str(tmp_path / "drawn.tif"), land(40, 1100, (7, 5, 300, 9), seed, np.uint16), nodata=9, cell=(45, 45))
        gdal.Warp(zones, drawn, dstSRS=f"EPSG:{epsg}")
        cluster.run("import", zones, "--name", "zones", "--overwrite")
        for picked in [], ["--region", 300]:
            assert both_ways(cluster, "land", "--regions", "zones", *picked) == cli.census("land.tif", "--regions", zones, *picked)


def test_a_new_map_is_an_old_one_with_corrected_tiles_and_edits(cluster, cli, folder):
    cells = gdal.Open("land.tif").ReadAsArray()
    for name, col, codes in ("west", 10, (5, 200)), ("east", 60, (1, 6)):
        cells[20:70, col : col + 80] = tile = land(50, 80, codes=codes)
        save(f"{name}.tif", tile, nodata=200, at=(4e6 + 30 * col, 3e6 - 30 * 20))
    cells[:30, :30], cells[5:9, 8300:8310] = 200, 7
    alerts = save_shapes("alerts.geojson", "land.tif", [box(0, 0, 30, 30, code="nodata"), box(8300, 5, 10, 4, code=7)])
    expected = cli.census(save("corrected.tif", cells, nodata=200))
    corrections = "import", "west.tif", "east.tif", "--edits", alerts, "--from", "old", "--tile-nodata=erase"

    cli("import", "land.tif", "--to", "old")
    cli(*corrections, "--to", "new")
    shutil.rmtree("old")
    assert cli.census("new") == expected
    assert "on its grid" in cli.refusal("import", "coarse.tif", "--from", "new", "--to", "newer")

    cluster.run("import", "land.tif", "--name", "old")
    assert cluster.request("PUT", "/v1/maps/old/legend", json={"legend": "corine"}).ok
    cluster.run(*corrections, "--name", "old", "--overwrite")
    assert both_ways(cluster, "old") == cli.census("corrected.tif", "--legend", "corine")


@pytest.mark.parametrize("options, words", [
    (["--fill", 48], "no-data in the old map"),
    (["--legend", "legend.csv"], "no-data in the old map"),
    (["--group", "wood=1,48", "--group", "other=*"], "which the old map's import reclassed"),
])
def test_a_tile_in_the_codes_from_before_the_import_is_refused(cluster, cli, tmp_path, options, words):
    Path("legend.csv").write_text("class,name\n1,Wood\n48,No data\n")
    cells = land(40, 40, codes=(1, 2, 48))
    before = save(str(tmp_path / "before.tif"), cells)
    cells[:9, :9] = 48
    tile = save(str(tmp_path / "tile.tif"), cells[:20, :20])
    answer = ["--fill", "none"] if "--group" in options else []
    expected = cli.census(save(str(tmp_path / "after.tif"), cells), *options, *answer)["landscape"]
    cli("import", before, *options, "--to", tmp_path / "old")
    cluster.run("import", before, *options, "--name", "coded", "--overwrite")

    assert words in cli.refusal("import", tile, "--fill", "none", "--from", tmp_path / "old", "--to", tmp_path / "new")
    refused = cluster.run("import", tile, "--fill", "none", "--from", "coded", "--name", "coded", "--overwrite", check=False)
    assert refused.returncode == 2 and words in refused.stderr

    cli("import", tile, *options, *answer, "--to", tmp_path / "tile")
    cluster.run("import", tmp_path / "tile", "--from", "coded", "--name", "coded", "--overwrite", "--tile-nodata=erase")
    assert both_ways(cluster, "coded")["landscape"] == expected


def test_a_new_map_outlasts_its_purged_source_but_never_loses_its_legend(cluster, cli):
    alerts = save_shapes("alert.geojson", "land.tif", [box(0, 0, 30, 30, code=1)])
    for name in "bare", "styled":
        cluster.run("import", "coarse.tif", "--name", name)
    assert cluster.request("PUT", "/v1/maps/styled/legend", json={"legend": {"3": "No data"}}).ok

    def correct(name):
        return cluster.run("import", "--edits", alerts, "--from", name, "--name", f"{name}-2", check=False)

    with ThreadPoolExecutor() as pool:
        cluster.freeze(*cluster.names("worker"))
        try:
            imports = pool.map(correct, ["bare", "styled"])
            eventually(lambda: {"bare-2", "styled-2"} <= {job["raster"] for job in cluster.request("GET", "/v1/jobs").json()["jobs"]})
            for name in "bare", "styled":
                cluster.run("maps", "delete", name)
            for item in cluster.request("GET", "/v1/trash").json()["trash"]:
                cluster.run("trash", "purge", item["id"])
        finally:
            cluster.thaw(*cluster.names("worker"))
        bare, styled = imports
    assert bare.returncode == 0 and both_ways(cluster, "bare-2")["classes"] == cli.census("coarse.tif", "--edits", alerts)["classes"]
    assert styled.returncode == 0, styled.stderr
    assert cluster.request("GET", "/v1/maps/styled-2").json()["legend"] == {"3": "No data"}
    assert both_ways(cluster, "styled-2")["digest"] == cli.census("coarse.tif", "--edits", alerts, "--reclass", "3=nodata")["digest"]


@pytest.mark.parametrize("codes", [(1, 2, 1), range(1000, 11_001)], ids=["merged", "paged"])
def test_a_set_of_regions_that_lost_its_order_is_refused_as_edits(cluster, cli, codes):
    file = save_shapes("stack.geojson", "land.tif", [box(i % 90, i // 90, 3, 3, code=code) for i, code in enumerate(codes)])
    cluster.run("regions", "add", "stack", file, "--region-field", "class", "--overwrite")
    refused = cluster.run("query", "land", "--edits", "stack", check=False)
    assert refused.returncode == 2 and "--as edits" in refused.stderr


def test_a_query_gives_the_patches_at_points(cluster, cli):
    job = "--at", save_shapes("points.geojson", "land.tif", [point(col + 0.5, 9.5) for col in range(4090, 4100)])
    cli("run", "land.tif", *job, "--patches", "here.csv", "--overwrite")
    cluster.run("query", "land", *job, "--patches", "there.csv", "--overwrite")
    assert Path("there.csv").read_text() == Path("here.csv").read_text()


def test_a_table_of_regions_sees_the_changed_cells(cluster, cli):
    plots = save_shapes("plots.geojson", "land.tif", [box(col, 10, 90, 90, name=str(col)) for col in (10, 4050)])
    road = save_shapes("road.geojson", "land.tif", [line((0, 50), (4400, 60))])
    job = "--regions", plots, "--barriers", road, "--mask", "coarse:1,2", "--mmu", "1ha", "--metrics", "np"
    layers = both_ways(cluster, "land", "coarse", *job)["layers"]
    job_id = cluster.run("submit", "land", "coarse", *job, "--keep-region-table").stdout.strip()
    cluster.run("status", job_id, "--wait")
    cluster.run("download", job_id, "region_table", "table.csv", "--overwrite")
    expected = [each["metrics"]["np"] for layer in layers for region in layer["regions"] for each in region["classes"]]
    assert sorted(float(row["np"]) for row in read_csv("table.csv") if row["class"]) == sorted(expected)
