"""The operator's commands may be repeated, and undo nothing that she has chosen."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import eventually

from ..operator_steps import ledger


def test_o6_renewing_the_credentials_keeps_the_settings_in_use(invoke):
    Path("store").mkdir()
    init = ("cluster", "init", "--control", "localhost", "--store", "store", "--dir")
    invoke(*init, "old", check=True)
    old = json.loads(Path("old/control-0.json").read_text())
    old["settings"].update(result_expiry_seconds=10**8, import_uploaded_geotiffs=False)
    Path("old/control-0.json").write_text(json.dumps(old))

    invoke(*init, "new", "--renew", "old/control-0.json", check=True)
    for file in "control-0.json", "worker.json":
        new = json.loads(Path("new", file).read_text())
        assert (new["cluster_id"], new["settings"]) == (old["cluster_id"], old["settings"])
        assert new["credentials"]["ca"] != old["credentials"]["ca"]

    old["store"]["location"] = str(Path("moved").absolute())
    Path("old/control-0.json").write_text(json.dumps(old))
    assert "moved" in invoke(*init, "newer", "--renew", "old/control-0.json").stderr
    assert not Path("newer").exists()


def test_o7_two_backups_into_one_file_both_succeed(new_cluster, tmp_path):
    """Each etcdctl returns only once both have saved."""
    etcdctl = tmp_path / "etcdctl"
    etcdctl.write_text(f"""#!/bin/sh
etcdctl "$@"; status=$?
case "$*" in *ledger.db*) echo >> {tmp_path}/saved; until [ $(wc -l < {tmp_path}/saved) -gt 1 ]; do sleep 0.02; done; esac
exit $status
""")
    etcdctl.chmod(0o755)
    cluster = new_cluster("--control-nodes", 1, "--set", f"etcdctl_program={etcdctl}", workers=1)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: ledger(cluster, "backup", "--overwrite", tmp_path / "ledger.db"), range(2)))
    assert [file.name for file in tmp_path.glob("*ledger.db*")] == ["ledger.db"]


def test_o7_up_can_be_repeated_with_a_relative_store(new_cluster):
    Path("objects").mkdir()
    options = ("--store", "./objects", "--control-nodes", 1)
    new_cluster(*options, workers=1).up(*options)


def test_o8_a_worker_raises_its_limit_of_open_files(small, tmp_path):
    cluster = small()
    worker = subprocess.Popen(["prlimit", "--nofile=256:1000", cluster.program, "worker", "--name", "extra",
                               "--config", cluster.config_file("worker"), "--dir", tmp_path / "extra"])
    try:
        eventually(lambda: cluster.request("GET", "/readyz").json().get("workers") == 2)
        assert re.search(r"open files +1000 ", Path(f"/proc/{worker.pid}/limits").read_text())
    finally:
        worker.terminate()
        worker.wait()


def test_z7_up_takes_the_s3_keys_that_it_is_given(new_cluster, bucket, monkeypatch):
    def keys():
        return [json.loads(cluster.config_file(name).read_text())["store"]["access_key"] for name in ("control-0", "worker")]

    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.up(*bucket.options)
    assert "bring it down" in cluster.up("--s3-access-key", "second", "--s3-secret-key", "other", check=False).stderr
    cluster.down()
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "unrelated")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "other")
    cluster.up("--s3-worker-access-key", "lesser", "--s3-worker-secret-key", "other")
    assert keys() == ["first", "lesser"]
    cluster.down()
    cluster.up("--s3-access-key", "second")
    assert keys() == ["second", "lesser"]


def test_d54_up_keeps_the_s3_keys_that_work(new_cluster, bucket):
    bucket.fault = lambda method, name, access_key: access_key == "mistyped" and (403, "InvalidAccessKeyId")
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.down()
    for whose in "--s3", "--s3-worker":
        refused = cluster.up(f"{whose}-access-key", "mistyped", f"{whose}-secret-key", "other", check=False)
        assert "mistyped" not in cluster.config_file("control-0").read_text()
        assert refused.returncode != 0 and "InvalidAccessKeyId" in refused.stderr
    cluster.up()


def test_d55_a_renewal_keeps_a_relative_shared_cache(invoke):
    Path("store").mkdir()
    init = ("cluster", "init", "--control", "localhost", "--store", "store", "--set", "shared_cache=cache", "--dir")
    invoke(*init, "old", check=True)
    invoke(*init, "new", "--renew", "old/control-0.json", check=True)
    assert json.loads(Path("new/worker.json").read_text())["settings"]["shared_cache"] == "cache"
