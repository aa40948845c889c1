"""What operators are told of a control node whose own process is frozen, while its ledger and lane go on."""

import os
import signal

from local_cluster import eventually


def test_a_frozen_control_node_is_out_of_reach_until_it_wakes(new_cluster):
    cluster = new_cluster()

    def reachable():
        return [node["reachable"] for node in cluster.request("GET", "/v1/cluster").json()["control_nodes"]]

    def states():
        return [line[len("control-0") : line.index("http")].strip() for line in cluster.status().splitlines()[:3]]

    pid = cluster.node("control-1")["pids"][0]
    os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: states() == ["up", "out of reach", "up"])
        eventually(lambda: reachable() == [True, False, True])
    finally:
        os.kill(pid, signal.SIGCONT)
    eventually(lambda: states() == ["up"] * 3)
    eventually(lambda: reachable() == [True] * 3)
