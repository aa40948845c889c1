"""What the workers' file allows, and what it does not."""

import json
import re
import socket
from pathlib import Path

from api_checks import census

OPERATIONS = Path(__file__).parents[2] / "docs" / "operations" / "operations.md"


def answer_to(config, command):
    """What a lane says to one command from whoever has the workers' password."""
    login = {"user": "patchcensus", "pass": config["credentials"]["engine_password"], "verbose": False}
    with socket.create_connection(("127.0.0.1", config["control"][0]["engine_port"]), timeout=30) as lane:
        lane.sendall(f"CONNECT {json.dumps(login)}\r\n{command}\r\nPING\r\n".encode())
        return next(line for line in lane.makefile() if not line.startswith("INFO"))


def test_a_workers_password_cannot_manage_the_server_or_pose_as_a_control_node(new_cluster):
    cluster = new_cluster("--control-nodes", 1)
    config = json.loads(cluster.config_file("worker").read_text())
    assert answer_to(config, "SUB in.mine.> 1").startswith("PONG")
    for subject in (">", "task.>", "to.control", "$JS.>"):
        assert "Permissions Violation" in answer_to(config, f"SUB {subject} 1")
    for call in ("STREAM.LIST", "STREAM.DELETE.any", "STREAM.PURGE.any", "STREAM.MSG.GET.any",
                 "CONSUMER.CREATE.any", "CONSUMER.DELETE.any.workers"):  # fmt: skip
        assert "Permissions Violation" in answer_to(config, f"PUB $JS.API.{call} in.mine.x 0\r\n")

    config = json.loads(cluster.config_file("control-0").read_text())
    exposed = cluster.config_file("exposed")
    exposed.write_text(json.dumps({**config, "listen": "0.0.0.0"}))
    assert "without TLS" in cluster.run("control", "--config", exposed, check=False).stderr


def test_workers_get_by_with_the_documented_policy_and_can_delete_nothing(new_cluster, s3_server):
    store, keys = s3_server.store_settings("census"), s3_server.add_user("workers")
    policy = re.search(r"```json\n(.*?s3:PutObject.*?)```", OPERATIONS.read_text(), re.S)[1]
    policy = policy.replace(":::survey", ":::" + s3_server.bucket).replace("user/control", "user/tester")
    assert s3_server.status_of("PUT", "?policy=", body=policy) < 300
    cluster = new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"], "--control-nodes", 1,
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"],
                          "--s3-worker-access-key", keys[0], "--s3-worker-secret-key", keys[1])  # fmt: skip
    cluster.down()
    cluster.up()
    assert store["secret_key"] not in cluster.config_file("worker").read_text()

    land = cluster.dir.parent / "land.tif"
    cluster.run("synth", land, "--size", "900x700")
    cluster.run("import", land, "--name", "land")
    job = ("--grid", 300)
    assert census(cluster, "submit", "land", *job, "--keep-patches", "--wait") == census(cluster, "run", land, *job)
    cluster.run("submit", "land", "--keep-labels", "--wait")
    kept = cluster.wait(cluster.submit({"raster": "land", "patches": True, "labels": "id"}))["id"]
    for output in "patches", "labels":  # The workers wrote these, and the control node must read them.
        assert cluster.request("GET", f"/v1/jobs/{kept}/outputs/{output}?check").ok
    cluster.run("labels", kept, land.with_name("labels.tif"))
    for method, key in (("DELETE", "maps/any"), ("PUT", "ledger/any"), ("PUT", "identity/any"), ("PUT", "uploads/any")):
        assert s3_server.status_of(method, f"/census/{key}", keys, "{}") == 403
