"""A job that waits for one object must not hold up the jobs on other maps."""

import threading
import time

import pytest

from ..operator_steps import A, B, C, answer, within

CASES = [pytest.param(False, marks=pytest.mark.control), True]


@pytest.fixture
def two_maps(new_cluster, bucket):
    """two_maps(is_archived): the bucket refuses the objects of "old", and holds back results on "land" until told."""
    may_store = threading.Event()

    def make(is_archived):
        cluster = new_cluster(*bucket.options, workers=1)
        old = cluster.wait(cluster.submit_synth("old"))["id"]
        cluster.wait(cluster.submit_synth("land"))

        def fault(method, name, _):
            if method == "PUT" and name.startswith("results/"):
                may_store.wait()
            is_of_old = method == "GET" and name.startswith(f"maps/{old}/")
            return is_archived and is_of_old and (403, "InvalidObjectState")

        bucket.fault = fault
        return cluster, may_store

    yield make
    may_store.set()


@pytest.mark.parametrize("is_archived", CASES)
def test_b1_a_job_on_an_archived_map_makes_no_other_job_start_again(two_maps, is_archived):
    cluster, may_store = two_maps(is_archived)
    cluster.submit({"raster": "old"}, via=A)
    job = cluster.submit({"raster": "land", "tile": 8}, via=A)
    time.sleep(6)
    may_store.set()
    ended = cluster.wait(job)
    assert (ended["state"], ended["takeovers"]) == ("done", 0)


@pytest.mark.parametrize("is_archived", CASES)
def test_b1_jobs_on_an_archived_map_do_not_stop_takeovers(two_maps, is_archived):
    cluster, may_store = two_maps(is_archived)
    for node in (A, B, C):
        cluster.submit({"raster": "old"}, via=node)
    time.sleep(4)
    job = cluster.submit({"raster": "land"}, via=A)
    cluster.kill(A)
    may_store.set()
    assert within(60, lambda: answer(cluster, "GET", f"/v1/jobs/{job}", B).json()["state"] == "done")


@pytest.mark.parametrize("hangs", CASES)
def test_j20_a_node_whose_reads_of_maps_all_hang_gives_up_its_queue_too(new_cluster, bucket, hangs):
    cluster = new_cluster(*bucket.options, workers=2)
    file = cluster.config_file(A)
    file.write_text(file.read_text().replace('"first"', '"second"'))  # So that the bucket knows this node.
    cluster.kill(A)
    cluster.start(A)
    cluster.wait_until_all_vote()
    cluster.wait(cluster.submit_synth("land", via=C), via=C)
    over = threading.Event()

    def fault(method, name, key):
        if hangs and (method, key) == ("GET", "second") and name.startswith("maps/"):
            over.wait()

    bucket.fault = fault
    try:
        began = time.monotonic()
        jobs = [cluster.submit({"raster": "land"}, via=A) for _ in range(96)]
        while jobs and time.monotonic() < began + 60:
            time.sleep(1)
            jobs = [job for job in jobs if answer(cluster, "GET", f"/v1/jobs/{job}", C).json()["state"] == "pending"]
        assert not jobs
    finally:
        over.set()
