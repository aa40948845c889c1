"""Writes that reach a copy of the bucket, in place of the bucket or as well."""

import re
import threading
from collections import Counter
from pathlib import Path

import pytest
from api_checks import problem

from ..backups.test_unfinished_restores import control
from ..busy_cluster import NO_CACHES, rectangles
from ..operator_steps import CONTROL, A, answer
from ..small_maps import write_map
from .test_proof import cluster_with_a_stray, fork, set_store  # noqa: F401


@pytest.mark.parametrize("hangs_up", [False, True])
def test_a_stamp_whose_put_may_still_land_is_not_put_again(new_cluster, bucket, hangs_up):
    """If it were, and were proven, the first put could make an old copy pass for the store."""
    cluster = new_cluster(*bucket.options, workers=1)
    real_answer, puts = bucket.answer, Counter()

    def route(method, url, headers, body):
        if method == "PUT" and "/ledger/stamps/" in url.path:
            puts[url.path] += 1
            if puts[url.path] == 1 and url.path == next(iter(puts)):
                if hangs_up:
                    raise ConnectionAbortedError
                return 504, b""
        return real_answer(method, url, headers, body)

    bucket.answer = route
    assert answer(cluster, "POST", "/v1/uploads").ok
    assert set(puts.copy().values()) == {1}


@pytest.mark.parametrize("strays", [control(False), True])
def test_v86_a_confirmed_piece_of_an_upload_is_in_the_store(new_cluster, bucket, fork, strays):
    cluster = new_cluster(*bucket.options, workers=1)
    upload = answer(cluster, "POST", "/v1/uploads").json()["id"]
    fork.objects = bucket.objects.copy()
    real_answer, detours = bucket.answer, [fork.answer] * strays

    def route(method, url, headers, body):
        is_the_piece = method == "PUT" and upload in url.path
        return (detours.pop() if is_the_piece and detours else real_answer)(method, url, headers, body)

    bucket.answer = route
    assert answer(cluster, "PUT", f"/v1/uploads/{upload}/map.tif/0", data=b"II*\0" + bytes(100)).ok
    assert any(upload in name for name in bucket.objects.copy())


def divert(bucket, fork, strays):
    """Sends each call for which `strays(method, address, access key)` to a copy of the bucket as it is now."""
    real_answer, fork.objects = bucket.answer, bucket.objects.copy()

    def route(method, url, headers, body):
        caller = headers["Authorization"].split("Credential=")[1].split("/")[0]
        return (fork.answer if strays(method, url.geturl(), caller) else real_answer)(method, url, headers, body)

    bucket.answer = route
    return lambda: setattr(bucket, "answer", real_answer)


def test_a_node_that_finds_its_own_data_in_a_copy_confirms_none_of_it(new_cluster, bucket, fork):
    cluster = cluster_with_a_stray(new_cluster, bucket, A, A)
    upload = answer(cluster, "POST", "/v1/uploads").json()["id"]
    mend = divert(bucket, fork, lambda _, address, caller: caller == "stray" and ("uploads" in address or "results" in address))
    problem(cluster.request("PUT", f"/v1/uploads/{upload}/map.tif/0", data=b"II*\0" + bytes(100)), 503)
    problem(cluster.request("PUT", "/v1/regions/plots", json=rectangles(3, 50, 50)), 503)
    job = answer(cluster, "POST", "/v1/jobs", json={"raster": "land"}).json()["id"]
    assert cluster.wait(job)["state"] == "done"  # On another node.
    assert any(name.startswith(f"results/{job}/") and name.endswith("/result") for name in bucket.objects.copy())
    mend()
    assert answer(cluster, "GET", "/v1/regions/plots").status_code == 404


def test_every_page_of_a_jobs_polygons_is_in_the_store_before_it_is_accepted(new_cluster, bucket, fork):
    cluster, once = new_cluster(*bucket.options, "--control-nodes", 1, workers=1), threading.Lock()
    cluster.wait(cluster.submit_synth("land"))
    divert(bucket, fork, lambda method, address, _: method == "PUT" and address.endswith(".page") and once.acquire(False))
    job = answer(cluster, "POST", "/v1/jobs", json={"raster": "land", "regions": rectangles(3, 50, 50), "region_table": True})
    assert cluster.wait(job.json()["id"])["state"] == "done" and once.locked()


def test_v86_parts_that_stray_again_and_again_cost_a_job_only_time(new_cluster, bucket, fork):
    cluster, attempts = new_cluster(*bucket.options, "--control-nodes", 1, workers=1), set()

    def strays(method, address, _):
        if method == "PUT" and address.endswith(".cells"):
            attempts.add(address.rpartition("/")[0])
            return len(attempts) <= 4
        return False

    divert(bucket, fork, strays)
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done" and len(attempts) > 4
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_pictures_and_outlines_are_in_the_store_before_their_jobs_are_done(new_cluster, bucket, fork):
    cluster = new_cluster(*bucket.options, workers=1)
    once = {pattern: threading.Lock() for pattern in (r"\.view$", "/overview$", r"/results/.*\.regions$")}
    divert(bucket, fork, lambda method, address, _: method == "PUT" and any(
        re.search(pattern, address) and lock.acquire(False) for pattern, lock in once.items()))
    fork.answer = lambda *_: (200, b"<CopyObjectResult></CopyObjectResult>")
    assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
    assert cluster.wait(cluster.submit({"raster": "land", "regions": rectangles(3, 50, 50)}))["state"] == "done"
    assert all(lock.locked() for lock in once.values())
    cluster.run("store", "check", "--config", cluster.config_file(A))


def test_a_job_whose_parts_always_stray_fails_at_its_deadline(new_cluster, bucket, fork):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, "--set", "job_stall_seconds=3", workers=1)
    divert(bucket, fork, lambda method, address, _: method == "PUT" and address.endswith(".cells"))
    assert "made no progress" in cluster.wait(cluster.submit_synth("land"))["reason"]


def test_v86_an_object_counts_as_missing_only_if_a_majority_misses_it(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, *NO_CACHES, workers=1)
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.kill()
    for file in A, "worker":
        set_store(cluster, file, access_key=file)
    cluster.start(*CONTROL, "worker-0")

    def hide(method, name, caller):
        tries = sum(cluster.log(node).count("is computed again") for node in CONTROL) if name.endswith(".cells") else 3
        return method == "GET" and (name.endswith("/result") if caller == A else caller == "worker" and tries < 3) and (404, "NoSuchKey")

    assert answer(cluster, "DELETE", "/v1/maps/none").status_code == 404
    bucket.fault = hide
    problem(cluster.request("GET", f"/v1/jobs/{job}/result"), 503)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    del bucket.objects[next(name for name in bucket.objects.copy() if name.startswith(f"results/{job}/"))]
    assert "is missing" in problem(answer(cluster, "GET", f"/v1/jobs/{job}/result"), 500)


@pytest.mark.parametrize("call", ["prefix=uploads", ".piece"])
def test_k106_an_import_whose_reads_of_its_upload_stray_again_and_again_only_waits(new_cluster, bucket, fork, tmp_path, call):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.kill("worker-0")
    set_store(cluster, "worker", access_key="worker")
    cluster.start("worker-0")

    def tries():
        return sum(cluster.log(node).count("is computed again") for node in CONTROL)

    divert(bucket, fork, lambda _, address, caller: caller == "worker" and call in address and tries() < 3)
    upload, content = answer(cluster, "POST", "/v1/uploads").json()["id"], Path(write_map(tmp_path / "map.tif")).read_bytes()
    assert answer(cluster, "PUT", f"/v1/uploads/{upload}/map.tif/0", data=content).ok
    request = {"name": "land", "upload": upload, "files": [{"name": "map.tif", "bytes": len(content)}]}
    ending = cluster.wait(answer(cluster, "POST", "/v1/maps", json=request).json()["id"])
    assert ending["state"] == "done" and tries() >= 3, ending
