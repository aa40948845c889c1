"""Requests for a free name must say since when it has been free, so that a late one undoes no delete."""

import json
import socket
from urllib.parse import urlsplit

import pytest

from ..operator_steps import A, B, SQUARE, answer, key

KINDS = "regions", "maps"


def request_for(kind, since):
    if kind == "regions":
        return "PUT", "/v1/regions/heath?if_revision=0" + ("" if since is None else f"&free_since={since}"), SQUARE
    return "POST", "/v1/maps", {"name": "heath", "if_revision": 0, "synth": {"size": [64, 64]}} | ({} if since is None else {"free_since": since})


def revision_of_list(cluster, kind):
    return answer(cluster, "GET", f"/v1/{kind}", B).json()["revision"]


def fill_and_delete(cluster, kind):
    method, path, body = request_for(kind, revision_of_list(cluster, kind))
    filled = answer(cluster, method, path, B, headers=key(), json=body)
    assert filled.ok, filled.text
    if kind == "maps":
        assert cluster.wait(filled.json()["id"], B)["state"] == "done"
    assert answer(cluster, "DELETE", f"/v1/{kind}/heath", B).ok


def sent_to_a(cluster, kind, since):
    method, path, body = request_for(kind, since)
    text = json.dumps(body)
    connection = socket.create_connection(("127.0.0.1", urlsplit(cluster.roster["servers"][0]).port), timeout=60)
    connection.sendall(f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.roster['token']}\r\n"
                       f"Idempotency-Key: late\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
    return connection


def status_on(connection):
    with connection:
        return int(connection.recv(4096).split()[1])


@pytest.mark.parametrize("kind", KINDS)
def test_d52_a_request_whose_client_has_hung_up_does_not_undo_a_later_delete(cluster, kind):
    since = revision_of_list(cluster, kind)
    cluster.freeze(A)
    late = sent_to_a(cluster, kind, since)
    late.shutdown(socket.SHUT_WR)  # The node cannot tell this from a close, and we still see its answer.
    fill_and_delete(cluster, kind)
    cluster.thaw(A)
    assert status_on(late) in (409, 503)
    assert answer(cluster, "GET", f"/v1/{kind}/heath").status_code == 404
    fill_and_delete(cluster, kind)  # A client that has seen the delete may use the name again.


@pytest.mark.parametrize("kind", KINDS)
def test_d53_a_request_that_a_proxy_has_held_does_not_undo_a_later_delete(shared_cluster, kind):
    """Its client has long given up, but the proxy sends it on a new connection, and waits."""
    since = revision_of_list(shared_cluster, kind)
    fill_and_delete(shared_cluster, kind)
    assert [status_on(sent_to_a(shared_cluster, kind, each)) for each in (None, since)] == [400, 409]
    assert answer(shared_cluster, "GET", f"/v1/{kind}/heath").status_code == 404


@pytest.mark.parametrize("method, path, body", [
    *(request_for(kind, None) for kind in KINDS),
    ("DELETE", "/v1/maps/heath?if_revision=0", None),
    ("DELETE", "/v1/regions/heath?if_revision=0", None),
    ("PUT", "/v1/maps/heath/legend?if_revision=0", {"legend": {}}),
    ("POST", "/v1/trash/0123456789abcdef/restore?if_revision=0", None)])
def test_d53_a_request_without_free_since_is_told_to_add_it(shared_cluster, method, path, body):
    refused = answer(shared_cluster, method, path, json=body)
    assert refused.status_code == 400 and "add free_since" in refused.text


def test_d53_a_purge_needs_no_free_since(shared_cluster):
    shared_cluster.wait(shared_cluster.submit_synth("sea"))
    job = shared_cluster.wait(shared_cluster.submit({"raster": "sea"}))["id"]
    assert answer(shared_cluster, "DELETE", f"/v1/trash/{job}?if_revision=0").status_code == 204
