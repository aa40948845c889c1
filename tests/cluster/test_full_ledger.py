"""A ledger with a small quota, on real etcd."""

import base64
import ctypes
import json
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
import requests
from api_checks import bearer, problem
from local_cluster import eventually

CONTROL = ("control-0", "control-1", "control-2")
QUOTA_BYTES = 8 << 20
LONG = {"raster": "land", "patches": True, "patch_classes": list(range(1, 10_000))}


@pytest.fixture
def cluster(new_cluster, tmp_path):
    """etcd's own quota is lowered too, and the nodes are not told."""
    etcd = tmp_path / "etcd"
    etcd.write_text(f'#!/bin/sh\nexec etcd "$@" --quota-backend-bytes={QUOTA_BYTES}\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--set", f"etcd_program={etcd}")
    cluster.wait(cluster.submit_synth("land"))
    eventually(lambda: gauge(cluster, "ledger_quota_bytes") == QUOTA_BYTES)
    return cluster


def gauge(cluster, name):
    """The highest on any node."""
    lines = [line for node in CONTROL for line in cluster.request("GET", "/metrics", node).text.splitlines()]
    return max(float(line.split()[1]) for line in lines if line.startswith(f"patchcensus_{name} "))


def new_token(cluster, user):
    token = cluster.request("POST", "/v1/tokens", json={"user": user}).json()
    return token["id"], bearer(token["token"])


def call_etcd(cluster, method, **fields):
    """Behind the control nodes' backs."""
    port = json.loads(cluster.config_file(CONTROL[0]).read_text())["control"][0]["ledger_port"]
    tls = Path(cluster.node(CONTROL[0])["dir"]) / "tls"
    body = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    return requests.post(f"https://127.0.0.1:{port}/v3/kv/{method}", json=body, timeout=30,
                         verify=tls / "ledger.pem", cert=(tls / "ledger.pem", tls / "ledger-key.pem"))  # fmt: skip


def put_junk(cluster, key):
    """65,000 bytes, sealed as in src/ledger/sealed_value.h so that they do not count as damage."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    value = b"x" * (65_000 - 12)
    seal = (xxh3(key, len(key)) * 3 + xxh3(value, len(value))) % 2**64
    return call_etcd(cluster, "put", key=key, value=b"PCkv" + seal.to_bytes(8, "little") + value)


def test_a_long_request_is_kept_in_the_store_and_obeyed(cluster):
    short = cluster.submit({**LONG, "patch_classes": list(range(1, 21))})
    long = cluster.submit({**LONG, "patch_classes": [*range(1, 21), *range(1_000, 10_000)]})
    status = cluster.wait(long, CONTROL[1])
    assert status["state"] == cluster.wait(short)["state"] == "done"
    assert status["request"]["patches"] and status["request_omits"] == ["patch_classes"]
    tables = [cluster.request("GET", f"/v1/jobs/{job}/patches").text for job in (short, long)]
    assert tables[0] == tables[1]
    assert b"9998,9999" not in (Path(cluster.node(CONTROL[0])["dir"]) / "ledger/member/snap/db").read_bytes()


def test_a_user_who_floods_the_ledger_is_the_only_one_refused(cluster):
    token, mallory = new_token(cluster, "mallory")
    _, ann = new_token(cluster, "ann")

    def flood(node):
        accepted = 0
        while True:
            headers = {**mallory, "Idempotency-Key": uuid.uuid4().hex}
            response = cluster.request("POST", "/v1/jobs", node, headers, json=LONG)
            assert response.status_code in (202, 429, 503), response.text
            if "your share of the ledger" in response.text:
                return accepted
            accepted += response.status_code == 202

    with ThreadPoolExecutor(6) as pool:
        floods = [pool.submit(flood, node) for node in CONTROL * 2]
        while not all(each.done() for each in floods):
            response = cluster.request("POST", "/v1/jobs", headers=ann, json={"raster": "land"})
            assert response.status_code in (202, 503), response.text
            if response.status_code == 202:
                assert cluster.wait(response.json()["id"])["state"] == "done"
            wait(floods, timeout=0.1)
    most_jobs = QUOTA_BYTES // 4 // 4096
    assert most_jobs * 0.8 < sum(each.result() for each in floods) < most_jobs * 1.15
    # The uploads that held her last requests have closed, which leaves room for a few records.
    uploads = [cluster.request("POST", "/v1/uploads", headers=mallory) for _ in range(20)]
    assert "your share of the ledger" in problem(uploads[-1], 429)
    assert cluster.request("DELETE", f"/v1/tokens/{token}").ok
    assert "reached its quota" not in "".join(map(cluster.log, CONTROL))


def test_a_full_ledger_refuses_new_jobs_but_lets_old_ones_end(cluster):
    token, _ = new_token(cluster, "ann")
    cluster.freeze(*cluster.names("worker"))
    kept, cancelled = (cluster.submit({"raster": "land"}) for _ in range(2))
    for number in range(QUOTA_BYTES * 3 // 4 // 65_536):
        eventually(lambda: put_junk(cluster, b"junk/%d" % number))

    eventually(lambda: cluster.request("GET", "/readyz").json().get("ledger_full"))
    refusal = cluster.request("POST", "/v1/jobs", json={"raster": "land"})
    assert "The ledger is full" in problem(refusal, 429)
    assert gauge(cluster, "ledger_full") == 1
    ended = eventually(lambda: cluster.request("POST", f"/v1/jobs/{cancelled}/cancel"))
    assert ended.json()["cause"] == "cancelled"
    eventually(lambda: cluster.request("DELETE", f"/v1/tokens/{token}").status_code in (204, 404))
    cluster.thaw(*cluster.names("worker"))
    assert cluster.wait(kept)["state"] == "done"

    eventually(lambda: call_etcd(cluster, "deleterange", key=b"junk/", range_end=b"junk0"))
    eventually(lambda: gauge(cluster, "ledger_full") == 0, seconds=30)  # Before etcd's own compaction.
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_the_cluster_recovers_from_etcds_alarm_and_says_so_meanwhile(cluster):
    """Deleting keys frees nothing in etcd, until it is compacted, defragmented and unlocked."""
    cluster.freeze(*cluster.names("worker"))
    job = cluster.submit({"raster": "land"})

    def is_locked():
        for _ in range(10):
            put_junk(cluster, b"junk/" + uuid.uuid4().bytes)
        return "reached etcd's quota" in cluster.request("GET", "/readyz").text

    eventually(is_locked)
    eventually(lambda: call_etcd(cluster, "deleterange", key=b"junk/", range_end=b"junk0"))
    cluster.thaw(*cluster.names("worker"))

    assert cluster.wait(job)["state"] == "done"
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    eventually(lambda: gauge(cluster, "ledger_locked") == 0)
    eventually(lambda: gauge(cluster, "ledger_file_bytes") < QUOTA_BYTES * 0.8)
    assert "rejoins" not in "".join(map(cluster.log, CONTROL))
