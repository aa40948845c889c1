"""A query says how it was answered and where its time went."""

import json
import re

import pytest
from api_checks import new_user, problem

YEARS = ["land_1985", "land_1986"]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster("--control-nodes", 1, workers=1)
    for seed, name in enumerate(YEARS):
        cluster.run("synth", file := cluster.dir.parent / f"{name}.tif", "--size", "300x200", "--preset", "typical", "--seed", seed + 1)
        cluster.run("import", file, "--name", name)
    return cluster


def ask(cluster, headers=None, **body):
    return cluster.request("POST", "/v1/query", json=body, headers=headers)


def steps(run):
    return {step["step"] for step in run["timeline"]}


def test_each_query_has_an_id_of_its_own_even_if_it_fails(cluster):
    ids = [ask(cluster, raster=name).headers["Patchcensus-Query-Id"] for name in (YEARS[0], YEARS[0], "missing")]
    assert len(set(ids)) == 3
    assert all(re.fullmatch("[0-9a-f]{16}", each) for each in ids)


def test_explaining_names_each_maps_route_and_changes_nothing_else(cluster):
    plain = ask(cluster, raster=YEARS[1:], window=[1, 2, 90, 90]).json()
    assert not {"routes", "timeline", "query_id"} & plain["run"].keys()
    answer = ask(cluster, raster=YEARS, window=[1, 2, 90, 90], explain=True)
    run = answer.json()["run"]
    assert answer.json()["layers"][1:] == plain["layers"]
    assert (run["query_id"], run["routes"]) == (answer.headers["Patchcensus-Query-Id"], ["cells", "remembered"])
    assert steps(run) >= {"plan", "piece", "task"}
    assert {step["node"] for step in run["timeline"] if step["step"] == "task"} == {"worker-0"}
    starts = [step["start"] for step in run["timeline"]]
    assert starts == sorted(starts)


def test_only_an_admin_sees_tasks_and_reads(cluster):
    run = ask(cluster, new_user(cluster, "ana"), raster=YEARS, explain=True).json()["run"]
    assert {"plan", "piece"} <= steps(run) <= {"plan", "ledger", "queue", "piece"}


def test_the_command_line_explains_beside_the_result(cluster):
    as_json = json.loads(cluster.run("query", *YEARS, "--no-reuse", "--explain", "--format", "json").stdout)
    assert as_json["run"]["routes"] == ["cells", "cells"]
    explained, plain = (cluster.run("query", *YEARS, "--no-reuse", "--format", "csv", *more) for more in (["--explain"], []))
    assert explained.stdout == plain.stdout
    assert f"{YEARS[0]}: cells\n" in explained.stderr
    assert "task on worker-0" in explained.stderr


def test_explain_is_true_or_false_and_only_for_queries(cluster):
    assert "true or false" in problem(ask(cluster, raster=YEARS[0], explain="yes"), 400)
    assert "routes" not in ask(cluster, raster=YEARS[0], explain=False).json()["run"]
    assert "explain" in problem(cluster.request("POST", "/v1/jobs", json={"raster": YEARS[0], "explain": True}), 400)
