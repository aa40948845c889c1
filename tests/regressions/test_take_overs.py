"""A take-over ends the former ledger, and destroys nothing that the operator did not give up."""

import json
import re
import shutil

import pytest

from .operator_steps import A, B, answer, back_up, key, ledger, within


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

    refused = on(A, "restore", "--from-disk", check=False)
    assert refused.returncode != 0
    better = re.search(r"the disk of (control-\d)", refused.stderr)[1]
    on(better, "restore", "--from-disk")
    on(better, "take-over")
    cluster.up()
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 200
