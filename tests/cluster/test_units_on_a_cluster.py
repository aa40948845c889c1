"""Workers import a map with the unit that was declared for it, and a job may declare metres."""

import pytest
from api_checks import census, problem
from sample_maps import save, squares


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tiles")
    save(str(folder / "map.tif"), squares([1, 2, 3], 60), 0, (1, 1), None, (0, 60))
    return folder


@pytest.fixture(scope="module")
def cluster(new_module_cluster, folder):
    return new_module_cluster("--control-nodes", 1, "--set", f'import_url_prefixes=["file://{folder}/"]')


@pytest.mark.parametrize("name", ["map.tif", ""], ids=["file", "folder"])
@pytest.mark.parametrize("words", [("--crs", "4326"), ("--cell-size", "30m")], ids=["crs", "size"])
def test_workers_import_a_url_in_its_declared_unit(cluster, folder, name, words):
    cluster.run("import", f"file://{folder}/{name}", "--name", "land", "--overwrite", *words)
    found = census(cluster, "query", "land")["landscape"]
    assert found["metrics"]["ta"] > 300
    assert found == census(cluster, "run", folder / name, *words)["landscape"]


def test_k118_map_units_declare_metres_for_an_imported_map(cluster, folder):
    cluster.run("import", f"file://{folder}/map.tif", "--name", "bare")
    for verb in ["query"], ["submit", "--wait"]:
        assert census(cluster, *verb, "bare")["landscape"]["metrics"]["ta"] is None
        assert census(cluster, *verb, "bare", "--map-units")["landscape"]["metrics"]["ta"] == pytest.approx(0.36)


@pytest.mark.parametrize("field", [{"crs": []}, {"crs": ""}, {"cell_size": 0}, {"cell_size": None}])
def test_a_malformed_declaration_is_refused_at_once(cluster, folder, field):
    problem(cluster.request("POST", "/v1/maps", json={"name": "bad", "url": f"file://{folder}/map.tif"} | field), 400)
