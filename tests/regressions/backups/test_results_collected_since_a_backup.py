"""An expired result that was collected after a backup leaves the restored ledger's trash, as a map does."""

from cluster.test_store_check import check
from local_cluster import eventually

from .test_collected_since_a_backup import CASES, SHORT_TERM, restore_a_young_backup


@CASES
def test_s313_an_expired_result_that_was_collected_is_no_loss(small, is_collected):
    cluster = small(*SHORT_TERM, "--set", "result_expiry_seconds=2")
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/result").status_code == 410)
    restore_a_young_backup(cluster, f"store/results/{job}", is_collected)
    assert check(cluster) == (0, {})
