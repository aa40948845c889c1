"""A disk counts only in the ledger in whose founding it shares, whatever is done to the store."""

import json
import shutil
import socket

import pytest
from local_cluster import eventually

A, B, C = CONTROL = ("control-0", "control-1", "control-2")


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(workers=1)


def ledger(cluster, verb, *words, node=A):
    cluster.run("ledger", verb, "--config", cluster.config_file(node), *words)


def map_names(cluster, via):
    listed = eventually(lambda: (answer := cluster.request("GET", "/v1/maps", via)).ok and answer)
    return {each["name"] for each in listed.json()["maps"]}


def put_back(cluster, store):
    shutil.rmtree(cluster.dir / "store")
    shutil.copytree(store, cluster.dir / "store")


def peer_port_taken(cluster):
    control = json.loads(cluster.config_file(A).read_text())["control"]
    return socket.create_server(("127.0.0.1", control[0]["ledger_peer_port"]))


def test_a_restore_outlives_a_change_of_ports_that_the_store_has_forgotten(cluster, tmp_path):
    cluster.wait(cluster.submit_synth("kept"))
    ledger(cluster, "backup", tmp_path / "ledger.db")
    cluster.down()
    shutil.copytree(cluster.dir / "store", tmp_path / "store")
    with peer_port_taken(cluster):
        cluster.up()
    cluster.wait(cluster.submit_synth("forgotten"))
    cluster.down()

    put_back(cluster, tmp_path / "store")
    ledger(cluster, "restore", tmp_path / "ledger.db")
    ledger(cluster, "take-over")
    cluster.start(B, C)  # They would be a quorum.
    assert cluster.request("GET", "/v1/maps", B).status_code == 503
    cluster.up()
    assert [map_names(cluster, node) for node in CONTROL] == [{"kept"}] * 3


def test_newer_disks_neither_take_an_old_store_nor_yield_to_an_old_disk(cluster, tmp_path):
    cluster.down()
    shutil.copytree(cluster.dir / "store", tmp_path / "old")
    old_disk = cluster.copy_disk(A)
    with peer_port_taken(cluster):
        cluster.up()
    cluster.wait(cluster.submit_synth("newer"))
    cluster.down()
    shutil.copytree(cluster.dir / "store", tmp_path / "new")

    put_back(cluster, tmp_path / "old")
    cluster.replace_disk(A, old_disk)
    cluster.start(*CONTROL)
    eventually(lambda: cluster.status().count("the store knows nothing of") == 2)
    assert not list(cluster.dir.glob("store/ledger/*/aside*"))
    cluster.down()
    put_back(cluster, tmp_path / "new")
    cluster.up()
    assert map_names(cluster, A) == {"newer"}


def test_a_founding_that_is_broken_off_once_the_store_has_it_is_finished_at_the_next_start(cluster):
    cluster.wait(cluster.submit_synth("kept"))
    cluster.down()
    disk = cluster.dir / "nodes" / A
    ledger(cluster, "restore", "--from-disk", "--accept-loss")
    ledger(cluster, "take-over")
    (disk / "founding").mkdir()
    (disk / "ledger").rename(disk / "founding/ledger")
    (disk / "ledger.replaced").rename(disk / "ledger")
    cluster.up()
    assert map_names(cluster, C) == {"kept"}
    assert not (disk / "founding").exists()


def test_another_clusters_ledger_is_refused_as_a_backup_as_a_restored_folder_and_as_a_disk(new_cluster, tmp_path):
    ours, other = (new_cluster("--control-nodes", 1, workers=1) for _ in range(2))
    for _ in range(3):  # So that its log is the longer.
        other.wait(other.submit_synth())
    ledger(other, "backup", tmp_path / "other.db")
    ours.down()
    other.down()

    def refusal(*words):
        return ours.run("ledger", *words, "--config", ours.config_file(A), check=False).stderr

    assert "belongs to the cluster" in refusal("restore", tmp_path / "other.db")
    ledger(other, "restore", tmp_path / "other.db")
    shutil.move(other.dir / "nodes" / A / "restored", ours.dir / "nodes" / A)
    assert "belongs to the cluster" in refusal("take-over")
    ours.replace_disk(A, other.dir / "nodes" / A)
    ours.start(A)
    eventually(lambda: "belongs to the cluster" in ours.status())


def test_after_a_restore_only_the_names_that_changed_have_other_revisions(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    square = {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}
    regions = {"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {}, "geometry": square}]}

    def revision(kind, name):
        return next(each["revision"] for each in cluster.request("GET", f"/v1/{kind}").json()[kind] if each["name"] == name)

    def change_everything():
        """Returns the revisions, each of which must be the one that the next change has to name."""
        seen = []
        for _ in range(2):
            body = {"name": "land", "synth": {"size": [8, 8]}, "overwrite": True, "if_revision": revision("maps", "land")}
            version = cluster.wait(cluster.submit(body, "/v1/maps"))["id"]
            seen.append(revision("maps", "land"))
            path, key = f"/v1/maps/land/legend?if_revision={seen[-1]}", {"Idempotency-Key": version}
            answers = [cluster.request("PUT", path, headers=key, json={"legend": {"10": "Forest"}}).json() for _ in range(2)]
            seen.append(revision("maps", "land"))
            assert answers == [{"revision": seen[-1]}] * 2
            assert cluster.request("DELETE", f"/v1/maps/land?if_revision={seen[-1]}").ok
            cluster.run("trash", "restore", version)
            seen.append(revision("maps", "land"))
            seen.append(cluster.request("PUT", "/v1/regions/plots", json=regions).json()["revision"])
            assert seen[-1] == revision("regions", "plots")
            cluster.run("regions", "delete", "plots")
        return seen

    cluster.wait(cluster.submit_synth("land"))
    at_backup = revision("maps", "land")
    ledger(cluster, "backup", tmp_path / "ledger.db")
    before = change_everything()
    cluster.down()
    ledger(cluster, "restore", tmp_path / "ledger.db")
    ledger(cluster, "take-over")
    cluster.up()
    assert revision("maps", "land") == at_backup
    assert max(before) < min(change_everything()) < 2**53
