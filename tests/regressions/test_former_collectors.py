"""A ledger loses the store while its collector is in the middle of a folder."""

import threading

import pytest
from local_cluster import eventually

from .operator_steps import A, QUICK_COLLECTOR, answer, back_up, key, ledger, successor_of


@pytest.fixture
def caught_deleting(new_cluster, bucket, tmp_path):
    """A ledger whose first removal of a map's object hangs, and a successor that has the map in its trash."""
    former = new_cluster(*bucket.options, "--control-nodes", 1, "--set", "trash_expiry_seconds=3600", workers=1)
    version = former.wait(former.submit_synth("land", size=(9000, 64)))["id"]
    former.run("maps", "delete", "land")
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    former.run("trash", "purge", version)
    former.down()
    removals, may_go_on = [], threading.Event()

    def hold(method, name, access_key):
        if (method, access_key) == ("DELETE", "first") and name.startswith("maps/"):
            removals.append(name)
            may_go_on.wait(100)

    bucket.fault = hold
    former.up(*QUICK_COLLECTOR)
    eventually(lambda: removals)
    former.freeze(A)
    yield former, successor, version, removals, may_go_on
    may_go_on.set()


def test_o53_nothing_is_offered_or_begun_that_a_former_collector_could_still_remove(caught_deleting):
    former, successor, version, removals, may_go_on = caught_deleting
    ledger(successor, "take-over")
    successor.up("--workers", 1)
    restored = answer(successor, "POST", f"/v1/trash/{version}/restore", headers=key())
    may_go_on.set()
    former.thaw(A)
    assert restored.status_code == 404
    eventually(lambda: "Collecting garbage must wait" in former.log(A))
    assert len(set(removals)) == 1
