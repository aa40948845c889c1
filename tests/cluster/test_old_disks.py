"""Control nodes that come back with an empty disk, or an old copy of their disk."""

import shutil
import subprocess
from pathlib import Path

import pytest
import requests
from local_cluster import eventually
from loopback_ports import reserved_port

A, B, C = CONTROL = ("control-0", "control-1", "control-2")


def assert_recovers(cluster, *jobs):
    """Every node knows the jobs, and the first two suffice to take another."""
    cluster.wait_until_all_vote()
    for node in CONTROL:
        assert [cluster.wait(job, node)["state"] for job in jobs] == ["done"] * len(jobs)
    cluster.kill(C)
    assert cluster.wait(cluster.submit_synth())["state"] == "done"


def refusal(cluster, job, via, words):
    """Waits for a 503 that says `words`. Any other status would be a guess."""

    def says_so():
        response = cluster.request("GET", f"/v1/jobs/{job}", via)
        assert response.status_code == 503
        return words in response.text

    eventually(says_so)


class PlainEtcd:
    """Three members with nothing of ours around them."""

    def __init__(self, folder):
        self.folder, self.processes = folder, {}
        urls = [f"http://127.0.0.1:{reserved_port()}" for _ in range(6)]
        self.clients, self.peers = dict(zip(CONTROL, urls)), dict(zip(CONTROL, urls[3:]))

    def start(self, *names):
        members = ",".join(f"{name}={url}" for name, url in self.peers.items())
        for name in names:
            client, peer = self.clients[name], self.peers[name]
            flags = [f"--name={name}", f"--data-dir={self.folder / name}", f"--initial-cluster={members}",
                     f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
                     f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}",
                     "--heartbeat-interval=25", "--election-timeout=250"]  # fmt: skip
            self.processes[name] = subprocess.Popen(["etcd", *flags])  # pytest shows its log if the test fails.

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def call(self, name, method, **body):
        url = f"{self.clients[name]}/v3/kv/{method}"
        return eventually(lambda: requests.post(url, json=body, timeout=1)).json()


def test_plain_etcd_loses_an_acknowledged_write_to_an_old_disk(tmp_path):
    etcd = PlainEtcd(tmp_path)
    try:
        etcd.start(A, B, C)
        for name in CONTROL:
            etcd.call(name, "range", key="am9i")
        etcd.kill(A, C)
        shutil.copytree(tmp_path / A, tmp_path / "old")
        etcd.start(A)
        etcd.call(A, "put", key="am9i", value="ZG9uZQ==")
        assert "kvs" in etcd.call(A, "range", key="am9i")
        etcd.kill(A, B)
        shutil.rmtree(tmp_path / A)
        (tmp_path / "old").rename(tmp_path / A)
        etcd.start(A, C)
        assert "kvs" not in etcd.call(A, "range", key="am9i")
    finally:
        etcd.kill(*etcd.processes)
        shutil.rmtree(tmp_path)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_the_same_story_waits_for_the_node_that_has_the_job(cluster, disk):
    copy = cluster.copy_disk(A) if disk == "old" else None
    cluster.kill(C)
    job = cluster.submit_synth()
    cluster.kill(A, B)
    cluster.replace_disk(A, copy)
    cluster.start(A, C)

    refusal(cluster, job, A, "control-0's disk is empty or old")
    refusal(cluster, job, C, "control-0 cannot vote")
    assert "disk is empty or old" in cluster.status()
    assert "disk is empty or old" in cluster.log(A)

    cluster.start(B)
    assert_recovers(cluster, job)


@pytest.mark.parametrize("disk", ["old", "empty", "garbled"])
def test_beside_a_quorum_a_node_rejoins_by_itself(cluster, disk):
    copy = None if disk == "empty" else cluster.copy_disk(A)
    job = cluster.submit_synth()
    cluster.kill(A)
    if disk == "garbled":
        (Path(cluster.node(A)["dir"]) / "ledger/member/snap/db").write_bytes(b"\xff" * 65536)
    else:
        cluster.replace_disk(A, copy)
    cluster.start(A)
    assert_recovers(cluster, job)


def test_two_good_disks_suffice_after_everything_died_though_one_lagged(cluster):
    cluster.kill(C)
    job = cluster.submit_synth()
    cluster.kill()
    cluster.start(A, C, *cluster.names("worker"))
    assert cluster.wait(job, C)["state"] == "done"
    assert "rejoins" not in cluster.log(A) + cluster.log(C)


def test_the_last_good_disk_carries_on_when_both_others_are_lost(cluster):
    copy = cluster.copy_disk(A)
    job = cluster.submit_synth(via=C)
    cluster.wait(job, C)
    good_copy = cluster.copy_disk(B)
    cluster.kill()
    cluster.replace_disk(A, copy)
    cluster.replace_disk(B)
    cluster.up()
    later = cluster.submit_synth()

    # The disk that was only mislaid must not bring the former ledger back to life.
    cluster.kill(B)
    cluster.replace_disk(B, good_copy)
    cluster.start(B)
    assert_recovers(cluster, job, later)


def test_a_lagging_survivor_waits_until_a_disk_with_the_job_returns(cluster):
    cluster.kill(C)
    job = cluster.submit_synth()
    cluster.kill(A, B)
    mislaid = cluster.dir.with_name("disk-mislaid")
    Path(cluster.node(B)["dir"]).rename(mislaid)
    cluster.replace_disk(A)
    cluster.start(A, B, C)
    refusal(cluster, job, C, "No disk holds all that was acknowledged")

    cluster.kill(B)
    cluster.replace_disk(B, mislaid)
    cluster.start(B)
    assert_recovers(cluster, job)


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_a_used_cluster_never_begins_again_from_old_or_empty_disks(cluster, disks):
    copies = [cluster.copy_disk(name) if disks == "old" else None for name in CONTROL]
    job = cluster.submit_synth()
    cluster.down()
    for name, copy in zip(CONTROL, copies):
        cluster.replace_disk(name, copy)
    cluster.start(*CONTROL)
    for name in CONTROL:
        refusal(cluster, job, name, "restore a backup")


def test_a_second_fault_during_a_rejoin_costs_only_time(cluster):
    job = cluster.submit_synth()
    cluster.kill(A)
    cluster.replace_disk(A)
    starting = subprocess.Popen([cluster.program, "cluster", "start", "--dir", cluster.dir, A])
    eventually(lambda: "rejoins" in cluster.log(A))
    cluster.kill(A, B)
    starting.wait()
    cluster.start(A, B)
    assert_recovers(cluster, job)


def test_with_the_store_away_too_a_node_cannot_know_and_says_so(cluster):
    job = cluster.submit_synth()
    cluster.down()
    (cluster.dir / "store").rename(cluster.dir / "away")
    cluster.start(*CONTROL)
    assert "mount" in cluster.status()
    (cluster.dir / "away").rename(cluster.dir / "store")
    cluster.up()
    assert_recovers(cluster, job)


def test_a_bucket_serves_as_the_witness(new_cluster, s3_server):
    store = s3_server.store_settings("old-disks")
    cluster = new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"],
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"])  # fmt: skip
    copy = cluster.copy_disk(A)
    cluster.kill(C)
    job = cluster.submit_synth()
    cluster.kill(A, B)
    cluster.replace_disk(A, copy)
    cluster.start(A, C)
    refusal(cluster, job, C, "control-0 cannot vote")
    cluster.start(B)
    assert_recovers(cluster, job)


def test_a_learner_whose_etcd_never_serves_begins_again(new_cluster, tmp_path):
    etcd, mute_once = tmp_path / "etcd", tmp_path / "mute-once"
    be_mute = f'[ "$1" != --version ] && rm {mute_once} 2>/dev/null && exec sleep 600'
    etcd.write_text(f'#!/bin/sh\n{be_mute}\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--set", f"etcd_program={etcd}")
    job = cluster.submit_synth()
    cluster.kill(A)
    cluster.replace_disk(A)
    mute_once.touch()
    cluster.start(A)
    assert_recovers(cluster, job)
    assert "joining it afresh" in cluster.log(A)
