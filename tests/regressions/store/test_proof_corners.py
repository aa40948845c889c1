"""The proof of the store holds on replicas, after repairs, and on a store that is slow or refuses a part."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import threading
import time

import pytest
from cluster.test_store_check import accept_all_losses
from local_cluster import eventually

from ..attacker import analyst, import_geotiff, tiff
from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, SQUARE, address_of, answer, key, ledger, within
from ..servers import Bucket
from .test_proof import data_in, set_store


@pytest.mark.parametrize("restarted", [pytest.param(True, marks=pytest.mark.control), False])
def test_g1_running_nodes_refuse_a_replica_that_lacks_what_another_node_confirmed(new_cluster, bucket, restarted):
    """The store fails over to a replica that lags by one change, and is later failed back."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    time.sleep(3)
    replica = bucket.objects.copy()
    assert answer(cluster, "PUT", "/v1/regions/first", A, json=SQUARE).ok
    real, bucket.objects = bucket.objects, replica
    if restarted:
        cluster.kill(*CONTROL)
        cluster.start(*CONTROL)
    confirmed = within(8, lambda: cluster.request("PUT", "/v1/regions/second", B, json=SQUARE).ok)
    bucket.objects = real
    assert answer(cluster, "GET", "/v1/regions/first").ok
    if confirmed:
        read = answer(cluster, "GET", "/v1/regions/second")
        assert read.ok, read.text


@pytest.mark.parametrize("locked", [pytest.param(False, marks=pytest.mark.control), True])
def test_g3_one_object_that_may_not_be_deleted_does_not_stop_the_collector(new_cluster, bucket, locked):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("old"))["id"]
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    bucket.fault = lambda method, name, _: (
        locked and method == "DELETE" and name.startswith(f"maps/{version}/") and (403, "AccessDenied"))
    assert answer(cluster, "DELETE", "/v1/maps/old").ok
    assert answer(cluster, "DELETE", f"/v1/trash/{version}").ok
    time.sleep(2)
    assert answer(cluster, "DELETE", f"/v1/trash/{job}").ok
    assert within(20, lambda: not any(name.startswith(f"results/{job}/") for name in data_in(bucket))), cluster.log(A)[-400:]


class Replica(dict):
    """Has all that the original has at any time. What is written to it stays in it."""

    def __init__(self, original):
        self.original = original

    def copy(self):
        return self.original.copy() | dict.copy(self)

    def get(self, name):
        return dict.get(self, name, self.original.get(name))


@pytest.mark.parametrize("is_fed", [pytest.param(False, marks=pytest.mark.control), True])
def test_g4_a_worker_on_a_replica_fails_no_job(new_cluster, bucket, is_fed):
    cluster = new_cluster(*bucket.options, workers=2)
    cluster.wait(cluster.submit_synth("land"))
    replica, real_answer = Bucket(), bucket.answer
    replica.objects = Replica(bucket.objects) if is_fed else bucket.objects.copy()
    bucket.answer = lambda method, url, headers, body: (
        replica.answer if "Credential=stray/" in headers["Authorization"] else real_answer)(method, url, headers, body)
    cluster.kill("worker-1")
    set_store(cluster, "worker", access_key="stray")
    cluster.start("worker-1")
    time.sleep(3)
    ends = [cluster.wait(cluster.submit_synth(f"new{n}", (12000, 12000))) for n in range(3)]
    assert [end.get("reason") for end in ends] == [None] * 3

    eventually(lambda: "not a copy" in cluster.status())
    bucket.answer = real_answer
    cluster.kill("worker-0")
    assert cluster.wait(cluster.submit_synth("last"))["state"] == "done"


@pytest.mark.parametrize("seconds", [pytest.param(0.2, marks=pytest.mark.control), 1.5])
def test_g5_a_slow_store_still_takes_jobs(new_cluster, bucket, seconds):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    bucket.fault = lambda *_: time.sleep(seconds)
    seen, same = [], key()
    for _ in range(6):
        began = time.monotonic()
        got = cluster.request("POST", "/v1/jobs", headers=same, json={"raster": "land"})
        seen.append((got.status_code, round(time.monotonic() - began, 1)))
    bucket.fault = lambda *_: None
    assert any(status == 202 for status, _ in seen), seen


def test_h88_the_first_proof_on_a_slow_store_waits_for_the_other_nodes(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))

    def is_never_doubted():
        cluster.wait(cluster.submit({"raster": "land"}))  # The node now expects quick answers.
        bucket.fault = lambda *_: time.sleep(1.5)
        answers = [cluster.request("POST", "/v1/jobs", headers=key(), json={"raster": "land"}).text for _ in range(3)]
        bucket.fault = lambda *_: None
        assert within(60, lambda: cluster.request("DELETE", "/v1/maps/none").status_code == 404)
        return not any("No majority" in text for text in answers)

    # A round that has just written its stamp when the store slows down cannot know of that.
    assert any(is_never_doubted() for _ in range(3))


@pytest.mark.parametrize("mishap", [pytest.param("none", marks=pytest.mark.control), "a taken port", "two lost disks"])
def test_g6_a_repair_of_the_ledger_does_not_accept_an_old_copy_of_the_store(new_cluster, tmp_path, mishap):
    store, real = tmp_path / "store", tmp_path / "real"
    store.mkdir()
    cluster = new_cluster("--store", store, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.down()
    shutil.copytree(store, tmp_path / "old")
    cluster.up()
    assert answer(cluster, "PUT", "/v1/regions/first", json=SQUARE).ok
    cluster.down()
    store.rename(real)
    (tmp_path / "old").rename(store)
    if mishap == "a taken port":
        with socket.create_server(("127.0.0.1", address_of(cluster, B)["ledger_peer_port"])):
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([cluster.program, "cluster", "up", "--dir", cluster.dir], timeout=30)
    else:
        if mishap == "two lost disks":
            cluster.replace_disk(B)
            cluster.replace_disk(C)
        cluster.start(*CONTROL)
    confirmed = within(15, lambda: cluster.request("PUT", "/v1/regions/second", json=SQUARE).ok)
    assert not confirmed, cluster.request("GET", "/v1/regions/first").text


@pytest.mark.parametrize("kind", [pytest.param("bucket", marks=pytest.mark.control), "folder"])
def test_g7_one_call_of_a_proof_that_hangs_does_not_stop_the_node(new_cluster, bucket, kind):
    cluster = new_cluster(*(bucket.options if kind == "bucket" else ()), "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    time.sleep(5)
    if kind == "bucket":
        once, over = threading.Lock(), threading.Event()
        bucket.fault = lambda method, name, _: method == "PUT" and "stamps/" in name and once.acquire(False) and over.wait(100) and None
        cluster.request("POST", "/v1/jobs", json={"raster": "land"})
    else:
        stamps = cluster.dir / "store/ledger/stamps"
        (stamp,) = within(60, lambda: len(found := list(stamps.iterdir())) == 1 and found)  # Older ones are removed later.
        stamp.unlink()
        os.mkfifo(stamp)
        cluster.request("POST", "/v1/jobs", json={"raster": "land"})
        stamp.unlink()
        stamp.touch()
    assert within(60, lambda: cluster.request("POST", "/v1/jobs", json={"raster": "land"}).ok)


@pytest.mark.parametrize("repeats", [pytest.param(0, marks=pytest.mark.control), 30])
def test_g8_the_original_of_a_moved_store_is_refused_though_its_stamps_are_higher(new_cluster, tmp_path, repeats):
    """A repeated request, like each part of an upload, takes a stamp and writes nothing to the ledger."""
    def restart_on(folder):
        cluster.kill()
        for file in A, "worker":
            set_store(cluster, file, location=str(tmp_path / folder))
        cluster.start(A, "worker-0")

    (tmp_path / "first").mkdir()
    cluster = new_cluster("--store", tmp_path / "first", "--control-nodes", 1, workers=1)
    same = key()
    cluster.wait(cluster.submit_synth("land"))
    cluster.wait(answer(cluster, "POST", "/v1/jobs", headers=same, json={"raster": "land"}).json()["id"])
    time.sleep(5)
    shutil.copytree(tmp_path / "first", tmp_path / "moved")
    for _ in range(repeats):
        assert answer(cluster, "POST", "/v1/jobs", headers=same, json={"raster": "land"}).ok
    restart_on("moved")
    assert answer(cluster, "PUT", "/v1/regions/first", json=SQUARE).ok
    restart_on("first")
    confirmed = within(8, lambda: cluster.request("PUT", "/v1/regions/second", json=SQUARE).ok)
    assert not confirmed, cluster.request("GET", "/v1/regions/first").text


@pytest.mark.parametrize("third", [pytest.param("stays", marks=pytest.mark.control), "loses its disk"])
def test_g9_two_good_disks_go_on_after_a_repair_that_never_took_the_store(new_cluster, bucket, third):
    cluster = new_cluster(*bucket.options, workers=1)
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.kill(*CONTROL)
    mislaid = {node: cluster.copy_disk(node) for node in (A, B)}
    has_failed = threading.Event()

    def refuse_the_new_generation(method, name, _):
        if method == "PUT" and re.search(r"/held_\d{7,}\.", name):
            has_failed.set()
            return 503, "ServiceUnavailable"

    bucket.fault = refuse_the_new_generation
    for node in A, B:
        cluster.replace_disk(node)
    cluster.start(*CONTROL)
    assert has_failed.wait(60)
    cluster.kill(A, B)
    if third == "loses its disk":
        cluster.kill(C)
        cluster.replace_disk(C)
    for node, disk in mislaid.items():
        cluster.replace_disk(node, disk)
    bucket.fault = lambda *_: None
    cluster.run("cluster", "start", "--dir", cluster.dir, *CONTROL, check=False)
    assert within(70, lambda: cluster.request("GET", f"/v1/jobs/{job}").ok), cluster.status()


@pytest.mark.parametrize("lacking", ["maps/*/*/*.cells", "results/*", "uploads/*"])
def test_g21_a_copy_that_was_broken_off_is_refused_until_it_is_complete(new_cluster, tmp_path, lacking):
    first, moved = tmp_path / "first", tmp_path / "moved"
    first.mkdir()
    cluster = new_cluster("--store", first, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    assert answer(cluster, "PUT", "/v1/regions/first", json=SQUARE).ok
    cluster.kill()
    left_out = next(first.glob(lacking))
    shutil.copytree(first, moved, ignore=lambda folder, _: [left_out.name] if folder == str(left_out.parent) else [])
    for file in A, "worker":
        set_store(cluster, file, location=str(moved))
    cluster.start(A, "worker-0")
    refused = eventually(lambda: (got := cluster.request("PUT", "/v1/regions/second", json=SQUARE)).ok or "incomplete copy" in got.text and got.text)
    assert refused is not True and left_out.name in refused

    subprocess.run(["cp", "-an", f"{first}/.", moved])
    assert cluster.wait(cluster.submit({"raster": "land", "regions": "first"}))["state"] == "done"


@pytest.mark.parametrize("pending", ["polygons", "an import"])
def test_o54_a_copy_that_lacks_a_pending_jobs_upload_is_refused(new_cluster, tmp_path, pending):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill("worker-0")
    if pending == "polygons":
        job = cluster.submit({"raster": "land", "regions": SQUARE})
    else:
        job = import_geotiff(cluster, analyst(cluster), "sea", {"sea.tif": tiff()}).json()["id"]
    cluster.down()
    store = cluster.dir / "store"
    store.rename(tmp_path / "original")
    shutil.copytree(tmp_path / "original", store, ignore=shutil.ignore_patterns("uploads"))
    cluster.start(A, "worker-0")
    refused = eventually(lambda: (got := cluster.request("DELETE", "/v1/maps/none")).status_code == 404 or "incomplete copy" in got.text and got.text)
    assert refused is not True and "uploads/" in refused

    shutil.copytree(tmp_path / "original/uploads", tmp_path / "uploads")
    (tmp_path / "uploads").rename(store / "uploads")
    assert cluster.wait(job)["state"] == "done"


def test_d57_an_incomplete_copy_of_a_bucket_is_refused_beneath_a_running_node(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    listing = bucket.listing
    (left_out,) = [name for name in data_in(bucket) if name.endswith(".cells")]
    content = bucket.objects.pop(left_out)
    bucket.listing = lambda query: listing(query).replace(b"</Size>", b"</Size><LastModified>2030-01-01T00:00:00Z</LastModified>")
    refused = eventually(lambda: (got := cluster.request("PUT", "/v1/regions/first", json=SQUARE)).ok or "incomplete copy" in got.text and got.text)
    assert refused is not True and left_out in refused

    bucket.objects[left_out] = content
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_g21_a_store_that_has_lost_an_object_is_used_and_can_be_moved(new_cluster, tmp_path):
    first, moved = tmp_path / "first", tmp_path / "moved"
    first.mkdir()
    cluster = new_cluster("--store", first, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    shutil.rmtree(first / "maps")
    cluster.start(A, "worker-0")
    assert cluster.wait(cluster.submit_synth("sea"))["state"] == "done"

    cluster.kill()
    shutil.copytree(first, moved)
    for file in A, "worker":
        set_store(cluster, file, location=str(moved))
    cluster.start(A, "worker-0")
    accept_all_losses(cluster)
    assert cluster.wait(cluster.submit({"raster": "sea"}))["state"] == "done"
