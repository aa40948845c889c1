"""A restore that is left over from an earlier look at a backup."""

import subprocess

import pytest
from api_checks import stored_files
from local_cluster import eventually

from ..operator_steps import A, B, C, answer, back_up, ledger, successor_of
from .test_unfinished_restores import control, on


@pytest.mark.parametrize("fault", [control("cut short"), "the node runs"])
def test_d22_no_failed_restore_leaves_an_earlier_one(new_cluster, tmp_path, fault):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    monday = back_up(cluster, tmp_path / "monday.db")
    cluster.wait(cluster.submit_synth("land"))
    tuesday = back_up(cluster, tmp_path / "tuesday.db")
    cluster.down()
    ledger(cluster, "restore", monday)
    if fault == "cut short":
        tuesday.write_bytes(tuesday.read_bytes()[:9000])
    if fault == "the node runs":
        cluster.start(A)
        answer(cluster, "GET", "/v1/maps")
    failed = ledger(cluster, "restore", tuesday, check=False)
    assert failed.returncode != 0
    cluster.down()
    assert ledger(cluster, "take-over", check=False).returncode != 0, failed.stderr


@pytest.mark.parametrize("meanwhile", ["another took over", "the others went on", "it ran beside them"])
def test_d23_a_restore_that_the_cluster_has_overtaken_answers_nothing(cluster, tmp_path, meanwhile):
    older = back_up(cluster, tmp_path / "older.db")
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    newer = back_up(cluster, tmp_path / "newer.db")
    cluster.down()
    cluster.replace_disk(A)
    on(cluster, A, "restore", older)
    files = stored_files(cluster, "")
    cluster.start(A)
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 404  # The operator looks at the backup.
    assert stored_files(cluster, "") == files
    if meanwhile != "it ran beside them":
        cluster.kill(A)
    if meanwhile == "another took over":
        on(cluster, B, "restore", newer)
        on(cluster, B, "take-over")
    else:
        cluster.start(B, C)
        cluster.submit({"raster": "land"}, via=B)
    if meanwhile == "it ran beside them":
        eventually(lambda: cluster.request("GET", "/v1/maps").status_code == 503)
    cluster.down()

    cluster.start(A)
    got = eventually(lambda: [cluster.request("GET", f"/v1/jobs/{job}")])[0]
    assert got.status_code == 503 and "nodes/control-0/restored" in got.text


def test_o51_a_disk_from_before_a_take_over_is_refused_unless_that_is_to_be_undone(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    old_disk = cluster.copy_disk(A)
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.replace_disk(A, old_disk)
    assert "--give-back" in ledger(cluster, "restore", "--from-disk", check=False).stderr
    ledger(cluster, "restore", "--from-disk", "--give-back")
    ledger(cluster, "take-over")
    cluster.up()


def test_o52_a_rehearsal_does_not_start_on_an_earlier_restore(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    ledger(cluster, "restore", backup)
    cluster.start(A)
    assert ledger(cluster, "restore", backup, check=False).returncode != 0
    cluster.down()
    rehearsal = subprocess.run([cluster.program, "control", "--config", cluster.config_file(A), "--rehearsal"],
                               capture_output=True, text=True, timeout=60)
    assert rehearsal.returncode != 0 and "The last restore" in rehearsal.stderr


def test_g52_a_take_over_that_was_broken_off_can_be_repeated(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.down()
    ledger(cluster, "restore", "--from-disk")
    bucket.fault = lambda method, name, _: method == "PUT" and "void_" in name and (403, "AccessDenied")
    assert ledger(cluster, "take-over", check=False).returncode != 0
    bucket.fault = lambda *_: None
    ledger(cluster, "take-over")
    cluster.up()


def test_g54_a_restore_of_a_backup_from_before_a_move_answers_nothing_once_overtaken(cluster, new_cluster, tmp_path):
    backup = back_up(cluster, tmp_path / "old.db")
    moved = successor_of(cluster, new_cluster, backup)
    cluster.down()
    ledger(moved, "take-over")
    moved.up("--workers", 1)
    moved.wait_until_all_vote()
    moved.down()
    moved.replace_disk(A)
    ledger(moved, "restore", backup)
    moved.start(B, C, "worker-0")
    job = moved.wait(moved.submit_synth("land", via=B), B)["id"]
    moved.down()
    moved.start(A)
    assert eventually(lambda: [moved.request("GET", f"/v1/jobs/{job}")])[0].status_code == 503
