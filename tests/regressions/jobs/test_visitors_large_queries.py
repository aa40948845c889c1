"""One visitor's long query does not keep another's short one from a worker, though both count as large."""

import pytest
import requests

from .test_abandoned_work import cluster_with, under_way, zigzag


@pytest.mark.parametrize("account", [pytest.param("other", marks=pytest.mark.control), "admin"])
def test_h305_a_large_query_is_answered_beside_another_visitors_long_one(small, account):
    cluster = cluster_with(small, "typical")
    assert cluster.wait(cluster.submit_synth("state", (8000, 8000)))["state"] == "done"
    token = cluster.roster["token"] if account == "admin" else cluster.request("POST", "/v1/tokens", json={"user": account}).json()["token"]
    headers = {"Authorization": f"Bearer {token}", "Patchcensus-Visitor": "second"}
    with under_way(cluster, "worker-0", zigzag(300_000)):  # As the admin's first visitor. It must outlast the other.
        answer = requests.post(cluster.roster["servers"][0] + "/v1/query", json={"raster": "state", "metrics": ["tca"]}, headers=headers, timeout=100)
        assert answer.status_code == 200, answer.text
