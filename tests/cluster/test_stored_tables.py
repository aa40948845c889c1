"""Stored tables answer a large map under any legend, and never change a result."""

import json
import random

import pytest
from api_checks import stored_files
from local_cluster import eventually

YEARS = ("land_2001", "land_2002")
CLASSES = (10, 20, 30, 40, 50, 60, 80)
SIZE = (16500, 4100)  # Two squares, and enough cells for every set of eleven classes.


def states(cluster):
    """Two large ones, of which one crosses from square to square, and a small one."""
    about = ask(cluster, "query", YEARS[0], "--window", "0,0,1,1")[1]["map"]
    west, step, _, north, _, _ = about["transform"]
    corners = {
        "west": [(-9, 10), (9000, -9), (8000.5, 4200), (20, 4000)],
        "east": [(9000, -9), (16600, 30), (16450, 4090), (8000.5, 4200)],
        "park": [(8000, 100), (9500, 200), (8800, 900)],
    }
    rings = {name: [(west + step * col, north - step * row) for col, row in [*each, each[0]]] for name, each in corners.items()}
    return {
        "type": "FeatureCollection",
        "crs": {"type": "name", "properties": {"name": about["crs"]}},
        "features": [
            {"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
            for name, ring in rings.items()
        ],
    }


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster("--set", "recheck_percent=0", workers=2)
    for seed, name in enumerate(YEARS):
        assert cluster.wait(cluster.submit_synth(name, SIZE, "sparse", seed))["state"] == "done"
    assert cluster.request("PUT", "/v1/regions/states", json=states(cluster)).ok
    cluster.run("index", "land_*", "--region-set", "states", "--wait")
    return cluster


def ask(cluster, command, *words):
    """The result less its `run`, and the cells that were not labeled for it."""
    waits = ["--wait"] if command == "submit" else []
    result = json.loads(cluster.run(command, *words, *waits, "--format", "json").stdout)
    for layer in result.get("layers", []):
        layer.pop("run", None)
    return result, result.pop("run")


def is_from_tables(cluster, *words):
    """It also compares the answer with one from the cells."""
    result, run = ask(cluster, "query", *words, "--explain")
    assert result == ask(cluster, "query", *words, "--no-reuse")[0]
    return set(run["routes"]) == {"tables"}


def any_legend(dice):
    targets = dice.sample([*CLASSES, 0, 1, 2, "nodata", "background"], dice.randint(2, 8))
    rules = [f"{code}={dice.choice(targets)}" for code in dice.sample(CLASSES, dice.randint(1, 7))]
    return ["--reclass", ",".join(rules), "--connectivity", dice.choice(["4", "8"])]


@pytest.mark.parametrize("seed", range(4))
def test_a_query_of_all_years_under_a_new_legend_reads_only_tables(cluster, seed):
    assert is_from_tables(cluster, "land_*", *any_legend(random.Random(seed)))


@pytest.mark.parametrize("maps", [YEARS[0], "land_*"])
def test_a_job_under_new_groups_labels_no_cell(cluster, maps):
    words = [maps, "--group", "forest=10,20", "--group", "open=30,40", "--group", "other=*", "--metrics", "default,pafrac"]
    result, run = ask(cluster, "submit", *words)
    computed, computed_run = ask(cluster, "submit", *words, "--no-reuse")
    assert result == computed
    assert run["reused_cells"] == SIZE[0] * SIZE[1] * len(result.get("layers", [result]))
    assert run["store_bytes"] < 250_000 and computed_run.get("reused_cells", 0) == 0


@pytest.mark.parametrize("command", ["query", "submit"])
@pytest.mark.parametrize("picked", [[], ["--region", "east"]])
def test_the_large_regions_of_a_declared_set_come_from_tables_beside_the_small(cluster, command, picked):
    words = ["land_*", "--region-set", "states", *picked, *any_legend(random.Random(command))]
    result, run = ask(cluster, command, *words)
    assert result == ask(cluster, command, *words, "--no-reuse")[0]
    assert run["reused_cells"] > len(YEARS) * (30_000_000 if picked else 60_000_000)


@pytest.mark.parametrize("region", ["park", "east"])
def test_mesh_across_borders_takes_whole_sizes_from_the_tables(cluster, region):
    words = ["--region-set", "states", "--region", region, "--metrics", "mesh_cbc", "--reclass", "20=60,30=60"]
    assert is_from_tables(cluster, "land_*", *words)


@pytest.mark.parametrize("words", [
    ["--reclass", "10=4321"],
    ["--window", "1,0,16499,4100"],
    ["--convention", "landscapemetrics"],
    ["--mmu", "3ha"],
    ["--grid", "3000"],
])
def test_what_a_table_lacks_is_computed(cluster, words):
    assert not is_from_tables(cluster, YEARS[0], *words)


@pytest.mark.parametrize("fault", ["missing", "damaged", "of another year"])
def test_a_faulty_table_changes_no_answer_and_is_built_again(new_cluster, fault):
    cluster = new_cluster("--set", "index_pause_seconds=0", workers=1)
    for name, seed in ("a", 1), ("b", 2):
        cluster.wait(cluster.submit_synth(name, (1100, 1000), seed=seed))

    def tables():
        return {file for file in stored_files(cluster, "indexes") if file.name == "whole-0"}

    cluster.run("index", "a", "--wait")
    [own] = tables()
    cluster.run("index", "b", "--wait")
    [other] = tables() - {own}
    if fault == "missing":
        own.unlink()
    else:
        own.write_bytes(other.read_bytes() if fault == "of another year" else own.read_bytes()[::-1])
    assert not is_from_tables(cluster, "a")
    eventually(lambda: tables() - {own, other})
    cluster.run("index", "a", "--wait")
    assert is_from_tables(cluster, "a", "--reclass", "10=1")
