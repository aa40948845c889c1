"""Restores that are begun on one node, fail, or are cut off."""

import contextlib
import json
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest
from api_checks import bearer
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, address_of, answer, back_up, ledger, within


def control(value):
    return pytest.param(value, marks=pytest.mark.control)


def on(cluster, node, *words, check=True):
    return cluster.run("ledger", *words, "--config", cluster.config_file(node), check=check)


@pytest.mark.parametrize("looked_at_a_backup", [control(False), True])
def test_r20_a_restore_that_was_only_looked_at_answers_for_nobody_after_a_take_over(cluster, tmp_path, looked_at_a_backup):
    cluster.wait(cluster.submit_synth("land", seed=1))
    token = cluster.request("POST", "/v1/tokens", json={"user": "eve"}).json()
    older = back_up(cluster, tmp_path / "older.db")
    cluster.run("tokens", "revoke", token["id"])
    newer = back_up(cluster, tmp_path / "newer.db")
    cluster.down()
    if looked_at_a_backup:
        on(cluster, A, "restore", older)
    on(cluster, B, "restore", newer)
    on(cluster, B, "take-over")
    cluster.start(*CONTROL, "worker-0")  # "Start all the control nodes. The others copy the ledger, whatever their disks hold."
    job = cluster.wait(cluster.submit({"raster": "land"}, via=B), via=B)["id"]

    def says(path, headers=None):
        got = within(5, lambda: (got := cluster.request("GET", path, A, headers)).status_code != 503 and [got])
        return got and got[0].status_code

    seen = {"job": says(f"/v1/jobs/{job}"), "revoked token": says("/v1/maps", bearer(token["token"]))}
    assert seen["job"] in (200, None) and seen["revoked token"] in (401, None)


@pytest.mark.parametrize("was_started_without_its_disk", [control(False), True])
def test_r21_a_better_disk_counts_although_its_node_once_stood_aside(cluster, was_started_without_its_disk):
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(A)
    job = cluster.wait(cluster.submit({"raster": "land"}, via=B), via=B)["id"]
    cluster.kill(B, C)
    if was_started_without_its_disk:  # After a loss of power, two machines boot without their mounts.
        for node in B, C:
            os.rename(cluster.node(node)["dir"], cluster.dir / f"unmounted-{node}")
        cluster.start(*CONTROL)
        eventually(lambda: "No disk holds all" in cluster.node(A)["waiting_for"])
        cluster.down()
        for node in B, C:
            shutil.rmtree(cluster.node(node)["dir"])
            os.rename(cluster.dir / f"unmounted-{node}", cluster.node(node)["dir"])
    restored = ledger(cluster, "restore", "--from-disk", check=False)
    if restored.returncode == 0:
        ledger(cluster, "take-over")
    cluster.up()
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 200


@pytest.mark.parametrize("is_full", [control(False), True])
def test_r22_a_take_over_that_fails_on_a_full_store_leaves_a_ledger_that_runs(new_cluster, bucket, tmp_path, is_full):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    roomy = bucket.answer  # A full store still takes empty objects.
    bucket.answer = lambda method, url, headers, body: (
        (403, b"<Error><Code>QuotaExceeded</Code></Error>") if is_full and body else roomy(method, url, headers, body))
    ledger(cluster, "restore", backup)
    taken = ledger(cluster, "take-over", check=False)
    if taken.returncode != 0:
        shutil.rmtree(f"{cluster.node(A)['dir']}/restored")  # "To drop it, delete ..."
    cluster.start(*CONTROL)
    assert within(40, lambda: cluster.request("DELETE", "/v1/maps/land").status_code in (204, 404)), cluster.status()


@pytest.mark.parametrize("looked_at_a_backup", [control(False), True])
def test_r23_a_take_over_after_a_failed_restore_does_not_use_an_earlier_one(cluster, tmp_path, looked_at_a_backup):
    monday = back_up(cluster, tmp_path / "monday.db")
    cluster.wait(cluster.submit_synth("land"))
    tuesday = back_up(cluster, tmp_path / "tuesday.db")
    os.truncate(tuesday, tuesday.stat().st_size // 2)
    cluster.down()
    if looked_at_a_backup:
        ledger(cluster, "restore", monday)
    assert ledger(cluster, "restore", tuesday, check=False).returncode != 0
    taken = ledger(cluster, "take-over", check=False)
    assert taken.returncode != 0, taken.stdout + taken.stderr


@pytest.mark.parametrize("first", [pytest.param((), marks=pytest.mark.control), ("--set", "result_expiry_seconds=3600")])
def test_r24_a_renewal_with_the_same_options_does_not_undo_an_edit(invoke, first):
    Path("store").mkdir()
    init = ("cluster", "init", "--control", "localhost", "--store", "store", *first, "--dir")
    invoke(*init, "old", check=True)
    old = json.loads(Path("old/control-0.json").read_text())
    old["settings"].update(result_expiry_seconds=10**8)
    Path("old/control-0.json").write_text(json.dumps(old))
    if invoke(*init, "new", "--renew", "old/control-0.json").returncode == 0:
        assert json.loads(Path("new/control-0.json").read_text())["settings"] == old["settings"]


@pytest.mark.parametrize("nodes, hung", [pytest.param(3, [B], marks=pytest.mark.control), (3, [B, C]), (1, [A])])
def test_r25_an_etcd_that_hangs_is_replaced_also_when_the_others_have_no_quorum(new_cluster, nodes, hung):
    cluster = new_cluster("--control-nodes", nodes, workers=1)
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    for pid in cluster.pids(*hung):
        if Path(f"/proc/{pid}/comm").read_text() == "etcd\n":
            os.kill(pid, signal.SIGSTOP)
    time.sleep(5)
    assert within(60, lambda: "patchcensus_ledger_votes 1" in cluster.request("GET", "/metrics", hung[0]).text
                  and cluster.request("GET", f"/v1/jobs/{job}", hung[0]).ok), cluster.status()


def test_r26_up_keeps_the_old_ports_if_it_cannot_move_the_ledger(cluster):
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.down()
    for node in CONTROL:
        os.rename(cluster.node(node)["dir"], cluster.dir / f"unmounted-{node}")
    with contextlib.ExitStack() as taken:
        for node in CONTROL:
            taken.enter_context(socket.create_server(("127.0.0.1", address_of(cluster, node)["ledger_peer_port"])))
        assert "bring the disks back" in cluster.up(check=False).stderr
    for node in CONTROL:
        shutil.rmtree(cluster.node(node)["dir"], ignore_errors=True)
        os.rename(cluster.dir / f"unmounted-{node}", cluster.node(node)["dir"])
    cluster.up()
    assert cluster.wait(job)["state"] == "done"
