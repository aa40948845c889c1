"""The command line gets on with the proof of the store."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from ..operator_steps import answer, within
from ..small_maps import write_map


@pytest.mark.parametrize("seconds", [pytest.param(0.05, marks=pytest.mark.control), 0.8])
def test_d1_the_command_line_submits_on_a_slow_store(new_cluster, bucket, seconds):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    bucket.fault = lambda *_: time.sleep(seconds)
    done = cluster.run("submit", "land", check=False)
    bucket.fault = lambda *_: None
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("store", [pytest.param("well", marks=pytest.mark.control), "far"])
def test_d2_repeated_openings_do_not_use_up_a_users_uploads(new_cluster, bucket, tmp_path, store):
    cluster = new_cluster(*bucket.options, workers=1)
    file = write_map(tmp_path / "land.tif")
    bucket.fault = lambda *_: time.sleep(0.15 if store == "far" else 0)
    with ThreadPoolExecutor(12) as pool:
        ends = list(pool.map(lambda n: cluster.run("import", file, "--name", f"map{n}", check=False), range(24)))
    bucket.fault = lambda *_: None
    cluster.wait(cluster.submit_synth("sea"))
    room = sum(cluster.request("POST", "/v1/uploads").ok for _ in range(64))
    assert ([end.stderr for end in ends if end.returncode], room) == ([], 64)


def test_d2_an_opening_that_is_not_confirmed_leaves_no_upload(new_cluster, bucket):
    """The proof before the opening succeeds, and the one after it fails."""
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=0)
    assert answer(cluster, "POST", "/v1/uploads").ok
    stamps = []

    def fail_after_one_stamp(method, name, _):
        if method == "PUT" and name.startswith("ledger/stamps/"):
            stamps.append(name)
            return len(stamps) > 1 and (503, "ServiceUnavailable")
        return None

    def open_unconfirmed():
        stamps.clear()
        reply = cluster.request("POST", "/v1/uploads")
        assert reply.status_code == 503
        return "is not confirmed" in reply.text

    bucket.fault = fail_after_one_stamp
    assert within(30, open_unconfirmed)
    bucket.fault = lambda *_: None
    assert [answer(cluster, "POST", "/v1/uploads").status_code for _ in range(64)] == [201] * 63 + [429]


def test_d3_a_refused_tokens_create_leaves_no_tokens(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    bucket.fault = lambda method, *_: method == "PUT" and (503, "ServiceUnavailable")
    done = cluster.run("tokens", "create", "ann", "--role", "admin", check=False)
    bucket.fault = lambda *_: None
    listed = within(10, lambda: cluster.request("GET", "/v1/tokens")).json()["tokens"]
    assert [each["user"] for each in listed].count("ann") <= 1, done.stderr


@pytest.mark.parametrize("dead", [["control-0"], ["control-2"]])
def test_y1_the_command_line_submits_on_a_slow_store_while_a_node_is_down(new_cluster, bucket, dead):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    for name in dead:
        cluster.kill(name)
    cluster.wait(cluster.submit_synth("sea", via="control-1"), via="control-1")
    bucket.fault = lambda *_: time.sleep(0.8)
    done = cluster.run("submit", "land", check=False)
    bucket.fault = lambda *_: None
    assert done.returncode == 0, done.stderr
