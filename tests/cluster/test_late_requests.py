"""An old request never undoes a newer one, however late it arrives."""

import json
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from api_checks import accepted, problem, start_workers, stop_workers

SQUARE = {"type": "Polygon", "coordinates": [[[0, 0], [9, 0], [9, 9], [0, 9], [0, 0]]]}


def polygons(name):
    feature = {"type": "Feature", "properties": {"name": name}, "geometry": SQUARE}
    return {"type": "FeatureCollection", "features": [feature]}


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster()


@pytest.fixture
def held(cluster):
    """Runs a command whose first change is held back, and returns a function that delivers it.

    The command first meets a node that reads that request and says nothing, as a paused node does.
    It then tries a real node, unless it `gives_up`.
    """

    def run(*words, gives_up=False):
        late = []

        class Paused(BaseHTTPRequestHandler):
            def handle_any(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                url = cluster.roster["servers"][0] + self.path
                request = (self.command, url), {"headers": dict(self.headers), "data": body}
                if self.command != "GET":
                    late.append(request)
                    return self.send_error(400) if gives_up else None
                answer = requests.request(*request[0], **request[1])
                self.send_response(answer.status_code)
                self.end_headers()
                self.wfile.write(answer.content)

            do_GET = do_PUT = do_POST = do_DELETE = handle_any

        with ThreadingHTTPServer(("127.0.0.1", 0), Paused) as server:
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            servers = [f"http://127.0.0.1:{server.server_port}", *cluster.roster["servers"]]
            try:
                cluster.run(*words, servers=servers, check=not gives_up)
            finally:
                server.shutdown()
        [(target, more)] = late
        return lambda: requests.request(*target, **more)

    return run


def synth(name, seed=1):
    return "synth", "--name", name, "--size", "64x64", "--seed", seed, "--overwrite"


def version_of(cluster, name):
    return cluster.request("GET", f"/v1/maps/{name}").json().get("version")


@pytest.mark.parametrize("gives_up", [False, True])
@pytest.mark.parametrize("restored", [False, True])
def test_a_late_delete_spares_what_has_the_name_now(cluster, held, gives_up, restored):
    name = uuid.uuid4().hex
    cluster.run(*synth(name))
    first = version_of(cluster, name)
    deliver = held("maps", "delete", name, gives_up=gives_up)
    if gives_up:
        cluster.run("maps", "delete", name)
    cluster.run(*(("trash", "restore", first) if restored else synth(name, 2)))
    assert deliver().status_code == (409 if gives_up else 204)
    assert version_of(cluster, name)


def test_a_misspelt_condition_deletes_nothing(cluster):
    cluster.run(*synth("heath"))
    assert "if_revison" in problem(cluster.request("DELETE", "/v1/maps/heath?if_revison=1"), 400)
    assert version_of(cluster, "heath")


def test_a_late_import_replaces_nothing_newer(cluster, held):
    deliver = held(*synth("coast"), gives_up=True)
    cluster.run(*synth("coast", 2))
    assert "meanwhile" in problem(deliver(), 409)


def test_an_import_replaces_only_the_revision_that_it_named(cluster):
    def overwrite(name):
        revision = cluster.request("GET", f"/v1/maps/{name}").json()["revision"]
        body = {"name": name, "synth": {"size": [64, 64]}, "overwrite": True, "if_revision": revision}
        return accepted(cluster.request("POST", "/v1/maps", json=body))

    for name in "fen", "moor":
        cluster.run(*synth(name))
    stop_workers(cluster)
    rivals, orphan = [overwrite("fen") for _ in range(6)], overwrite("moor")
    cluster.run("maps", "delete", "moor")
    start_workers(cluster)

    ended = [cluster.wait(job) for job in [*rivals, orphan]]
    assert [job["id"] for job in ended if job["state"] == "done"] == [version_of(cluster, "fen")]
    assert sum("meanwhile" in json.dumps(job) for job in ended) == 6
    assert not version_of(cluster, "moor")


def test_a_late_restore_does_not_undo_a_delete(cluster, held):
    cluster.run(*synth("marsh"))
    version = version_of(cluster, "marsh")
    cluster.run("maps", "delete", "marsh")
    deliver = held("trash", "restore", version)
    cluster.run("maps", "delete", "marsh")
    assert deliver().status_code == 204
    assert not version_of(cluster, "marsh")


def test_late_changes_to_regions_undo_nothing(cluster, held, tmp_path):
    def add(content):
        (tmp_path / "wards.json").write_text(json.dumps(polygons(content)))
        return "regions", "add", "wards", tmp_path / "wards.json", "--overwrite"

    added = held(*add("first"))
    late = [added, held(*add("second")), held("regions", "delete", "wards")]
    assert added().ok
    problem(cluster.request("GET", "/v1/regions/wards"), 404)
    abandoned = held(*add("abandoned"), gives_up=True)
    cluster.run(*add("last"))
    assert all(deliver().ok for deliver in late)
    problem(abandoned(), 409)
    assert "last" in cluster.request("GET", "/v1/regions/wards").text


def test_overwrite_false_keeps_the_regions_and_a_key_makes_one_change(cluster):
    key = {"Idempotency-Key": "one"}
    assert cluster.request("PUT", "/v1/regions/kept", headers=key, json=polygons("a")).ok
    for query, status in ("overwrite=false", 409), ("overwrite=no", 400), ("if_revision=x", 400):
        problem(cluster.request("PUT", f"/v1/regions/kept?{query}", json=polygons("b")), status)
    assert "new key" in problem(cluster.request("DELETE", "/v1/regions/kept", headers=key), 409)
    assert cluster.request("GET", "/v1/regions/kept").json() == polygons("a")
