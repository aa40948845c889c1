"""A cluster grows by the steps of docs/operations/operations.md, with no restore."""

import json
import shutil

import pytest
from local_cluster import eventually
from loopback_ports import reserved_port


def grow(cluster, nodes, folder):
    in_use = json.loads(cluster.config_file("control-0").read_text())
    cluster.run("cluster", "init", "--dir", folder, "--control", ",".join(["127.0.0.1"] * nodes),
                "--store", cluster.dir / "store", "--renew", cluster.config_file("control-0"))
    further = json.loads((folder / "worker.json").read_text())["control"][len(in_use["control"]):]
    addresses = in_use["control"] + [{**each, **{port: reserved_port() for port in each if port.endswith("_port")}} for each in further]
    cluster.down()
    shutil.copy(folder / "ca.pem", cluster.dir / "config")
    for file in folder.glob("*.json"):
        config = json.loads(file.read_text())
        config.update(control=addresses, dir=in_use["dir"].replace("control-0", file.stem))
        if file.stem != "worker":
            config["credentials"]["first_admin_token"] = in_use["credentials"]["first_admin_token"]
        cluster.config_file(file.stem).write_text(json.dumps(config))
    cluster.up()
    cluster.wait_until_all_vote()


@pytest.mark.parametrize("before, after", [(1, 3), (3, 5)])
def test_a_cluster_gains_control_nodes_and_then_bears_more_faults(new_cluster, tmp_path, before, after):
    cluster = new_cluster("--control-nodes", before, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill("worker-0", *["control-2"] * (before > 1))  # So one disk lacks the job, and that is still pending.
    job = cluster.submit({"raster": "land"})
    grow(cluster, after, tmp_path / "secrets")
    assert len(cluster.names("control")) == after
    cluster.kill(*cluster.names("control")[: after // 2])
    newest = cluster.names("control")[-1]
    assert cluster.wait(job, newest)["state"] == "done"
    assert cluster.wait(cluster.submit({"raster": "land"}, via=newest), newest)["state"] == "done"
    cluster.start(*cluster.names("control")[: after // 2])
    for node in cluster.names("control"):
        eventually(lambda node=node: cluster.request("POST", "/v1/query", node, json={"raster": "land"}).ok)
