"""What the tests of the API and its client share."""

import json
import os
from pathlib import Path

from local_cluster import eventually


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def new_user(cluster, name, role="analyst"):
    """The headers with which that user asks."""
    response = cluster.request("POST", "/v1/tokens", json={"user": name, "role": role})
    assert response.status_code == 201, response.text
    return bearer(response.json()["token"])


def problem(response, status):
    """The sentence of an answer that must be an RFC 9457 problem with this status."""
    assert response.status_code == status, response.text
    assert response.headers["Content-Type"] == "application/problem+json"
    assert response.json()["status"] == status
    if status in (429, 503):
        assert int(response.headers["Retry-After"]) > 0
    return response.json()["detail"]


def accepted(response):
    assert response.status_code == 202, response.text
    return response.json()["id"]


def census(cluster, *words):
    """What a command prints as its result, less what may differ between runs."""
    result = json.loads(cluster.run(*words, "--format", "json").stdout)
    del result["run"]
    return result


def stop_workers(cluster):
    """From then on jobs stay pending, until start_workers."""
    cluster.kill(*cluster.names("worker"))
    for node in cluster.names("control"):
        eventually(lambda: cluster.request("GET", "/readyz", node).json().get("workers") == 0)


def start_workers(cluster):
    cluster.start(*cluster.names("worker"))


def stored_files(cluster, folder):
    """Unlike rglob, os.walk passes over a folder that is collected meanwhile."""
    folders = os.walk(cluster.dir / "store" / folder)
    return sorted(Path(parent, name) for parent, _, names in folders for name in names)


def let_the_collector_pass(cluster):
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    assert cluster.request("PUT", f"/v1/uploads/{upload}/bait", data=b"x").status_code == 204
    assert cluster.request("DELETE", f"/v1/uploads/{upload}").status_code == 204
    eventually(lambda: not stored_files(cluster, f"uploads/{upload}"))
