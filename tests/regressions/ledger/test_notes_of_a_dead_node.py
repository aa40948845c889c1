"""A node that died while it stood aside no longer lets another go on alone."""

import time

from local_cluster import eventually

from ..operator_steps import A, B, C, map_names


def test_a_dead_nodes_note_causes_no_repair(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(C)
    cluster.wait(cluster.submit_synth("sea"))
    cluster.kill(B)
    eventually(lambda: "start the control nodes that are down" in cluster.request("GET", "/readyz", A).text)
    for _ in range(30):  # The notes that C would have left, for its present mark.
        for marks in cluster.dir.glob("store/ledger/*/held_*[0-9]"):
            for note in "aside", "behind":
                (marks.parent / f"{note}_2_{marks.name.split('_')[3]}").touch()
        time.sleep(0.5)
    assert "goes on from this one" not in cluster.log(A)
    eventually(lambda: f"{C} cannot vote" in cluster.request("GET", "/readyz", A).text)
    cluster.kill(A)
    cluster.start(B, C)
    assert map_names(cluster, B) == {"land", "sea"}
