"""A series' history answers a place in all its years, exactly as the maps' own cells do."""

import json
import random

import pytest
from api_checks import bearer, problem, stored_files
from local_cluster import eventually
from sample_regions import awkward_polygons, box, polygon, save_regions

SIZE = (8400, 4200)  # A query cuts so large a place into parts.
YEARS = (1985, 1990, 1991, 2020)
SETTINGS = ("--control-nodes", 1, "--set", "collect_every_seconds=1", "--set", "index_pause_seconds=1", "--set", "index_min_cells=0")


def add_year(cluster, series, year, seed=1):
    request = {"name": f"{series}_{year}", "overwrite": True, "synth": {"preset": "country", "size": SIZE, "seed": seed, "year": year}}
    assert cluster.wait(cluster.submit(request, "/v1/maps"))["state"] == "done"


def add_series(cluster, series):
    for year in YEARS:
        add_year(cluster, series, year)


def ask(cluster, headers=None, **body):
    """The layers, the route of each, and `run`."""
    response = cluster.request("POST", "/v1/query", json={"explain": True, "no_reuse": True, **body}, headers=headers)
    assert response.status_code == 200, response.text
    answer = response.json()
    return answer["layers"], answer["run"]["routes"], answer["run"]


def history_files(cluster):
    return [file for file in stored_files(cluster, "indexes") if file.suffix == ".history"]


@pytest.fixture
def indexed(new_cluster):
    cluster = new_cluster(*SETTINGS, workers=1)
    add_series(cluster, "land")
    cluster.run("index", "land_*", "--wait")
    return cluster


def test_places_in_any_years_get_the_same_answers_as_without_a_history(new_cluster, tmp_path):
    cluster = new_cluster(*SETTINGS)
    add_series(cluster, "land")
    cluster.run("synth", raster := tmp_path / "land.tif", "--preset", "country", "--size", "{}x{}".format(*SIZE))
    shapes = {"small": awkward_polygons(raster, 6, seed=1), "wide": [polygon(raster, [(0, 4), (8400, 300), (8200, 4200), (500, 3900)])]}
    for name, polygons in shapes.items():
        features = [(f"{name}{number}", shape) for number, shape in enumerate(polygons)]
        cluster.run("regions", "add", name, save_regions(tmp_path / f"{name}.gpkg", features, raster), "--region-field", "name")
    wall = save_regions(tmp_path / "wall.gpkg", [("wall", polygon(raster, box(3900, 2000, 300, 200)))], raster)
    cluster.run("regions", "add", "wall", wall, "--as", "barriers")
    places = [
        {"window": [4080, 2100, 30, 20]},
        {"window": [3500, 1100, 900, 1300]},
        {"window": [3, 5, 8390, 4190]},
        {"window": [10, 0, 8390, 4200], "grid": 3000},
        {"regions": "small"},
        {"regions": "small", "region": "small2"},
        {"regions": "wide"},
    ]
    options = [
        {},
        {"connectivity": 4, "reclass": {"3": 1, "4": 1, "15": None}},
        {"edge_depth": 2},
        {"metrics": ["area_md", "np"]},
        {"barriers": "wall"},
        {"mask": "land_1990:3"},
    ]
    dice = random.Random(1)
    names = [f"land_{year}" for year in YEARS]
    questions = [place | each | {"raster": dice.sample(names, dice.choice([2, 4, 4]))} for place in places for each in options]
    before = [ask(cluster, **question) for question in questions]
    assert {route for _, routes, _ in before for route in routes} == {"cells"}
    cluster.run("index", "land_*", "--wait")
    for question, (expected, _, plain_run) in zip(questions, before, strict=True):
        layers, routes, run = ask(cluster, **question)
        assert layers == expected, question
        assert run["maps"] == plain_run["maps"]
        assert all("history" in route for route in routes), question
    assert ask(cluster, raster="land_*", window=[3900, 2000, 1000, 700])[2]["tasks"] == 1

    words = ["--window", "3500,1100,900,1300", "--format", "json"]
    plain = json.loads(cluster.run("verify", raster, *words).stdout)
    assert ask(cluster, raster="land_*", **places[1])[0][0]["classes"] == plain["classes"]


PLACE = {"window": [3900, 2000, 400, 400]}


def test_a_new_year_leaves_the_others_in_the_history_and_a_replaced_one_is_never_read_from_it(indexed):
    first, _, _ = ask(indexed, raster="land_*", **PLACE)
    add_year(indexed, "land", 2021)
    layers, routes, _ = ask(indexed, raster="land_*", **PLACE)
    assert (layers[:4], routes) == (first, ["history"] * 4 + ["cells"])

    add_year(indexed, "other", 1990, seed=2)
    [expected], _, _ = ask(indexed, raster=["other_1990"], **PLACE)
    assert expected["classes"] != first[1]["classes"]
    add_year(indexed, "land", 1990, seed=2)

    def is_in_a_history_again():
        layers, routes, _ = ask(indexed, raster="land_*", **PLACE)
        assert layers[1]["classes"] == expected["classes"] and layers[2] == first[2]
        return routes[1] == "history"

    eventually(is_in_a_history_again)


def test_a_token_for_some_years_sees_no_other(indexed):
    made = indexed.request("POST", "/v1/tokens", json={"user": "portal", "role": "query", "maps": ["land_199*"]})
    headers = bearer(made.json()["token"])
    response = indexed.request("POST", "/v1/query", json={"raster": "land_*", **PLACE}, headers=headers)
    assert response.json()["layers"] == ask(indexed, raster="land_*", **PLACE)[0][1:3]
    assert "land_1985" not in response.text and "land_2020" not in response.text
    problem(indexed.request("POST", "/v1/query", json={"raster": "land_2020", **PLACE}, headers=headers), 404)


def test_the_cells_of_a_deleted_year_leave_the_history(indexed):
    expected, _, _ = ask(indexed, raster="land_19*", **PLACE)
    with_that_year = set(history_files(indexed))
    indexed.run("maps", "delete", "land_2020")
    eventually(lambda: history_files(indexed) and not with_that_year & set(history_files(indexed)))
    eventually(lambda: ask(indexed, raster="land_*", **PLACE)[:2] == (expected, ["history"] * 3))


@pytest.mark.parametrize("fault", ["missing", "damaged"])
def test_a_faulty_history_costs_no_answer_and_is_built_again(indexed, fault):
    faulty = history_files(indexed)
    for file in faulty:
        file.unlink() if fault == "missing" else file.write_bytes(file.read_bytes()[::-1])
    wide = {"raster": "land_*", "window": [3, 5, 8390, 4190]}
    layers, routes, _ = ask(indexed, **wide)
    assert all("cells" in route for route in routes)
    eventually(lambda: set(history_files(indexed)) - set(faulty) and ask(indexed, **wide)[1] == ["history"] * 4)
    assert ask(indexed, **wide)[0] == layers
