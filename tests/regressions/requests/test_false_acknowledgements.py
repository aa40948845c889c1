"""A member with forgotten entries acknowledges whatever a leader sends below the end of its own log."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from ..ledger.test_forgetful_members import lengthen_log
from ..operator_steps import CONTROL, A, B, C, key, within
from ..store.test_proof import away


def send_imports(cluster, node, count, pause_seconds):
    """None of them needs to be confirmed."""
    url, token = cluster.roster["servers"][CONTROL.index(node)] + "/v1/maps", cluster.roster["token"]
    with ThreadPoolExecutor(count) as pool:
        for _ in range(count):
            body = {"name": f"map-{uuid.uuid4().hex}", "synth": {"preset": "typical", "size": [64, 64], "seed": 1}}
            pool.submit(requests.post, url, json=body, headers={"Authorization": f"Bearer {token}", **key()}, timeout=2)
            time.sleep(pause_seconds)


@pytest.mark.parametrize("one_by_one", [pytest.param(False, marks=pytest.mark.control), True])
def test_h316_three_nodes_serve_after_two_have_each_run_alone_with_the_one_that_holds_forgotten_entries(new_cluster, bucket, one_by_one):
    cluster = new_cluster(*bucket.options, workers=0)
    cluster.wait_until_all_vote()
    cluster.kill(B)
    before = cluster.copy_disk(C)
    bucket.fault = away
    send_imports(cluster, A, 60, 0.04)
    lengthen_log(cluster, A, 100)
    cluster.freeze(A)
    cluster.kill(C)
    cluster.replace_disk(C, before)
    bucket.fault = lambda *_: None
    cluster.start(B, C)
    job = cluster.submit_synth("later", via=B)
    if one_by_one:
        cluster.kill(C)
    cluster.thaw(A)
    if one_by_one:
        send_imports(cluster, B, 13, 1)
        cluster.kill(B)
        cluster.start(C)
        send_imports(cluster, C, 18, 1)
        cluster.start(B)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}", C).ok)
