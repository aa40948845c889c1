"""The collector and the operator's commands, where the store is a bucket."""

import json
import re
import time

from local_cluster import eventually

from ..ceph_buckets import ONE_NODE, geotiff, keys_by_process, noise, s3_error, store_check


def test_s106_the_collector_finishes_with_a_folder_that_has_a_marker(new_cluster, ceph_bucket, gateway):
    cluster = new_cluster(*ceph_bucket.as_store(gateway.url), *ONE_NODE, "--set", "collect_every_seconds=1", workers=1)

    def writes_long_after_a_purge(name, has_marker):
        version = cluster.wait(cluster.submit_synth(name))["id"]
        if has_marker:
            ceph_bucket.put(ceph_bucket.keys(f"maps/{version}/")[0].rpartition("/")[0] + "/", b"")
        cluster.run("maps", "delete", name)
        cluster.run("trash", "purge", version)
        eventually(lambda: all(key.endswith("/") for key in ceph_bucket.keys(f"maps/{version}/")))
        time.sleep(8)
        gateway.calls.clear()
        time.sleep(8)
        return sum(method != "GET" and version in path for method, path in list(gateway.calls))

    assert writes_long_after_a_purge("control", False) == 0
    assert writes_long_after_a_purge("land", True) == 0


def test_s107_a_renewal_keeps_the_stores_edited_endpoint_and_keys(new_cluster, ceph_bucket, gateway, tmp_path):
    run, same = new_cluster(up=False).run, ("cluster", "init", "--control", "127.0.0.1", *ceph_bucket.as_store())
    run(*same, "--dir", tmp_path / "first")
    in_use = json.loads((tmp_path / "first/control-0.json").read_text())
    (tmp_path / "first/worker.json").rename(tmp_path / "worker.json")  # Or every renewal would be refused.

    def undone_by_a_renewal(name, **edit):
        (tmp_path / "in-use.json").write_text(json.dumps({**in_use, "store": in_use["store"] | edit}))
        if run(*same, "--dir", tmp_path / name, "--renew", tmp_path / "in-use.json", check=False).returncode:
            return []
        renewed = json.loads((tmp_path / name / "control-0.json").read_text())["store"]
        return [field for field in edit if renewed[field] != edit[field]]

    assert undone_by_a_renewal("control", location="s3://another") == []
    assert undone_by_a_renewal("moved", endpoint=gateway.url) + undone_by_a_renewal("roles", access_key="", secret_key="", find_keys=True) == []


def test_s108_a_credential_process_that_hangs_is_named(new_cluster, s3_server, ceph_bucket, tmp_path, monkeypatch):
    keys_by_process(tmp_path, monkeypatch, (s3_server.access_key, s3_server.secret_key), f"while [ -e {tmp_path}/hangs ]; do sleep 1; done")
    cluster = new_cluster(*ceph_bucket.as_store()[:4], "--s3-profile", "helper", *ONE_NODE, workers=1)
    assert store_check(cluster).returncode == 0
    (tmp_path / "hangs").touch()
    try:
        said = store_check(cluster).stderr
    finally:
        (tmp_path / "hangs").unlink()
    assert re.search("keys|helper|credential", said), said


def test_s109_one_object_that_always_gets_500_hides_no_other_loss(new_cluster, ceph_bucket, gateway, tmp_path):
    cluster = new_cluster(*ceph_bucket.as_store(gateway.url), *ONE_NODE, workers=1)
    cluster.run("import", geotiff(tmp_path, noise()), "--name", "land")
    before, failing, after = [key for key in ceph_bucket.keys("maps/") if key.endswith(".cells")]
    for key in before, after:
        ceph_bucket.call("DELETE", "/" + key)

    def losses_named():
        said = store_check(cluster).stdout
        return [key for key in (before, after) if key in said]

    assert losses_named() == [before, after]
    gateway.fault = lambda path: path.endswith(failing) and s3_error(500, "InternalError")
    assert losses_named() == [before, after]
