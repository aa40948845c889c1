"""A store that is full or was touched, and a disk from an earlier repair."""

import re
import shutil
import subprocess
import threading
import time

import pytest
from api_checks import stop_workers
from cluster.test_store_check import accept_all_losses
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, answer, back_up, ledger, map_names, within
from ..store.test_proof import away


def control_and(*values):
    return [pytest.param(values[0], marks=pytest.mark.control), *values[1:]]


@pytest.mark.parametrize("change", control_and("none", "cancel", "legend"))
def test_o20_a_full_store_still_lists_what_could_be_deleted(new_cluster, bucket, change):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    stop_workers(cluster)
    job = cluster.submit({"raster": "land"})
    time.sleep(3)
    bucket.fault = lambda method, *_: method == "PUT" and (403, "QuotaExceeded")
    time.sleep(2)
    if change == "cancel":
        cluster.request("POST", f"/v1/jobs/{job}/cancel")
    if change == "legend":
        cluster.request("PUT", "/v1/maps/land/legend", json={"legend": {"10": "Forest"}})
    time.sleep(3)
    for path in "/v1/jobs", "/v1/maps":
        assert within(15, lambda: cluster.request("GET", path).ok), (path, cluster.request("GET", path).text)


@pytest.mark.parametrize("past, touch", [("a lost object", "chmod"), ("a lost object", "hard links"), ("a restore", "chmod"), ("a restore", "move")])
def test_o21_a_store_that_has_lost_nothing_in_a_move_is_not_refused(new_cluster, tmp_path, touch, past):
    cluster = new_cluster(*QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    store = cluster.dir / "store"
    old = cluster.wait(cluster.submit_synth("old"))["id"]
    if past == "a restore":
        job = cluster.wait(cluster.submit({"raster": "old"}))["id"]
        backup = back_up(cluster, tmp_path / "ledger.db")
        assert answer(cluster, "DELETE", f"/v1/trash/{job}").ok
        eventually(lambda: not (store / "results" / job).exists())
        cluster.down()
        ledger(cluster, "restore", backup)
        ledger(cluster, "take-over")
        cluster.up()
    else:
        next(store.glob(f"maps/{old}/*/*.cells")).unlink()
    cluster.wait(cluster.submit_synth("land"))
    if touch == "chmod":
        subprocess.run(["chmod", "-R", "g+r", store], check=False)
    if touch == "hard links":
        subprocess.run(["cp", "-al", store, tmp_path / "snapshot"], check=False)
    cluster.kill(A)
    if touch == "move":
        shutil.copytree(store.rename(tmp_path / "former"), store)
    cluster.start(A)
    if touch == "move":  # At a new place, an operator must say that the purged result is not missed.
        assert [key.split("/")[:2] for key in accept_all_losses(cluster)] == [["results", job]]
    send = lambda: cluster.request("POST", "/v1/jobs", json={"raster": "land"})
    assert within(15, lambda: send().ok), (send().text, cluster.request("DELETE", "/v1/maps/old").status_code)


@pytest.mark.parametrize("third", control_and("empty", "old"))
def test_o22_an_old_disk_does_not_finish_an_earlier_repair(new_cluster, bucket, third):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))

    def cut_off_a_repair():
        cluster.kill(*CONTROL)
        mislaid = {node: cluster.copy_disk(node) for node in (A, B)}
        has_failed = threading.Event()
        bucket.fault = lambda method, name, _: method == "PUT" and re.search(r"/held_\d{7,}\.", name) and (has_failed.set() or away())
        for node in A, B:
            cluster.replace_disk(node)
        cluster.start(*CONTROL)
        assert has_failed.wait(60)
        cluster.kill(*CONTROL)
        for node, disk in mislaid.items():
            cluster.replace_disk(node, disk)
        bucket.fault = lambda *_: None

    def start():
        cluster.run("cluster", "start", "--dir", cluster.dir, *CONTROL, check=False)

    cut_off_a_repair()
    snapshot = cluster.copy_disk(C)
    cluster.replace_disk(C)
    start()
    job = cluster.wait(cluster.submit_synth("later"))["id"]
    cluster.wait_until_all_vote()
    time.sleep(3)
    cut_off_a_repair()
    cluster.replace_disk(C, snapshot if third == "old" else None)
    start()  # Two disks are good.
    assert (map_names(cluster), answer(cluster, "GET", f"/v1/jobs/{job}").status_code) == ({"land", "later"}, 200)


def test_o24_an_incomplete_copy_is_refused_beneath_a_running_node_too(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    store = cluster.dir / "store"
    cluster.freeze()
    shutil.copytree(store.rename(tmp_path / "former"), store, ignore=shutil.ignore_patterns("*.cells"))
    cluster.thaw()
    eventually(lambda: "incomplete copy" in cluster.request("POST", "/v1/uploads").text, 20)
