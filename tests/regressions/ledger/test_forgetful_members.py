"""Members of the ledger that Raft itself cannot tell from sound ones."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import requests
from cluster.test_damaged_ledger import flip_while_running, nobody_lies, path_of
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, address_of, answer, map_names, within
from ..store.test_proof import away


def member(cluster, node):
    """A function that calls that node's etcd."""
    session, tls = requests.Session(), path_of(cluster, node, "tls")
    url = f"https://127.0.0.1:{address_of(cluster, node)['ledger_port']}/v3/"
    return lambda path, **body: session.post(url + path, json=body, timeout=10, verify=tls / "ledger.pem",
                                             cert=(tls / "ledger.pem", tls / "ledger-key.pem")).json()


def status_of(cluster, node):
    """Once it has a leader."""
    return eventually(lambda: "leader" in (got := member(cluster, node)("maintenance/status")) and got)


def leader_first(cluster, one, other):
    status = status_of(cluster, one)
    return (one, other) if status["leader"] == status["header"]["member_id"] else (other, one)


def lengthen_log(cluster, node, entries):
    """Each removes a key that is not there."""
    call = member(cluster, node)
    for _ in range(entries):
        eventually(lambda: "header" in call("kv/deleterange", key="eA=="))


def test_a_disk_that_has_forgotten_its_vote_costs_no_job(new_cluster, bucket):
    """A votes twice in one term, first with C and then with B. So C's log seems to match theirs."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("zebra"))
    time.sleep(2)
    cluster.kill(*CONTROL)
    before_the_vote = cluster.copy_disk(A)
    bucket.fault = lambda method, *_: method != "GET" and away()
    cluster.start(A, C)
    lengthen_log(cluster, C, 15)
    cluster.kill(A, C)
    bucket.fault = lambda *_: None
    cluster.replace_disk(A, before_the_vote)
    cluster.start(A, B)
    jobs = [cluster.wait(cluster.submit_synth(f"map{n}"))["id"] for n in range(10)]
    cluster.start(C)
    within(15, lambda: all([nobody_lies(cluster, each) for each in jobs]) and "rejoins" in cluster.log(C))
    cluster.wait_until_all_vote()
    eventually(lambda: all([nobody_lies(cluster, each) for each in jobs]))
    assert len(map_names(cluster, C)) == 11


def test_o72_a_disk_that_has_forgotten_elections_loses_no_job(new_cluster):
    """A and C hold them while the store is away. C forgets, goes on with B, and is down as A returns."""

    def status(node):
        return eventually(lambda: "leader" in (got := member(cluster, node)("maintenance/status")) and got)

    cluster = new_cluster(workers=1)
    store, elsewhere = cluster.dir / "store", cluster.dir / "elsewhere"
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(B)
    store.rename(elsewhere)
    before = cluster.copy_disk(C)
    ids, first_term = {node: status(node)["header"]["member_id"] for node in (A, C)}, int(status(A)["raftTerm"])

    def elect_the_other():
        leader, follower = (A, C) if status(A)["leader"] == ids[A] else (C, A)
        member(cluster, leader)("maintenance/transfer-leadership", targetID=ids[follower])
        return int(status(A)["raftTerm"]) > first_term + 20

    eventually(elect_the_other)
    lengthen_log(cluster, A, 100)  # If A's log were the shorter, B would show no leader until C is back (V81).
    cluster.kill(A, C)
    cluster.replace_disk(C, before)
    elsewhere.rename(store)
    cluster.start(B, C)
    job = cluster.wait(cluster.submit_synth("later", via=B), B)["id"]
    cluster.kill(B, C)
    cluster.start(A, B)
    status(B)
    cluster.start(C)
    for node in CONTROL:
        assert answer(cluster, "GET", f"/v1/jobs/{job}", node).ok and map_names(cluster, node) == {"land", "later"}
    cluster.wait_until_all_vote()
    cluster.kill(B)
    assert cluster.wait(cluster.submit({"raster": "later"}))["state"] == "done"


def test_u71_a_member_that_only_missed_a_skip_keeps_its_vote(new_cluster):
    """C's etcd is frozen while A restarts, so A finds no quorum and skips terms."""

    def term(node):
        return int(member(cluster, node)("maintenance/status")["raftTerm"])

    cluster = new_cluster(workers=0)
    cluster.wait_until_all_vote()
    (etcd,) = [pid for pid in cluster.pids(C) if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
    eventually(lambda: any((cluster.dir / "store").glob(f"ledger/*/held_*_*_{term(C)}.*")))
    os.kill(etcd, signal.SIGSTOP)
    before = term(B)
    cluster.kill(A)
    cluster.start(A)
    eventually(lambda: term(B) > before + 100)
    assert eventually(lambda: re.search("restarting it|joining it afresh", cluster.log(C)), 120)[0] == "restarting it"
    cluster.wait_until_all_vote()
    assert "rejoins" not in cluster.log(C)


def test_v83_a_member_that_stopped_before_its_mark_and_missed_a_skip_keeps_its_vote(new_cluster, bucket, tmp_path):
    """C's last term is never marked. After the next start its etcd is held back, as if it were cut off."""
    etcd, hold = tmp_path / "etcd", tmp_path / "hold"
    etcd.write_text(f'#!/bin/sh\ncase "$*" in *--name={C}*) while [ -e {hold} ]; do sleep 0.1; done;; esac\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    cluster = new_cluster(*bucket.options, "--set", f"etcd_program={etcd}", workers=0)
    cluster.wait_until_all_vote()
    bucket.fault = lambda method, name, _: method != "GET" and "/held_" in name and away()
    cluster.kill(*CONTROL)
    cluster.start(A, C)
    status_of(cluster, C)
    cluster.kill(A, C)
    bucket.fault = lambda *_: None
    hold.touch()
    cluster.start(*CONTROL)
    assert eventually(lambda: re.search("join it; restarting|joining it afresh", cluster.log(C)), 120)[0] == "join it; restarting"


def test_v75_a_flip_in_the_leaders_counters_does_not_make_the_sound_member_leave(new_cluster, tmp_path):
    """The record of `horse` is put twice. With frequent snapshots, C need not be 10,000 entries behind to be sent one."""
    etcd = tmp_path / "etcd"
    etcd.write_text('#!/bin/sh\nexec etcd "$@" --snapshot-count=20\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--set", f"etcd_program={etcd}", workers=1)
    cluster.wait(cluster.submit_synth("horse"))
    assert answer(cluster, "PUT", "/v1/maps/horse/legend", json={"legend": {"10": "grass"}}).ok
    cluster.kill(C)
    lengthen_log(cluster, A, 50)
    cluster.kill(A, B)  # They forget the entries before their last snapshot.
    cluster.start(A, B)
    assert map_names(cluster) == {"horse"}
    leader, sound = leader_first(cluster, A, B)
    # In etcd's record, a key is followed by its first revision, its last one, and the count of its puts.
    flip_while_running(cluster, leader, rb"live/maps/horse\x10..?\x18..?\x20\x02")
    cluster.start(C)
    eventually(lambda: any("rejoins" in cluster.log(node) for node in (A, B)))
    assert "rejoins" not in cluster.log(sound)


def test_z9_a_machine_that_was_replaced_does_not_throw_out_its_successor(new_cluster, tmp_path):
    """Its own name leads to itself, which other ports stand for here."""
    cluster, donor = new_cluster(workers=1), new_cluster(workers=1)
    donor.down()
    cluster.wait(cluster.submit_synth("land"))
    config = json.loads(cluster.config_file(C).read_text())
    config["control"][2] = address_of(donor, C)
    config["dir"] = str(tmp_path / "former")
    cluster.config_file("former").write_text(json.dumps(config))
    with open(tmp_path / "log", "w") as log:
        former = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("former")], stderr=log)
    try:
        eventually(lambda: re.search("already runs|rejoins", (tmp_path / "log").read_text()))
        cluster.kill(B)
        assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
        assert "rejoins" not in (tmp_path / "log").read_text() + cluster.log(C)
    finally:
        former.terminate()
        former.wait()
