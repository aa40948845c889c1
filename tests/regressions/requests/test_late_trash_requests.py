"""Requests to the trash that arrive late, and a condition that an import overlooked."""

import contextlib
import re

import pytest
from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR, SQUARE, answer, key
from .test_names import paused_node


@contextlib.contextmanager
def refused_when_late(cluster, *words):
    """The command gets no answer. What it sent arrives at the end of the block."""
    with paused_node(cluster) as (url, late):
        assert cluster.run(*words, servers=[url], check=False).returncode == 3
    yield
    method, path, headers, body = late[0]
    assert answer(cluster, method, path, headers=headers, data=body).status_code == 409


def test_b50_a_late_purge_spares_a_result_that_was_restored_since(new_cluster):
    cluster = new_cluster(*QUICK_COLLECTOR, "--set", "result_expiry_seconds=1", "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.submit({"raster": "land"})
    eventually(lambda: cluster.wait(job).get("expired"))
    with refused_when_late(cluster, "trash", "purge", job):
        cluster.run("trash", "restore", job)
    eventually(lambda: cluster.wait(job).get("expired"))
    since = answer(cluster, "GET", "/v1/trash").json()["revision"]
    for _ in range(2):  # A repeat succeeds too.
        assert answer(cluster, "DELETE", f"/v1/trash/{job}?if_revision=0&free_since={since}").status_code == 204


@pytest.mark.parametrize("kind", ["maps", "regions"])
def test_b51_a_late_restore_does_not_undo_a_newer_delete_of_its_name(shared_cluster, kind):
    cluster = shared_cluster

    def fill_and_delete():
        if kind == "maps":
            cluster.wait(cluster.submit_synth("sea"))
        else:
            assert answer(cluster, "PUT", "/v1/regions/sea", headers=key(), json=SQUARE).ok
        cluster.run(kind, "delete", "sea")
        return answer(cluster, "GET", "/v1/trash").json()["trash"][0]["id"]

    old = fill_and_delete()
    with refused_when_late(cluster, "trash", "restore", old):
        fill_and_delete()
    with refused_when_late(cluster, "trash", "purge", old):
        cluster.run("trash", "restore", old)


def test_b52_an_import_refuses_a_revision_in_its_query(shared_cluster):
    request = {"name": "land", "overwrite": True, "synth": {"size": [64, 64]}}
    assert answer(shared_cluster, "POST", "/v1/maps?if_revision=1", headers=key(), json=request).status_code == 400


def test_d58_a_key_that_is_used_again_for_another_revision_gives_409(shared_cluster):
    same, statuses = key(), []
    for _ in range(2):
        revision = answer(shared_cluster, "PUT", "/v1/regions/plots", headers=key(), json=SQUARE).json()["revision"]
        statuses += [answer(shared_cluster, "DELETE", f"/v1/regions/plots?if_revision={revision}", headers=same).status_code for _ in range(2)]
    assert statuses == [204, 204, 409, 409]


def test_b75_jobs_and_changes_of_names_share_their_keys(shared_cluster):
    def importing(headers):
        return answer(shared_cluster, "POST", "/v1/maps", headers=headers, json={"name": "b75", "synth": {"size": [8, 8]}, "overwrite": True})

    def deleting(headers):
        return answer(shared_cluster, "DELETE", "/v1/maps/b75", headers=headers).status_code

    of_job, of_delete = key(), key()
    shared_cluster.wait(job := importing(of_job).json()["id"])
    assert deleting(of_job) == 409
    assert deleting(of_delete) == 204
    assert "Idempotency-Key was used" in importing(of_delete).text
    assert (importing(of_job).json()["id"], deleting(of_delete)) == (job, 204)


def test_m73_the_advice_for_freeing_an_upload_spares_its_map_in_the_trash(new_cluster, tmp_path):
    cluster = new_cluster(*QUICK_COLLECTOR, "--control-nodes", 1, "--set", "max_result_bytes_per_user=2000", workers=1)
    cluster.wait(cluster.submit_synth("sea"))
    cluster.run("synth", tmp_path / "land.tif", "--size", "1000x1000")
    cluster.run("import", tmp_path / "land.tif", "--name", "land")
    cluster.run("maps", "delete", "land")
    job = answer(cluster, "GET", "/v1/trash").json()["trash"][0]["id"]

    def census():
        return answer(cluster, "POST", "/v1/jobs", json={"raster": "sea"})

    refusal = eventually(lambda: (got := census()).status_code == 409 and got.text)
    cluster.run(*re.search("`patchcensus (.*) JOB`", refusal)[1].split(), job)
    cluster.run("trash", "restore", job)
    eventually(lambda: not any((cluster.dir / "store/uploads").glob("*")))
