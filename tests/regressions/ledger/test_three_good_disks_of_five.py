"""Of five control nodes, three with good disks carry on."""

import pytest

from ..operator_steps import A, B, C, within
from ..store.test_proof import away
from .test_forgetful_members import lengthen_log

D, E = "control-3", "control-4"


@pytest.mark.parametrize("has_old_disk", [pytest.param(False, marks=pytest.mark.control), True])
def test_h312_three_of_five_serve_though_one_holds_forgotten_entries(new_cluster, bucket, has_old_disk):
    """Only C's disk has had a fault, and only C and D are down."""
    cluster = new_cluster(*bucket.options, "--control-nodes", 5, workers=0)
    cluster.wait_until_all_vote()
    cluster.kill(B, E)
    lengthen_log(cluster, A, 1)
    bucket.fault = away
    before = cluster.copy_disk(C)
    lengthen_log(cluster, A, 100)
    cluster.kill(A, C, D)
    if has_old_disk:
        cluster.replace_disk(C, before)
    bucket.fault = lambda *_: None
    cluster.start(B, C, E)
    job = cluster.submit_synth("later", via=B)
    cluster.kill(B, C, E)
    cluster.start(A, B, E)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}", B).ok)
