"""A job on two maps gives what it gives on one machine, and the cluster looks after both maps."""

import pytest
from api_checks import census, let_the_collector_pass, problem, start_workers, stop_workers, stored_files
from local_cluster import eventually
from osgeo import gdal

import patchcensus

DEEP = ("--set", "grain_side=100", "--set", "fan_in=3", "--set", "pools=4")
NAMES = ("before", "after")


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(*DEEP, "--set", "collect_every_seconds=1",
                              "--set", "trash_expiry_seconds=0", workers=3)


@pytest.fixture(scope="module")
def globes(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("maps")
    for seed, name in enumerate(NAMES):
        flat, path = str(folder / f"flat-{name}.tif"), str(folder / f"{name}.tif")
        cluster.run("synth", flat, "--size", "1440x300", "--preset", "typical", "--seed", seed)
        gdal.Translate(path, flat, outputSRS="EPSG:4326", outputBounds=(-180, 70, 180, 20))
        cluster.run("import", path, "--name", name)
    return [folder / f"{name}.tif" for name in NAMES]


@pytest.mark.parametrize("words", [
    ("--reclass", "110=nodata"),
    ("--window", "13,101,900,150", "--connectivity", 4, "--metrics", "area_md,enn_mn,tca"),
])
def test_the_result_and_the_fates_are_those_of_one_machine(cluster, globes, tmp_path, words):
    here, there = tmp_path / "local.csv", tmp_path / "cluster.csv"
    local = census(cluster, "change", *globes, *words, "--fates", here)
    kept = cluster.run("submit", *NAMES, "--kind", "change", *words, "--keep-fates").stdout.strip()
    cluster.run("download", kept, "fates", there, "--wait")
    assert census(cluster, "result", kept) == local
    assert sorted(here.read_text().splitlines()) == sorted(there.read_text().splitlines())
    del local["fates"]
    assert census(cluster, "submit", *NAMES, "--kind", "change", *words, "--wait") == local


def test_python_gives_the_same_tables(cluster, globes, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS", str(cluster.program))
    client = patchcensus.Client(*(cluster.roster[key] for key in ("servers", "token", "ca_file")))
    there, here = client.change(*NAMES, fates=True), patchcensus.change(*globes, fates=True)
    assert there.matrix().equals(here.matrix()) and len(there.fates()) == len(here.fates())


def test_a_job_keeps_the_version_of_its_second_map(cluster, globes):
    cluster.run("import", globes[1], "--name", "doomed")
    stop_workers(cluster)
    job = cluster.submit({"raster": ["before", "doomed"], "kind": "change"})
    assert cluster.request("DELETE", "/v1/maps/doomed").status_code == 204
    let_the_collector_pass(cluster)
    start_workers(cluster)
    [second] = cluster.wait(job)["further_rasters"]
    assert census(cluster, "result", job) == census(cluster, "change", *globes)
    eventually(lambda: not stored_files(cluster, "maps/" + second["version"]))


def test_refusals(cluster, globes, tmp_path):
    def refusal(names, status):
        return problem(cluster.request("POST", "/v1/jobs", json={"raster": names, "kind": "change"}), status)

    assert "takes 2: before and after" in refusal("before", 400)
    assert "absent" in refusal(["before", "absent"], 404)
    for name, other in (("cut", {"srcWin": (0, 0, 1440, 299)}), ("nad83", {"outputSRS": "EPSG:4269"})):
        gdal.Translate(str(tmp_path / f"{name}.tif"), str(globes[1]), **other)
        cluster.run("import", tmp_path / f"{name}.tif", "--name", name)
    assert "gdalwarp" in refusal(["before", "cut"], 400)
    assert "gdalwarp" in refusal(["before", "nad83"], 400)
