"""A take-over ends the former ledger, and destroys nothing that the operator did not give up."""

import json
import re
import shutil
import threading

import pytest

from ..operator_steps import A, B, CONTROL, answer, back_up, key, ledger, within, successor_of


@pytest.mark.parametrize("before, after", [pytest.param(3, 3, marks=pytest.mark.control), (1, 3), (3, 1)])
def test_o5_a_former_ledger_of_another_size_stops(new_cluster, tmp_path, before, after):
    former = new_cluster("--control-nodes", before, workers=1)
    former.wait(former.submit_synth("land"))
    backup = back_up(former, tmp_path / "ledger.db")

    # New machines with the cluster's id and store, as from `cluster init --cluster-id`.
    new = new_cluster("--control-nodes", after, workers=0)
    new.down()
    old_config = json.loads(former.config_file(A).read_text())
    for file in (new.dir / "config").glob("*.json"):
        config = json.loads(file.read_text())
        config["cluster_id"] = old_config["cluster_id"]
        config["store"]["location"] = str(former.dir / "store")
        file.write_text(json.dumps(config))
    ledger(new, "restore", backup)
    ledger(new, "take-over")

    assert not within(8, lambda: former.request("POST", "/v1/jobs", headers=key(), json={"raster": "land"}).ok)
    new.up("--workers", 1)
    token = {"Authorization": f"Bearer {former.roster['token']}"}
    assert answer(new, "POST", "/v1/jobs", headers=token | key(), json={"raster": "land"}).status_code == 202


@pytest.mark.parametrize("is_given_back", [False, True])
def test_o3_a_disk_that_lags_is_refused_and_the_one_that_is_named_has_everything(cluster, tmp_path, is_given_back):
    def on(node, *words, check=True):
        return cluster.run("ledger", *words, "--config", cluster.config_file(node), check=check)

    cluster.wait(cluster.submit_synth("land"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.kill(A)
    job = cluster.wait(cluster.submit({"raster": "land"}, via=B), via=B)["id"]
    cluster.down()
    if is_given_back:
        on(A, "restore", "--dir", tmp_path / "elsewhere", backup)
        on(A, "take-over", "--dir", tmp_path / "elsewhere")
        shutil.rmtree(tmp_path / "elsewhere")

    from_disk = ("--from-disk", "--give-back") if is_given_back else ("--from-disk",)
    refused = on(A, "restore", *from_disk, check=False)
    assert refused.returncode != 0
    better = re.search(r"the disk of (control-\d)", refused.stderr)[1]
    on(better, "restore", *from_disk)
    on(better, "take-over")
    cluster.up()
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 200


def test_o3_a_disk_that_fell_behind_after_its_restore_does_not_take_over(cluster):
    cluster.wait(cluster.submit_synth("land"))
    # A stopped node may lag by an election. Whichever disk is accepted will do.
    cluster.down()
    node = next(node for node in CONTROL if cluster.run(
        "ledger", "restore", "--from-disk", "--config", cluster.config_file(node), check=False).returncode == 0)
    others = [other for other in CONTROL if other != node]
    cluster.start(*others)
    cluster.submit({"raster": "land"}, via=others[0])
    cluster.down()
    refused = cluster.run("ledger", "take-over", "--config", cluster.config_file(node), check=False)
    assert refused.returncode != 0 and "may lack" in refused.stderr


def test_o3_a_disk_from_before_a_repair_is_refused(cluster):
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(A, B)
    mislaid = cluster.copy_disk(A)
    for node in A, B:
        cluster.replace_disk(node)
    cluster.start(A, B)
    cluster.submit({"raster": "land"})
    cluster.down()
    cluster.replace_disk(A, mislaid)
    assert "--accept-loss" in ledger(cluster, "restore", "--from-disk", check=False).stderr


def test_o3_a_disk_that_fell_behind_during_a_take_over_is_refused(new_cluster, bucket, tmp_path):
    former = new_cluster(*bucket.options, workers=1)
    former.wait(former.submit_synth("land"))
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    once = threading.Lock()

    def go_on_without_a_node(method, name, access_key):
        if (method, access_key) == ("PUT", "second") and re.search(r"/held_\d{7,}\.", name) and once.acquire(False):
            former.kill(A)
            former.submit({"raster": "land"}, via=B)

    bucket.fault = go_on_without_a_node
    ledger(successor, "take-over")
    former.down()
    assert "may lack" in ledger(former, "restore", "--from-disk", "--give-back", check=False).stderr
