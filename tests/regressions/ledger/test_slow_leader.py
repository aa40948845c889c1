"""A member of the ledger that is far slower than the others does not stay its leader."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import eventually

from ..operator_steps import CONTROL
from .test_forgetful_members import status_of


@pytest.mark.quiet
def test_a_slow_leader_is_asked_to_hand_over(new_cluster):
    """Its pauses are too short for Raft to replace it."""
    cluster = new_cluster("--set", "ledger_election_ms=5000", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    ids = {node: status_of(cluster, node)["header"]["member_id"] for node in CONTROL}
    leader = status_of(cluster, CONTROL[0])["leader"]
    slow, *others = sorted(CONTROL, key=lambda node: ids[node] != leader)
    pids, over = cluster.pids(slow), threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in (signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.02):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(seconds)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(throttle)
        try:
            eventually(lambda: status_of(cluster, others[0])["leader"] != leader or time.sleep(0.3), 180)
        finally:
            over.set()
    assert any(f"{slow} leads the ledger, and is far slower" in cluster.log(node) for node in others)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
