"""A bucket that answers reads but takes no writes gives no proof, so nothing can be restored."""

import time

import pytest

from ..operator_steps import QUICK_COLLECTOR, key
from .test_trash_terms import deleted_map, trash

FAULTS = {
    "away": lambda *_: (503, "ServiceUnavailable"),
    "writes fail": lambda method, *_: method != "GET" and (503, "ServiceUnavailable"),
    "read-only": lambda method, *_: method != "GET" and (403, "AccessDenied"),
}


@pytest.mark.parametrize("fault", [pytest.param("away", marks=pytest.mark.control), "writes fail", "read-only"])
def test_s311_no_time_in_the_trash_passes_while_the_bucket_takes_no_writes(small, bucket, fault):
    cluster = small(*bucket.options, *QUICK_COLLECTOR)
    item = deleted_map(cluster)
    bucket.fault = FAULTS[fault]
    assert cluster.request("POST", "/v1/uploads").status_code == 503
    assert cluster.request("POST", f"/v1/trash/{item}/restore", headers=key()).status_code == 503
    before = trash(cluster)["trash"][0]["seconds_left"]
    time.sleep(8)
    assert trash(cluster)["trash"][0]["seconds_left"] >= before - 1
