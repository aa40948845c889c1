"""Queries, and jobs on several maps: the same results as one machine gives, and what a query promises."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_checks import census, new_user, problem, start_workers, stop_workers, stored_files
from local_cluster import eventually
from osgeo import gdal
from sample_regions import awkward_polygons, box, polygon, save_regions

YEARS = ["land_1985", "land_1986", "land_1987"]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """Its maps are cut into deep trees of tasks. The last year has coarser cells than the others."""
    cluster = new_module_cluster("--set", "grain_side=128", "--set", "fan_in=3", "--set", "pools=2", workers=3)
    folder = cluster.dir.parent
    cluster.files = [folder / f"{name}.tif" for name in YEARS]
    for seed, file in enumerate(cluster.files):
        cluster.run("synth", file, "--size", "900x700", "--preset", "typical", "--seed", seed + 1)
    gdal.Translate(str(folder / "coarse.tif"), str(cluster.files[2]), width=750, height=500)
    (folder / "coarse.tif").replace(cluster.files[2])
    for name, file in zip(YEARS, cluster.files, strict=True):
        cluster.run("import", file, "--name", name)
    features = [(f"n{i % 12}", shape) for i, shape in enumerate(awkward_polygons(cluster.files[0], 20, 3))]
    features.append(("off", polygon(cluster.files[0], box(-90, 0, 9, 9))))
    cluster.regions = save_regions(folder / "regions.gpkg", features, cluster.files[0])
    cluster.run("regions", "add", "farms", cluster.regions)
    return cluster


def query(cluster, body, **more):
    return cluster.request("POST", "/v1/query", json=body, **more)


def answer(response):
    assert response.status_code == 200, response.text
    return response.json()


# Tiles of 4 cells make a map so costly that a query is cut by place, if it has only one pass.
JOBS = [
    [],
    ["--tile", "4"],
    ["--window", "100,50,300,200", "--reclass", "10=1,20=1", "--connectivity", "4"],
    ["--metrics", "everything", "--radius", "3", "--window", "0,0,400,300"],
    ["--regions", "REGIONS"],
    ["--regions", "REGIONS", "--tile", "4", "--edge-depth", "30m"],
    ["--regions", "REGIONS", "--metrics", "mesh_cbc,area_md,enn_mn"],
    ["--regions", "REGIONS", "--tile", "4", "--edge-depth=2"],
    ["--grid", "200"],
    ["--grid", "100", "--tile", "4"],
    ["--kind", "density", "--forest", "10", "--side", "7", "--regions", "REGIONS"],
    ["--kind", "morphology", "--forest", "10"],
]


@pytest.mark.parametrize("job", JOBS, ids=" ".join)
def test_a_query_a_job_and_one_machine_give_the_same(cluster, job):
    job = [cluster.regions if word == "REGIONS" else word for word in job]
    count = 2 if {"--window", "--grid", "--side", "--edge-depth=2", "morphology"} & set(job) else 3  # Those count cells, so they need one grid.
    expected = census(cluster, "run", *cluster.files[:count], *job)
    assert census(cluster, "query", *(["land_*"] if count == 3 else YEARS[:count]), *job) == expected
    assert census(cluster, "submit", *YEARS[:count], *job, "--wait") == expected
    assert {"layer": YEARS[1], **census(cluster, "query", YEARS[1], *job)} == expected["layers"][1]


def test_a_small_query_is_one_task_and_a_costly_one_is_cut(cluster):
    assert answer(query(cluster, {"raster": YEARS[:2], "window": [0, 0, 300, 300]}))["run"]["tasks"] == 1
    assert answer(query(cluster, {"raster": YEARS[0], "tile": 4, "no_reuse": True}))["run"]["tasks"] > 3


@pytest.mark.parametrize("job", [[], ["--regions", "REGIONS"], ["--grid", "20"]], ids=" ".join)
def test_a_change_is_a_query_too(cluster, job):
    job = [cluster.regions if word == "REGIONS" else word for word in job] + ["--kind", "change"]
    expected = census(cluster, "verify", *cluster.files[:2], *job)
    assert census(cluster, "query", *YEARS[:2], *job) == expected
    assert census(cluster, "submit", *YEARS[:2], *job, "--wait") == expected


def test_a_list_gives_layers_even_for_one_map_and_run_names_the_versions(cluster):
    result = answer(query(cluster, {"raster": [YEARS[0]]}))
    version = cluster.request("GET", f"/v1/maps/{YEARS[0]}").json()["version"]
    assert [layer["layer"] for layer in result["layers"]] == [YEARS[0]]
    assert result["run"]["maps"] == [{"name": YEARS[0], "version": version}]


def test_each_layer_has_its_own_maps_legend(cluster):
    for name in "named_a", "named_b", "named_c":
        cluster.run("import", cluster.files[0], "--name", name)
    for name in "a", "b":
        assert cluster.request("PUT", f"/v1/maps/named_{name}/legend", json={"legend": {"10": {"name": name}}}).ok
    for words in ["query", "named_*"], ["submit", "named_*", "--wait"]:
        layers = census(cluster, *words)["layers"]
        names = [next(each.get("name") for each in layer["classes"] if each["class"] == 10) for layer in layers]
        assert names[:2] == ["a", "b"] and names[2] not in ("a", "b")


def test_region_picks_from_a_stored_set_as_it_is_now(cluster):
    def picked(*words):
        return census(cluster, *words, YEARS[0], "--region-set", "plots", "--region", "n3")["regions"]

    cluster.run("regions", "add", "plots", cluster.regions)
    expected = census(cluster, "run", cluster.files[0], "--regions", cluster.regions)["regions"][3:4]
    assert picked("query") == expected == picked("submit", "--wait")
    square = [("n3", polygon(cluster.files[0], box(0, 0, 10, 10)))]
    other = save_regions(cluster.dir.parent / "other.gpkg", square, cluster.files[0])
    cluster.run("regions", "add", "plots", other, "--overwrite")
    assert picked("query") == census(cluster, "run", cluster.files[0], "--regions", other)["regions"] != expected
    assert "No region has 'n4'" in problem(query(cluster, {"raster": YEARS[0], "regions": "plots", "region": "n4"}), 400)


@pytest.mark.parametrize("job", [["--tile", "4"], ["--largest", "20"], ["--regions", "REGIONS", "--patch-metrics", "shape,enn", "--min-cells", "3"]], ids=" ".join)
def test_a_table_of_patches_comes_with_the_answer(cluster, tmp_path, job):
    job = [cluster.regions if word == "REGIONS" else word for word in job]
    here, there = tmp_path / "here.csv", tmp_path / "there.csv"
    assert census(cluster, "query", YEARS[0], *job, "--patches", there) == census(cluster, "run", cluster.files[0], *job, "--patches", here)
    rows = sorted(here.read_text().splitlines())
    assert sorted(there.read_text().splitlines()) == rows and len(rows) > 100
    assert cluster.run("query", YEARS[0], "--patches", there, check=False).returncode == 2
    assert sorted(there.read_text().splitlines()) == rows


def test_a_long_table_of_patches_is_left_to_a_job(cluster):
    cluster.run("synth", "--name", "dots", "--size", "1500x1500", "--preset", "checkerboard")
    assert "submit it as a job" in problem(query(cluster, {"raster": "dots", "connectivity": 4, "patches": True}), 400)


def test_a_query_leaves_nothing_behind(cluster):
    def traces():
        return stored_files(cluster, "results"), cluster.request("GET", "/v1/jobs?limit=1").json()["jobs"]

    before, uploads = traces(), set(stored_files(cluster, "uploads"))
    for job in JOBS[4:7]:
        cluster.run("query", "land_*", *[cluster.regions if word == "REGIONS" else word for word in job])
    assert set(traces()[0]) <= set(before[0]) and traces()[1] == before[1]
    assert set(stored_files(cluster, "uploads")) <= uploads


@pytest.mark.parametrize(("body", "status", "words"), [
    ({"raster": "nowhere_*"}, 404, "No map's name matches"),
    ({"raster": ["land_1985", "nowhere"]}, 404, "nowhere"),
    ({"raster": ["land_*", "land_1985"]}, 400, "twice"),
    ({"raster": "land_[0-9]*"}, 400, "cannot name a map"),
    ({"raster": []}, 400, "names a map"),
    ({"raster": "land_1985", "polygons": True}, 400, "submit it as a job"),
    ({"raster": "land_*", "patches": True}, 400, "one map at a time"),
    ({"raster": "land_*", "window": [0, 0, 800, 600]}, 400, "The map land_1987: The window"),
    ({"raster": "land_1985", "region": "n1"}, 400, "picks from"),
    ({"raster": "land_1985", "regions": "nowhere"}, 404, "no regions named"),
    ({"raster": "land_*", "kind": "change"}, 400, "names 3 maps"),
    ([], 400, "JSON object"),
], ids=str)
def test_a_wrong_query_is_told_why(cluster, body, status, words):
    assert words in problem(query(cluster, body), status)


def test_a_costly_query_is_told_to_submit_a_job(cluster):
    assert cluster.wait(cluster.submit_synth("wide", size=(8192, 8192)))["state"] == "done"
    assert "submit it as a job" in problem(query(cluster, {"raster": "wide", "metrics": ["enn_mn"]}), 400)


def test_a_revoked_token_gets_nothing_from_any_node(cluster):
    made = cluster.request("POST", "/v1/tokens", json={"user": "portal", "role": "analyst"}).json()
    asks = {"body": {"raster": YEARS[0]}, "headers": {"Authorization": f"Bearer {made['token']}"}}
    for node in cluster.names("control"):
        answer(query(cluster, via=node, **asks))
    assert cluster.request("DELETE", f"/v1/tokens/{made['id']}").ok
    for node in reversed(cluster.names("control")):
        problem(query(cluster, via=node, **asks), 401)


def test_a_map_that_is_replaced_and_purged_beneath_queries_gives_one_version_or_the_other(cluster):
    digests = [census(cluster, "run", file)["digest"] for file in cluster.files[:2]]
    cluster.run("import", cluster.files[0], "--name", "moving")
    over = threading.Event()

    def keep_asking(node):
        seen = set()
        while not over.is_set():
            seen.add(answer(query(cluster, {"raster": "moving", "no_reuse": node != "control-0"}, via=node))["digest"])
        return seen

    with ThreadPoolExecutor(3) as pool:
        askers = [pool.submit(keep_asking, node) for node in cluster.names("control")]
        try:
            for turn in 1, 0, 1:
                cluster.run("import", cluster.files[turn], "--name", "moving", "--overwrite")
                for node in cluster.names("control"):
                    assert answer(query(cluster, {"raster": "moving"}, via=node))["digest"] == digests[turn]
                for item in json.loads(cluster.run("trash", "--format", "json").stdout)["trash"]:
                    cluster.run("trash", "purge", item["id"])
        finally:
            over.set()
    assert set().union(*(asker.result() for asker in askers)) == set(digests)


def test_a_crowd_is_answered_or_refused_and_a_light_visitor_is_served(new_cluster):
    cluster = new_cluster("--set", "worker_cores=1", workers=1)
    assert cluster.wait(cluster.submit_synth("land", size=(4096, 4096)))["state"] == "done"
    portal = new_user(cluster, "portal")
    heavy = {"raster": "land", "edge_depth": 1, "window": [0, 0, 3500, 3500], "no_reuse": True}
    expected = answer(query(cluster, heavy))["digest"]

    def ask(visitor, body):
        return query(cluster, body, headers=portal | {"Patchcensus-Visitor": visitor})

    with ThreadPoolExecutor(40) as pool:
        crowd = [pool.submit(ask, "robot", heavy) for _ in range(40)]
        eventually(lambda: any(each.done() and each.result().status_code == 429 for each in crowd))
        answer(ask("reader", {"raster": "land", "window": [0, 0, 50, 50]}))
    for response in (each.result() for each in crowd):
        assert "try again" in problem(response, 429) if response.status_code != 200 else (
            response.json()["digest"] == expected)


def test_without_workers_a_query_is_refused_at_once(new_cluster):
    cluster = new_cluster(workers=1)
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    stop_workers(cluster)
    assert "No workers" in problem(query(cluster, {"raster": "land"}), 503)
    start_workers(cluster)
    eventually(lambda: query(cluster, {"raster": "land"}).status_code == 200)


def test_scattered_plots_take_tasks_only_where_they_lie(cluster, tmp_path):
    boxes = [box(3, 3, 110, 110), box(780, 590, 110, 105), box(380, 370, 9, 30)]
    plots = [(f"plot{i}", polygon(cluster.files[0], each)) for i, each in enumerate(boxes)]
    job = ["--regions", save_regions(tmp_path / "plots.gpkg", plots, cluster.files[0]), "--tile", "1", "--no-reuse"]
    result = json.loads(cluster.run("query", YEARS[0], *job, "--format", "json").stdout)
    whole = json.loads(cluster.run("query", YEARS[0], "--tile", "4", "--no-reuse", "--format", "json").stdout)
    assert 3 < result.pop("run")["tasks"] <= 0.6 * whole["run"]["tasks"]
    assert result == census(cluster, "verify", cluster.files[0], *job)
