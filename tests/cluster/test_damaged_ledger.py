"""Flipped bits in a control node's files, while it is down and while it runs."""

import json
import re
import struct
import time
from pathlib import Path

import pytest
from local_cluster import eventually

A, B, C = CONTROL = ("control-0", "control-1", "control-2")
DATABASE = "ledger/member/snap/db"


@pytest.fixture
def cluster(new_cluster):
    return new_cluster("--set", "collect_every_seconds=1", workers=1)


@pytest.fixture
def job(cluster):
    """The import of the map `zebra`, once it has reached every node's database file."""
    job = cluster.submit_synth("zebra")
    assert cluster.wait(job)["state"] == "done"
    eventually(lambda: all(b"live/maps/zebra" in path_of(cluster, node).read_bytes() for node in CONTROL))
    # Pages are written before their commit. If etcd dies in between, it never reads them, flipped or not.
    commits = {node: last_commit(cluster, node) for node in CONTROL}
    eventually(lambda: all(last_commit(cluster, node) > commits[node] for node in CONTROL))
    return job


def last_commit(cluster, node):
    """The number of the database's last transaction, which is in one of its first two pages."""
    head = path_of(cluster, node).read_bytes()
    (page_bytes,) = struct.unpack_from("<I", head, 24)
    return max(struct.unpack_from("<Q", head, page + 64)[0] for page in (0, page_bytes))


def path_of(cluster, node, name=DATABASE):
    return Path(cluster.node(node)["dir"]) / name


def flip(path, pattern):
    """Flips a bit of the last byte of each match, in place."""
    places = [match.end() - 1 for match in re.finditer(pattern, path.read_bytes(), re.DOTALL)]
    assert places
    with open(path, "r+b", buffering=0) as file:
        for place in places:
            file.seek(place)
            byte = file.read(1)[0]
            file.seek(place)
            file.write(bytes([byte ^ 1]))


def flip_while_running(cluster, node, pattern):
    """etcd moves a page whenever it adds a record to it, so it is held still meanwhile."""
    cluster.freeze(node)
    flip(path_of(cluster, node), pattern)
    cluster.thaw(node)


def nobody_lies(cluster, job, nodes=CONTROL):
    """Returns whether all of them answered."""
    answers = [cluster.request("GET", path, node) for node in nodes
               for path in (f"/v1/jobs/{job}", "/v1/maps/zebra")]  # fmt: skip
    assert {answer.status_code for answer in answers} <= {200, 503}, [answer.text for answer in answers]
    return all(answer.status_code == 200 for answer in answers)


def assert_heals(cluster, job, *damaged):
    """They copy the ledger afresh, and the first can then make a quorum with just one other."""
    eventually(lambda: nobody_lies(cluster, job) and all("rejoins" in cluster.log(node) for node in damaged))
    cluster.wait_until_all_vote()
    for node in set(CONTROL) - set(damaged):
        assert "rejoins" not in cluster.log(node)
    cluster.kill(C)
    assert cluster.wait(cluster.submit({"raster": "zebra"}))["state"] == "done"
    eventually(lambda: nobody_lies(cluster, job, [A, B]))


# In etcd's record, a key is followed by its first and its last revision, as fields 2 and 3.
PLACES = {
    "a map's key": rb"live/maps",
    "a job's key": rb"ended/[0-9a-f]",
    "a value": rb'"name":"z',
    "a first revision": rb"live/maps/zebra\x10.",
    "a token's last revision": rb"live/tokens/[0-9a-f]+\x10.\x18.",
}


@pytest.mark.parametrize("place", ["a map's key", "a job's key", "a first revision"])
def test_a_bit_that_flips_while_the_node_is_down(cluster, job, place):
    cluster.kill(A)
    flip(path_of(cluster, A), PLACES[place])
    cluster.start(A)
    assert_heals(cluster, job, A)


@pytest.mark.parametrize("place", ["a value", "a token's last revision"])
def test_a_bit_that_flips_while_the_node_runs(cluster, job, place):
    """Each submission is conditional on its token's revision, so A's member would skip them all."""
    flip_while_running(cluster, A, PLACES[place])
    later = cluster.submit({"raster": "zebra"}, via=B)
    assert_heals(cluster, later, A)


def test_a_damaged_node_does_not_vote_to_make_a_quorum(cluster, job):
    cluster.kill(A, C)
    flip(path_of(cluster, A), PLACES["a job's key"])
    cluster.start(A)
    eventually(lambda: "control-0 cannot vote" in cluster.request("GET", f"/v1/jobs/{job}", B).text)
    assert "control-0's ledger is damaged" in cluster.status()
    cluster.start(C)
    assert_heals(cluster, job, A)


def test_two_nodes_with_the_same_damage_do_not_outvote_the_good_one(cluster, job):
    cluster.freeze(A, B)  # As in flip_while_running, but neither heals before the other is damaged.
    for node in (A, B):
        flip(path_of(cluster, node), PLACES["a map's key"])
    cluster.thaw(A, B)
    assert_heals(cluster, job, A, B)


def test_the_good_node_is_not_blamed_when_the_others_heal_while_it_checks_them(cluster, job, tmp_path):
    """It has seen that they differ from it. By the time that it gets their copies, those are sound."""
    cluster.down()
    own_port = json.loads(cluster.config_file(C).read_text())["control"][2]["ledger_port"]
    etcdctl = tmp_path / "etcdctl"
    etcdctl.write_text(f"""#!/bin/sh
        case "$*" in
          *:{own_port}*) ;;
          */{C}/audit.db*) until grep -q rejoins {cluster.dir}/logs/{B}.log; do sleep 0.1; done; sleep 1 ;;
        esac
        exec etcdctl "$@"
        """)
    etcdctl.chmod(0o755)
    cluster.up("--set", f"etcdctl_program={etcdctl}")
    for node in (A, B):
        flip_while_running(cluster, node, PLACES["a map's key"])
    eventually(lambda: nobody_lies(cluster, job) and all("rejoins" in cluster.log(node) for node in (A, B)))
    time.sleep(4)  # For its audit to end.
    assert "differs from that of the other" not in cluster.log(C)
    assert_heals(cluster, job, A, B)


def test_damage_is_not_copied_to_a_node_that_lost_its_disk(cluster, job):
    cluster.kill(B)
    cluster.replace_disk(B)
    cluster.wait(cluster.submit_synth(via=C), via=C)
    flip_while_running(cluster, A, PLACES["a map's key"])
    cluster.start(B)
    assert_heals(cluster, job, A, B)


def test_a_backup_is_taken_from_a_sound_member(cluster, job, tmp_path):
    backup = tmp_path / "ledger.db"
    flip_while_running(cluster, A, PLACES["a map's key"])
    cluster.run("ledger", "backup", "--config", cluster.config_file(A), backup)
    assert b"live/maps/zebra" in backup.read_bytes()
    assert b"live/mapr" not in backup.read_bytes()


def test_a_damaged_disk_cannot_be_restored_from(cluster, job):
    cluster.down()
    flip(path_of(cluster, A), PLACES["a map's key"])
    refused = cluster.run("ledger", "restore", "--config", cluster.config_file(A), "--from-disk", "--accept-loss", check=False)
    assert refused.returncode == 1 and "damaged" in refused.stderr


def test_a_damaged_certificate_is_written_again(cluster):
    file = path_of(cluster, A, "tls/key.pem")
    sound = file.read_bytes()
    flip(file, rb"BEGIN")
    eventually(lambda: file.read_bytes() == sound)
