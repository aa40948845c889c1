"""A restore that is left over from an earlier look at a backup."""

import pytest
from local_cluster import eventually

from .operator_steps import A, B, C, answer, back_up, ledger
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
    if meanwhile != "the others went on":
        cluster.replace_disk(A)
    on(cluster, A, "restore", older)
    cluster.start(A)
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 404  # The operator looks at the backup.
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
