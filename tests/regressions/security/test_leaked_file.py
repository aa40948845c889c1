"""The steps of "After a control node's file has leaked", on a real bucket."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import requests
from api_checks import bearer
from local_cluster import eventually
from loopback_ports import reserved_port
from s3_server import S3Server

OPERATIONS = Path(__file__).parents[3] / "docs" / "operations" / "operations.md"


@pytest.fixture
def s3_server(tmp_path_factory):
    """Not the shared one, since its keys are replaced."""
    folder = tmp_path_factory.mktemp("ceph")
    with S3Server(folder) as server:
        yield server
    shutil.rmtree(folder)


def test_the_renewal_shuts_out_every_old_secret_and_keeps_the_data(patchcensus_path, invoke, s3_server):
    store = s3_server.store_settings("census")
    owner, workers = (store["access_key"], store["secret_key"]), s3_server.add_user("workers")
    policy = re.search(r"```json\n(.*?s3:PutObject.*?)```", OPERATIONS.read_text(), re.S)[1]
    policy = policy.replace(":::survey", ":::" + s3_server.bucket).replace("user/control", "user/tester")
    assert s3_server.status_of("PUT", "?policy=", body=policy) < 300
    ports = {name: reserved_port() for name in ("api_port", "engine_port", "ledger_port", "ledger_peer_port")}
    nodes = []

    def init(folder, owner, workers, *more):
        invoke("cluster", "init", "--dir", folder, "--control", "127.0.0.1", "--node-dir", Path("nodes").absolute(),
               "--store", store["location"], "--s3-endpoint", store["endpoint"],
               "--s3-access-key", owner[0], "--s3-secret-key", owner[1],
               "--s3-worker-access-key", workers[0], "--s3-worker-secret-key", workers[1], *more, check=True)  # fmt: skip
        for file in Path(folder).glob("*.json"):
            config = json.loads(file.read_text())
            config["control"][0] |= ports
            file.write_text(json.dumps(config))
        return json.loads(Path(folder, "control-0.json").read_text())["credentials"]["first_admin_token"]

    def start(folder):
        for role, name in ("control", "control-0"), ("worker", "worker"):
            nodes.append(subprocess.Popen([patchcensus_path, role, "--config", f"{folder}/{name}.json"]))

    def stop():
        while nodes:
            nodes[-1].terminate()
            nodes.pop().wait()

    def ask(token, method, path, **more):
        return requests.request(method, f"http://127.0.0.1:{ports['api_port']}{path}", headers=bearer(token), timeout=30, **more)

    def finish(token, path, body):
        job = eventually(lambda: ask(token, "POST", path, json=body).json().get("id"))
        eventually(lambda: ask(token, "GET", f"/v1/jobs/{job}?wait=5").json().get("state") == "done")
        return job

    def table_of(token, job):
        return eventually(lambda: (answer := ask(token, "GET", f"/v1/jobs/{job}/outputs/patches")).ok and answer.content)

    try:
        old_token = init("old", owner, workers)
        start("old")
        finish(old_token, "/v1/maps", {"name": "land", "synth": {"size": [300, 200]}})
        job = finish(old_token, "/v1/jobs", {"raster": "land", "patches": True})
        table = table_of(old_token, job)

        new_keys = [s3_server.replace_keys(keys) for keys in (owner, workers)]
        unused_token = init("new", *new_keys, "--renew", "old/control-0.json")
        stop()
        start("new")
        made = eventually(lambda: (answer := ask(old_token, "POST", "/v1/tokens", json={"user": "eve", "role": "admin"})).ok and answer.json())
        for other in ask(made["token"], "GET", "/v1/tokens").json()["tokens"]:
            assert other["id"] == made["id"] or ask(made["token"], "DELETE", f"/v1/tokens/{other['id']}").ok

        assert [ask(token, "GET", "/v1/maps").status_code for token in (old_token, unused_token)] == [401, 401]
        assert [s3_server.status_of("GET", keys=keys) for keys in (owner, workers)] == [403, 403]
        assert table_of(made["token"], job) == table
        assert table_of(made["token"], finish(made["token"], "/v1/jobs", {"raster": "land", "patches": True}))
    finally:
        stop()
