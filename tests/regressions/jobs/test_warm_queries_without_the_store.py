"""A query that a node has answered goes on while the store is away, wherever its regions came from."""

import pytest

from ..ceph_buckets import ONE_NODE, s3_error
from ..ten_metre_maps import drawn
from .test_what_queries_rely_on import add_map, query, two_dates


@pytest.mark.parametrize("of_a_job", [pytest.param(False, marks=pytest.mark.control, id="set"), pytest.param(True, id="job")])
def test_h304_a_warm_query_on_the_regions_of_a_job_needs_no_store(new_cluster, ceph_bucket, gateway, tmp_path, of_a_job):
    cluster = new_cluster(*ONE_NODE, *ceph_bucket.as_store(gateway.url), workers=1)
    add_map(cluster, tmp_path, "cover", two_dates()[0])
    assert cluster.request("PUT", "/v1/regions/plots", json=drawn("Polygon", (10, 10), (70, 10), (70, 60), (10, 60))).ok
    job = cluster.submit({"raster": "cover", "regions": "plots"})
    assert cluster.wait(job)["state"] == "done"
    body = {"raster": "cover", "regions": f"job:{job}" if of_a_job else "plots"}
    expected = query(cluster, **body)["regions"]
    gateway.fault = lambda path: s3_error(503, "ServiceUnavailable")
    assert query(cluster, **body)["regions"] == expected
