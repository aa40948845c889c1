"""Moves of the store that the ledger could take for none, and copies that cannot be read."""

import json
import shutil
import subprocess
import time

import pytest
from cluster.test_store_check import accept_all_losses
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, answer, back_up, ledger, within
from ..servers import Bucket
from .test_proof import set_store
from .test_unchecked_copies import is_refused_after_a_move_without, verdict
from ..backups.test_unfinished_restores import control


def point_at(cluster, store):
    for file in (cluster.dir / "config").glob("*.json"):
        config = json.loads(file.read_text())
        config["store"]["location"] = str(store)
        file.write_text(json.dumps(config))


def bring_up_to_date(source, target, but):
    """Like an rsync that is broken off: files that are there already stay as they are."""
    for each in sorted(source.rglob("*")):
        to = target / each.relative_to(source)
        if each.is_file() and not to.exists() and each.relative_to(source).parts[0] not in but:
            to.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(each, to)


@pytest.mark.parametrize("back_to", [control("a new folder"), "the first folder", "the first folder, a node was down"])
def test_o80_a_store_that_moves_back_is_checked(new_cluster, tmp_path, back_to):
    first, second = tmp_path / "first", tmp_path / "second"
    cluster = new_cluster("--store", first, workers=1)
    for node in CONTROL:
        cluster.wait(cluster.submit_synth(via=node))
    cluster.down()
    subprocess.run(["cp", "-a", first, second], check=True)
    point_at(cluster, second)
    cluster.start(*(CONTROL[:2] if "down" in back_to else CONTROL), "worker-0")
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    assert answer(cluster, "GET", f"/v1/jobs/{job}/result").ok
    cluster.down()
    third = tmp_path / "third" if back_to == "a new folder" else first
    bring_up_to_date(second, third, but=["results"])  # The last folder by the alphabet.
    point_at(cluster, third)
    cluster.run("cluster", "start", "--dir", cluster.dir, *CONTROL, check=False)
    outcome = verdict(cluster)
    assert outcome == "refused", answer(cluster, "GET", f"/v1/jobs/{job}/result").text


@pytest.mark.parametrize("before", [control("nothing"), control("a take-over and a job"), "a take-over"])
def test_o81_a_store_that_moves_in_the_stop_of_a_take_over_is_checked(new_cluster, tmp_path, before):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    if before != "nothing":
        backup = back_up(cluster, tmp_path / "ledger.db")
        cluster.down()
        ledger(cluster, "restore", backup)
        ledger(cluster, "take-over")
    if before == "a take-over and a job":
        cluster.up()
        cluster.wait(cluster.submit({"raster": "land"}))
    assert is_refused_after_a_move_without(cluster, tmp_path, f"results/{job}/*/result")


def copy_without_cells(new_cluster, bucket, refusal):
    """The cluster runs on it, and it answers so for each object of a map that it has."""
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    copy = Bucket()
    copy.objects = {name: content for name, content in bucket.objects.items() if not name.endswith(".cells")}
    copy.fault = lambda method, name, _: method == "GET" and name.startswith("maps/") and name in copy.objects and refusal
    set_store(cluster, A, endpoint=f"http://127.0.0.1:{copy.server.server_port}")
    cluster.run("cluster", "start", "--dir", cluster.dir, A, check=False)
    return cluster, copy


def test_o84_a_copy_whose_maps_may_not_be_read_is_not_taken_for_whole(new_cluster, bucket):
    cluster, copy = copy_without_cells(new_cluster, bucket, (403, "AccessDenied"))
    got = eventually(lambda: ((got := cluster.request("DELETE", "/v1/maps/none")).status_code != 503 or "AccessDenied" in got.text) and [got])[0]
    assert got.status_code == 503
    copy.fault = lambda *_: None

    def names_the_loss():
        got = cluster.request("DELETE", "/v1/maps/none")
        assert got.status_code == 503, got.text
        return ".cells of the map land is missing" in got.text

    eventually(names_the_loss)
    assert verdict(cluster) == "refused"


def test_v84_a_copy_of_a_map_whose_manifest_is_archived_is_checked(new_cluster, bucket):
    cluster, _ = copy_without_cells(new_cluster, bucket, (403, "InvalidObjectState"))
    assert verdict(cluster) == "refused"
    assert [(key.split("/")[-1], flaw) for key, flaw in accept_all_losses(cluster).items()] == [("manifest", "archived")]
    eventually(lambda: verdict(cluster) == "accepted")


def test_a_long_check_shows_its_progress_serves_reads_and_fails_no_pending_job(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, "--set", "job_stall_seconds=2", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill("worker-0")
    job = cluster.submit({"raster": "land"})
    cluster.kill()
    slow = {name for name in bucket.objects if name.endswith(("/manifest", "/overview", "/result"))}
    answered_at = {}  # A read that is sent again is no quicker.
    bucket.fault = lambda method, name, _: name in slow and time.sleep(max(0, answered_at.setdefault(name, time.monotonic() + 4) - time.monotonic()))
    set_store(cluster, A, endpoint=f"http://localhost:{bucket.server.server_port}")
    cluster.start(A, "worker-0")
    eventually(lambda: "is being checked (" in cluster.request("GET", "/readyz").text)
    assert cluster.request("GET", f"/v1/jobs/{job}").json()["state"] == "pending"
    assert cluster.wait(job)["state"] == "done"


def test_o80_nodes_that_see_one_store_at_two_endpoints_do_not_take_it_for_moved(new_cluster, bucket):
    """Or one lost object would stop a node at its next start."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.kill(A)
    set_store(cluster, A, endpoint=f"http://localhost:{bucket.server.server_port}")
    cluster.start(A)
    for node in (B, C, A, B):
        cluster.wait(cluster.submit_synth(via=node), node)
    cluster.kill(A)
    del bucket.objects[next(name for name in list(bucket.objects) if name.endswith(".cells"))]
    cluster.start(A)
    assert verdict(cluster) == "accepted"


@pytest.mark.parametrize("endpoints", [control(("127.0.0.1",) * 3), ("127.0.0.1", "localhost", "127.1")], ids=str)
def test_d80_a_lost_object_does_not_stop_a_rolling_restart(new_cluster, bucket, endpoints):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.kill(*CONTROL)
    for node, host in zip(CONTROL, endpoints):
        set_store(cluster, node, endpoint=f"http://{host}:{bucket.server.server_port}")
    cluster.start(*CONTROL)
    for node in CONTROL * 2:
        cluster.wait(cluster.submit_synth(via=node), node)
    del bucket.objects[next(name for name in list(bucket.objects) if name.endswith(".cells"))]
    answers = {}
    for node in CONTROL:
        cluster.kill(node)
        cluster.start(node)
        cluster.wait_until_all_vote()
        if node == A:  # Clients use the first address.
            cluster.wait(cluster.submit_synth(via=A))

    def takes_changes(node):
        answers[node] = cluster.request("DELETE", "/v1/maps/none", node)
        return answers[node].status_code == 404

    assert all([within(30, lambda: takes_changes(node)) for node in CONTROL]), {node: got.text for node, got in answers.items()}


def test_d84_a_store_that_moves_back_is_checked_by_a_node_that_never_left(new_cluster, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    cluster = new_cluster("--store", first, workers=1)
    for node in CONTROL:
        cluster.wait(cluster.submit_synth(via=node))
    cluster.kill(A, B, "worker-0")
    cluster.freeze(C)
    subprocess.run(["cp", "-a", first, second], check=False)  # A temporary file may just be going.
    cluster.thaw(C)
    point_at(cluster, second)
    cluster.start(A, B, "worker-0")
    cluster.wait(cluster.submit_synth("land"))
    cluster.wait(cluster.submit({"raster": "land"}))
    cluster.kill(A, B, "worker-0")
    bring_up_to_date(second, first, but=["results"])
    point_at(cluster, first)
    cluster.start(A, B)

    def has_decided():
        got = cluster.request("DELETE", "/v1/maps/none", C)
        return (got.status_code != 503 or "incomplete copy" in got.text) and [got]

    assert eventually(has_decided, 120)[0].status_code == 503
    bring_up_to_date(second / "results", first / "results", but=[])
    assert answer(cluster, "DELETE", "/v1/maps/none", C).status_code == 404
