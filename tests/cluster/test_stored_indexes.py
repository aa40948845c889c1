"""`patchcensus index` builds what maps lack, and the cluster keeps or removes it."""

import json
import shutil

import pytest
from api_checks import (
    accepted,
    census,
    let_the_collector_pass,
    new_user,
    problem,
    start_workers,
    stop_workers,
    stored_files,
)
from local_cluster import eventually

SIZE = (4500, 2500)
QUICK = ("--set", "collect_every_seconds=1", "--set", "index_pause_seconds=1")


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(*QUICK, workers=2)


def add_map(cluster, name, seed=1):
    request = {"name": name, "overwrite": True, "synth": {"size": SIZE, "seed": seed}}
    assert cluster.wait(cluster.submit(request, "/v1/maps"))["state"] == "done"


def index(cluster, *words):
    """The tables that it has built."""
    built = json.loads(cluster.run("index", *words, "--wait", "--format", "json").stdout)["built"]
    return [each for each in built if each["kind"] == "tables"]


def described(cluster, name):
    return eventually(lambda: cluster.request("GET", f"/v1/maps/{name}")).json()


def has_tables(cluster, name):
    return "tables" in [each["kind"] for each in described(cluster, name)["indexes"]]


def answer(cluster, name, *words):
    return census(cluster, "query", name, *words)


def heads(cluster):
    return {file for file in stored_files(cluster, "indexes") if file.name == "head"}


def test_an_index_is_built_once_and_changes_neither_answer_nor_revision(cluster):
    add_map(cluster, "once")
    before = described(cluster, "once")
    [built] = index(cluster, "once")
    after = described(cluster, "once")
    assert before["indexes"] == [] and {"kind": "tables", "bytes": built["bytes"]} in after["indexes"]
    assert (after["revision"], after["version"]) == (before["revision"], before["version"])
    assert index(cluster, "once") == []
    assert "tables" in cluster.run("maps").stdout

    groups = ["--group", "forest=10,95", "--group", "other=*"]
    assert [each["maps"] for each in index(cluster, "once", *groups)] == [["once"]]
    assert index(cluster, "once", *groups) == index(cluster, "once") == []
    assert [each["name"] for each in described(cluster, "once")["declared_legends"][0]["group"]] == ["forest", "other"]
    for words in [], groups:
        assert answer(cluster, "once", *words) == answer(cluster, "once", *words, "--no-reuse")


@pytest.mark.parametrize(("body", "status", "words"), [
    ({"raster": "theirs"}, 403, "belongs to admin"),
    ({"raster": "absent*"}, 404, "absent"),
    ({}, 400, "raster"),
    ({"raster": ["theirs", "their*"]}, 400, "twice"),
    ({"raster": "theirs", "window": [0, 0, 1, 1]}, 400, "window"),
    ({"raster": "theirs", "reclass": {"10": 1}, "group": {"a": 10}}, 400, "group"),
    ({"raster": "theirs", "reclass": {str(code): 1 for code in range(1000)}}, 400, "4 KiB"),
    ({"raster": "theirs", "region_set": "absent"}, 404, "no regions named absent"),
    ({"raster": "theirs", "region_set": [1]}, 400, "region_set"),
    ({"raster": "theirs", "region_set": ["a"] * 9}, 400, "up to 8"),
    ({"raster": "theirs", "region_set": "a", "region_field": ""}, 400, "region_field"),
    ({"raster": "theirs", "region_field": "name"}, 400, "region_set"),
])
def test_a_bad_request_is_refused_with_its_cause(cluster, body, status, words):
    if not cluster.request("GET", "/v1/maps/theirs").ok:
        cluster.wait(cluster.submit_synth("theirs"))
    response = cluster.request("POST", "/v1/indexes", headers=new_user(cluster, "ann"), json=body)
    assert words in problem(response, status)


def test_indexes_follow_their_map_through_a_replacement_the_trash_and_a_restore(new_cluster):
    cluster = new_cluster(*QUICK, workers=1)
    add_map(cluster, "land")
    index(cluster, "land", "--reclass", "20=10")
    first = heads(cluster)
    add_map(cluster, "land", seed=2)
    eventually(lambda: has_tables(cluster, "land") and not heads(cluster) & first)
    assert described(cluster, "land")["declared_legends"] == [{"reclass": {"20": 10}}]
    assert answer(cluster, "land") == answer(cluster, "land", "--no-reuse")

    version = described(cluster, "land")["version"]
    cluster.run("maps", "delete", "land")
    eventually(lambda: not stored_files(cluster, "indexes"))
    cluster.run("trash", "restore", version)
    eventually(lambda: has_tables(cluster, "land"))


@pytest.mark.parametrize("fault", ["missing", "damaged"])
def test_a_faulty_index_costs_no_answer_is_no_loss_and_is_built_again(new_cluster, fault):
    cluster = new_cluster(*QUICK, workers=1)
    add_map(cluster, "land")
    index(cluster, "land")
    faulty = heads(cluster)
    for file in stored_files(cluster, "indexes"):
        file.unlink() if fault == "missing" else file.write_bytes(bytes(byte ^ 1 for byte in file.read_bytes()))
    assert cluster.run("store", "check", "--config", cluster.config_file("control-0")).stdout == ""
    assert answer(cluster, "land") == answer(cluster, "land", "--no-reuse")
    eventually(lambda: heads(cluster) - faulty and not heads(cluster) & faulty and has_tables(cluster, "land"))


def store_halves(cluster, name, field="name", top=40_000, query=""):
    """The western and the eastern half of a synthetic map."""
    features = [{"type": "Feature", "properties": {field: side},
                 "geometry": {"type": "Polygon", "coordinates": [[[0, -top], [x, -top], [x, top], [0, top], [0, -top]]]}}
                for side, x in (("west", -40_000), ("east", 40_000))]
    halves = {"type": "FeatureCollection", "crs": {"properties": {"name": "map"}}, "features": features}
    assert cluster.request("PUT", f"/v1/regions/{name}?overwrite=true{query}", json=halves).ok


def routes(cluster, *words):
    return json.loads(cluster.run("query", *words, "--explain", "--format", "json").stdout)["run"]["routes"]


def test_a_declared_set_gets_tables_which_follow_its_replacement(cluster):
    request = {"name": "wide", "synth": {"size": (8400, 4200)}}
    assert cluster.wait(cluster.submit(request, "/v1/maps"))["state"] == "done"
    store_halves(cluster, "halves", "side")
    words = ("wide", "--region-set", "halves", "--region-field", "side")
    assert len(index(cluster, *words)) == 1 and index(cluster, *words) == []
    assert "tables" in str(routes(cluster, *words))
    assert answer(cluster, *words) == answer(cluster, *words, "--no-reuse")

    before = heads(cluster)
    store_halves(cluster, "halves", "side", top=20_990)
    assert answer(cluster, *words) == answer(cluster, *words, "--no-reuse")
    eventually(lambda: before - heads(cluster))
    assert "tables" in str(routes(cluster, *words, "--connectivity", 4))
    cluster.run("regions", "delete", "halves")
    assert index(cluster, "wide") == []


def test_a_set_that_does_not_fit_fails_the_job_but_costs_the_map_nothing(cluster):
    add_map(cluster, "unfit")
    store_halves(cluster, "sides", "side")
    refused = cluster.run("index", "unfit", "--region-set", "sides", "--region-field", "code", "--wait", check=False)
    assert refused.returncode != 0 and "regions sides" in refused.stderr and "code" in refused.stderr
    assert has_tables(cluster, "unfit") and index(cluster, "unfit") == []


def test_nobody_can_declare_a_set_that_is_private_to_another(cluster):
    store_halves(cluster, "secret", query="&private=true")
    bob = new_user(cluster, "bob")
    cluster.wait(accepted(cluster.request("POST", "/v1/maps", headers=bob, json={"name": "bobs", "synth": {"size": (64, 64)}})))
    response = cluster.request("POST", "/v1/indexes", headers=bob, json={"raster": "bobs", "region_set": "secret"})
    assert "no regions named secret" in problem(response, 404)


def test_the_command_mends_a_store_that_lacks_its_indexes(cluster):
    add_map(cluster, "copied")
    before = heads(cluster)
    index(cluster, "copied")
    for head in heads(cluster) - before:
        shutil.rmtree(head.parent)
    assert ["copied"] in [each["maps"] for each in index(cluster, "copied")]


def test_the_job_outlasts_its_control_node_and_its_workers(new_cluster):
    cluster = new_cluster(*QUICK, workers=2)
    names = [f"year_{year}" for year in range(4)]
    for seed, name in enumerate(names):
        add_map(cluster, name, seed)
    stop_workers(cluster)
    job = accepted(cluster.request("POST", "/v1/indexes", "control-1", json={"raster": "year_*"}))
    start_workers(cluster)
    eventually(lambda: heads(cluster))
    cluster.kill("control-1", *cluster.names("worker"))
    start_workers(cluster)
    assert cluster.wait(job)["state"] == "done"
    let_the_collector_pass(cluster)
    assert all(has_tables(cluster, name) for name in names)
    assert index(cluster, "year_*") == []
    assert answer(cluster, "year_*") == answer(cluster, "year_*", "--no-reuse")


def test_a_store_that_takes_no_index_still_serves_all_else(new_cluster):
    cluster = new_cluster(*QUICK, workers=1)
    add_map(cluster, "land")
    obstacle = cluster.dir / "store" / "indexes"
    obstacle.write_text("Not a folder.")
    job = accepted(cluster.request("POST", "/v1/indexes", json={"raster": "land"}))
    eventually(lambda: {"waiting_for", "reason"} & cluster.request("GET", f"/v1/jobs/{job}").json().keys())
    assert census(cluster, "submit", "land", "--wait") == answer(cluster, "land")
    let_the_collector_pass(cluster)
    assert obstacle.read_text() == "Not a folder."
    obstacle.unlink()
    index(cluster, "land")
    assert has_tables(cluster, "land")


def test_a_restored_ledger_drops_the_indexes_that_it_does_not_know_and_mends_those_that_went(new_cluster, tmp_path):
    cluster = new_cluster(*QUICK, workers=1)
    config = ("--config", cluster.config_file("control-0"))
    add_map(cluster, "land")
    index(cluster, "land")
    in_backup = heads(cluster)
    cluster.run("ledger", "backup", *config, tmp_path / "ledger.db")
    index(cluster, "land", "--reclass", "20=10")
    later = eventually(lambda: not heads(cluster) & in_backup and heads(cluster))

    cluster.down()
    for node in cluster.names("control"):
        cluster.replace_disk(node)
    cluster.run("ledger", "restore", tmp_path / "ledger.db", *config)
    cluster.run("ledger", "take-over", *config)
    cluster.up()
    assert answer(cluster, "land") == answer(cluster, "land", "--no-reuse")
    eventually(lambda: heads(cluster) - later and not heads(cluster) & later and has_tables(cluster, "land"))
