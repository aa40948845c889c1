"""Two control nodes return on disks that were copied during an outage of the bucket."""

import time

import pytest
from local_cluster import eventually

from ..ceph_buckets import s3_error


@pytest.mark.parametrize("old_disks", [pytest.param(False, marks=pytest.mark.control), True], ids=["control", "old-disks"])
def test_h105_the_node_with_the_good_disk_votes_again_within_a_minute(new_cluster, ceph_bucket, gateway, old_disks):
    cluster = new_cluster(*ceph_bucket.as_store(gateway.url), workers=1)
    cluster.wait(cluster.submit_synth("land"))
    time.sleep(2)
    gateway.fault = lambda path: s3_error(503, "ServiceUnavailable")
    time.sleep(1)
    copies = {name: cluster.copy_disk(name) for name in ("control-0", "control-1")}
    for _ in range(3):
        assert cluster.request("POST", "/v1/jobs", json={"raster": "land"}).status_code == 503
    time.sleep(8)
    cluster.kill(*cluster.names("control"))
    for name, copy in copies.items() if old_disks else ():
        cluster.replace_disk(name, copy)
    gateway.fault = lambda path: None
    cluster.start(*copies)
    cluster.wait(cluster.submit({"raster": "land"}))
    cluster.start("control-2")
    eventually(lambda: cluster.request("GET", "/readyz?votes", "control-2").ok, 60)
