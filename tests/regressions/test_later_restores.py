"""A restore that is left over from an earlier look at a backup."""

import pytest

from .operator_steps import A, B, C, answer, back_up, ledger, within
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


@pytest.mark.parametrize("others_run", [control(True), False])
def test_d23_a_restore_that_another_has_overtaken_answers_nothing(cluster, tmp_path, others_run):
    older = back_up(cluster, tmp_path / "older.db")
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    newer = back_up(cluster, tmp_path / "newer.db")
    cluster.down()
    on(cluster, A, "restore", older)
    on(cluster, B, "restore", newer)
    on(cluster, B, "take-over")
    if others_run:
        cluster.start(B, C)
        answer(cluster, "GET", "/v1/maps", B)
    cluster.start(A)
    assert not within(5, lambda: cluster.request("GET", f"/v1/jobs/{job}").status_code == 404)
