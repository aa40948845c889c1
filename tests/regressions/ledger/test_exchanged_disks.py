"""Two volumes are attached the wrong way round."""

from pathlib import Path

from local_cluster import eventually

from ..operator_steps import CONTROL, A, B, C, map_names, within


def exchange(cluster, one, other):
    first, second = (Path(cluster.node(each)["dir"]) for each in (one, other))
    aside = first.rename(first.with_name("aside"))
    second.rename(first)
    aside.rename(second)


def with_a_map(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land", via=B), B)
    cluster.wait_until_all_vote()
    return cluster


def test_h402_nodes_on_each_others_disks_vote_again(new_cluster):
    cluster = with_a_map(new_cluster)
    cluster.kill(A)
    cluster.wait(cluster.submit_synth("sea", via=B), B)  # So B's log holds all that was confirmed.
    cluster.kill(C)
    exchange(cluster, A, C)
    cluster.start(A, C)
    cluster.wait_until_all_vote()
    cluster.kill(B)
    assert cluster.wait(cluster.submit({"raster": "sea"}))["state"] == "done"


def test_h403_a_node_on_a_copy_of_anothers_disk_votes_again(new_cluster):
    cluster = with_a_map(new_cluster)
    cluster.kill(A, C)
    cluster.replace_disk(C, cluster.copy_disk(A))
    cluster.start(A, C)
    assert cluster.wait(cluster.submit_synth("sea"))["state"] == "done"
    cluster.wait_until_all_vote()
    cluster.kill(B)
    assert map_names(cluster, C) == {"land", "sea"} and "rejoins" not in cluster.log(A)


def test_h402_without_the_third_node_they_say_so_and_keep_the_disks(new_cluster):
    cluster = with_a_map(new_cluster)
    cluster.kill(*CONTROL)
    exchange(cluster, A, C)
    cluster.start(A, C)
    eventually(lambda: f"{A} has the disk of {C}" in cluster.request("GET", "/readyz", A).text)
    cluster.kill(A, C)
    exchange(cluster, A, C)
    cluster.start(A, C)
    assert map_names(cluster) == {"land"}


def test_s425_exchanged_disks_beside_a_node_that_is_behind_still_serve(new_cluster):
    cluster = with_a_map(new_cluster)
    cluster.kill(B)
    job = cluster.submit({"raster": "land"})
    cluster.kill(A, C)
    exchange(cluster, A, C)
    cluster.start(*CONTROL)
    eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}", B).ok)
    cluster.wait_until_all_vote()
    assert "No disk holds" not in cluster.log(B)
    cluster.kill(A)
    assert cluster.wait(job, C)["state"] == "done"


def test_old_copies_of_each_others_disks_found_no_ledger(new_cluster):
    cluster = with_a_map(new_cluster)
    cluster.kill(*CONTROL)
    copies = cluster.copy_disk(A), cluster.copy_disk(C)
    cluster.start(A, C)
    cluster.submit({"raster": "land"})
    cluster.kill(A, C)
    for node, copy in zip((C, A), copies, strict=True):
        cluster.replace_disk(node, copy)
    cluster.start(*CONTROL)
    eventually(lambda: "stands aside for a while" in cluster.log(B))
    assert not within(6, lambda: any("goes on from this one" in cluster.log(node) for node in CONTROL))
    assert "No disk holds" in cluster.request("GET", "/readyz", B).text and "No disk holds" in cluster.log(B)
