"""Queries and jobs give the same on an index, with a saved legend, with an earlier job's regions and without the store."""

import json
import os
import subprocess
import time
import uuid

import numpy as np
import pytest
from local_cluster import eventually
from scipy import ndimage

from ..ten_metre_maps import X, Y, drawn, write_map


@pytest.fixture(scope="module")
def shared(new_module_cluster):
    return new_module_cluster("--set", "collect_every_seconds=1")


def add_map(cluster, folder, name, cells, *options, side=10):
    cluster.run("import", write_map(folder / f"{name}.tif", cells, (X, side, 0, Y, 0, -side)), "--name", name, "--overwrite", *options)


def ask(cluster, **body):
    return cluster.request("POST", "/v1/query", json=body, headers={"Accept-Encoding": "identity"})


def query(cluster, **body):
    answer = ask(cluster, **body)
    assert answer.status_code == 200, answer.text
    return answer.json()


def job(cluster, **body):
    number = cluster.submit(body)
    assert cluster.wait(number)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{number}/result").json()


SIDE = 4096


def state_with_a_corner_cut(cut):
    """All of the map but its south-east corner. No cell's centre lies on the border."""
    rows, cols = np.ogrid[:SIDE, :SIDE]
    near = SIDE - cut + 0.25
    return drawn("Polygon", (0, 0), (SIDE, 0), (SIDE, near), (near, SIDE), (0, SIDE)), rows + cols + 1 < SIDE + near


def true_mesh_cbc(cells, inside):
    found = {}
    for code in np.unique(cells[inside]):
        labels, count = ndimage.label(cells == code, np.ones((3, 3)))
        whole, part = np.bincount(labels.ravel())[1:], np.bincount(labels[inside], minlength=count + 1)[1:]
        found[int(code)] = float(whole @ part) / inside.sum() / 100
    return pytest.approx(found, rel=1e-9)


def mesh_cbc(result):
    return {each["class"]: each["metrics"]["mesh_cbc"] for each in result["regions"][0]["classes"]}


@pytest.mark.parametrize("way", ["run", "query", "job"])
def test_q101_mesh_cbc_of_a_large_region_is_right_with_an_index(request, patchcensus_path, tmp_path, way):
    cells = np.full((SIDE, SIDE), 12, "uint8")
    cells[2700:, 2700:] = 23  # One wood, of which the state has a small part.
    source = write_map(tmp_path / "land.tif", cells)

    def program(*words):
        return subprocess.run([patchcensus_path, *words], cwd=tmp_path, check=True, capture_output=True).stdout

    def run(path, shape):
        (tmp_path / "state.geojson").write_text(json.dumps(shape))
        return json.loads(program("run", path, "--regions", "state.geojson", "--metrics", "mesh_cbc", "--format", "json"))

    if way == "run":
        program("import", source, "--to", "imported")
    else:
        cluster = request.getfixturevalue("shared")
        add_map(cluster, tmp_path, way, cells)
        codes = iter(range(1000, 30000))  # Each new reclass is a new question. With no miss, the index is built.
        eventually(lambda: query(cluster, raster=way, reclass=f"12={next(codes)}")["run"]["cache_misses"] == 0)

    def imported(shape):
        if way == "run":
            return run("imported", shape)
        return {"query": query, "job": job}[way](cluster, raster=way, regions=shape, metrics=["mesh_cbc"])

    shape, inside = state_with_a_corner_cut(900)
    assert mesh_cbc(imported(shape)) == true_mesh_cbc(cells, inside), "control: a small cut"
    shape, inside = state_with_a_corner_cut(2500)
    truth = true_mesh_cbc(cells, inside)
    assert mesh_cbc(run(source, shape)) == truth, "control: the file, which has no index"
    assert mesh_cbc(imported(shape)) == truth


def two_dates():
    """CORINE's 12 and 23. In the later map, a fifth is 48, which is CORINE's code for no data."""
    early = np.full((100, 100), 23, "uint8")
    early[:, 50:] = 12
    late = early.copy()
    late[:20] = 48
    return early, late


def save_legend(cluster, name, legend):
    assert cluster.request("PUT", f"/v1/maps/{name}/legend", json={"legend": legend}).ok


def test_q102_a_change_uses_the_saved_legend_of_its_later_map(shared, tmp_path):
    early, late = two_dates()
    add_map(shared, tmp_path, "early", early)
    add_map(shared, tmp_path, "late", late)
    save_legend(shared, "early", {"12": "Field", "23": "Forest"})
    save_legend(shared, "late", {"12": "Field", "23": "Forest", "48": "No data"})
    assert [each["class"] for each in query(shared, raster="late")["classes"]] == [12, 23], "control: its census"
    backwards = query(shared, kind="change", raster=["late", "early"])
    assert {each["from"] for each in backwards["transitions"]} == {12, 23, None}, "control: as the earlier map"
    answer = ask(shared, kind="change", raster=["early", "late"])
    if answer.status_code != 400:
        assert {each["to"] for each in answer.json()["transitions"]} == {12, 23, None}


@pytest.mark.parametrize("options", [{"kind": "density", "forest": [23], "side": 27},
                                     {"kind": "morphology", "forest": [23]}], ids=lambda each: each["kind"])
def test_q103_every_analysis_leaves_out_the_no_data_of_a_saved_legend(shared, tmp_path, options):
    def numbers(result):
        return {key: value for key, value in result.items() if key not in ("run", "warnings")}

    late = two_dates()[1]
    add_map(shared, tmp_path, "saved", late)
    save_legend(shared, "saved", "corine")
    add_map(shared, tmp_path, "given", late, "--legend", "corine")
    assert query(shared, raster="saved")["digest"] == query(shared, raster="given")["digest"], "control: a census"
    truth = numbers(query(shared, raster="given", **options))
    assert numbers(query(shared, raster="saved", reclass="48=nodata", **options)) == truth, "control: a rule"
    answer = ask(shared, raster="saved", **options)
    if answer.status_code != 400:
        assert numbers(answer.json()) == truth


FARM = drawn("Polygon", (10, 10), (70, 10), (70, 60), (10, 60))


def test_q104_the_regions_of_a_job_last_as_long_as_its_result(shared, tmp_path):
    add_map(shared, tmp_path, "cover", two_dates()[0])
    version = query(shared, raster="cover")["run"]["maps"][0]["version"]
    earlier = shared.submit({"raster": "cover", "regions": FARM})
    assert shared.wait(earlier)["state"] == "done"
    add_map(shared, tmp_path, "cover", two_dates()[1])
    truth = query(shared, raster="cover", regions=FARM)["regions"]
    assert query(shared, raster="cover", regions=f"job:{earlier}")["regions"] == truth, "control: still in the trash"

    def is_stored():
        return any(version in folder and files for folder, _, files in os.walk(shared.dir / "store" / "maps"))

    assert is_stored()
    for item in shared.request("GET", "/v1/trash").json()["trash"]:
        shared.run("trash", "purge", item["id"])
    give_up = time.monotonic() + 60  # A fix may keep the old version.
    while is_stored() and time.monotonic() < give_up:
        time.sleep(0.2)
    assert shared.request("GET", f"/v1/jobs/{earlier}/result").ok
    assert query(shared, raster="cover", regions=f"job:{earlier}")["regions"] == truth


def test_q105_the_regions_of_a_job_serve_on_each_of_its_maps(shared, tmp_path):
    early, late = two_dates()
    add_map(shared, tmp_path, "fine", early)
    add_map(shared, tmp_path, "fine_too", late)
    add_map(shared, tmp_path, "coarse", late, side=30)
    for maps in (["fine", "fine_too"], ["fine", "coarse"]):  # The first is the control.
        earlier = shared.submit({"raster": maps, "regions": FARM})
        assert shared.wait(earlier)["state"] == "done"
        truth = query(shared, raster=maps, regions=FARM)["layers"]
        assert query(shared, raster=maps, regions=f"job:{earlier}")["layers"] == truth


def test_q106_a_query_on_a_known_set_goes_on_while_the_store_is_away(new_cluster, s3_server, tmp_path):
    store = s3_server.store_settings(uuid.uuid4().hex)
    cluster = new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"],
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"], workers=1)
    add_map(cluster, tmp_path, "cover", two_dates()[0])
    plot = drawn("Polygon", (10, 10), (70, 10), (70, 60), (10, 60))
    plot["features"][0]["properties"]["class"] = 23
    assert cluster.request("PUT", "/v1/regions/plots", json=plot).ok
    questions = {"inline": {"regions": plot}, "pick": {"regions": "plots", "region": "state"},
                 "whole set": {"regions": "plots"}, "edits": {"edits": "plots"}, "barriers": {"barriers": "plots"}}
    for options in questions.values():
        query(cluster, raster="cover", **options)
        assert query(cluster, raster="cover", **options)["run"]["reused_layers"] == 1
    s3_server.gateway.kill()
    s3_server.gateway.wait()
    try:
        for name in ("inline", "pick"):
            assert ask(cluster, raster="cover", connectivity=4, **questions[name]).ok, f"control: {name}"
        answers = {name: ask(cluster, raster="cover", **options) for name, options in questions.items()}
    finally:
        s3_server.start_gateway()
    assert {name: answer.text for name, answer in answers.items() if not answer.ok} == {}
