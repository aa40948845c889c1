"""What is copied inside a bucket is whole, also where the bucket cannot copy."""

import base64
import json
import os
import re
import shutil

import pytest
from sample_maps import squares
from support.s3_server import S3Server

from ..ceph_buckets import ONE_NODE, CephBucket, geotiff, noise, s3_error, store_check
from ..operator_steps import ledger


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]


DAMAGE = {"head": lambda data: flipped(data, 40), "middle": lambda data: flipped(data, len(data) // 2),
          "end": lambda data: flipped(data, len(data) - 1), "empty": lambda data: b""}


@pytest.mark.parametrize("damage", DAMAGE)
def test_s101_a_corrected_map_that_is_confirmed_is_whole(new_cluster, ceph_bucket, tmp_path, damage):
    cluster = new_cluster(*ceph_bucket.as_store(), *ONE_NODE, workers=1)
    cluster.run("import", geotiff(tmp_path, noise()), "--name", "land")
    tile = geotiff(tmp_path, squares([1, 2], 40))
    pack, = [key for key in ceph_bucket.keys("maps/") if re.search(r"/2-\w+\.cells$", key)]
    cluster.run("import", tile, "--from", "land", "--name", "control")
    assert store_check(cluster).returncode == 0

    sound = ceph_bucket.call("GET", "/" + pack)
    ceph_bucket.put(pack, DAMAGE[damage](sound))
    imported = cluster.run("import", tile, "--from", "land", "--name", "corrected", check=False)
    ceph_bucket.put(pack, sound)
    cluster.kill("worker-0")
    cluster.replace_disk("worker-0")
    cluster.start("worker-0")
    cluster.run("submit", "control", "--edge-depth", 2, "--wait")
    if imported.returncode == 0:
        cluster.run("submit", "corrected", "--edge-depth", 2, "--wait")
    assert store_check(cluster).returncode == 0


@pytest.fixture(scope="module")
def encrypting_server(tmp_path_factory):
    class Encrypting(S3Server):
        more_config = f'rgw_crypt_default_encryption_key = "{base64.b64encode(os.urandom(32)).decode()}"\nrgw_crypt_require_ssl = false\n'

    folder = tmp_path_factory.mktemp("ceph")
    with Encrypting(folder) as server:
        yield server
    shutil.rmtree(folder)


def correct_the_map(cluster, folder):
    cluster.run("import", geotiff(folder, squares([1, 2], 40)), "--from", "land", "--name", "corrected")


def count_by_region(cluster, folder):
    ring = [[4e6 + x, 3e6 - y] for x, y in ((0, 0), (900, 0), (900, 900), (0, 900), (0, 0))]
    (folder / "town.geojson").write_text(json.dumps({
        "type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:3035"}},
        "features": [{"type": "Feature", "properties": {"name": "town"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}]}))
    cluster.run("submit", "land", "--regions", folder / "town.geojson", "--wait")


def undo_a_delete_after_a_restore(cluster, folder):
    version = cluster.request("GET", "/v1/maps/land").json()["version"]
    cluster.run("maps", "delete", "land")
    ledger(cluster, "backup", "--overwrite", folder / "ledger.db")
    cluster.down()
    ledger(cluster, "restore", folder / "ledger.db")
    ledger(cluster, "take-over")
    cluster.up()
    cluster.run("trash", "restore", version)


@pytest.mark.parametrize("use", [correct_the_map, count_by_region, undo_a_delete_after_a_restore])
def test_s110_a_ceph_that_encrypts_serves_as_well_as_one_that_does_not(new_cluster, s3_server, encrypting_server, tmp_path, use):
    for server in s3_server, encrypting_server:
        cluster = new_cluster(*CephBucket(server).as_store(), *ONE_NODE, workers=1)
        cluster.run("import", geotiff(tmp_path, noise()), "--name", "land")
        use(cluster, tmp_path)


@pytest.mark.parametrize("status, code", [(200, "InternalError"), (400, "InvalidRequest"), (403, "AccessDenied"), (405, "")])
def test_s110_a_bucket_may_refuse_to_copy_in_any_words(new_cluster, bucket, tmp_path, status, code):
    usual, refused = bucket.answer, []

    def answer(method, url, headers, body):
        if not headers["x-amz-copy-source"]:
            return usual(method, url, headers, body)
        refused.append(url)
        return s3_error(status, code)

    bucket.answer = answer
    cluster = new_cluster(*bucket.options, *ONE_NODE, workers=1)
    cluster.run("import", geotiff(tmp_path, noise(600)), "--name", "land")
    count_by_region(cluster, tmp_path)
    undo_a_delete_after_a_restore(cluster, tmp_path)
    assert refused and store_check(cluster).returncode == 0
