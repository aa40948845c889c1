"""Copies of the store that were broken off where the comparison with the ledger does not look."""

import shutil

from cluster.test_keeping_disks import etcdctl
from local_cluster import eventually

from .attacker import analyst, import_geotiff, tiff
from .operator_steps import A


def is_refused_after_a_move_without(cluster, tmp_path, pattern):
    cluster.kill()
    store = cluster.dir / "store"
    original = store.rename(tmp_path / "original")
    left_out = next(each for each in original.glob(pattern) if each.is_file())
    shutil.copytree(original, store)
    (store / left_out.relative_to(original)).unlink()
    cluster.start(A)

    def verdict():
        got = cluster.request("DELETE", "/v1/maps/none")
        return "accepted" if got.status_code == 404 else "incomplete copy" in got.text and "refused"

    return eventually(verdict) == "refused"


def test_r54_a_copy_is_checked_if_the_ledger_has_recorded_no_store_yet(new_cluster, tmp_path):
    """Version 0.2.0 recorded none."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    assert int(etcdctl(cluster, A, "del", "--prefix", "stamps/")) > 0
    assert is_refused_after_a_move_without(cluster, tmp_path, "maps/*/*/*.cells")


def test_r55_a_copy_that_lacks_a_part_of_a_result_is_refused(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    assert is_refused_after_a_move_without(cluster, tmp_path, f"results/{job}/*/*")


def test_r55_a_copy_that_lacks_a_file_of_a_pending_import_is_refused(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.kill("worker-0")
    assert import_geotiff(cluster, analyst(cluster), "sea", {"sea.tif": tiff(), "sea.tfw": b"30\n0\n0\n-30\n0\n0\n"}).ok
    assert is_refused_after_a_move_without(cluster, tmp_path, "uploads/**/sea.tif*")
