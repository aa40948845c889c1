"""A node gives up its disk or a member only on proof, and no wait for the ledger is for ever."""

import json
import os
import socket
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import eventually

A, B, C = CONTROL = ("control-0", "control-1", "control-2")


@pytest.fixture
def cluster(new_cluster, tmp_path):
    """Its etcd first runs the shell's lines in tmp_path/mishap."""
    etcd = tmp_path / "etcd"
    etcd.write_text(f'#!/bin/sh\n. {tmp_path}/mishap\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    (tmp_path / "mishap").touch()
    return new_cluster("--set", f"etcd_program={etcd}", workers=1)


def address_of(cluster, node):
    return json.loads(cluster.config_file(A).read_text())["control"][CONTROL.index(node)]


def etcdctl(cluster, via, *words):
    tls = Path(cluster.node(via)["dir"]) / "tls"
    command = ["etcdctl", f"--endpoints=https://127.0.0.1:{address_of(cluster, via)['ledger_port']}", f"--cacert={tls}/ledger.pem",
               f"--cert={tls}/ledger.pem", f"--key={tls}/ledger-key.pem", *words]  # fmt: skip
    return subprocess.run(command, env={**os.environ, "ETCDCTL_API": "3"}, capture_output=True, text=True).stdout


def assert_keeps_its_vote(cluster, job):
    """B and A are a quorum once C is gone."""
    cluster.kill(C)
    assert cluster.wait(job, B)["state"] == "done"
    assert "rejoins" not in cluster.log(B)


@pytest.mark.parametrize("port", ["ledger_port", "ledger_peer_port"])
def test_a_node_waits_for_a_port_that_is_taken(cluster, port):
    job = cluster.submit_synth()
    cluster.kill(B)
    with socket.create_server(("127.0.0.1", address_of(cluster, B)[port])):
        cluster.start(B)
        eventually(lambda: "which another program has taken" in cluster.status())
    assert_keeps_its_vote(cluster, job)


def test_an_etcd_that_cannot_run_at_all_is_no_evidence_against_the_disk(cluster, tmp_path):
    job = cluster.submit_synth()
    cluster.kill(B)
    (tmp_path / "mishap").write_text(f'case "$*" in --name={B}*) exit 1;; esac')
    cluster.start(B)
    eventually(lambda: cluster.log(B).count("etcd ended") > 3)
    (tmp_path / "mishap").write_text("")
    assert_keeps_its_vote(cluster, job)


def test_data_on_which_etcd_fails_is_kept_until_its_replacement_votes(cluster, tmp_path):
    job = cluster.submit_synth()
    cluster.kill(B)
    disk = Path(cluster.node(B)["dir"])
    (disk / "ledger/cursed").touch()
    (tmp_path / "mishap").write_text(f"""case "$*" in
        *existing*) until test -e {tmp_path}/go; do sleep 0.1; done;;
        *{disk}/ledger*) test -e {disk}/ledger/cursed && exit 1;;
        esac""")
    starting = subprocess.Popen([cluster.program, "cluster", "start", "--dir", cluster.dir, B])
    eventually((disk / "ledger.former/cursed").exists)
    (tmp_path / "go").touch()
    starting.wait()
    cluster.wait_until_all_vote()
    assert not (disk / "ledger.former").exists()
    assert cluster.wait(job, B)["state"] == "done"


def test_a_second_node_of_the_same_name_does_not_start(cluster, tmp_path):
    words = ["control", "--config", cluster.config_file(A), "--dir", tmp_path / "twin"]
    assert "already runs" in cluster.run(*words, check=False).stderr
    cluster.kill(A)
    assert "holds no restored ledger" in cluster.run(*words, "--rehearsal", check=False).stderr
    cluster.start(A)
    assert "rejoins" not in cluster.log(A)


@pytest.mark.parametrize("voteless", [A, C])
def test_a_disk_is_lost_beside_a_good_one_whose_member_was_removed(cluster, voteless):
    job = cluster.submit_synth()
    cluster.wait(job)
    cluster.kill(voteless)
    (member,) = eventually(lambda: [line.split(",")[0] for line in etcdctl(cluster, B, "member", "list").splitlines() if voteless in line])
    eventually(lambda: "removed" in etcdctl(cluster, B, "member", "remove", member) or
               len(etcdctl(cluster, B, "member", "list").splitlines()) == 2)  # fmt: skip
    cluster.kill(B)
    cluster.replace_disk(B)
    cluster.start(voteless, B)
    assert cluster.wait(job, B)["state"] == "done"


def leave_as_learner(cluster, node, tmp_path):
    """It has the whole ledger and is down. Its etcd copied that while the node was held still, so no vote was asked for."""
    cluster.kill(node)
    cluster.replace_disk(node)
    (tmp_path / "mishap").write_text('case "$*" in *existing*) kill -STOP $PPID;; esac')
    process = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file(node)])
    try:
        database = Path(cluster.node(node)["dir"]) / "ledger/member/snap/db"
        eventually(lambda: database.exists() and b"live/maps/zebra" in database.read_bytes())
        eventually(lambda: etcdctl(cluster, node, "endpoint", "status"))
        cluster.kill(*(set(CONTROL) - {node}))
    finally:
        process.kill()
        process.wait()
    (tmp_path / "mishap").write_text("")


@pytest.mark.parametrize("lost", [[B], [A, B]], ids=["one", "both others"])
def test_disks_are_lost_beside_a_learner_that_has_everything(cluster, tmp_path, lost):
    job = cluster.submit_synth("zebra")
    cluster.wait(job)
    leave_as_learner(cluster, C, tmp_path)
    for node in lost:
        cluster.replace_disk(node)
    cluster.start(*CONTROL)
    assert cluster.wait(job, C)["state"] == "done"


def test_cluster_up_waits_for_a_ledger_that_is_slow_to_form(cluster, tmp_path):
    cluster.down()
    wait = f'while [ "$(date +%s)" -lt {int(time.time()) + 28} ]; do sleep 0.2; done'
    (tmp_path / "mishap").write_text(f'[ "$1" = --version ] || {wait}')
    cluster.up()
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
