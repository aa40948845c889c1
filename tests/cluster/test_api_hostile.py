"""One client cannot take what others need, though all come from the same address."""

import json
import re
import time
import uuid
from collections import Counter

import pytest
from api_checks import accepted, bearer, new_user, problem
from local_cluster import eventually
from raw_clients import request_head, held_mib, stalled_clients, status_of, statuses_as_they_come

MIB = 1 << 20
EMPTY_OBJECTS = b'{"a":[' + b"{}," * 21_000 + b"{}]}"


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster()
    cluster.run("synth", "--name", "noise", "--size", "3000x3000", "--preset", "percolation")
    return cluster


@pytest.fixture(scope="module")
def job(cluster):
    job = cluster.submit({"raster": "noise", "connectivity": 4, "patches": True, "labels": "id"})
    assert cluster.wait(job)["state"] == "done"
    return job


@pytest.fixture
def eve(cluster):
    """A new user for each test, so that none inherits another's backlog."""
    return new_user(cluster, f"eve-{uuid.uuid4().hex}")


def announcing(size, user):
    """The server answers 100 once it has agreed to take the body."""
    return {**user, "Content-Length": size, "Expect": "100-continue"}


def regions(cluster, user, name):
    square = [[[0, 0], [1, 0], [1, 1], [0, 0]]]
    feature = {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": square}}
    body = json.dumps({"type": "FeatureCollection", "features": [feature]}).ljust(20 * MIB)
    return cluster.request("PUT", f"/v1/regions/{name}?overwrite", headers=user, data=body)


@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/maps", "/v1/tokens"])
def test_a_wrong_token_is_refused_before_the_body_is_read(cluster, path):
    head = request_head("POST", path, announcing(1000, bearer("wrong")))
    with stalled_clients(cluster, [head]) as (client,):
        assert status_of(client) == 401


def test_a_token_that_is_revoked_while_its_body_is_withheld_does_nothing(cluster):
    token = cluster.request("POST", "/v1/tokens", json={"user": "old", "role": "admin"}).json()
    body = b'{"user": "back-door", "role": "admin"}'
    head = request_head("POST", "/v1/tokens", announcing(len(body), bearer(token["token"])))
    with stalled_clients(cluster, [head]) as (client,):
        assert client.recv(100).startswith(b"HTTP/1.1 100")
        assert cluster.request("DELETE", f"/v1/tokens/{token['id']}", "control-1").ok
        client.sendall(body)
        assert status_of(client) == 401


def test_a_backlog_of_costly_bodies_delays_nobody_else(cluster, eve):
    head = request_head("POST", "/v1/jobs", {**eve, "Content-Length": len(EMPTY_OBJECTS)})
    first_sent = time.monotonic()
    with stalled_clients(cluster, [head + EMPTY_OBJECTS] * 150) as clients:
        began = time.monotonic()
        assert cluster.request("GET", "/healthz").ok
        accepted(cluster.request("POST", "/v1/jobs", json={"raster": "noise"}))
        assert time.monotonic() - began < 3  # In turn behind the backlog, it took 13 s.
        answers = [(status, time.monotonic() - first_sent) for status in statuses_as_they_come(clients)]
    # Each gets its 400, unless it is shed. None may be shed before it has waited for 5 s.
    assert {status for status, _ in answers} - {503} == {400}
    assert [seconds for status, seconds in answers if status == 503 and seconds < 5] == []


def test_unread_static_files_take_no_memory(cluster):
    assets = re.findall(r"/assets/[^\"]+\.js", cluster.request("GET", "/").text)
    path = assets[0] if assets else "/v1/openapi.json"  # A build without the page has only that.
    before = held_mib(cluster)
    with stalled_clients(cluster, [request_head("GET", path, {})] * 1000) as clients:
        assert {status_of(client) for client in clients} == {200}
        assert held_mib(cluster) - before < 200
        assert cluster.request("GET", path).ok


def test_silent_and_trickling_strangers_make_room_and_leave_users_connected(cluster, eve):
    ask = request_head("GET", "/v1/me", eve)
    with stalled_clients(cluster, [ask]) as (kept_alive,):
        assert b"eve" in kept_alive.recv(4096)
        with stalled_clients(cluster, [b"", b"GET /healthz HTTP/1.1\r\nX: "] * 2200) as strangers:
            assert cluster.request("GET", "/healthz").ok
            assert strangers[0].recv(1) == b""
            kept_alive.sendall(ask)
            assert status_of(kept_alive) == 200


def test_trickling_uploads_use_up_only_their_own_users_share(cluster, eve):
    def upload_path(user):
        return "/v1/uploads/" + cluster.request("POST", "/v1/uploads", headers=user).json()["id"]

    head = request_head("PUT", upload_path(eve) + "/file", announcing(64 * MIB, eve))
    with stalled_clients(cluster, [head] * 50) as clients:
        assert set(map(status_of, clients)) == {100, 429}
        assert "your share" in problem(regions(cluster, eve, "hers"), 429)
        assert regions(cluster, {}, "mine").ok
        assert cluster.request("PUT", upload_path({}) + "/file", data=bytes(8 * MIB)).ok
    eventually(lambda: regions(cluster, eve, "hers").ok)


def test_slow_readers_use_up_only_their_own_users_share(cluster, job, eve):
    assert regions(cluster, {}, "large").ok
    paths = [f"/v1/jobs/{job}/patches", f"/v1/jobs/{job}/labels", "/v1/regions/large"]
    before = held_mib(cluster)
    with stalled_clients(cluster, [request_head("GET", path, eve) for path in paths] * 40) as slow:
        statuses = Counter(map(status_of, slow))
        assert set(statuses) == {200, 429}, statuses
        assert held_mib(cluster) - before < 2048
        for path in paths:
            assert cluster.request("GET", path).status_code == 200


def test_a_flood_of_pictures_waits_in_its_own_users_queue(cluster, eve):
    version = cluster.request("GET", "/v1/maps/noise").json()["version"]
    path = f"/v1/maps/noise/{version}/pictures/0/0/0"
    with stalled_clients(cluster, [request_head("GET", path, eve)] * 400) as clients:
        assert cluster.request("GET", path).status_code == 200
        assert {status_of(client) for client in clients} == {200}
