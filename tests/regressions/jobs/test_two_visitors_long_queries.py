"""Two visitors' long queries do not keep a third's short one from a worker. The test counts processor time, and not the clock's."""

import contextlib
import http.client
import json
import select
import time

import pytest

from .test_abandoned_work import cluster_with, seconds_used, under_way, zigzag

pytestmark = pytest.mark.quiet


@contextlib.contextmanager
def asking(cluster, visitor, body):
    headers = {"Authorization": f"Bearer {cluster.roster['token']}", "Patchcensus-Visitor": visitor}
    with contextlib.closing(http.client.HTTPConnection(cluster.roster["servers"][0].removeprefix("http://"))) as client:
        client.request("POST", "/v1/query", json.dumps(body), headers)
        yield client


def is_answered(client):
    return bool(select.select([client.sock], [], [], 0.05)[0])


def test_r310_a_large_query_is_answered_beside_two_visitors_long_ones(small):
    """Its control is the test of H305, which has one long query."""
    cluster = cluster_with(small, "typical")
    assert cluster.wait(cluster.submit_synth("state", (8000, 8000)))["state"] == "done"
    worker = cluster.pids("worker-0")[0]
    near_deadline = time.monotonic() + 50
    with under_way(cluster, "worker-0", zigzag(300_000), seconds=6), asking(cluster, "second", zigzag(300_001)) as second:
        start, cut = seconds_used(worker), 0
        while (before := seconds_used(worker)) < start + 20:  # The first ones may overtake the second visitor's.
            if time.monotonic() > near_deadline:
                pytest.skip("this machine is so crowded that the long queries would reach their deadline")
            cut += 1
            with asking(cluster, "third", {"raster": "state", "metrics": ["tca"], "window": [0, 0, 8000, 8000 - cut]}) as third:
                while not is_answered(third):
                    assert seconds_used(worker) < before + 8
                assert third.getresponse().status == 200
        assert not is_answered(second)
