"""A proxy in the environment is not for the ledger."""

import json
import os
import socket
import subprocess

import requests
from local_cluster import eventually

from ..operator_steps import CONTROL, PORTS


def test_z3_a_ledger_forms_and_is_backed_up_beside_a_proxy_that_cannot_reach_it(new_cluster, tmp_path):
    """The address 0.0.0.0 leads to this machine, but is not exempt from a proxy as 127.0.0.1 is."""
    donor = new_cluster(workers=1)
    donor.down()
    free = json.loads(donor.config_file(CONTROL[0]).read_text())["control"]
    (tmp_path / "store").mkdir()
    donor.run("cluster", "init", "--dir", tmp_path / "files", "--control", "0.0.0.0,0.0.0.0,0.0.0.0",
              "--store", tmp_path / "store", "--node-dir", tmp_path / "nodes", "--listen", "0.0.0.0", "--allow-plain-text")  # fmt: skip
    files = [tmp_path / "files" / f"{name}.json" for name in CONTROL]
    for file in files:
        config = json.loads(file.read_text()) | {"listen": "127.0.0.1"}
        for address, ports in zip(config["control"], free):
            address.update({port: ports[port] for port in PORTS})
        file.write_text(json.dumps(config))

    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        environment["https_proxy"] = f"http://127.0.0.1:{refusing.getsockname()[1]}"
        nodes = [subprocess.Popen([donor.program, "control", "--config", file], env=environment) for file in files]
        try:
            eventually(lambda: requests.get(f"http://127.0.0.1:{free[0]['api_port']}/readyz", timeout=10).ok, 40)
            backup = [donor.program, "ledger", "backup", "--config", files[0], tmp_path / "ledger.db"]
            eventually(lambda: subprocess.run(backup, env=environment).returncode == 0, 20)
        finally:
            for node in nodes:
                node.terminate()
            for node in nodes:
                node.wait()
