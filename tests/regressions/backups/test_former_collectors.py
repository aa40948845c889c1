"""A ledger loses the store while its collector is in the middle of a folder."""

import threading

import pytest
from local_cluster import eventually

from ..operator_steps import A, QUICK_COLLECTOR, SQUARE, answer, back_up, key, ledger, successor_of
from ..store.test_spare_heads import archived_polygons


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


def refuse_writes_from_the_first_notice(bucket, refusal, before_removal, folder="maps/"):
    """Until the first removal, which makes room. Gives the list of the removals."""
    notices, removals = [], []

    def fault(method, name, access_key):
        if method == "DELETE" and name.startswith(folder):
            removals.append(name)
            before_removal(access_key)
        if method == "PUT" and name.startswith(folder) and "/removing/" in name:
            notices.append(name)
        return method == "PUT" and notices and not removals and refusal

    bucket.fault = fault
    return removals


@pytest.mark.parametrize("refusal, is_emptied", [((503, "SlowDown"), False), ((400, "BucketQuotaExceeded"), True)])
def test_q53_a_bucket_that_throttles_every_write_is_not_taken_for_full(new_cluster, bucket, refusal, is_emptied):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    removals = refuse_writes_from_the_first_notice(bucket, refusal, lambda _: None)
    cluster.request("DELETE", f"/v1/trash/{version}")
    # The first round may still have had its proof.
    eventually(lambda: removals or not is_emptied and cluster.log(A).count("/removing/") >= 3)
    assert bool(removals) == is_emptied


def test_r50_a_folder_is_not_emptied_if_its_notice_fails_with_room_to_spare(new_cluster):
    cluster = new_cluster(*QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    (manifest,) = cluster.dir.glob(f"store/maps/{version}/*/manifest")
    obstacles = [folder / "removing" for folder in manifest.parents[:2]]
    for each in obstacles:
        each.symlink_to("nowhere")
    cluster.run("maps", "delete", "land")
    cluster.run("trash", "purge", version)
    eventually(lambda: "/removing/" in cluster.log(A) or not manifest.exists())
    assert manifest.exists()
    for each in obstacles:
        each.unlink()
    eventually(lambda: not manifest.exists())


@pytest.mark.control
def test_r50_an_upload_is_collected_whatever_its_files_are_called(new_cluster):
    cluster = new_cluster(*QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    upload = answer(cluster, "POST", "/v1/uploads").json()["id"]
    assert answer(cluster, "PUT", f"/v1/uploads/{upload}/removing", data=b"no map").ok
    file = cluster.dir / "store/uploads" / upload / "removing"
    assert file.is_file()
    assert answer(cluster, "DELETE", f"/v1/uploads/{upload}").ok
    eventually(lambda: not file.exists())


@pytest.mark.parametrize("kind", ["maps", "uploads", "results"])
def test_r51_what_is_restored_loses_nothing_to_a_former_collector_on_a_full_bucket(new_cluster, bucket, tmp_path, kind):
    """The first removal is on its way during the take-over, and lands after the restore."""
    expiry = ("--set", "result_expiry_seconds=1") if kind == "results" else ()
    former = new_cluster(*bucket.options, *QUICK_COLLECTOR, *expiry, "--control-nodes", 1, "--set", "trash_expiry_seconds=3600", workers=1)
    item = former.wait(former.submit_synth("land", size=(20000, 64)))["id"]
    assert answer(former, "PUT", "/v1/regions/square", json=SQUARE).ok
    request = {"raster": "land", "regions": "square", "patches": True}
    job = former.wait(former.submit(request))["id"]
    if kind == "results":
        item = job
        eventually(lambda: former.request("GET", f"/v1/jobs/{job}/result").status_code == 410)
    else:
        assert answer(former, "DELETE", "/v1/maps/land" if kind == "maps" else "/v1/regions/square").ok
        item = answer(former, "GET", "/v1/trash").json()["trash"][0]["id"]
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    may_go_on = threading.Event()
    removals = refuse_writes_from_the_first_notice(
        bucket, (403, "QuotaExceeded"), lambda who: who == "first" and may_go_on.wait(100), f"{kind}/{item}/")
    try:
        former.request("DELETE", f"/v1/trash/{item}")
        eventually(lambda: removals)
        former.freeze(A)
        ledger(successor, "take-over")
        successor.up("--workers", 1, "--set", "result_expiry_seconds=3600")
        assert answer(successor, "POST", f"/v1/trash/{item}/restore", headers=key()).ok
    finally:
        may_go_on.set()
        former.thaw(A)
    eventually(lambda: removals[0] not in bucket.objects and "A newer ledger has taken over" in former.log(A))
    former.kill()
    assert len(set(removals)) == 1
    if kind == "maps":
        assert [answer(successor, "GET", f"/v1/maps/land/{item}/pictures/{level}/0/0").status_code for level in (0, 3, 6)] == [200] * 3
    if kind != "results":
        job = successor.wait(successor.submit(request))["id"]
    assert answer(successor, "GET", f"/v1/jobs/{job}/result").ok and answer(successor, "GET", f"/v1/jobs/{job}/patches").ok


def test_v73_an_archived_item_that_is_restored_loses_nothing_to_a_former_collector(new_cluster, bucket, tmp_path):
    """As above, but the bucket will not copy the head until the restore is over."""
    former = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", 1, "--set", "trash_expiry_seconds=3600", workers=1)
    assert answer(former, "PUT", "/v1/regions/square", json=SQUARE).ok and answer(former, "DELETE", "/v1/regions/square").ok
    item = answer(former, "GET", "/v1/trash").json()["trash"][0]["id"]
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    may_go_on = threading.Event()
    removals = refuse_writes_from_the_first_notice(
        bucket, (403, "QuotaExceeded"), lambda who: who == "first" and may_go_on.wait(100), f"uploads/{item}/")
    try:
        former.request("DELETE", f"/v1/trash/{item}")
        eventually(lambda: removals)
        former.kill()
        bucket.fault = archived_polygons
        ledger(successor, "take-over")
        successor.up("--workers", 1)
        restored = answer(successor, "POST", f"/v1/trash/{item}/restore", headers=key())
    finally:
        may_go_on.set()
    eventually(lambda: removals[0] not in bucket.objects)
    bucket.fault = lambda *_: None
    successor.wait(successor.submit_synth("land"))
    assert not restored.ok or successor.wait(successor.submit({"raster": "land", "regions": "square"}))["state"] == "done"
