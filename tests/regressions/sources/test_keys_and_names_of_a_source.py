"""Imports from a bucket whose keys come from a process, and of an object whose key is nearly as long as S3 allows."""

import json
import time
import uuid

import pytest
from local_cluster import eventually

from ..ceph_buckets import ONE_NODE, geotiff, keys_by_process, noise, s3_error
from ..operator_steps import answer

control = pytest.mark.control


def for_an_hour():
    return {"Expiration": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))}


def begin(cluster, bucket, key="land.tif"):
    return cluster.submit({"name": uuid.uuid4().hex, "url": f"s3://{bucket.name}/{key}"}, "/v1/maps")


def assert_done_without_a_complaint(cluster, job):
    def outcome():
        status = answer(cluster, "GET", f"/v1/jobs/{job}?wait=1")
        return (status.json()["state"] != "pending" or "could not be read" in status.text) and status.json()

    status = eventually(outcome)
    assert status["state"] == "done", status


@pytest.mark.parametrize("is_refused", [pytest.param(False, marks=control), True])
def test_s206_an_import_waits_while_its_keys_are_refused_and_cannot_be_renewed(
        new_cluster, s3_server, ceph_bucket, gateway, tmp_path, monkeypatch, is_refused):
    """The service that gives and checks the keys is away for five seconds."""
    keys_by_process(tmp_path, monkeypatch, (s3_server.access_key, s3_server.secret_key), f"[ -e {tmp_path}/down ] && exit 1", **for_an_hour())
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(gateway.url, profile="helper"), *ONE_NODE, workers=1)
    assert cluster.wait(begin(cluster, ceph_bucket))["state"] == "done"
    (tmp_path / "down").touch()
    time.sleep(3)  # No search follows another at once.
    if is_refused:
        gateway.outage(s3_error(403, "AccessDenied"), 5, lambda path: True)

    status = cluster.wait(begin(cluster, ceph_bucket))
    assert status["state"] == "done", status["reason"]


@pytest.mark.parametrize("has_failed", [pytest.param(False, marks=control), True])
def test_s207_a_slow_credential_process_is_not_judged_by_its_last_failure(new_cluster, s3_server, ceph_bucket, tmp_path, monkeypatch, has_failed):
    keys_by_process(tmp_path, monkeypatch, (s3_server.access_key, s3_server.secret_key),
                    f"[ -e {tmp_path}/down ] && exit 1; sleep 8", **for_an_hour())
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(profile="helper"), *ONE_NODE, workers=1)
    if has_failed:
        (tmp_path / "down").touch()
        first = begin(cluster, ceph_bucket)
        eventually(lambda: "status 1" in answer(cluster, "GET", f"/v1/jobs/{first}").text)
        (tmp_path / "down").unlink()
        time.sleep(3)

    status = cluster.wait(begin(cluster, ceph_bucket))
    assert status["state"] == "done", status["reason"]


@pytest.mark.parametrize("length", [pytest.param(900, marks=control), 1020])
def test_s208_an_object_is_imported_though_its_side_files_could_have_no_key(new_cluster, ceph_bucket, tmp_path, length):
    key = (("a" * 99 + "/") * 11)[:length - 8] + "land.tif"
    ceph_bucket.put(key, geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(), *ONE_NODE, workers=1)

    assert_done_without_a_complaint(cluster, begin(cluster, ceph_bucket, key))


@pytest.mark.parametrize("states_expiry", [True, False])
def test_s209_keys_without_an_expiry_serve_while_renewal_fails(new_cluster, s3_server, ceph_bucket, tmp_path, monkeypatch, states_expiry):
    user = uuid.uuid4().hex
    keys_by_process(tmp_path, monkeypatch, s3_server.add_user(user), f"[ -e {tmp_path}/down ] && exit 1", **(for_an_hour() if states_expiry else {}))
    ceph_bucket.call("PUT", "?policy=", json.dumps({"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Principal": {"AWS": [f"arn:aws:iam:::user/{user}"]}, "Action": ["s3:GetObject"],
         "Resource": [f"arn:aws:s3:::{ceph_bucket.name}/*"]}]}).encode())
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(profile="helper"), *ONE_NODE, workers=1)
    assert cluster.wait(begin(cluster, ceph_bucket))["state"] == "done"
    (tmp_path / "down").touch()
    time.sleep(3)

    assert_done_without_a_complaint(cluster, begin(cluster, ceph_bucket))


def test_an_object_with_blanks_in_its_key_is_imported(new_cluster, ceph_bucket, tmp_path):
    ceph_bucket.call("PUT", "/our%20maps/land%202020.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(), *ONE_NODE, workers=1)
    cluster.run("import", f"s3://{ceph_bucket.name}/our maps/land 2020.tif", "--name", "land")
