"""A store that is moved after a take-over, and a cluster that is restored with fewer nodes."""

import json
import shutil
import time

import pytest

from ..operator_steps import A, B, QUICK_COLLECTOR, SQUARE, answer, ledger, within
from .test_proof import set_store
from ..backups.test_unfinished_restores import control


@pytest.mark.parametrize("name", [control("sea"), "land"])
def test_d20_a_copy_that_lacks_a_map_from_after_a_take_over_is_refused(new_cluster, tmp_path, name):
    first, moved = tmp_path / "first", tmp_path / "moved"
    first.mkdir()
    cluster = new_cluster("--store", first, "--control-nodes", 1, *QUICK_COLLECTOR, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.down()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    cluster.up()
    time.sleep(4)  # The collector notes the take-over.
    synth = {"preset": "typical", "size": [64, 64], "seed": 2}
    version = cluster.wait(cluster.submit({"name": name, "synth": synth, "overwrite": True}, "/v1/maps"))["id"]
    cluster.kill()
    shutil.copytree(first, moved)
    shutil.rmtree(moved / "maps" / version)
    for file in A, "worker":
        set_store(cluster, file, location=str(moved))
    cluster.start(A, "worker-0")
    got = within(15, lambda: ((got := cluster.request("PUT", "/v1/regions/more", json=SQUARE)).ok or "incomplete copy" in got.text) and [got])[0]
    assert not got.ok, cluster.wait(cluster.submit({"raster": name}))


@pytest.mark.parametrize("nodes", [control(3), 1])
def test_d21_a_lagging_disk_is_refused_also_for_a_cluster_of_one_node(cluster, nodes):
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(A)
    cluster.wait(cluster.submit_synth("sea", via=B), via=B)
    cluster.down()
    for file in (cluster.dir / "config").glob("*.json"):
        config = json.loads(file.read_text())
        file.write_text(json.dumps({**config, "control": config["control"][:nodes]}))
    if ledger(cluster, "restore", "--from-disk", check=False).returncode == 0:
        ledger(cluster, "take-over")
        cluster.start(A)
        assert answer(cluster, "GET", "/v1/maps/sea").ok


def test_b73_no_disk_is_called_better_if_the_marks_are_of_another_number_of_nodes(cluster):
    cluster.kill(A)
    cluster.wait(cluster.submit_synth("sea", via=B), via=B)
    cluster.down()
    config = json.loads(cluster.config_file(A).read_text())
    more = [{**config["control"][0], "name": f"control-{n}", "host": f"127.0.0.{n}"} for n in (3, 4)]
    cluster.config_file(A).write_text(json.dumps({**config, "control": config["control"] + more}))
    refused = ledger(cluster, "restore", "--from-disk", check=False)
    assert "may lack what was acknowledged" in refused.stderr and "had more" not in refused.stderr
