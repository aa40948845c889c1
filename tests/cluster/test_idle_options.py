"""No option is passed over in silence, and nothing that must fail is accepted."""

import json

import pytest
from api_checks import census, problem
from sample_maps import save, squares
from sample_shapes import box, save_shapes

ROUTES = ["run", "land.tif"], ["verify", "land.tif"], ["query", "land"], ["submit", "land", "--wait"]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster("--control-nodes", 1, workers=1)
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(cluster.dir.parent)
        cluster.run("import", save("land.tif", squares([1, 2, 3]), nodata=0), "--name", "land")
        cluster.run("import", save("far.tif", squares([1, 2, 3]), epsg=32632, at=(4_680_000, 1_800_000)), "--name", "far")
        yield cluster


@pytest.mark.parametrize(("option", "user"), [
    ("--radius 3", "--metrics prox_mn"),
    ("--similarity 1:2=0.5", "--metrics simi_mn --radius 3"),
    ("--contrast 1:2=0.5", "--metrics teci"),
    ("--contrast 1:2=0.5", "--metrics econ_mn"),
    ("--max-classes 9", "--metrics rpr"),
    ("--max-classes 9", ""),
])
def test_an_option_that_no_metric_uses_is_refused(cluster, option, user):
    for route in ROUTES:
        done = cluster.run(*route, *option.split(), "--metrics", "np,enn_mn", check=False)
        assert done.returncode == 2 and f"{option.split()[0]} would change nothing" in done.stderr
        assert census(cluster, *route, *option.split(), *user.split())["warnings"] == []


@pytest.mark.parametrize(("job", "routes"), [
    ("--geoparquet", ROUTES),
    ("--region-field county --regions {}", ROUTES),
])
def test_an_option_that_cannot_be_obeyed_is_refused(cluster, job, routes):
    for route in routes:
        done = cluster.run(*route, *job.format(route[1]).split(), check=False)
        assert done.returncode == 2 and job.split()[0] in done.stderr, route


@pytest.mark.parametrize("body", [
    {"radius": 3}, {"similarity": {"1:2": 0.5}}, {"metrics": ["np"], "contrast": {"1:2": 0.5}},
    {"kind": "focal", "metric": "shdi", "side": 3, "max_classes": 9}])
def test_the_api_refuses_such_an_option_itself(cluster, body):
    for path in "/v1/jobs", "/v1/query":
        assert "would change nothing" in problem(cluster.request("POST", path, json={"raster": "land"} | body), 400)


def test_geoparquet_needs_a_table_that_can_hold_it(cluster):
    for route in ROUTES[:2]:
        for table in "--patches", "--polygons":
            done = cluster.run(*route, "--geoparquet", table, "table.csv", check=False)
            assert done.returncode == 2 and "needs a Parquet file" in done.stderr
            cluster.run(*route, "--geoparquet", table, "table.parquet", "--overwrite")
    cluster.run(*ROUTES[3], "--geoparquet", "--keep-patches")


def test_an_empty_list_of_classes_is_not_taken_for_all(cluster):
    job = {"patches": True, "patch_classes": []}
    for path in "/v1/jobs", "/v1/query":
        assert "names no class" in problem(cluster.request("POST", path, json={"raster": "land"} | job), 400)
    for route in ROUTES[:2]:
        done = cluster.run(*route, "--patches", "none.csv", "--job", json.dumps(job), check=False)
        assert done.returncode == 2 and "names no class" in done.stderr


def test_a_query_has_no_geoparquet(cluster):
    assert "geoparquet" in problem(cluster.request("POST", "/v1/query", json={"raster": "land", "patches": True, "geoparquet": True}), 400)


@pytest.mark.parametrize(("body", "words"), [
    ({"raster": "far", "window": [0, 0, 50, 50], "metrics": ["ca"]}, "too much for the metric ca"),
    ({"raster": "far", "bbox": [4_680_000, 1_799_000, 4_681_000, 1_800_000], "metrics": ["ca"]}, "too much for the metric ca"),
    ({"raster": "land", "legend": "dynamicworld"}, "declares 0 as no-data"),
])
def test_a_job_that_its_map_rules_out_is_not_accepted(cluster, body, words):
    for path in "/v1/jobs", "/v1/query":
        assert words in problem(cluster.request("POST", path, json=body), 400)


def test_a_ranking_follows_its_first_metric_even_if_no_class_has_it(cluster):
    sites = save_shapes("sites.geojson", "land.tif", [box(0, 0, 60, 60, name="large"), box(0, 0, 9, 9, name="small")])
    lines = cluster.run("rank", "land.tif", "--candidates", sites, "--to-class", 2, "--metrics", "shdi,ca").stdout.splitlines()
    assert lines[0].split() == ["candidate", "change", "in", "shdi", "shdi", "ca"]
    assert [line.split()[0] for line in lines[1:4]] == ["(none)", "small", "large"]
