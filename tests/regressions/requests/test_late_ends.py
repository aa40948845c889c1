"""A job's end that is committed long after its proof is not shown, if the ledger has lost the store meanwhile."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

import pytest

from ..operator_steps import A, CONTROL, answer, back_up, ledger, successor_of
from ..store.test_proof import away, cluster_with_a_stray, fork, set_store  # noqa: F401
from ..backups.test_unfinished_restores import control


@pytest.mark.parametrize("meanwhile", [control("nothing"), "take-over", "going alone", "clones"])
def test_o76_an_end_is_shown_only_after_a_look_at_the_store(new_cluster, bucket, tmp_path, meanwhile):
    """The import's last read of its map is slow. So are the listings from which the nodes would learn of the change."""
    cluster = new_cluster(*bucket.options, workers=1)
    if meanwhile == "take-over":
        successor = successor_of(cluster, new_cluster, back_up(cluster, tmp_path / "ledger.db"), access_key="second")
    marks = next(name for name in bucket.objects.copy() if "/held_" in name).partition("held_")[0]
    is_reading, may_read, may_list, is_submitted = (threading.Event() for _ in range(4))

    def fault(method, name, access_key):
        if access_key != "first":
            return None
        if method == "GET" and name.startswith("maps/") and name.endswith("/manifest"):
            is_submitted.wait(60)
            is_reading.set()
            may_read.wait(60)
        if method == "GET" and name == marks and is_reading.is_set():
            may_list.wait(60)
        return method == "DELETE" and "/alone_" in name and (503, "SlowDown")

    def state_on(node):
        return cluster.request("GET", f"/v1/jobs/{job}?wait=8", node).json().get("state")

    bucket.fault = fault
    try:
        job = cluster.submit_synth("land")
        is_submitted.set()
        assert is_reading.wait(60)
        if meanwhile == "take-over":
            ledger(successor, "take-over")
        elif meanwhile == "going alone":
            bucket.objects[marks + "alone_2_0_5f3a9c0e"] = b""
        elif meanwhile == "clones":
            bucket.objects.update({f"{marks}claim_{node}_{2**60}": b"" for node in (1, 2)})
        may_read.set()
        with ThreadPoolExecutor() as pool:
            states = pool.map(state_on, CONTROL)
            may_list.wait(2)
            may_list.set()
            shown = set(states)
    finally:
        for event in (may_read, may_list, is_submitted):
            event.set()
    assert cluster.wait(job, A)["state"] == "done" if meanwhile == "nothing" else "done" not in shown


def test_v74_a_node_whose_store_turns_into_a_copy_shows_no_end_after_a_take_over(new_cluster, bucket, fork, tmp_path):  # noqa: F811
    """As above, but the one node that can list the store meanwhile is given a copy from before the take-over."""
    cluster = new_cluster(*bucket.options, workers=1)
    successor = successor_of(cluster, new_cluster, back_up(cluster, tmp_path / "ledger.db"), access_key="second")
    cluster.kill(*CONTROL)
    for node in CONTROL:
        set_store(cluster, node, access_key=node)
    cluster.start(*CONTROL)
    marks = next(name for name in bucket.objects.copy() if "/held_" in name).partition("held_")[0]
    is_reading, may_read, may_list, is_submitted = (threading.Event() for _ in range(4))
    readers, real_answer = [], bucket.answer

    def fault(method, name, node):
        if node in CONTROL and method == "GET" and name.startswith("maps/") and name.endswith("/manifest"):
            is_submitted.wait(60)
            readers.append(node)
            is_reading.set()
            may_read.wait(60)
        if node in CONTROL and method == "GET" and name == marks and readers and node != readers[0]:
            may_list.wait(60)

    bucket.fault = fault
    try:
        job = cluster.submit_synth("land")
        is_submitted.set()
        assert is_reading.wait(60)
        fork.objects = bucket.objects.copy()
        bucket.answer = lambda method, url, headers, body: (
            fork.answer if f"Credential={readers[0]}/" in headers["Authorization"] else real_answer)(method, url, headers, body)
        ledger(successor, "take-over")
        may_read.set()
        assert cluster.request("GET", f"/v1/jobs/{job}?wait=8", readers[0]).json().get("state") != "done"
    finally:
        for event in (may_read, may_list, is_submitted):
            event.set()


@pytest.mark.parametrize("is_swapped", [control(False), True])
def test_o82_a_round_counts_no_end_that_is_later_than_its_stamp(new_cluster, bucket, fork, tmp_path, is_swapped):  # noqa: F811
    """As V74's test, but the answer to the put of a stamp is slow as well."""
    cluster = new_cluster(*bucket.options, workers=1)
    successor = successor_of(cluster, new_cluster, back_up(cluster, tmp_path / "ledger.db"), access_key="second")
    cluster.kill(*CONTROL)
    for node in CONTROL:
        set_store(cluster, node, access_key=node)
    cluster.start(*CONTROL)
    marks = next(name for name in bucket.objects.copy() if "/held_" in name).partition("held_")[0]
    events = is_reading, may_read, may_list, is_submitted, has_stamped, may_stamp, holds = [threading.Event() for _ in range(7)]
    readers, real_answer, swapped = [], bucket.answer, []

    def fault(method, name, node):
        if node in CONTROL and method == "GET" and name.startswith("maps/") and name.endswith("/manifest"):
            is_submitted.wait(60)
            readers.append(node)
            is_reading.set()
            may_read.wait(60)
        if node in CONTROL and method == "GET" and name == marks and has_stamped.is_set() and node != readers[0]:
            may_list.wait(60)

    def route(method, url, headers, body):
        is_reader = readers and f"Credential={readers[0]}/" in headers["Authorization"]
        outcome = (fork.answer if is_reader and swapped else real_answer)(method, url, headers, body)
        if is_reader and holds.is_set() and method == "PUT" and "/ledger/stamps/" in url.path:  # Also its repeat.
            has_stamped.set()
            may_stamp.wait(60)
        return outcome

    bucket.fault, bucket.answer = fault, route
    with ThreadPoolExecutor() as pool:
        try:
            job = cluster.submit_synth("land")
            is_submitted.set()
            assert is_reading.wait(60)
            holds.set()
            pool.submit(cluster.request, "DELETE", "/v1/maps/none", readers[0])
            assert has_stamped.wait(60)
            fork.objects = bucket.objects.copy()
            if is_swapped:
                swapped.append(True)
            ledger(successor, "take-over")
            may_read.set()
            time.sleep(1)
            may_stamp.set()
            shown = cluster.request("GET", f"/v1/jobs/{job}?wait=8", readers[0]).json()
        finally:
            for event in events:
                event.set()
    cluster.kill()
    successor.up("--workers", 1)
    assert answer(successor, "GET", f"/v1/jobs/{job}", A).status_code == 404
    assert shown.get("state") != "done"


def test_nothing_is_confirmed_on_marks_that_went_to_a_copy(new_cluster, bucket, fork):
    """As if A's store were swapped just after each stamp. The others could make up for its marks, so theirs are refused."""
    cluster = cluster_with_a_stray(new_cluster, bucket, A, A)
    assert answer(cluster, "DELETE", "/v1/maps/none").status_code == 404
    marks = next(name for name in bucket.objects.copy() if "/held_" in name).partition("held_")[0]
    real_answer = bucket.answer

    def route(method, url, headers, body):
        strays = "Credential=stray/" in headers["Authorization"] and marks in unquote(url.geturl())
        return (fork.answer if strays else real_answer)(method, url, headers, body)

    bucket.fault = lambda method, name, _: method == "PUT" and "/held_" in name and away()
    fork.objects, bucket.answer = bucket.objects.copy(), route
    assert cluster.request("POST", "/v1/jobs", json={"raster": "land"}).status_code == 503
    bucket.fault, bucket.answer = lambda *_: None, real_answer
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
