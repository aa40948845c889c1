"""A control node that was only paused while the others, one of them on an old disk, did without its last entries."""

import pytest
from local_cluster import eventually

from ..operator_steps import A, B, C, within
from ..requests.test_unnoted_terms import elect_another, term_of
from ..store.test_proof import away
from .test_forgetful_members import lengthen_log

WAYS = [pytest.param("kill", "start", marks=pytest.mark.control), ("freeze", "thaw")]


def go_on_without_a(cluster, bucket, stop):
    """Returns a job that B and an old C have confirmed."""
    cluster.wait_until_all_vote()
    cluster.kill(B)
    before = cluster.copy_disk(C)
    bucket.fault = away
    first_term = term_of(cluster, A)
    eventually(lambda: elect_another(cluster) > first_term + 3)
    getattr(cluster, stop)(A)
    cluster.kill(C)
    cluster.replace_disk(C, before)
    bucket.fault = lambda *_: None
    cluster.start(B, C)
    job = cluster.submit_synth("later", via=B)
    lengthen_log(cluster, B, 100)
    return job


@pytest.mark.parametrize("stop, resume", WAYS)
def test_h311_two_nodes_serve_though_a_paused_one_holds_forgotten_entries(new_cluster, bucket, stop, resume):
    cluster = new_cluster(*bucket.options, workers=0)
    job = go_on_without_a(cluster, bucket, stop)
    cluster.kill(C)
    getattr(cluster, resume)(A)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}", B).ok)


@pytest.mark.parametrize("stop, resume", WAYS)
def test_h311_a_paused_node_with_forgotten_entries_rejoins_within_a_minute(new_cluster, bucket, stop, resume):
    cluster = new_cluster(*bucket.options, workers=0)
    go_on_without_a(cluster, bucket, stop)
    getattr(cluster, resume)(A)
    assert within(60, lambda: "rejoins the ledger" in cluster.log(A) and cluster.request("GET", "/readyz?votes", A).ok)
