"""An import takes each answer of its source's bucket for what it means."""

import json
import time
import uuid
from pathlib import Path

import pytest
from local_cluster import eventually

from ..ceph_buckets import ONE_NODE, geotiff, keys_by_process, noise, s3_error

NO_DATA_IS_3 = b'<PAMDataset><PAMRasterBand band="1"><NoDataValue>3</NoDataValue></PAMRasterBand></PAMDataset>'
OUTAGES = {"no_route": (404, b"404 page not found\n"), "no_bucket": s3_error(404, "NoSuchBucket"), "denied": s3_error(403, "AccessDenied")}


@pytest.mark.parametrize("outage", OUTAGES)
def test_s102_a_short_outage_does_not_cost_a_map_its_side_file(new_cluster, ceph_bucket, gateway, tmp_path, outage):
    cells = noise(600)
    ceph_bucket.put("land.tif", geotiff(tmp_path, cells).read_bytes())
    ceph_bucket.put("land.tif.aux.xml", NO_DATA_IS_3)
    cluster = new_cluster(*ceph_bucket.as_source(gateway.url), *ONE_NODE, workers=1)

    def cells_with_data(name, answer):
        began = gateway.outage(answer, 0.3, lambda path: path.endswith(".aux.xml"))
        imported = cluster.run("import", f"s3://{ceph_bucket.name}/land.tif", "--name", name, check=False)
        assert began
        return None if imported.returncode else json.loads(cluster.run("query", name, "--format", "json").stdout)["landscape"]["cells"]

    right = int((cells != 3).sum())
    assert cells_with_data("control", s3_error(503, "SlowDown")) == right
    assert cells_with_data("land", OUTAGES[outage]) in (right, None)


def test_s102_a_side_file_that_arrives_during_an_import_is_noticed(new_cluster, ceph_bucket, gateway, tmp_path):
    cells = noise()
    cluster = new_cluster(*ceph_bucket.as_source(gateway.url), *ONE_NODE, workers=1)
    for name, url in ("control", "control/"), ("land", "land/map.tif"):
        ceph_bucket.put(f"{name}/map.tif", geotiff(tmp_path, cells).read_bytes())
        waiting = [f"{name}/map.tif.aux.xml"]
        gateway.calls.clear()
        gateway.fault = lambda _, waiting=waiting: len(gateway.calls) > 60 and waiting and ceph_bucket.put(waiting.pop(), NO_DATA_IS_3)
        imported = cluster.run("import", f"s3://{ceph_bucket.name}/{url}", "--name", name, check=False)
        assert not waiting
        if imported.returncode == 0:
            assert json.loads(cluster.run("query", name, "--format", "json").stdout)["landscape"]["cells"] == int((cells != 3).sum()), name


def test_s103_one_control_nodes_clock_does_not_fail_an_import(new_cluster, ceph_bucket, tmp_path, monkeypatch):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or pytest.skip("it needs libfaketime")
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(), workers=1)

    def import_with_clock(offset):
        cluster.kill("control-0")
        with monkeypatch.context() as environment:
            for name, value in {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                                "FAKETIME_FORCE_MONOTONIC_FIX": 0, "NO_FAKE_STAT": 1}.items():
                environment.setenv(name, str(value))
            cluster.start("control-0")
        eventually(lambda: cluster.request("GET", "/readyz?votes").json().get("workers"))
        jobs = (cluster.submit({"name": uuid.uuid4().hex, "url": f"s3://{ceph_bucket.name}/land.tif"}, "/v1/maps") for _ in range(3))
        return [cluster.wait(job, "control-1", 60).get("reason") for job in jobs]

    assert not any(import_with_clock("-1m"))
    reasons = import_with_clock("-20m")
    assert not any(reasons), reasons


@pytest.mark.parametrize("code", ["ThrottlingException", "RequestTimeout"])
def test_s104_an_import_waits_while_its_bucket_asks_it_to_try_again(new_cluster, ceph_bucket, gateway, tmp_path, code):
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise()).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(gateway.url), *ONE_NODE, workers=1)
    for name, answer in ("control", s3_error(503, "SlowDown")), ("land", s3_error(400, code)):
        began = gateway.outage(answer, 8, lambda path: len(gateway.calls) > 30)
        cluster.run("import", f"s3://{ceph_bucket.name}/land.tif", "--name", name)
        assert began


def test_s105_keys_that_are_still_valid_serve_while_renewal_fails(new_cluster, s3_server, ceph_bucket, tmp_path, monkeypatch):
    user = uuid.uuid4().hex
    keys_by_process(tmp_path, monkeypatch, s3_server.add_user(user), f"[ -e {tmp_path}/down ] && exit 1",
                    Expiration=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600)))
    ceph_bucket.call("PUT", "?policy=", json.dumps({"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Principal": {"AWS": [f"arn:aws:iam:::user/{user}"]}, "Action": ["s3:GetObject"],
         "Resource": [f"arn:aws:s3:::{ceph_bucket.name}/*"]}]}).encode())
    ceph_bucket.put("land.tif", geotiff(tmp_path, noise(600)).read_bytes())
    cluster = new_cluster(*ceph_bucket.as_source(profile="helper"), *ONE_NODE, "--set", "job_stall_seconds=10", workers=1)
    cluster.run("import", f"s3://{ceph_bucket.name}/land.tif", "--name", "control")
    (tmp_path / "down").touch()
    time.sleep(3)
    cluster.run("import", f"s3://{ceph_bucket.name}/land.tif", "--name", "land")
