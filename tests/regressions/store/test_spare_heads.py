"""A spare stands in for a folder's head that a former ledger has removed (store/promised.h)."""

import shutil
from pathlib import Path

import pytest
from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR, SQUARE, answer, back_up, key, ledger, successor_of, within
from ..small_maps import write_map
from ..backups.test_unfinished_restores import control


def leave_only_a_spare(head):
    spares = head.with_name(f"{head.name}.spare")
    spares.mkdir()
    head.rename(spares / "1")


def test_p70_run_reads_a_map_with_only_a_spare_manifest(cli):
    cli("import", write_map("map.tif"), "--to", "land")
    right = cli.census("land")["digest"]
    leave_only_a_spare(Path("land/manifest"))
    assert cli.census("land")["digest"] == right


def test_p71_a_take_over_keeps_a_set_with_only_a_spare(small):
    cluster = small()
    assert answer(cluster, "PUT", "/v1/regions/plots", json=SQUARE).ok
    cluster.down()
    (head,) = cluster.dir.glob("store/uploads/*/geojson")
    leave_only_a_spare(head)
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    assert f"uploads/{head.parent.name}/".encode() in (cluster.dir / "store/kept").read_bytes()


def taken_over(new_cluster, bucket, tmp_path, *options):
    former = new_cluster(*bucket.options, *QUICK_COLLECTOR, *options, "--control-nodes", 1, "--set", "trash_expiry_seconds=3600", workers=1)
    former.wait(former.submit_synth("land"))
    assert answer(former, "PUT", "/v1/regions/square", json=SQUARE).ok
    assert answer(former, "DELETE", "/v1/regions/square").ok
    item = answer(former, "GET", "/v1/trash").json()["trash"][0]["id"]
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    eventually(lambda: any("/laid_" in name for name in list(bucket.objects)))
    former.down()
    ledger(successor, "take-over")
    successor.up("--workers", 1)
    return successor, item


def archived_polygons(method, name, _):
    """A fault sees only the destination of a copy."""
    return ((method == "GET" and name.endswith("/geojson")) or (method == "PUT" and "/geojson.spare/" in name)) and (403, "InvalidObjectState")


def restores(cluster, item):
    answers = []
    within(30, lambda: answers.append(cluster.request("POST", f"/v1/trash/{item}/restore", headers=key())) or answers[-1].status_code != 503)
    assert answers[-1].ok, answers[-1].text


def test_g70_an_archived_head_does_not_stop_a_restore(new_cluster, bucket, tmp_path):
    successor, item = taken_over(new_cluster, bucket, tmp_path)
    bucket.fault = archived_polygons
    restores(successor, item)


def forget_tripwires(bucket):
    """Version 0.2.0 laid none."""
    for name in [name for name in list(bucket.objects) if name.startswith("ledger/tripwires/0/")]:
        del bucket.objects[name]


def test_v73_an_archived_head_is_fetched_back_first_if_the_former_ledger_laid_no_tripwire(new_cluster, bucket, tmp_path):
    successor, item = taken_over(new_cluster, bucket, tmp_path)
    forget_tripwires(bucket)
    bucket.fault = archived_polygons
    refused = answer(successor, "POST", f"/v1/trash/{item}/restore", headers=key())
    assert refused.status_code == 409 and "fetch it back" in refused.text
    bucket.fault = lambda *_: None
    restores(successor, item)


def test_g71_a_result_that_is_newer_than_the_take_over_is_restored_on_a_full_bucket(new_cluster, bucket, tmp_path):
    successor, _ = taken_over(new_cluster, bucket, tmp_path, "--set", "result_expiry_seconds=1")
    job = successor.wait(successor.submit({"raster": "land"}))["id"]
    eventually(lambda: successor.request("GET", f"/v1/jobs/{job}/result").status_code == 410)
    bucket.fault = lambda method, name, _: method == "PUT" and not name.startswith("ledger/") and (403, "QuotaExceeded")
    restores(successor, job)


@pytest.mark.parametrize("was_taken_over", [control(False), True])
def test_o83_an_archived_result_is_restored(new_cluster, bucket, was_taken_over):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--set", "result_expiry_seconds=1", "--control-nodes", 1,
                          "--set", "trash_expiry_seconds=3600", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/result").status_code == 410)
    if was_taken_over:
        cluster.down()
        ledger(cluster, "restore", "--from-disk")
        ledger(cluster, "take-over")
        cluster.up()
    bucket.fault = lambda method, name, _: name.startswith("results/") and (
        method == "GET" and name in bucket.objects or method == "PUT" and ".spare/" in name) and (403, "InvalidObjectState")
    assert answer(cluster, "POST", f"/v1/trash/{job}/restore", headers=key()).ok
