"""What workers and control nodes remember of a map's patches: the answers stay those of a run on the GeoTIFF."""

import json
from pathlib import Path

import pytest
from api_checks import census, stored_files
from local_cluster import eventually
from sample_shapes import box, save_shapes

YEARS = ["land_1", "land_2"]
STATES = [(100 * i, 20, 8000, 1900) for i in range(3)]  # Too costly for one worker.
MESH = "--metrics", "np,mesh,mesh_cbc"


def make(cluster, name, seed):
    file = cluster.dir.parent / f"{name}.tif"
    cluster.run("synth", file, "--size", "8500x2000", "--preset", "typical", "--seed", seed, "--overwrite")
    cluster.run("import", file, "--name", name, "--overwrite")
    return file


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    """Its maps are just large enough to need landmarks."""
    cluster = new_module_cluster("--set", "pools=2", workers=2)
    cluster.files = [make(cluster, name, seed) for seed, name in enumerate(YEARS, 1)]
    return cluster


def place(cluster, *boxes):
    shapes = [box(*each, name=f"place{number}") for number, each in enumerate(boxes)]
    return "--regions", save_shapes(cluster.dir.parent / "place.geojson", str(cluster.files[0]), shapes, 4326)


@pytest.mark.parametrize("boxes", [[(4080, 150, 40, 30)], STATES], ids=["farm", "states"])
def test_mesh_across_borders_is_right_as_a_query_and_stores_nothing(cluster, boxes):
    stored = stored_files(cluster, "results")
    for detail in [], ["--connectivity", 4], ["--reclass", "20=10,30=10"], ["--window", "50,10,8440,1990"]:
        job = *MESH, *place(cluster, *boxes), *detail
        assert census(cluster, "query", *YEARS, *job) == census(cluster, "run", *cluster.files, *job)
    assert set(stored_files(cluster, "results")) <= set(stored)


def test_a_legend_that_keeps_coming_gets_landmarks_until_the_map_is_replaced(cluster):
    for seed in 3, 4:
        file = make(cluster, "replaced", seed)
        for col in range(300, 8300, 200):
            _, path = regions = place(cluster, (col, 100, 60, 60))
            body = {"raster": "replaced", "metrics": MESH[1].split(","), "regions": json.loads(Path(path).read_text())}
            result = cluster.request("POST", "/v1/query", json=body).json()
            assert result["regions"] == census(cluster, "run", file, *MESH, *regions)["regions"]
            if result["run"]["tasks"] == 1:
                break
        assert 500 < col < 8100
        job = *MESH, *place(cluster, (4000, 300, 60, 60))  # Only one of these maps has landmarks.
        other = make(cluster, "other", seed + 9)
        assert census(cluster, "query", "replaced", "other", *job) == census(cluster, "run", file, other, *job)


def test_districts_that_keep_coming_get_an_index_for_any_reclass(cluster):
    regions = place(cluster, (100, 20, 3000, 370), (4200, 5, 3500, 300))
    codes = iter(range(1000, 30000))

    def is_reused():
        job = *regions, "--reclass", f"20=10,30={next(codes)}"
        result = json.loads(cluster.run("query", YEARS[0], *job, "--format=json").stdout)
        assert result["regions"] == census(cluster, "run", cluster.files[0], *job)["regions"]
        return result["run"]["reused_cells"] > 0

    assert not is_reused()
    eventually(is_reused)
