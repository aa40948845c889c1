"""A control node remembers the layers of queries, and shares those that are being computed. No answer depends on it."""

import json
import random
import socket
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_checks import census, new_user, problem
from sample_regions import box, polygon, save_regions

NODE = "control-0"  # Each node has a memory of its own.
YEARS = ["land_1985", "land_1986", "land_1987"]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster(workers=1)
    cluster.files = [cluster.dir.parent / f"{name}.tif" for name in YEARS]
    for seed, (name, file) in enumerate(zip(YEARS, cluster.files, strict=True)):
        cluster.run("synth", file, "--size", "300x200", "--preset", "typical", "--seed", seed + 1)
        cluster.run("import", file, "--name", name)
    return cluster


def ask(cluster, body, **more):
    response = cluster.request("POST", "/v1/query", json=body, via=NODE, **more)
    assert response.status_code == 200, response.text
    return response.json()


def figures(result):
    return {key: value for key, value in result.items() if key not in ("run", "layer")}


def test_a_year_is_reused_by_a_question_about_all_years(cluster):
    job = {"window": [1, 2, 100, 100]}
    one = ask(cluster, {"raster": YEARS[1], **job})
    first, again, afresh = (ask(cluster, {"raster": YEARS, **job, "no_reuse": no}) for no in (False, False, True))
    assert [each["run"]["reused_layers"] for each in (one, first, again, afresh)] == [0, 1, 3, 0]
    assert again["run"]["tasks"] == 0
    assert first["layers"] == again["layers"] == afresh["layers"] and figures(first["layers"][1]) == figures(one)


def test_an_account_learns_nothing_of_anothers_questions_and_a_revoked_token_gets_no_repeat(cluster):
    body = {"raster": YEARS, "window": [3, 4, 100, 100]}
    ask(cluster, body, headers=new_user(cluster, "lender"))
    made = cluster.request("POST", "/v1/tokens", json={"user": "rival", "role": "analyst"}).json()
    rival = {"Authorization": f"Bearer {made['token']}"}
    assert [ask(cluster, body, headers=rival)["run"]["reused_layers"] for _ in range(2)] == [0, 3]
    assert cluster.request("DELETE", f"/v1/tokens/{made['id']}", via="control-1").ok
    problem(cluster.request("POST", "/v1/query", json=body, via=NODE, headers=rival), 401)


def test_questions_that_come_together_are_computed_once_whoever_leaves(cluster):
    assert cluster.wait(cluster.submit_synth("wide", size=(3000, 3000)))["state"] == "done"
    body = {"raster": "wide", "edge_depth": 2}
    with ThreadPoolExecutor(12) as pool:
        results = list(pool.map(lambda _: ask(cluster, body), range(12)))
    assert sorted(result["run"]["reused_layers"] for result in results) == [0] + [1] * 11

    body["edge_depth"] = 3
    address, text = urllib.parse.urlsplit(cluster.roster["servers"][0]), json.dumps(body)
    with ThreadPoolExecutor(1) as pool:
        with socket.create_connection((address.hostname, address.port)) as leaver:
            leaver.sendall(f"POST /v1/query HTTP/1.1\r\nAuthorization: Bearer {cluster.roster['token']}\r\n"
                           f"Content-Length: {len(text)}\r\n\r\n{text}".encode())
            stayer = pool.submit(ask, cluster, body)
            for _ in range(3):
                ask(cluster, body | {"edge_depth": 2})
            leaver.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
        assert figures(stayer.result()) == figures(ask(cluster, body | {"no_reuse": True}))


# Each step of the walk changes one of these, or the maps, a legend or the set.
DETAILS = {
    "connectivity": [8, 4],
    "reclass": [None, {"10": 20}, {"10": 30}, {"10": None}],
    "window": [None, [0, 0, 90, 90], [0, 1, 90, 90]],
    "metrics": [None, ["np", "te"], ["np", "te", "mesh_cbc"]],
    "count_boundary": [False, True],
    "edge_depth": [None, 1, 2],
    "region": [None, "a", "b"],
}


@pytest.mark.parametrize("seed", [1, 2])
def test_answers_follow_every_change_of_a_map_a_legend_a_set_or_an_option(cluster, seed):
    dice, names, plots = random.Random(seed), [f"walk{seed}_{year}" for year in "xy"], f"plots{seed}"
    shapes = [polygon(cluster.files[0], box(*each)) for each in [(5, 0, 120, 80), (60, 40, 200, 150), (5, 0, 120, 81)]]
    sets = [save_regions(cluster.dir.parent / f"{plots}-{i}.gpkg", list(zip("ab", pair, strict=True)), cluster.files[0])
            for i, pair in enumerate([shapes[:2], shapes[1::-1], shapes[:0:-1]])]
    job, files, legends, now, reused = {}, {}, {}, {}, 0

    def name_classes(name, label):
        # Years that name a code differently take no rule for it, so the codes in DETAILS keep their names.
        colour = f"#{random.Random(label).getrandbits(24):06x}"
        legends[name] = {str(code): {"name": f"{'kept' if code in (10, 20, 30) else label}{code}", "colour": colour}
                         for code in range(10, 101, 5)}
        assert cluster.request("PUT", f"/v1/maps/{name}/legend", json={"legend": legends[name]}, via="control-2").ok

    def replace_map(name):
        files[name] = dice.choice([file for file in cluster.files if file != files.get(name)])
        cluster.run("import", files[name], "--name", name, "--overwrite")
        name_classes(name, "old")

    def replace_set():
        now["set"] = dice.choice([each for each in sets if each != now.get("set")])
        cluster.run("regions", "add", plots, now["set"], "--overwrite")

    for name in names:
        replace_map(name)
    replace_set()
    for step in dice.sample([*DETAILS, "map", "legend", "set", "nothing"] * 2, 2 * len(DETAILS) + 8):
        if step in DETAILS:
            job[step] = dice.choice([each for each in DETAILS[step] if each != job.get(step, DETAILS[step][0])])
        elif step == "map":
            replace_map(dice.choice(names))
        elif step == "legend":
            name_classes(dice.choice(names), f"new{dice.random()}")
        elif step == "set":
            replace_set()
        result = ask(cluster, {"raster": names, "regions": plots, **job})
        reused += result["run"]["reused_layers"]
        for name, layer in zip(names, result["layers"], strict=True):
            whole = json.dumps(job | {"legend": legends[name]})
            assert figures(layer) == census(cluster, "verify", files[name], "--regions", now["set"], "--job", whole), step
    assert reused >= 4
