"""A flip in etcd's counters that a snapshot hands on must not outvote the member that is sound."""

import base64

import pytest
from cluster.test_damaged_ledger import flip, flip_while_running, path_of
from local_cluster import eventually

from .operator_steps import CONTROL, A, B, C, answer, map_names
from .test_forgetful_members import leader_first, lengthen_log, member, status_of

# In etcd's record, a key is followed by its first revision, its last one, and the count of its puts.
PUTS = rb"live/maps/horse\x10..?\x18..?\x20\x02"
FIRST_REVISION = rb"live/maps/horse\x10.(?=.?\x18..?\x20\x02)"


def record_on(cluster, node):
    key = base64.b64encode(b"live/maps/horse").decode()
    return eventually(lambda: member(cluster, node)("kv/range", key=key).get("kvs"))[0]


@pytest.fixture
def cluster(new_cluster, tmp_path):
    """`horse` was put twice, and only its second record is left. C is down, and will be sent a snapshot."""
    etcd = tmp_path / "etcd"
    etcd.write_text('#!/bin/sh\nexec etcd "$@" --snapshot-count=20\n')
    etcd.chmod(0o755)
    made = new_cluster("--set", f"etcd_program={etcd}", workers=1)
    made.wait(made.submit_synth("horse"))
    assert answer(made, "POST", "/v1/tokens", json={"user": "between"}).ok
    assert answer(made, "PUT", "/v1/maps/horse/legend", json={"legend": {"10": "grass"}}).ok
    made.kill(C)
    for _ in range(2):  # The first may have been read before the legend came.
        path_of(made, A, "counters").unlink(missing_ok=True)
        eventually(path_of(made, A, "counters").exists, 120)
    lengthen_log(made, A, 50)
    eventually(lambda: "header" in member(made, A)("kv/compaction", revision=status_of(made, A)["header"]["revision"], physical=True))
    made.kill(A, B)  # They forget the entries before their last snapshot.
    return made


def assert_heals(cluster, sound):
    true = record_on(cluster, sound)
    cluster.start(C)
    eventually(lambda: any("rejoins" in cluster.log(node) for node in (A, B)), 180)
    assert "rejoins" not in cluster.log(sound)
    eventually(lambda: all(record_on(cluster, node) == true for node in CONTROL), 180)
    cluster.wait_until_all_vote()
    assert "rejoins" not in cluster.log(sound)
    cluster.kill(sound)
    assert map_names(cluster, C) == {"horse"}


@pytest.mark.parametrize("place", [PUTS, FIRST_REVISION], ids=["puts", "first revision"])
def test_v75_the_leader_serves_until_a_repair_can_follow(cluster, place):
    cluster.start(A, B)
    assert map_names(cluster) == {"horse"} == map_names(cluster, B)
    leader, sound = leader_first(cluster, A, B)
    flip_while_running(cluster, leader, place)
    assert record_on(cluster, leader) != record_on(cluster, sound)
    eventually(lambda: cluster.log(leader).count("hold different data") > 1)
    assert "is damaged" not in cluster.log(leader)
    assert_heals(cluster, sound)


def test_v75_a_flip_while_all_nodes_are_down_is_not_kept(cluster):
    flip(path_of(cluster, A), PUTS)
    cluster.start(A, B)
    own_id = status_of(cluster, A)["header"]["member_id"]
    eventually(lambda: member(cluster, B)("maintenance/transfer-leadership", targetID=own_id) and status_of(cluster, A)["leader"] == own_id)
    assert_heals(cluster, B)
