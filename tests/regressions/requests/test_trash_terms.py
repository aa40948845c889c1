"""An item's time in the trash runs only while it can be restored, and what comes back is whole."""

import shutil
import time

import pytest
from cluster.test_store_check import check, key_of
from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR, SQUARE, answer, back_up, key, ledger
from ..store.test_spare_heads import forget_tripwires

ONE = ("--control-nodes", 1)


def trash(cluster):
    return answer(cluster, "GET", "/v1/trash").json()


def restore(cluster, item):
    return answer(cluster, "POST", f"/v1/trash/{item}/restore", headers=key())


def deleted_map(cluster, name="land"):
    version = cluster.wait(cluster.submit_synth(name))["id"]
    cluster.run("maps", "delete", name)
    return version


def take_over(cluster, backup):
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up()


def test_a_collected_item_is_told_from_one_that_a_copy_lacks(new_cluster, tmp_path):
    cluster = new_cluster(*ONE, *QUICK_COLLECTOR, workers=1)
    collected, lacking, unwanted = (deleted_map(cluster, name) for name in "abc")
    backup = back_up(cluster, tmp_path / "ledger.db")
    maps = cluster.dir / "store/maps"
    cluster.run("trash", "purge", collected)
    eventually(lambda: not (maps / collected).exists())
    cluster.down()
    manifest = key_of(cluster, f"maps/{lacking}/*/manifest")
    shutil.move(maps / lacking, tmp_path / "aside")
    shutil.rmtree(maps / unwanted)
    take_over(cluster, backup)

    assert trash(cluster)["trash"] == []
    assert {item["id"] for item in trash(cluster)["incomplete"]} == {lacking, unwanted}
    assert lacking in cluster.run("trash").stderr
    cluster.run("trash", "purge", unwanted)
    assert check(cluster) == (1, {manifest: "missing"})
    assert restore(cluster, lacking).status_code == 404
    shutil.move(tmp_path / "aside", maps / lacking)
    cluster.run("trash", "restore", lacking)
    assert check(cluster) == (0, {})


def test_no_time_passes_while_the_bucket_is_away(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, *ONE, *QUICK_COLLECTOR, workers=1)
    item = deleted_map(cluster)
    bucket.fault = lambda *_: (503, "ServiceUnavailable")
    assert cluster.request("POST", "/v1/uploads").status_code == 503
    before = trash(cluster)["trash"][0]["seconds_left"]
    time.sleep(4)
    assert trash(cluster)["trash"][0]["seconds_left"] >= before - 1
    bucket.fault = lambda *_: None
    eventually(lambda: trash(cluster)["trash"][0]["seconds_left"] < before - 1)
    assert restore(cluster, item).ok


def test_a_user_without_room_in_the_ledger_can_restore_but_not_without_end(new_cluster):
    small_share = ("--set", "max_ledger_bytes=16777216", "--set", "max_ledger_percent_per_user=1")
    cluster = new_cluster(*ONE, *small_share, workers=1)
    item = deleted_map(cluster)
    eventually(lambda: cluster.request("POST", "/v1/uploads").status_code == 429)
    restores = 0
    while (got := restore(cluster, item)).ok and restores < 40:
        restores += 1
        assert answer(cluster, "DELETE", "/v1/maps/land", headers=key()).ok
    assert 1 <= restores <= 32 and got.status_code == 429, got.text


def test_no_marker_of_a_collected_folder_is_left(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, *ONE, *QUICK_COLLECTOR, workers=1)
    deleted_map(cluster)
    assert answer(cluster, "PUT", "/v1/regions/town", json=SQUARE).ok
    cluster.run("regions", "delete", "town")

    def left():
        return [name for name in list(bucket.objects) if name.startswith(("maps/", "uploads/"))]

    for parts in (name.split("/") for name in left()):
        bucket.objects.update({"/".join(parts[:depth]) + "/": b"" for depth in range(2, len(parts))})
    for item in trash(cluster)["trash"]:
        cluster.run("trash", "purge", item["id"])
    eventually(lambda: not left())


def spoil_copies(bucket):
    """Returns the keys of the copies, as they come."""
    usual, spoilt = bucket.answer, []

    def spoiling(method, url, headers, body):
        status, text = usual(method, url, headers, body)
        if headers["x-amz-copy-source"] and status == 200:
            spoilt.append(url.path.removeprefix("/bucket/"))
            bucket.objects[spoilt[-1]] = bucket.objects[spoilt[-1]][::-1]
        return status, text

    bucket.answer = spoiling
    return spoilt


@pytest.fixture
def restored(new_cluster, bucket, tmp_path):
    """restored(lacks_tripwires): a cluster after a take-over, with a map and a set in its trash."""

    def make(lacks_tripwires):
        cluster = new_cluster(*bucket.options, *ONE, *QUICK_COLLECTOR, workers=1)
        deleted_map(cluster)
        assert answer(cluster, "PUT", "/v1/regions/town", json=SQUARE).ok
        cluster.run("regions", "delete", "town")
        eventually(lambda: any("/laid_" in name for name in list(bucket.objects)))
        backup = back_up(cluster, tmp_path / "ledger.db")
        cluster.down()
        if lacks_tripwires:
            forget_tripwires(bucket)
        take_over(cluster, backup)
        return cluster, {item["name"]: item["id"] for item in trash(cluster)["trash"]}

    return make


@pytest.mark.parametrize("lacks_tripwires", [False, True])
def test_a_bucket_that_spoils_its_copies_spoils_no_restored_item_and_no_result(restored, bucket, lacks_tripwires):
    cluster, items = restored(lacks_tripwires)
    spoilt = spoil_copies(bucket)
    assert all(restore(cluster, item).ok for item in items.values())
    assert not any(name.endswith(".cells") for name in spoilt)
    for head in {name.partition(".spare/")[0] for name in spoilt if ".spare/" in name}:
        if head.split("/")[1] in items.values():
            del bucket.objects[head]  # As a former collector may.
    assert cluster.wait(cluster.submit({"raster": "land", "regions": "town"}))["state"] == "done"
    assert check(cluster) == (0, {})
