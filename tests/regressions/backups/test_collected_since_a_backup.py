"""What was collected in its due time after a backup is no loss to the restored ledger."""

import pytest
from cluster.test_store_check import check
from local_cluster import eventually

from ..in_python.test_kinds_of_objects import LONG
from ..operator_steps import answer, back_up, ledger

SHORT_TERM = ("--set", "collect_every_seconds=1", "--set", "trash_expiry_seconds=25")
CASES = pytest.mark.parametrize("is_collected", [pytest.param(False, marks=pytest.mark.control), True])


def restore_a_young_backup(cluster, pattern, is_collected):
    """Whatever is due already keeps its short term. The backup is to be whole for a day."""
    cluster.down()
    cluster.up("--set", "trash_expiry_seconds=86400", "--set", "collect_every_seconds=600")
    backup = back_up(cluster, cluster.dir / "ledger.db")
    cluster.down()
    if is_collected:
        cluster.up("--set", "collect_every_seconds=1")
        eventually(lambda: not list(cluster.dir.glob(pattern)), seconds=240)
        cluster.down()
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up("--set", "collect_every_seconds=600")
    assert answer(cluster, "GET", "/v1/trash").ok


@CASES
def test_s312_a_long_request_that_was_collected_is_no_loss(small, is_collected):
    cluster = small(*SHORT_TERM)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit(LONG))["id"]
    restore_a_young_backup(cluster, "store/uploads/*/request", is_collected)
    request = answer(cluster, "GET", f"/v1/jobs/{job}/request")
    assert (check(cluster), request.status_code in (200, 410)) == ((0, {}), True), request.text
