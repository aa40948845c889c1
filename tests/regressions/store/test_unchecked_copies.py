"""Copies of the store that were broken off at a place that is easily overlooked."""

import shutil

import pytest
from cluster.test_keeping_disks import etcdctl
from cluster.test_store_check import accept_all_losses, check, metric
from local_cluster import eventually

from ..attacker import analyst, tiff, upload
from ..operator_steps import A, QUICK_COLLECTOR, SQUARE, answer, ledger
from ..servers import Bucket
from .test_proof import data_in, set_store
from ..backups.test_unfinished_restores import control


def verdict(cluster):
    def once():
        got = cluster.request("DELETE", "/v1/maps/none")
        return "accepted" if got.status_code == 404 else "incomplete copy" in got.text and "refused"

    return eventually(once)


def is_refused_after_a_move_without(cluster, tmp_path, pattern):
    """It must be accepted once that file is there too."""
    cluster.kill()
    store = cluster.dir / "store"
    original = store.rename(tmp_path / "original")
    left_out = next(each for each in original.glob(pattern) if each.is_file())
    shutil.copytree(original, store)
    copy = store / left_out.relative_to(original)
    copy.unlink()
    cluster.start(A)
    first = verdict(cluster)
    shutil.copy(left_out, copy)
    eventually(lambda: verdict(cluster) == "accepted")
    return first == "refused"


@pytest.fixture
def as_of_0_2_0(new_cluster):
    """That version recorded no store."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    assert int(etcdctl(cluster, A, "del", "--prefix", "stamps/")) > 0
    return cluster


def test_r54_a_copy_is_checked_if_the_ledger_has_recorded_no_store_yet(as_of_0_2_0, tmp_path):
    assert is_refused_after_a_move_without(as_of_0_2_0, tmp_path, "maps/*/*/*.cells")


def losses_to_accept_before_it_is_used(cluster):
    assert verdict(cluster) == "refused"
    losses = accept_all_losses(cluster)
    eventually(lambda: verdict(cluster) == "accepted")
    return losses


def test_r54_a_lost_object_stops_the_upgrade_from_0_2_0_only_until_it_is_accepted(as_of_0_2_0):
    as_of_0_2_0.kill()
    (lost := next(as_of_0_2_0.dir.glob("store/maps/*/*/*.cells"))).unlink()
    as_of_0_2_0.start(A)
    assert losses_to_accept_before_it_is_used(as_of_0_2_0) == {str(lost.relative_to(as_of_0_2_0.dir / "store")): "missing"}


def test_g72_a_copy_that_0_2_0_has_taken_over_may_lack_what_was_collected_since_the_backup(as_of_0_2_0, tmp_path):
    cluster, store = as_of_0_2_0, as_of_0_2_0.dir / "store"
    cluster.kill()
    shutil.copytree(store.rename(tmp_path / "original"), store, ignore=shutil.ignore_patterns("results"))
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    (store / "held").unlink()  # That version wrote none, so its ledger has no record of having read one.
    for file in store.glob("ledger/stamps/void_*"):  # Nor did it write these.
        file.unlink()
    cluster.start(A)
    (lost,) = (tmp_path / "original").glob("results/*/*/result")
    assert losses_to_accept_before_it_is_used(cluster) == {str(lost.relative_to(tmp_path / "original")): "missing"}


@pytest.mark.parametrize("left_out", [control("maps/*/*/*.cells"), "results/*/*/result"])
def test_v72_a_store_that_0_2_0_has_taken_over_is_checked_if_it_moves_with_the_upgrade(as_of_0_2_0, tmp_path, left_out):
    cluster, store = as_of_0_2_0, as_of_0_2_0.dir / "store"
    cluster.kill()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    (store / "held").unlink()  # That version wrote none, so its ledger has no record of having read one.
    for file in store.glob("ledger/stamps/void_*"):  # Nor did it write these.
        file.unlink()
    assert is_refused_after_a_move_without(cluster, tmp_path, left_out)


def test_g72_a_part_of_a_map_from_after_a_take_over_of_0_2_0_is_missed(as_of_0_2_0, tmp_path):
    cluster, store = as_of_0_2_0, as_of_0_2_0.dir / "store"
    cluster.kill()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    (store / "held").unlink()  # That version wrote none, so its ledger has no record of having read one.
    cluster.start(A, "worker-0")
    later = cluster.wait(cluster.submit_synth("sea"))["id"]
    cluster.kill("worker-0")
    assert int(etcdctl(cluster, A, "del", "--prefix", "stamps/")) > 0
    cluster.kill()
    for file in store.glob("ledger/stamps/void_*"):  # Nor did it write these.
        file.unlink()
    assert is_refused_after_a_move_without(cluster, tmp_path, f"maps/{later}/*/*.cells")


@pytest.mark.parametrize("area", ["maps", "results"])
def test_g72_a_folder_from_after_a_take_over_of_0_2_0_is_missed_if_the_copy_keeps_the_times(as_of_0_2_0, tmp_path, area):
    cluster, store = as_of_0_2_0, as_of_0_2_0.dir / "store"
    cluster.kill()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    (store / "held").unlink()  # That version wrote none, so its ledger has no record of having read one.
    cluster.start(A, "worker-0")
    later = cluster.wait(cluster.submit_synth("sea"))["id"]
    cluster.kill("worker-0")
    assert int(etcdctl(cluster, A, "del", "--prefix", "stamps/")) > 0
    cluster.kill()
    for file in store.glob("ledger/stamps/void_*"):  # Nor did it write these.
        file.unlink()
    shutil.copytree(store.rename(tmp_path / "original"), store)
    (store / area / later).rename(tmp_path / "left-out")
    cluster.start(A)
    assert verdict(cluster) == "refused"
    (tmp_path / "left-out").rename(store / area / later)
    eventually(lambda: verdict(cluster) == "accepted")


def test_r55_a_copy_that_lacks_a_part_of_a_result_is_refused(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    assert is_refused_after_a_move_without(cluster, tmp_path, f"results/{job}/*/*")


def test_r55_a_copy_that_lacks_a_file_of_a_pending_import_is_refused(new_cluster, tmp_path):
    """Its user has left out another one, which no copy can have."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.kill("worker-0")
    who = analyst(cluster)
    request = upload(cluster, who, "sea", {"sea.tif": tiff(), "sea.tfw": b"30\n0\n0\n-30\n0\n0\n"})
    request["files"].append({"name": "sea.prj", "bytes": 100})
    assert cluster.request("POST", "/v1/maps", headers=who, json=request).ok
    assert is_refused_after_a_move_without(cluster, tmp_path, "uploads/**/sea.tif*")


def test_r55_every_file_that_is_read_later_is_missed_and_so_is_the_end_of_most(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    assert answer(cluster, "PUT", "/v1/regions/square", json=SQUARE).ok
    job = cluster.wait(cluster.submit({"raster": "land", "regions": "square", "patches": True}))["id"]
    cluster.kill()
    store = cluster.dir / "store"
    original = store.rename(tmp_path / "original")
    shutil.copytree(original, store)
    missing = [next(store.glob(each)) for each in ("maps/*/*/overview", "maps/*/*/*.view", f"results/{job}/*/*.regions")]
    short = [next(store.glob(each)) for each in ("maps/*/*/*.cells", "uploads/*/geojson", f"results/{job}/*/*.patches")]
    for file in missing:
        file.unlink()
    for file in short:
        file.write_bytes(file.read_bytes()[:-1])
    cluster.start(A)
    left = {str(file.relative_to(store)) for file in missing + short}
    while left:
        got = eventually(lambda: (got := cluster.request("DELETE", "/v1/maps/none")).status_code == 404 or [key for key in left if key in got.text])
        assert got is not True, left
        shutil.copy(original / got[0], store / got[0])
        left.remove(got[0])
    eventually(lambda: verdict(cluster) == "accepted")


def test_r70_a_replica_of_a_bucket_is_checked_though_it_has_the_same_name_and_times(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    replica = Bucket()
    (left_out,) = [name for name in data_in(bucket) if name.endswith(".cells")]
    replica.objects = {name: content for name, content in bucket.objects.items() if name != left_out}
    set_store(cluster, A, endpoint=f"http://127.0.0.1:{replica.server.server_port}")
    cluster.start(A)
    assert verdict(cluster) == "refused"
    replica.objects[left_out] = bucket.objects[left_out]
    eventually(lambda: verdict(cluster) == "accepted")


def test_v71_a_replica_of_a_bucket_is_checked_though_it_has_the_same_address_too(new_cluster, bucket):
    """No node can tell it from the original, so it is the background check that finds the loss."""
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--set", "cache_bytes=0", "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    (left_out,) = [name for name in data_in(bucket) if name.endswith(".cells")]
    del bucket.objects[left_out]
    cluster.start(A)
    eventually(lambda: metric(cluster, 'store_losses{flaw="missing"}') == 1)
    assert check(cluster) == (1, {left_out: "missing"})
    cluster.start("worker-0")
    ended = cluster.wait(cluster.submit({"raster": "land"}))
    assert ended["state"] == "failed" and left_out in ended["reason"], ended
