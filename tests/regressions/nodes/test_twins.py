"""Two machines that both take themselves for one control node."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
import requests
from local_cluster import eventually
from loopback_ports import reserved_port

from ..operator_steps import A, B, C, PORTS, SQUARE, answer, back_up, ledger, successor_of, within
from ..store.test_proof import away, set_store


def test_d50_a_machine_that_wakes_after_many_restarts_of_its_successor_does_not_stop_the_cluster(cluster, tmp_path):
    wake_a_former_machine(cluster, tmp_path)
    for node in A, B, C:
        assert eventually(lambda: (got := cluster.request("PUT", f"/v1/regions/{node}", node, json=SQUARE)).ok or "old copy" in got.text and got.text) is True


def test_b71_a_store_that_was_rolled_back_is_refused_though_a_former_machine_woke(new_cluster, tmp_path):
    """The snapshot keeps each file's inode and times, so only the stamps tell."""
    def confirm_after_a_snapshot():
        shutil.rmtree(snapshot, ignore_errors=True)
        snapshot.mkdir()
        for name in os.listdir(store):
            (snapshot / name).touch()
        assert answer(cluster, "PUT", "/v1/regions/later?overwrite=true", C, json=SQUARE).ok

    cluster = new_cluster("--set", "collect_every_seconds=3600", workers=1)
    store, snapshot = cluster.dir / "store/ledger/stamps", tmp_path / "snapshot"
    wake_a_former_machine(cluster, tmp_path, before_it_wakes=confirm_after_a_snapshot)
    cluster.kill(A, B, C)
    shutil.rmtree(store)
    snapshot.rename(store)
    cluster.start(A, B, C)
    assert eventually(lambda: (got := cluster.request("PUT", "/v1/regions/after", json=SQUARE)).ok or "old copy" in got.text and got.text) is not True


def wake_a_former_machine(cluster, tmp_path, before_it_wakes=lambda: None):
    """One that wakes in a proof misses its own stamp at once, and rightly writes nothing. Then another is needed."""
    assert any(has_written_on_waking(cluster, tmp_path / f"machine-{i}", before_it_wakes) for i in range(5))


def has_written_on_waking(cluster, tmp_path, before_it_wakes):
    """Its own name leads to itself, which other ports stand for here."""
    def stamps():
        return {file.name for file in (cluster.dir / "store/ledger/stamps").glob("2_*")}

    def is_revoked():
        return token not in answer(cluster, "GET", "/v1/tokens").text

    def to_former(method, path):
        return requests.request(method, f"http://127.0.0.1:{config['control'][2]['api_port']}{path}", timeout=30,
                                headers={"Authorization": f"Bearer {cluster.roster['token']}"})

    config = json.loads(cluster.config_file(C).read_text())
    config["control"][2].update({port: reserved_port() for port in PORTS})
    tmp_path.mkdir()
    config["dir"] = str(tmp_path / "former")
    cluster.config_file("former").write_text(json.dumps(config))
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "eve"}).json()["id"]
    with open(tmp_path / "log", "w") as log:
        former = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("former")], stderr=log)
    try:
        before = stamps()
        eventually(lambda: to_former("DELETE", "/v1/maps/none").status_code == 404)
        time.sleep(2)  # Its collector's first round follows its first proof, and must not wait for the waking.
        eventually(lambda: to_former("DELETE", "/v1/maps/none").status_code == 404)  # A stamp that is not recorded.
        former.send_signal(signal.SIGSTOP)
        own = stamps() - before
        for _ in range(6):
            cluster.kill(C)
            cluster.start(C)
            assert answer(cluster, "PUT", "/v1/regions/land?overwrite=true", C, json=SQUARE).ok
        eventually(lambda: not own & stamps())
        before_it_wakes()
        former.send_signal(signal.SIGCONT)
        # A revocation needs no proof, and carries the node's last stamp into the ledger.
        eventually(lambda: "old copy" in to_former("DELETE", f"/v1/tokens/{token}").text or is_revoked())
        return is_revoked()
    finally:
        former.kill()
        former.wait()


def test_o58_nothing_is_confirmed_while_a_node_may_be_going_on_alone(cluster):
    """A former ledger's nodes had told it, in the names of the two others, that those stand aside."""
    cluster.kill(C)
    cluster_id = json.loads(cluster.config_file(A).read_text())["cluster_id"]
    (note := cluster.dir / "store/ledger" / cluster_id / "alone_2_0_5f3a9c0e").touch()
    assert cluster.request("PUT", "/v1/regions/land", json=SQUARE).status_code == 503
    cluster.start(C)
    assert answer(cluster, "PUT", "/v1/regions/land", json=SQUARE).ok and not note.exists()


def test_o58_a_former_ledgers_node_does_not_stand_aside_for_its_namesake(new_cluster, bucket, tmp_path):
    former = new_cluster(*bucket.options, workers=1)
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    former.kill(C)
    set_store(former, C, access_key="third")
    former.start(C)
    former.wait_until_all_vote()
    bucket.fault = lambda method, name, access_key: access_key == "third" and away()  # So its member runs on.
    ledger(successor, "take-over")
    eventually(lambda: all("disk is empty or old" in former.log(node) for node in (A, B)))
    assert not [name for name in bucket.objects.copy() if "/aside_" in name]


def test_d51_a_node_that_was_cloned_with_its_disk_is_in_no_two_quorums(cluster, tmp_path):
    """B and the clone of C are in a network of their own, with the same addresses and the same store."""
    if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        pytest.skip("no network of our own can be made")
    assert answer(cluster, "PUT", "/v1/regions/first", json=SQUARE).ok
    cluster.kill(B)
    cluster.freeze(C)
    subprocess.run(["cp", "-a", cluster.node(C)["dir"], tmp_path / "clone"], check=True)
    script = f"""ip link set lo up
        {cluster.program} control --config {cluster.config_file(B)} &
        {cluster.program} control --config {cluster.config_file(C)} --dir clone &
        until {cluster.program} tokens create there; do sleep 0.1; done; touch confirmed; wait"""
    environment = {**os.environ, "PATCHCENSUS_SERVER": cluster.roster["servers"][1], "PATCHCENSUS_TOKEN": cluster.roster["token"]}
    site = subprocess.Popen(["unshare", "-rnp", "--kill-child", "sh", "-c", script], env=environment)
    try:
        eventually((tmp_path / "confirmed").exists, 120)
        cluster.thaw(C)
        assert not within(10, lambda: cluster.request("PUT", "/v1/regions/here", json=SQUARE).ok)
    finally:
        site.kill()
        site.wait()
