"""What a read has shown as ended stays so, even if the store was away and two disks go back."""

import re
import threading
import time

import pytest
from api_checks import start_workers, stop_workers
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, answer, map_names, within
from ..store.test_proof import away, cluster_with_a_stray

with_and_without_the_store = pytest.mark.parametrize("store_is_away", [pytest.param(False, marks=pytest.mark.control), True])


def end_shown(cluster, job):
    """The state, if any node says that the job has ended."""
    states = {cluster.request("GET", f"/v1/jobs/{job}", node).json().get("state") for node in CONTROL}
    return next(iter(states & {"done", "failed"}), None)


def come_back_on(copies, cluster, bucket):
    cluster.kill()
    bucket.fault = lambda *_: None
    for node, copy in copies.items():
        cluster.replace_disk(node, copy)
    cluster.start(A, B)
    time.sleep(3)
    cluster.start(C)


@with_and_without_the_store
def test_g2_a_job_that_was_shown_as_ended_stays_so_after_two_old_disks(new_cluster, bucket, store_is_away):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    stop_workers(cluster)
    job = cluster.submit({"raster": "land"}, via=C)
    if store_is_away:
        bucket.fault = away
    time.sleep(2)
    copies = {node: cluster.copy_disk(node) for node in (A, B)}
    cluster.request("POST", f"/v1/jobs/{job}/cancel", C)
    before = within(5, lambda: end_shown(cluster, job)) if store_is_away else cluster.wait(job, C)["state"]
    come_back_on(copies, cluster, bucket)
    start_workers(cluster)
    after = cluster.wait(job)["state"]
    assert before in (None, after)


@with_and_without_the_store
def test_g2_an_import_that_was_shown_as_done_stays_so_after_two_old_disks(new_cluster, bucket, store_is_away):
    """The store stops taking writes just after the import's last proof."""
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    is_checking, may_go_on = threading.Event(), threading.Event()

    def fault(method, name, _):
        if method == "GET" and re.fullmatch(r"results/\w+/\w+/", name):
            is_checking.set()
            may_go_on.wait()
        return store_is_away and is_checking.is_set() and method == "PUT" and away()

    def is_shown():
        paths = "/v1/maps", "/v1/maps/new", "/v1/jobs", f"/v1/jobs/{job}/result"
        maps, one, jobs, result = (cluster.request("GET", path, C) for path in paths)
        return (end_shown(cluster, job) or '"new"' in maps.text or one.ok or result.status_code == 200
                or any(each["id"] == job and "ended" in each for each in jobs.json().get("jobs", [])))

    bucket.fault = fault
    job = cluster.submit_synth("new", via=C)
    try:
        assert is_checking.wait(30)
        copies = {node: cluster.copy_disk(node) for node in (A, B)}
    finally:
        may_go_on.set()
    was_shown = "ended" in cluster.request("GET", f"/v1/jobs/{job}?wait=20", C).json() or within(3, is_shown)
    assert was_shown or store_is_away
    come_back_on(copies, cluster, bucket)
    if not was_shown:
        start_workers(cluster)
        cluster.wait(job)
    assert (answer(cluster, "GET", f"/v1/jobs/{job}").json()["state"], map_names(cluster)) == ("done", {"land", "new"})


def test_g2_a_node_without_the_store_still_shows_what_has_ended_since(new_cluster, bucket):
    cluster = cluster_with_a_stray(new_cluster, bucket, C, C)
    bucket.fault = lambda method, name, access_key: access_key == "stray" and away()
    job = cluster.submit_synth("new")
    assert cluster.wait(job, C)["state"] == "done"
    assert map_names(cluster, C) == {"land", "new"}


def test_g2_after_a_restart_on_a_store_that_takes_nothing_the_maps_are_listed(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    bucket.fault = lambda method, *_: method == "PUT" and (403, "QuotaExceeded")
    time.sleep(5)
    cluster.kill(A)
    cluster.start(A)
    assert map_names(cluster) == {"land"} and cluster.wait(job)["state"] == "done"


@with_and_without_the_store
def test_g20_a_job_that_passed_its_deadline_stays_failed_after_two_old_disks(new_cluster, bucket, store_is_away):
    cluster = new_cluster(*bucket.options, "--set", "cache_bytes=0", "--set", "job_stall_seconds=5", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.freeze("worker-0")
    job = cluster.submit({"raster": "land"}, via=C)
    bucket.fault = lambda method, name, _: (store_is_away or name.startswith("maps/")) and away()
    copies = {node: cluster.copy_disk(node) for node in (A, B)}
    cluster.thaw("worker-0")
    assert eventually(lambda: end_shown(cluster, job)) == "failed"
    time.sleep(2)
    come_back_on(copies, cluster, bucket)
    start_workers(cluster)
    assert cluster.wait(job)["state"] == "failed"
