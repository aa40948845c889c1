"""Requests for a free name that do not say since when it must have been free, as those of version 0.2.0 do not."""

import json
import socket
from urllib.parse import urlsplit

import pytest

from .operator_steps import A, B, SQUARE, answer, key

REQUESTS = {"regions": ("PUT", "/v1/regions/land?if_revision=0", SQUARE),
            "maps": ("POST", "/v1/maps", {"name": "land", "if_revision": 0, "synth": {"size": [64, 64]}})}


def fill_and_delete(cluster, kind):
    method, path, body = REQUESTS[kind]
    filled = answer(cluster, method, path, B, headers=key(), json=body)
    assert filled.ok, filled.text
    if kind == "maps":
        assert cluster.wait(filled.json()["id"], B)["state"] == "done"
    assert answer(cluster, "DELETE", f"/v1/{kind}/land", B).ok


def sent_to_a(cluster, kind):
    method, path, body = REQUESTS[kind]
    text = json.dumps(body)
    connection = socket.create_connection(("127.0.0.1", urlsplit(cluster.roster["servers"][0]).port), timeout=60)
    connection.sendall(f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.roster['token']}\r\n"
                       f"Idempotency-Key: late\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
    return connection


def status_on(connection):
    with connection:
        return int(connection.recv(4096).split()[1])


@pytest.mark.parametrize("kind", REQUESTS)
def test_d52_a_request_whose_client_has_hung_up_does_not_undo_a_later_delete(cluster, kind):
    cluster.freeze(A)
    late = sent_to_a(cluster, kind)
    late.shutdown(socket.SHUT_WR)  # The node cannot tell this from a close, and we still see its answer.
    fill_and_delete(cluster, kind)
    cluster.thaw(A)
    assert status_on(late) in (409, 503)
    assert answer(cluster, "GET", f"/v1/{kind}/land").status_code == 404
    fill_and_delete(cluster, kind)  # A client that waits for its answer may use the name again.


def test_d53_a_request_that_a_proxy_has_held_does_not_undo_a_later_delete(shared_cluster):
    """Its client has long given up, but the proxy sends it on a new connection, and waits."""
    fill_and_delete(shared_cluster, "regions")
    assert status_on(sent_to_a(shared_cluster, "regions")) == 409
