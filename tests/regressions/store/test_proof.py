"""A node writes, confirms and deletes only on proof. These are the rule's corners, beside the cases
in test_store_ownership.py."""

import json
import shutil

import pytest
from api_checks import bearer, problem, start_workers, stop_workers
from cluster.test_store_check import accept_all_losses
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, SQUARE, answer, key, ledger, map_names
from ..servers import Bucket


def away(*_):
    return 503, "ServiceUnavailable"


def set_store(cluster, file, **settings):
    config = json.loads(cluster.config_file(file).read_text())
    config["store"].update(settings)
    cluster.config_file(file).write_text(json.dumps(config))


def data_in(bucket):
    return {name for name in bucket.objects.copy() if not name.startswith("ledger/")}


@pytest.fixture
def fork(bucket):
    """After fork.begin(), the access key "stray" reaches a copy of the bucket as it is just then."""
    copy, real_answer = Bucket(), bucket.answer

    def begin():
        copy.objects = bucket.objects.copy()
        bucket.answer = lambda method, url, headers, body: (
            copy.answer if "Credential=stray/" in headers["Authorization"] else real_answer)(method, url, headers, body)

    copy.begin, copy.end = begin, lambda: setattr(bucket, "answer", real_answer)
    yield copy
    copy.server.shutdown()
    copy.server.server_close()


def cluster_with_a_stray(new_cluster, bucket, file, name):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(name)
    set_store(cluster, file, access_key="stray")
    cluster.start(name)
    return cluster


def test_a_store_that_turns_into_a_fresh_copy_beneath_a_control_node(new_cluster, bucket, fork):
    cluster = cluster_with_a_stray(new_cluster, bucket, C, C)
    stop_workers(cluster)
    job = cluster.submit({"raster": "land"}, via=C)
    fork.begin()
    problem(cluster.request("PUT", "/v1/regions/plots", C, json=SQUARE), 503)
    eventually(lambda: "not a copy" in cluster.request("GET", "/readyz", C).text)
    assert answer(cluster, "GET", "/v1/regions/plots").status_code == 404

    before = data_in(fork)
    start_workers(cluster)
    assert cluster.wait(job)["state"] == "done"
    assert answer(cluster, "GET", f"/v1/jobs/{job}/result").ok
    assert data_in(fork) == before

    fork.end()
    assert answer(cluster, "PUT", "/v1/regions/plots", C, json=SQUARE).ok


def test_with_the_third_node_down_neither_store_is_taken_for_the_live_one(new_cluster, bucket, fork):
    cluster = cluster_with_a_stray(new_cluster, bucket, C, C)
    cluster.kill(B)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
    fork.begin()
    for node in A, C:
        problem(cluster.request("POST", "/v1/jobs", node, json={"raster": "land"}), 503)
    cluster.start(B)
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_a_worker_on_a_fresh_copy_writes_nothing_and_comes_back(new_cluster, bucket, fork):
    cluster = cluster_with_a_stray(new_cluster, bucket, "worker", "worker-0")
    fork.begin()
    before = data_in(fork)
    job = cluster.submit_synth("new")
    eventually(lambda: "not a copy" in cluster.status())
    assert answer(cluster, "GET", f"/v1/jobs/{job}").json()["state"] == "pending"
    assert data_in(fork) == before
    fork.end()
    assert cluster.wait(job)["state"] == "done"


@pytest.mark.parametrize("control_nodes", [1, 3])
def test_while_the_store_is_away_changes_are_refused_and_the_rest_goes_on(new_cluster, bucket, control_nodes):
    cluster = new_cluster(*bucket.options, "--control-nodes", control_nodes, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "ann", "role": "analyst"}).json()
    stop_workers(cluster)
    kept, cancelled = (cluster.submit({"raster": "land"}) for _ in range(2))
    bucket.fault = away

    # Each takes effect. The second try finds that done, and must not confirm it either.
    for _ in range(2):
        assert "ServiceUnavailable" in problem(cluster.request("POST", f"/v1/jobs/{cancelled}/cancel"), 503)
        problem(cluster.request("DELETE", f"/v1/tokens/{token['id']}"), 503)
    assert "cancelled by admin" in answer(cluster, "GET", f"/v1/jobs/{cancelled}").json()["waiting_for"]
    assert len(answer(cluster, "GET", "/v1/jobs").json()["jobs"]) == 3
    assert answer(cluster, "GET", "/v1/me", headers=bearer(token["token"])).status_code == 401

    assert "ServiceUnavailable" in problem(cluster.request("DELETE", "/v1/maps/land"), 503)
    assert map_names(cluster) == {"land"}

    bucket.fault = lambda method, *_: method == "PUT" and away()  # So that a worker can start.
    start_workers(cluster)
    eventually(lambda: "ServiceUnavailable" in cluster.request("GET", f"/v1/jobs/{kept}").json().get("waiting_for", ""))
    bucket.fault = lambda *_: None
    assert cluster.wait(cancelled)["cause"] == "cancelled"
    assert answer(cluster, "POST", f"/v1/jobs/{cancelled}/cancel").json()["cause"] == "cancelled"
    assert cluster.wait(kept)["state"] == "done"


@pytest.mark.parametrize("control_nodes", [1, 3])
def test_a_purge_frees_a_store_that_refuses_even_empty_objects(new_cluster, bucket, control_nodes):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", control_nodes, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]

    def is_full():
        return any(name.startswith(f"maps/{version}/") for name in data_in(bucket))

    bucket.fault = lambda method, *_: method == "PUT" and is_full() and (403, "QuotaExceeded")
    assert "free some space" in problem(cluster.request("POST", "/v1/uploads"), 503)
    deleting = key()
    eventually(lambda: problem(cluster.request("DELETE", "/v1/maps/land", headers=deleting), 503) and not map_names(cluster))
    eventually(lambda: cluster.request("DELETE", f"/v1/trash/{version}").status_code and not is_full())
    assert answer(cluster, "DELETE", "/v1/maps/land", headers=deleting).status_code == 204
    assert cluster.wait(cluster.submit_synth("sea"))["state"] == "done"


@pytest.mark.parametrize("control_nodes", [1, 3])
def test_all_nodes_refuse_an_old_copy_until_a_restore_but_follow_a_move(new_cluster, tmp_path, control_nodes):
    def restart_on(folder):
        for file in *CONTROL[:control_nodes], "worker":
            set_store(cluster, file, location=str(tmp_path / folder))
        cluster.start(*cluster.names("control"), "worker-0")

    (tmp_path / "first").mkdir()
    cluster = new_cluster("--store", tmp_path / "first", "--control-nodes", control_nodes, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill()
    shutil.copytree(tmp_path / "first", tmp_path / "moved")
    restart_on("moved")
    sea = cluster.wait(cluster.submit_synth("sea"))
    assert sea["state"] == "done"

    cluster.kill()
    restart_on("first")
    eventually(lambda: "old copy" in cluster.request("GET", "/readyz").text)
    assert "old copy" in problem(cluster.request("PUT", "/v1/regions/plots", json=SQUARE), 503)

    cluster.kill()
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    restart_on("first")
    assert {key.split("/")[1] for key in accept_all_losses(cluster)} == {sea["id"]}
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_old_stamps_are_removed(cluster):
    for _ in range(10):
        answer(cluster, "POST", "/v1/uploads")

    def stamps():
        return set((cluster.dir / "store/ledger/stamps").glob("0_*"))

    # An idle node writes a stamp about as often as it removes one, so the newest is seldom alone.
    for _ in range(2):
        assert (earlier := stamps())
        answer(cluster, "POST", "/v1/uploads")
        eventually(lambda: (left := stamps()) and left.isdisjoint(earlier) and len(left) <= 2)
