"""Repairs that are cut off, reads that hang after a restore, and copies of a paused cluster."""

import os
import re
import subprocess
import threading
import time

import pytest
from api_checks import start_workers, stop_workers
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, answer, back_up, map_names, within
from ..backups.test_restores import restore


@pytest.mark.parametrize("third", [pytest.param("sound", marks=pytest.mark.control), "damaged"])
def test_d4_two_good_disks_go_on_after_a_repair_that_was_cut_off(new_cluster, bucket, third):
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
    cluster.kill(*CONTROL)
    if third == "damaged":
        (cluster.dir / "nodes" / C / "ledger/member/snap/db").write_bytes(b"x" * 4096)
    for node, disk in mislaid.items():
        cluster.replace_disk(node, disk)
    bucket.fault = lambda *_: None
    cluster.run("cluster", "start", "--dir", cluster.dir, *CONTROL, check=False)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}").ok), cluster.status()


@pytest.mark.parametrize("hangs", [pytest.param(False, marks=pytest.mark.control), True])
def test_d5_one_hung_read_does_not_close_the_trash_for_good(new_cluster, tmp_path, hangs):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    restore(cluster, back_up(cluster, tmp_path / "ledger.db"))
    if hangs:
        hang_reads_of(cluster.dir / "store/held", lambda: cluster.request("GET", "/v1/trash"))
    assert within(50, lambda: cluster.request("POST", f"/v1/trash/{version}/restore").ok)


def hang_reads_of(file, meanwhile):
    """Whoever opens the file meanwhile waits for ever. Then it is as it was."""
    spare = file.parent.parent / "spare"
    os.mkfifo(spare)
    content = file.read_bytes() if file.exists() else None
    spare.rename(file)
    meanwhile()
    if content is None:
        return file.unlink()
    spare.write_bytes(content)
    spare.rename(file)


def test_d5_one_hung_read_does_not_stop_the_collector(small):
    cluster = small(*QUICK_COLLECTOR)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    hang_reads_of(cluster.dir / "store/held", lambda: time.sleep(3))
    assert answer(cluster, "DELETE", "/v1/maps/land").ok
    assert answer(cluster, "DELETE", f"/v1/trash/{version}").ok
    eventually(lambda: not (cluster.dir / "store/maps" / version).exists())


def test_d5_hung_reads_stop_neither_the_marks_nor_the_watch_of_the_store(small):
    """Every call to a folder begins with a read of its identity."""
    cluster = small(*QUICK_COLLECTOR)
    cluster.wait(cluster.submit_synth("land"))
    (identity,) = (cluster.dir / "store/identity").iterdir()
    hang_reads_of(identity, lambda: time.sleep(3))
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"

    identity.unlink()
    eventually(lambda: all("takes no work" in cluster.log(node) for node in (A, "worker-0")))


def test_b4_a_jobs_own_call_that_hangs_is_begun_again(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land"))
    stop_workers(cluster)
    job = cluster.submit({"raster": "land", "reclass": {str(old): 1 for old in range(1000, 1600)}})
    (request,) = (cluster.dir / "store/uploads").glob("*/*")

    def until_it_hangs():
        start_workers(cluster)
        eventually(lambda: "seems to hang" in cluster.request("GET", f"/v1/jobs/{job}").text)

    hang_reads_of(request, until_it_hangs)
    assert cluster.wait(job, seconds=55)["state"] == "done"


@pytest.mark.parametrize("paused", [pytest.param(False, marks=pytest.mark.control), True])
def test_d6_a_copy_takes_no_port_of_an_original_that_is_paused(new_cluster, paused):
    original, copy = new_cluster(workers=1), new_cluster(up=False)
    original.wait(original.submit_synth("land"))
    original.kill(A)
    original.freeze()
    try:
        subprocess.run(["cp", "-a", original.dir, copy.dir], check=True)
        if not paused:
            original.thaw()
        copy.up()
    finally:
        original.thaw()
    original.run("synth", "--name", "mine", "--size", "9x9")
    assert "mine" in map_names(original, B)


def test_d6_a_node_of_a_copy_is_not_started_at_the_originals_address(new_cluster):
    original, copy = new_cluster(workers=1), new_cluster(up=False)
    original.down()
    subprocess.run(["cp", "-a", original.dir, copy.dir], check=True)
    original.up()
    original.kill(A)
    refused = copy.run("cluster", "start", "--dir", copy.dir, A, check=False)
    assert refused.returncode != 0 and "cluster up" in refused.stderr
    original.start(A)
    copy.up()
    copy.kill(A)
    copy.start(A)
