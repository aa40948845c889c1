"""The comparison of the trash with the store, after a restore."""

import pytest

from ..operator_steps import A, QUICK_COLLECTOR, answer, back_up, ledger, within
from ..store.test_proof import data_in


@pytest.mark.parametrize("is_archived", [pytest.param(False, marks=pytest.mark.control), True])
def test_b3_one_archived_map_in_the_trash_does_not_block_the_others(new_cluster, bucket, tmp_path, is_archived):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    old, wanted, junk = (cluster.wait(cluster.submit_synth(name))["id"] for name in ("old", "wanted", "junk"))
    for name in ("old", "wanted", "junk"):
        assert answer(cluster, "DELETE", f"/v1/maps/{name}").ok
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    bucket.fault = lambda method, name, _: (
        is_archived and method == "GET" and name == next(
            key for key in bucket.objects.copy() if key.startswith(f"maps/{old}/") and key.endswith("/manifest"))
        and (403, "InvalidObjectState"))
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up()
    assert answer(cluster, "DELETE", f"/v1/trash/{junk}").ok
    assert {
        "listed": bool(within(15, lambda: cluster.request("GET", "/v1/trash").ok)),
        "restored": bool(within(15, lambda: cluster.request("POST", f"/v1/trash/{wanted}/restore").ok)),
        "collected": bool(within(15, lambda: not any(key.startswith(f"maps/{junk}/") for key in data_in(bucket)))),
    } == {"listed": True, "restored": True, "collected": True}, cluster.log(A)[-400:]
