"""What a token may see and do: the role query, rates, expiries, private sets, and other sites' pages."""

import json
import re
from pathlib import Path

import geopandas
import patchcensus
import pytest
import requests
import shapely.geometry
from api_checks import accepted, bearer, new_user, problem, start_workers, stop_workers
from local_cluster import eventually

PORTAL = "https://maps.example.org"
OVER_RATE = "may send 0.001 queries a second"
DESCRIPTION = json.loads((Path(__file__).parents[2] / "docs/openapi.json").read_text())
USES_OF_A_SET = [{"regions": "NAME"}, {"regions": "NAME", "region": "plot"}, {"regions": "NAME", "region": "plo"},
                 {"edits": "NAME"}, {"barriers": "NAME"}, {"kind": "rank", "candidates": "NAME", "to_class": 10},
                 {"at": "NAME", "patches": True}]
USES_OF_A_MAP = [{"raster": "NAME"}, {"raster": "NAME*"}, {"raster": ["land_1", "NAME"]}, {"mask": "NAME:10"},
                 {"kind": "change", "raster": ["land_1", "NAME"]}, {"regions": "map:NAME"}]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster("--set", f'cors_origins=["{PORTAL}"]', workers=1)
    cluster.versions = {name: cluster.wait(cluster.submit_synth(name, size=(1100, 1100)))["id"]
                        for name in ("land_1", "land_2", "hidden")}
    x, width, _, y, _, height = cluster.request("GET", f"/v1/maps/land_1/{cluster.versions['land_1']}/layout").json()["transform"]
    ring = [[x + col * width, y + row * height] for col, row in [(5, 5), (40, 5), (40, 30), (5, 30), (5, 5)]]
    cluster.plots = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}}, "features": [
        {"type": "Feature", "properties": {"name": "plot", "class": 10}, "geometry": {"type": "Polygon", "coordinates": [ring]}}]}
    cluster.lender, cluster.rival = new_user(cluster, "lender"), new_user(cluster, "rival")
    for name in "towns", "states", "farms?private=true":
        put_set(cluster, name, cluster.lender)
    cluster.portal = token(cluster, "portal", "--role", "query", "--maps", "land_*,dem", "--region-sets", "towns")
    return cluster


def token(cluster, *words):
    return bearer(cluster.run("tokens", "create", *words).stdout.strip())


def answer(cluster, method, path, who, via="control-0", **more):
    """Sits out an outage or an overload."""
    def answered():
        response = cluster.request(method, path, via, who, **more)
        return (response.status_code not in (429, 503) or OVER_RATE in response.text) and [response]

    return eventually(answered)[0]


def put_set(cluster, name, who):
    response = answer(cluster, "PUT", f"/v1/regions/{name}", who, json=cluster.plots)
    assert response.status_code == 200, response.text
    return response.json()


def ask(cluster, who, use=None, name="", path="/v1/query", via="control-0"):
    return answer(cluster, "POST", path, who, via, data=json.dumps({"raster": "land_1", **(use or {})}).replace("NAME", name))


def names(cluster, kind, who):
    return [each["name"] for each in answer(cluster, "GET", f"/v1/{kind}", who).json()[kind]]


def assert_seems_absent(asking, name):
    assert problem(asking(name), 404).replace(name, "nothing") == problem(asking("nothing"), 404)


def test_the_role_query_opens_only_the_paths_that_read_maps_and_sets(cluster):
    opened = {operation["operationId"] for path, methods in DESCRIPTION["paths"].items() for method, operation in methods.items()
              if "security" not in operation
              and answer(cluster, method.upper(), re.sub("{.*?}", "0", path), cluster.portal).status_code != 403}
    assert opened == {"query", "listMaps", "getMap", "getLayout", "getPicture", "listRegionSets", "getRegionSet", "getCaller",
                      "getPageSettings"}


def test_lists_patterns_and_pictures_show_only_a_tokens_own_maps_and_sets(cluster):
    assert names(cluster, "maps", cluster.portal) == ["land_1", "land_2"]
    assert names(cluster, "regions", cluster.portal) == ["towns"]
    layers = ask(cluster, cluster.portal, {"raster": "*", "regions": "towns"}).json()["layers"]
    assert [each["layer"] for each in layers] == ["land_1", "land_2"]
    for tail in "", "/VERSION/layout", "/VERSION/pictures/0/0/0":
        def get(name, tail=tail):
            return answer(cluster, "GET", f"/v1/maps/{name}" + tail.replace("VERSION", cluster.versions.get(name, "0")), cluster.portal)

        assert get("land_1").status_code == 200
        assert_seems_absent(get, "hidden")
    assert_seems_absent(lambda name: answer(cluster, "GET", f"/v1/regions/{name}", cluster.portal), "states")
    for path in "/v1/maps", "/v1/maps/land_1", "/v1/regions":
        assert not re.search("admin|lender", answer(cluster, "GET", path, cluster.portal).text)


@pytest.mark.parametrize(("use", "name"), [*((use, "hidden") for use in USES_OF_A_MAP), *((use, "states") for use in USES_OF_A_SET)], ids=str)
def test_a_query_cannot_use_what_its_token_may_not_see_even_if_its_user_has_had_the_answer(cluster, use, name):
    assert ask(cluster, new_user(cluster, "portal"), use, name).status_code in (200, 400)
    assert_seems_absent(lambda name: ask(cluster, cluster.portal, use, name), name)


@pytest.mark.parametrize("path", ["/v1/query", "/v1/jobs"])
def test_a_private_set_exists_only_for_its_owner_and_admins(cluster, path):
    for use in USES_OF_A_SET:
        assert_seems_absent(lambda name, use=use: ask(cluster, cluster.rival, use, name, path), "farms")
    for method in "GET", "DELETE":
        assert_seems_absent(lambda name, method=method: answer(cluster, method, f"/v1/regions/{name}", cluster.rival), "farms")
    assert "lender" not in problem(answer(cluster, "PUT", "/v1/regions/farms?overwrite", cluster.rival, json=cluster.plots), 409)
    assert ["farms" in names(cluster, "regions", who) for who in (cluster.rival, cluster.lender, None)] == [False, True, True]
    assert all(ask(cluster, who, {"regions": "farms"}, path=path).ok for who in (cluster.lender, None))


def test_a_token_for_queries_sees_a_private_set_only_if_it_is_its_users_and_was_named(cluster):
    given = [("lender",), ("rival", "--region-sets", "farms"), ("lender", "--region-sets", "farms")]
    statuses = [ask(cluster, token(cluster, *each, "--role", "query"), {"regions": "farms"}).status_code for each in given]
    assert statuses == [404, 404, 200]


def test_a_map_of_zones_and_a_set_of_one_name_never_stand_for_each_other(cluster):
    def regions(who, name):
        response = ask(cluster, who, {"regions": name, "metrics": ["ta"]})
        return [each["region"] for each in response.json()["regions"]] if response.ok else response.status_code

    cluster.wait(cluster.submit_synth("zones", size=(100, 100)))
    zones = regions(None, "map:zones")
    assert len(zones) > 1 and regions(None, "zones") == 404
    put_set(cluster, "zones?private=true", cluster.lender)
    for who, expected in ((None, [zones, ["plot"]]), (cluster.rival, [zones, 404]), (cluster.portal, [404, 404]),
                          (token(cluster, "lender", "--role", "query", "--maps", "land_1", "--region-sets", "zones"), [404, ["plot"]]),
                          (token(cluster, "lender", "--role", "query", "--maps", "land_1,zones", "--region-sets", "towns"), [zones, 404])):
        assert [regions(who, name) for name in ("map:zones", "zones")] == expected


def assert_job_is_hidden(cluster, job):
    for tail in "", "?wait=5", "/request", "/result", "/regions", "/patches", "/labels", "/outputs/patches", "/cancel":
        method = "POST" if tail == "/cancel" else "GET"
        assert_seems_absent(lambda name, method=method, tail=tail: answer(cluster, method, f"/v1/jobs/{name}{tail}", cluster.rival), job)
    assert_seems_absent(lambda name: ask(cluster, cluster.rival, {"regions": "job:NAME"}, name, "/v1/jobs"), job)


def test_a_job_on_a_private_set_is_private_and_so_is_one_on_its_regions(cluster):
    def submit(use):
        return accepted(ask(cluster, cluster.lender, use, path="/v1/jobs"))

    stop_workers(cluster)
    try:
        jobs = [submit({use: "farms"}) for use in ("regions", "edits", "barriers")]
        assert_job_is_hidden(cluster, jobs[0])
    finally:
        start_workers(cluster)
    for job in *jobs, submit({"regions": f"job:{jobs[0]}"}):
        assert cluster.wait(job)["state"] == "done"
        assert answer(cluster, "GET", f"/v1/jobs/{job}/result", cluster.lender).status_code == 200
        assert_job_is_hidden(cluster, job)
        assert_seems_absent(lambda name: ask(cluster, cluster.rival, {"regions": "job:NAME"}, name), job)
    shared = cluster.wait(submit({"regions": "states"}))["id"]
    assert ask(cluster, cluster.rival, {"regions": f"job:{shared}"}).status_code == 200
    assert_seems_absent(lambda name: ask(cluster, cluster.portal, {"regions": "job:NAME"}, name), shared)


def test_a_private_set_stays_so_when_it_is_replaced_or_restored(cluster, tmp_path):
    square = {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}
    (file := tmp_path / "mills.geojson").write_text(json.dumps({"type": "Feature", "properties": {"name": "a"}, "geometry": square}))
    assert cluster.run("regions", "add", "mills", file, "--private").stdout.split()[-1] == "yes"
    assert put_set(cluster, "mills?overwrite=true", None)["private"]
    old = next(each["id"] for each in answer(cluster, "GET", "/v1/trash", None).json()["trash"] if each["name"] == "mills")
    cluster.run("trash", "restore", old, "--name", "old_mills")
    assert {"mills", "old_mills"} <= set(names(cluster, "regions", None)) - set(names(cluster, "regions", cluster.rival))


def test_a_private_set_keeps_its_owner_and_is_hidden_in_the_trash(cluster):
    put_set(cluster, "wells?private=true", cluster.lender)
    assert put_set(cluster, "wells?overwrite=true", None)["owner"] == "lender"
    assert "wells" in names(cluster, "regions", cluster.lender)
    old = next(each["id"] for each in answer(cluster, "GET", "/v1/trash", None).json()["trash"] if each["name"] == "wells")
    assert_seems_absent(lambda name: answer(cluster, "POST", f"/v1/trash/{name}/restore", cluster.rival), old)
    assert_seems_absent(lambda name: answer(cluster, "DELETE", f"/v1/trash/{name}", cluster.rival), old)


def test_what_an_account_has_asked_changes_nothing_but_the_times_in_anothers_run(cluster):
    def run(who, body):
        return {key: value for key, value in ask(cluster, who, body).json()["run"].items() if key not in ("seconds", "core_seconds", "retries")}

    body = {"raster": "land_2", "window": [3, 3, 1090, 1090], "reclass": {"20": 10}}
    before = run(new_user(cluster, "first"), body)
    fresh = (new_user(cluster, f"deputy{number}", "admin") for number in range(1000))
    eventually(lambda: run(next(fresh), body)["reused_cells"])
    assert run(cluster.rival, body) == before
    job = cluster.wait(accepted(ask(cluster, cluster.rival, body, path="/v1/jobs")))["id"]
    of_job = answer(cluster, "GET", f"/v1/jobs/{job}/result", cluster.rival).json()["run"]
    assert not {"reused_cells", "cache_misses", "cache_bytes_read", "store_bytes_read", "store_reads", "store_bytes", "tiles"} & {*before, *of_job}
    assert run(cluster.rival, {**body, "no_reuse": True})["reused_cells"] == 0


def test_a_rate_binds_only_its_own_token(cluster):
    slow, other = (token(cluster, "portal", "--role", "query", "--rate", 0.001) for _ in range(2))
    for who in slow, other:
        assert answer(cluster, "GET", "/v1/me", who).ok
        assert OVER_RATE not in cluster.request("POST", "/v1/query", headers=who, json={"raster": "land_1"}).text
        refusal = ask(cluster, who)
        assert OVER_RATE in problem(refusal, 429) and 500 < int(refusal.headers["Retry-After"]) <= 1000


def test_a_token_that_has_expired_on_one_node_has_on_all(cluster):
    lasting = token(cluster, "portal", "--expires", "90d")
    made = json.loads(cluster.run("tokens", "create", "guest", "--expires", "1s", "--format", "json").stdout)
    eventually(lambda: answer(cluster, "GET", "/v1/me", bearer(made["token"])).status_code == 401)
    for node in cluster.names("control"):
        assert f"has expired ({made['id']}, at {made['expires']})" in problem(ask(cluster, bearer(made["token"]), via=node), 401)
        assert "has expired" in problem(ask(cluster, bearer(made["token"]), path="/v1/jobs", via=node), 401)
        assert ask(cluster, lasting, via=node).status_code == 200
    assert f"expired {made['expires']}" in cluster.run("tokens").stdout


def test_one_admins_token_never_expires(new_cluster):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    [first] = answer(cluster, "GET", "/v1/tokens", None).json()["tokens"]
    token(cluster, "deputy", "--role", "admin", "--expires", "1h")
    assert "never expires" in problem(answer(cluster, "DELETE", f"/v1/tokens/{first['id']}", None), 409)


@pytest.mark.parametrize(("wanted", "words"), [
    ({"map": "land"}, "spelling"), ({"maps": []}, "must list"), ({"maps": None}, "must list"), ({"maps": "land[12]"}, "cannot name a map"),
    ({"region_sets": [""]}, "cannot name"), ({"role": "analyst", "maps": "land"}, "Only the role query"), ({"rate": 0}, "A rate"),
    ({"rate": "9"}, "A rate"), ({"expires": 90}, "such as 90d"), ({"expires": "0d"}, "such as 90d"), ({"expires": "99999d"}, "such as 90d"),
], ids=str)
def test_a_wrong_limit_makes_no_token(cluster, wanted, words):
    assert words in problem(answer(cluster, "POST", "/v1/tokens", None, json={"user": "web", "role": "query", **wanted}), 400)


@pytest.mark.parametrize("flag", ["--maps", "--region-sets", "--rate", "--expires"])
@pytest.mark.parametrize("value", ["", ","])
def test_an_empty_limit_is_not_taken_for_none(cluster, flag, value):
    done = cluster.run("tokens", "create", "web", "--role", "query", flag, value, check=False)
    assert (done.returncode, done.stdout) == (2, "")


@pytest.mark.parametrize("origin", [PORTAL, PORTAL + ".example.com", "null"])
def test_only_the_named_sites_pages_may_read_answers(cluster, origin):
    allowed = PORTAL if origin == PORTAL else None
    preflight = requests.options(cluster.roster["servers"][0] + "/v1/query", headers={"Origin": origin}, timeout=30)
    assert preflight.status_code == (204 if allowed else 403)
    for response in preflight, *(ask(cluster, {**who, "Origin": origin}) for who in (cluster.portal, bearer("wrong"))):
        assert (response.headers.get("Access-Control-Allow-Origin"), response.headers["Vary"]) == (allowed, "Origin")


@pytest.mark.parametrize("origin", ["*", PORTAL + "/", "maps.example.org"])
def test_an_origin_that_no_browser_would_send_is_refused(new_cluster, origin):
    assert "Set cors_origins to" in new_cluster(up=False).up("--set", f'cors_origins=["{origin}"]', check=False).stderr


def test_python_keeps_private_sets_and_reads_its_usage(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cluster.program))
    client = patchcensus.Client(cluster.roster["servers"], cluster.run("tokens", "create", "buyer").stdout.strip())
    plots = geopandas.GeoDataFrame({"name": ["a"]}, geometry=[shapely.geometry.box(0, 0, 1, 1)], crs=4326)
    plots.to_file(tmp_path / "plots.gpkg")
    client.add_regions(plots, "from_frame", private=True)
    client.add_regions(tmp_path / "plots.gpkg", "from_file", private=True)
    client.add_shapes(plots, "fences", use="barriers", private=True)
    assert list(client.region_sets().query("private").index) == ["fences", "from_file", "from_frame"]
    assert list(client.usage().index) == ["buyer"]
