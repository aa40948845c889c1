"""A node that skips terms at its start may never get to write a mark in them."""

from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, answer
from .test_forgetful_members import lengthen_log, member
from ..store.test_proof import away


def test_u72_an_old_disk_skips_beyond_terms_that_were_never_marked(new_cluster, bucket):
    """Raft would prefer A's log, without the job, if it were of a later term than the job."""

    def term(node):
        return int(eventually(lambda: "leader" in (got := member(cluster, node)("maintenance/status")) and got)["raftTerm"])

    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(*CONTROL)
    before = cluster.copy_disk(C)
    bucket.fault = lambda method, name, _: method != "GET" and "/held_" in name and away()
    cluster.start(A, C)
    eventually(lambda: term(A) > 100)
    lengthen_log(cluster, A, 100)  # If A's log were the shorter, B would show no leader until C is back (V81).
    forgotten = term(A)
    cluster.kill(A, C)
    cluster.replace_disk(C, before)
    cluster.start(B, C)
    eventually(lambda: term(B) > forgotten + 100)
    bucket.fault = lambda *_: None
    job = cluster.wait(cluster.submit_synth("later", via=B), B)["id"]
    cluster.kill(B, C)
    cluster.start(A, B)
    term(B)
    cluster.start(C)
    assert answer(cluster, "GET", f"/v1/jobs/{job}", B).ok
