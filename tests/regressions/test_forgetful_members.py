"""Members of the ledger that Raft itself cannot tell from sound ones: one that has forgotten its
vote, and one that was sent a damaged leader's snapshot."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from cluster.test_damaged_ledger import PLACES, flip_while_running, job, nobody_lies, path_of  # noqa: F401
from local_cluster import eventually

from .operator_steps import A, B, C, CONTROL, address_of, map_names, within
from .test_proof import away


def member(cluster, node):
    """A function that calls that node's etcd."""
    session, tls = requests.Session(), path_of(cluster, node, "tls")
    url = f"https://127.0.0.1:{address_of(cluster, node)['ledger_port']}/v3/"
    return lambda path, **body: session.post(url + path, json=body, timeout=10, verify=tls / "ca.pem",
                                             cert=(tls / "certificate.pem", tls / "key.pem")).json()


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
    term = member(cluster, C)("maintenance/status")["raftTerm"]
    cluster.kill(A, C)
    bucket.fault = lambda *_: None
    cluster.replace_disk(A, before_the_vote)
    cluster.start(A, B)
    jobs = [cluster.wait(cluster.submit_synth(f"map{n}"))["id"] for n in range(10)]
    print("TERMS", term, member(cluster, B)("maintenance/status")["raftTerm"])
    cluster.start(C)
    within(8, lambda: not all([nobody_lies(cluster, each) for each in jobs]) and False)
    cluster.wait_until_all_vote()
    print([l for l in cluster.log(C).splitlines() if "rejoin" in l])
    cluster.kill(B)
    eventually(lambda: all([nobody_lies(cluster, each, [A, C]) for each in jobs]))
    assert len(map_names(cluster, C)) == 11


@pytest.mark.parametrize("place", ["a map's key", "a first revision", "a token's last revision"])
def test_a_damaged_leaders_snapshot_costs_no_job(new_cluster, place):
    cluster = new_cluster(workers=1)
    job = cluster.wait(cluster.submit_synth("zebra"))["id"]
    status = {node: member(cluster, node)("maintenance/status") for node in CONTROL}
    leader = next(node for node, each in status.items() if each["leader"] == each["header"]["member_id"])
    lagging, sound = (node for node in CONTROL if node != leader)
    cluster.kill(lagging)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: lengthen_log(cluster, leader, 660), range(16)))
    cluster.freeze(sound)
    flip_while_running(cluster, leader, PLACES[place])
    cluster.start(lagging)
    cluster.thaw(sound)
    within(20, lambda: nobody_lies(cluster, job) and False)
    cluster.wait_until_all_vote()
    for node in leader, lagging, sound:
        print(node, [l[:200] for l in cluster.log(node).splitlines() if "rejoin" in l or "goes on" in l])
    for node in CONTROL:
        assert cluster.wait(cluster.submit({"raster": "zebra"}, via=node), node)["state"] == "done"
