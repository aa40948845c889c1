"""Repairs that are cut off, reads that hang after a restore, and copies of a paused cluster."""

import os
import re
import subprocess
import threading

import pytest

from .operator_steps import A, B, C, CONTROL, back_up, map_names, within
from .test_restores import restore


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
        held = cluster.dir / "store/held"
        content = held.read_bytes()
        held.unlink()
        os.mkfifo(held)
        cluster.request("GET", "/v1/trash")
        held.unlink()
        held.write_bytes(content)
    assert within(50, lambda: cluster.request("POST", f"/v1/trash/{version}/restore").ok)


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
