"""A new endpoint of the same bucket is no move for the nodes that keep theirs."""

import time

from ..operator_steps import A, C, CONTROL, within
from ..store.test_proof import set_store


def test_m82_a_lost_object_does_not_stop_nodes_whose_store_never_changed(new_cluster, bucket):
    def takes_changes(node):
        return within(15, lambda: cluster.request("DELETE", "/v1/maps/none", node).status_code == 404)

    cluster = new_cluster(*bucket.options, workers=1)
    for node in CONTROL:
        cluster.wait(cluster.submit_synth(via=node), node)
    cluster.kill(C)
    set_store(cluster, C, endpoint=f"http://localhost:{bucket.server.server_port}")
    cluster.start(C)
    cluster.wait_until_all_vote()
    assert takes_changes(C)
    time.sleep(5)
    name = next(name for name in list(bucket.objects) if name.endswith(".cells"))
    lost = bucket.objects.pop(name)
    cluster.wait(cluster.submit_synth(via=C), C)
    went_on = takes_changes(A)
    bucket.objects[name] = lost
    assert takes_changes(A), "not even with the object back"
    assert went_on
