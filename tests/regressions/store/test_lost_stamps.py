"""A stamp that is lost in a hang holds up no change once the store is well."""

import threading
import time

from ..operator_steps import C, within


def test_r80_a_stamp_lost_in_a_hang_delays_nothing_afterwards(new_cluster, bucket):
    def takes_changes():
        return cluster.request("DELETE", "/v1/maps/none").status_code == 404

    def hang_and_lose(method, name, _):
        if method == "PUT" and "stamps/0_" in name and not over.is_set():
            time.sleep(7)
            over.set()
            return 200, "Lost"

    cluster, over = new_cluster(*bucket.options, workers=1), threading.Event()
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(C)
    assert within(30, takes_changes)
    bucket.fault = hang_and_lose
    takes_changes()
    assert over.wait(30)
    began = time.monotonic()
    assert within(40, takes_changes)
    assert time.monotonic() - began < 7
