"""A control node's old machine was only paused, and wakes after another has taken its place."""

import json
import signal
import subprocess

import requests
from local_cluster import eventually
from loopback_ports import reserved_port

from .operator_steps import A, B, C, PORTS, SQUARE, answer


def test_d50_a_machine_that_wakes_after_many_restarts_of_its_successor_does_not_stop_the_cluster(cluster, tmp_path):
    """Its own name leads to itself, which other ports stand for here."""
    def stamps():
        return {file.name for file in (cluster.dir / "store/ledger/stamps").glob("2_*")}

    def to_former(method, path):
        return requests.request(method, f"http://127.0.0.1:{config['control'][2]['api_port']}{path}", timeout=30,
                                headers={"Authorization": f"Bearer {cluster.roster['token']}"})

    config = json.loads(cluster.config_file(C).read_text())
    config["control"][2].update({port: reserved_port() for port in PORTS})
    config["dir"] = str(tmp_path / "former")
    cluster.config_file("former").write_text(json.dumps(config))
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "eve"}).json()["id"]
    with open(tmp_path / "log", "w") as log:
        former = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("former")], stderr=log)
    try:
        before = stamps()
        eventually(lambda: to_former("DELETE", "/v1/maps/none").status_code == 404)
        former.send_signal(signal.SIGSTOP)
        own = stamps() - before
        for _ in range(6):
            cluster.kill(C)
            cluster.start(C)
            assert answer(cluster, "PUT", "/v1/regions/land?overwrite=true", C, json=SQUARE).ok
        eventually(lambda: not own & stamps())
        former.send_signal(signal.SIGCONT)
        # A revocation needs no proof, and carries the node's last stamp into the ledger.
        eventually(lambda: (to_former("DELETE", f"/v1/tokens/{token}"), token not in answer(cluster, "GET", "/v1/tokens").text)[1])
    finally:
        former.kill()
        former.wait()
    for node in A, B, C:
        assert eventually(lambda: (got := cluster.request("PUT", f"/v1/regions/{node}", node, json=SQUARE)).ok or "old copy" in got.text and got.text) is True
