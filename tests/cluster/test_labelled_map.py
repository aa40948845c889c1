"""The labelled map of a cluster, whose tree of tasks is made deep."""

from pathlib import Path

import numpy as np
import pytest
from api_checks import census, problem, stored_files
from label_oracle import assert_counts_give_table, expected_labels, read_cells
from local_cluster import eventually
from osgeo import gdal

DEEP = ("--set", "grain_side=100", "--set", "fan_in=3", "--set", "pools=4")


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(*DEEP, workers=4)


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("map") / "land.tif"
    cluster.run("synth", path, "--size", "1500x1100", "--preset", "continent")
    cluster.run("import", path, "--name", "land")
    return path


def labelled_job(cluster):
    job = cluster.submit({"raster": "land", "labels": True})
    assert cluster.wait(job)["state"] == "done"
    return job


@pytest.mark.parametrize("window", [None, (13, 501, 1400, 333), (700, 500, 1, 1)])
@pytest.mark.parametrize("connectivity", [4, 8])
def test_each_valid_cell_has_its_patchs_id(cluster, source, tmp_path, connectivity, window):
    words = ["--connectivity", connectivity, "--reclass", "20=10,110=nodata"]
    words += ["--window", ",".join(map(str, window))] if window else []
    job = cluster.run("submit", "land", *words, "--keep-labels", "--keep-patches").stdout.strip()
    cluster.run("labels", job, tmp_path / "ids.tif", "--wait")
    cluster.run("patches", job, tmp_path / "patches.csv")
    local = census(cluster, "run", source, *words, "--labels", tmp_path / "local.tif")
    assert census(cluster, "result", job) == local

    cells, ids = read_cells(source), read_cells(tmp_path / "ids.tif")
    valid = (cells != 110) & (cells != 255)
    expected, _ = expected_labels(np.where(cells == 20, 10, cells), valid, connectivity, window)
    assert np.array_equal(ids, expected)
    assert_counts_give_table(ids, tmp_path / "patches.csv", 1500)
    here, there = (gdal.Open(str(tmp_path / name)) for name in ("local.tif", "ids.tif"))
    assert there.GetGeoTransform() == here.GetGeoTransform()
    assert there.GetProjection() == here.GetProjection() != ""


def test_areas_are_those_of_one_machine(cluster, source, tmp_path):
    job = cluster.run("submit", "land", "--keep-labels", "--label-with", "area").stdout.strip()
    cluster.run("labels", job, tmp_path / "cluster.tif", "--wait")
    cluster.run("verify", source, "--labels", tmp_path / "plain.tif", "--label-with", "area")
    assert np.array_equal(read_cells(tmp_path / "cluster.tif"), read_cells(tmp_path / "plain.tif"))


def test_on_a_lon_lat_map_with_cores_each_cell_has_the_hectares_of_its_row_in_the_table(
    cluster, source, tmp_path
):
    path = tmp_path / "degrees.tif"
    gdal.Translate(str(path), str(source), outputSRS="EPSG:4326", outputBounds=(5, 71, 20, 60))
    cluster.run("import", path, "--name", "degrees")
    words = ("--edge-depth", 2, "--label-with", "area")
    job = cluster.run("submit", "degrees", *words, "--keep-labels", "--keep-patches").stdout.strip()
    cluster.run("labels", job, tmp_path / "cluster.tif", "--wait")
    cluster.run("patches", job, tmp_path / "patches.csv")
    cluster.run("run", path, *words, "--labels", tmp_path / "local.tif")

    table = np.sort(np.genfromtxt(tmp_path / "patches.csv", delimiter=",", names=True), order="id")
    cells = read_cells(source)
    ids, _ = expected_labels(cells, cells != 255)
    expected = table["area_ha"][np.searchsorted(table["id"], ids)]
    assert np.array_equal(read_cells(tmp_path / "cluster.tif"), expected)
    assert np.array_equal(read_cells(tmp_path / "local.tif"), expected)


def test_every_node_sends_the_same_bytes(cluster, source):
    path = f"/v1/jobs/{labelled_job(cluster)}/labels"
    answers = [cluster.request("GET", path, node) for node in cluster.names("control")]
    assert len({answer.content for answer in answers}) == 1
    assert int(answers[0].headers["File-Bytes"]) == len(answers[0].content)
    assert cluster.request("GET", path + "?check=1").status_code == 204


def test_workers_paint_without_gdal(cluster, source):
    labelled_job(cluster)
    for pid in cluster.pids(*cluster.names("worker")):
        assert "libgdal" not in Path(f"/proc/{pid}/maps").read_text()


def test_a_job_that_kept_none_says_so(cluster, source):
    cluster.wait(job := cluster.submit({"raster": "land"}))
    assert "--keep-labels" in problem(cluster.request("GET", f"/v1/jobs/{job}/labels"), 404)


def test_a_damaged_piece_is_named_and_no_file_appears(cluster, source, tmp_path):
    job = labelled_job(cluster)
    piece = [file for file in stored_files(cluster, f"results/{job}") if file.suffix == ".labels"][0]
    damaged = bytearray(piece.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    piece.write_bytes(damaged)
    outcome = cluster.run("labels", job, tmp_path / "ids.tif", check=False)
    assert outcome.returncode == 1 and piece.name in outcome.stderr
    assert not list(tmp_path.iterdir())


def test_it_expires_with_its_result_and_leaves_nothing(new_cluster):
    cluster = new_cluster(*DEEP, "--set", "result_expiry_seconds=1", "--set", "trash_expiry_seconds=0")
    cluster.wait(cluster.submit_synth("land", (400, 400)))
    job = labelled_job(cluster)
    eventually(lambda: not stored_files(cluster, f"results/{job}"))
    assert "expired" in problem(cluster.request("GET", f"/v1/jobs/{job}/labels"), 410)
