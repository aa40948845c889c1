"""How long things can be restored, across a restore of the ledger and a change of a setting."""

import shutil
import time

import pytest
from local_cluster import eventually

from ..operator_steps import A, answer, back_up, key, ledger
from ..store.test_proof import set_store

control = pytest.mark.control


def seconds_left(cluster, name):
    """By the ledger's own clock."""
    items = answer(cluster, "GET", "/v1/trash").json()["trash"]
    return next((item["seconds_left"] for item in items if item["name"] == name), 0)


def restore(cluster, item):
    return answer(cluster, "POST", f"/v1/trash/{item}/restore", headers=key(), json={})


@pytest.mark.parametrize("kind", [pytest.param("map", marks=control), "result"])
def test_o203_a_restore_gives_all_of_the_trash_a_whole_term(new_cluster, tmp_path, kind):
    cluster = new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=1",
                          "--set", "result_expiry_seconds=4", "--set", "trash_expiry_seconds=30", workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/result").status_code == 410)
    cluster.run("maps", "delete", "land")
    eventually(lambda: seconds_left(cluster, "land") <= 12)
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.kill(A)
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.start(A)
    assert seconds_left(cluster, "land") > 20
    eventually(lambda: seconds_left(cluster, "land") <= 15)

    assert list((cluster.dir / "store/results" / job).glob("*/result"))
    restored = restore(cluster, version if kind == "map" else job)
    assert restored.ok, restored.text


@pytest.mark.quiet
@pytest.mark.parametrize("later_seconds", [pytest.param(20, marks=control), 1])
def test_o204_collecting_more_often_cuts_no_term_short(new_cluster, later_seconds):
    """The job ends shortly before the ledger's clock takes a step of 20 s. A deleted map shows those steps."""
    cluster = new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=20",
                          "--set", "result_expiry_seconds=80", workers=1)
    for name in ("land", "clock"):
        cluster.wait(cluster.submit_synth(name))
    cluster.run("maps", "delete", "clock")

    def await_step():
        before = seconds_left(cluster, "clock")
        eventually(lambda: seconds_left(cluster, "clock") < before)

    await_step()
    time.sleep(18)
    submitted = time.monotonic()
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    await_step()
    cluster.down()
    cluster.up("--set", f"collect_every_seconds={later_seconds}")
    time.sleep(max(0, submitted + 78 - time.monotonic()))

    assert answer(cluster, "GET", f"/v1/jobs/{job}/result").status_code == 200


@pytest.mark.parametrize("name", [pytest.param("results/*/*/result", marks=control), "held", "kept"])
def test_o208_store_check_names_a_damaged_list_of_a_take_over(new_cluster, name):
    cluster = new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=1", workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    cluster.kill(A)
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    (file,) = (cluster.dir / "store").glob(name)
    file.write_bytes(file.read_bytes()[:-1])
    cluster.start(A)
    restoring = restore(cluster, version).text

    checked = cluster.run("store", "check", "--config", cluster.config_file(A), check=False)
    assert f"{file.name}\t" in checked.stdout, (checked.stderr, restoring, cluster.log(A)[-300:])


@pytest.mark.parametrize("onto_a_copy", [False, True])
@pytest.mark.parametrize("is_restored", [pytest.param(False, marks=control), True])
def test_o209_a_loss_in_the_trash_is_named_and_can_be_mended_after_a_restore(new_cluster, tmp_path, is_restored, onto_a_copy):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.kill()
    store = cluster.dir / "store"
    if onto_a_copy:
        store = shutil.copytree(store, tmp_path / "copy")
        set_store(cluster, A, location=str(store))
    (pack,) = store.glob("maps/*/*/*.cells")
    shutil.move(pack, tmp_path / "pack")
    if is_restored:
        ledger(cluster, "restore", backup)
        ledger(cluster, "take-over")
    cluster.start(A)
    cluster.run("trash", check=False)

    checked = cluster.run("store", "check", "--config", cluster.config_file(A), check=False)
    readiness = cluster.request("GET", "/readyz").text
    shutil.move(tmp_path / "pack", pack)
    restored = restore(cluster, version)
    assert pack.name in checked.stdout and restored.ok, checked.stderr + readiness + restored.text
