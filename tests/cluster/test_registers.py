"""Sets in pages: picking from them, counting them into a table, and keeping their objects."""

import json

import pytest
from api_checks import census, let_the_collector_pass, new_user, problem, start_workers, stop_workers, stored_files
from ground_truth import Sheet
from local_cluster import eventually, sandboxes_of
from osgeo import gdal
from region_tables import assert_same_rows, read_table, table_of
from sample_regions import FLAWED, geojson_of
from shapely.geometry import box

FARMS = {f"farm {i}": box(x := 10 + i * 37 % 101 / 50, y := 50 + i // 101 / 50, x + 0.021, y + 0.017) for i in range(10_201)}
SHEETS = {"a": Sheet("EPSG:4326", (10, 50, 12, 52), 500, 400), "b": Sheet("EPSG:3035", (4.32e6, 2.99e6, 4.46e6, 3.2e6), 280, 420)}


def fill(cluster):
    cluster.folder = cluster.dir.parent
    cluster.files = [sheet.save(cluster.folder / f"{name}.tif") for name, sheet in SHEETS.items()]
    for file in cluster.files:
        cluster.run("import", file, "--name", file.stem)
    cluster.farms = cluster.folder / "farms.geojson"
    cluster.farms.write_text(json.dumps(geojson_of(FARMS | FLAWED)))
    cluster.run("regions", "add", "farms", cluster.farms, "--invalid", "skip")
    return cluster


@pytest.fixture(scope="module")
def shared(new_module_cluster):
    return fill(new_module_cluster("--control-nodes", 1, "--set", "grain_side=64", "--set", "fan_in=3"))


def pick(cluster, names, **more):
    return cluster.request("POST", "/v1/query", json={"raster": "a", "regions": "farms", "region": names, **more})


def pages_in(cluster):
    return [file for file in stored_files(cluster, "uploads") if file.suffix == ".page"]


def test_picking_from_pages_gives_what_picking_from_the_file_does(shared):
    picks = [word for name in ("farm 10200", "farm 0", "bow tie", "farm 777", "farm 0") for word in ("--region", name)]
    expected = census(shared, "run", *shared.files, "--regions", shared.farms, *picks, "--invalid", "skip")
    assert census(shared, "query", "a", "b", "--region-set", "farms", *picks, "--invalid", "skip") == expected
    assert "skipped" not in pick(shared, "farm 3", invalid="skip").json()
    assert "skipped" in pick(shared, ["farm 3", "road"], invalid="skip").json()  # It is not the remembered answer.
    assert "No region has 'farm x'" in problem(pick(shared, "farm x"), 400)
    assert "Self-intersection" in problem(pick(shared, "bow tie"), 400)
    assert "among: name" in problem(pick(shared, "farm 1", region_field="id"), 400)
    assert "--radii" in problem(pick(shared, "farm 1", radii=["1km"]), 400)


def test_a_large_set_that_is_sent_as_geojson_is_picked_from_pages_or_else_from_its_text(new_cluster):
    cluster = fill(new_cluster("--control-nodes", 1))
    names, sent = ["farm 10200", "bow tie", "farm 7"], geojson_of(FARMS | FLAWED)
    expected = pick(cluster, names, invalid="skip").json() | {"run": None}
    for name, is_lost in ("textless", lambda file: file.stat().st_size > 1 << 20), ("pageless", lambda file: file.suffix == ".page"):
        before = set(stored_files(cluster, "uploads"))
        assert cluster.request("PUT", f"/v1/regions/{name}", json=sent).ok
        lost = [file for file in set(stored_files(cluster, "uploads")) - before if is_lost(file)]
        assert lost
        for file in lost:
            file.unlink()
        assert pick(cluster, names, regions=name, invalid="skip").json() | {"run": None} == expected


def test_a_set_in_pages_can_still_be_used_whole(shared):
    job = ("--invalid", "skip", "--metrics", "np")
    assert census(shared, "submit", "a", "--region-set", "farms", *job, "--wait") == census(shared, "run", shared.files[0], "--regions", shared.farms, *job)
    features = shared.request("GET", "/v1/regions/farms").json()["features"]
    assert [feature["properties"]["name"] for feature in features] == [*FARMS, *FLAWED]


@pytest.mark.parametrize("way", ["set", "file", "grid"])
def test_the_workers_table_has_the_rows_of_one_machines_result(shared, way):
    local = ["--grid", "7"] if way == "grid" else ["--regions", shared.farms, "--invalid", "skip"]
    remote = ["--region-set", "farms", "--invalid", "skip"] if way == "set" else local
    files = shared.files
    if way == "grid":  # It counts cells, so it needs two maps on one grid.
        files = [files[0], shared.folder / "cut.tif"]
        gdal.Translate(str(files[1]), str(files[0]), srcWin=[0, 0, 280, 333])
        shared.run("import", files[1], "--name", "cut")
    job = shared.run("submit", *(file.stem for file in files), *remote, "--metrics", "np,pland,ed", "--keep-region-table").stdout.strip()
    result = census(shared, "result", job, "--wait")
    shared.run("download", job, "region_table", file := shared.folder / f"{way}.parquet")
    assert_same_rows(read_table(file), table_of(census(shared, "run", *files, *local, "--metrics", "np,pland,ed")))
    assert [layer["region_table"]["invalid"] for layer in result["layers"]] == [0 if way == "grid" else len(FLAWED)] * 2
    shared.run("store", "check", "--config", shared.config_file("control-0"))


def test_invalid_regions_are_all_named_unless_they_are_skipped(shared):
    for words in ("regions", "add", "other", shared.farms), ("submit", "a", "--region-set", "farms", "--keep-region-table"):
        refused = shared.run(*words, check=False)
        assert refused.returncode == 2 and all(f"'{name}'" in refused.stderr for name in FLAWED)


def test_a_set_is_taken_only_whole_and_from_ones_own_upload(shared):
    (head,) = (file for file in stored_files(shared, "uploads") if file.name == "geojson")
    page, directory = next(head.parent.glob("*.page")), head.read_bytes()[8:-8]
    upload = shared.request("POST", "/v1/uploads").json()["id"]
    assert "checksum" in problem(shared.request("PUT", f"/v1/uploads/{upload}/{page.name}", data=page.read_bytes()[:-1]), 400)
    assert "reserved" in problem(shared.request("PUT", f"/v1/uploads/{upload}/geojson", data=b"x"), 400)
    path = f"/v1/regions/mine?upload={upload}"
    assert "lacks a page" in problem(shared.request("PUT", path, data=directory), 400)
    assert "directory" in problem(shared.request("PUT", path, data=b"{}"), 400)
    problem(shared.request("PUT", path, data=directory, headers=new_user(shared, "other")), 404)


def test_a_warm_pick_needs_no_store_and_a_lost_page_is_reported(new_cluster):
    cluster = fill(new_cluster("--control-nodes", 1, workers=1))
    assert pick(cluster, "farm 5").status_code == 200
    for page in pages_in(cluster):
        page.unlink()
    assert pick(cluster, "farm 5", connectivity=4).status_code == 200
    assert ".page is missing" in pick(cluster, "farm 9000").json()["detail"]  # So the first pick had not read it.
    checked = cluster.run("store", "check", "--config", cluster.config_file("control-0"), check=False)
    assert checked.returncode != 0 and "the regions farms" in checked.stdout + checked.stderr


def test_pages_outlast_their_purged_set_until_its_job_has_ended(new_cluster):
    cluster = fill(new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=0", workers=1))
    stop_workers(cluster)
    job = cluster.submit({"raster": "a", "regions": "farms", "invalid": "skip", "region_table": True})
    cluster.run("regions", "delete", "farms")
    cluster.run("trash", "purge", cluster.request("GET", "/v1/trash").json()["trash"][0]["id"])
    let_the_collector_pass(cluster)
    start_workers(cluster)
    assert cluster.wait(job)["state"] == "done"
    eventually(lambda: not pages_in(cluster))


def test_polygons_in_the_maps_crs_start_no_sandbox(new_cluster):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.run("synth", "--name", "land", "--preset", "country", "--size", "300x300")
    point = {"type": "Point", "coordinates": [-50, -10]}
    for more in {"regions": geojson_of({"ring": box(-170, -80, 0, 80).difference(box(-2, 1, -1, 2))})}, {"regions": geojson_of({"p": point}), "radii": ["1km"]}:
        assert cluster.request("POST", "/v1/query", json={"raster": "land", **more}).status_code == 200
    assert sandboxes_of(cluster.pids("control-0")[0]) == []  # Once placing has needed one, spares stay.
