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


def test_g53_only_a_full_bucket_is_emptied_without_a_notice(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    refusal = (503, "SlowDown")
    bucket.fault = lambda method, name, _: method == "PUT" and "/removing/" in name and refusal

    def is_there():
        return any(name.startswith("maps/") for name in bucket.objects.copy())

    cluster.run("trash", "purge", version)
    eventually(lambda: "SlowDown" in cluster.log(A) or not is_there())
    assert is_there()
    refusal = (403, "QuotaExceeded")
    eventually(lambda: not is_there())
