"""A plan that was made from old records does not undo or miss a newer change to a name."""

import contextlib
import json
from http.server import BaseHTTPRequestHandler

import pytest
from api_checks import start_workers, stop_workers
from local_cluster import eventually
from loopback_ports import reserved_port

from ..operator_steps import A, B, QUICK_COLLECTOR, SQUARE, answer, key, map_names
from ..servers import serving_page, site_with


@pytest.mark.parametrize("change", ["a new legend", "a new map"])
def test_c3_a_job_does_not_use_a_legend_that_was_replaced_before_it(cluster, change):
    def name_classes(word, classes):
        legend = {str(code): {"name": f"{word} class {code}", "colour": "#1f8d49"} for code in range(10, 10 + classes)}
        assert cluster.request("PUT", "/v1/maps/land/legend", A, json={"legend": legend}).ok

    cluster.wait(cluster.submit_synth("land"))
    stale = []
    for classes in (5, 60):  # The first is the control. With the second, a job's request passes 2 KiB.
        for seed in range(5):
            name_classes("old", classes)
            assert cluster.request("GET", "/v1/maps/land", B).ok
            if change == "a new legend":
                name_classes("new", classes)
            else:
                cluster.wait(cluster.submit({"name": "land", "overwrite": True, "synth": {"size": [64, 64], "seed": seed}}, "/v1/maps"))
            job = cluster.wait(cluster.submit({"raster": "land"}, via=B))
            assert job["version"] == cluster.request("GET", "/v1/maps/land").json()["version"]
            if "old class" in cluster.request("GET", f"/v1/jobs/{job['id']}/result").text:
                stale.append((classes, job["id"]))
    assert not stale


@contextlib.contextmanager
def paused_node(cluster):
    """It answers questions, but sits on changes. Yields its URL, and the changes that it was sent."""
    late = []

    class Node(BaseHTTPRequestHandler):
        def do_GET(self):
            got = cluster.request("GET", self.path)
            self.send_response(got.status_code)
            self.send_header("Content-Length", len(got.content))
            self.end_headers()
            self.wfile.write(got.content)

        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            late.append((self.command, self.path, dict(self.headers), body))

        do_PUT = do_DELETE = do_POST

    with serving_page(Node) as url:
        yield url, late


def while_free(cluster):
    return {"if_revision": 0, "free_since": answer(cluster, "GET", "/v1/maps").json()["revision"]}


def test_c22_an_import_for_a_free_name_does_not_undo_a_later_delete(cluster):
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    stop_workers(cluster)
    job = cluster.submit({"name": "land", **while_free(cluster), "synth": {"size": [64, 64]}}, "/v1/maps")
    cluster.run("trash", "restore", version)
    cluster.run("maps", "delete", "land")
    start_workers(cluster)
    assert (cluster.wait(job)["state"], map_names(cluster)) == ("failed", set())


@pytest.mark.parametrize("at_first", [pytest.param("in use", marks=pytest.mark.control), "free"])
def test_h3_a_late_request_does_not_undo_a_newer_delete(cluster, tmp_path, at_first):
    file = tmp_path / "plots.geojson"
    file.write_text(json.dumps({name: SQUARE[name] for name in ("type", "features")}).replace("500", "5"))
    add = ["regions", "add", "plots", file, "--overwrite"]
    if at_first == "in use":
        cluster.run(*add)
    with paused_node(cluster) as (url, late):
        assert cluster.run(*add, servers=[url], check=False).returncode == 3
    cluster.run(*add)
    cluster.run("regions", "delete", "plots")
    _, path, headers, body = late[0]
    answer(cluster, "PUT", path, headers=headers, data=body)
    assert answer(cluster, "GET", "/v1/regions").json()["regions"] == [], path


def test_h3_only_the_first_of_the_imports_that_name_revision_0_succeeds(new_cluster, tmp_path):
    port = reserved_port()
    url = f"http://127.0.0.1:{port}/"  # Nothing listens yet, so the first import waits.
    cluster = new_cluster("--set", f'import_url_prefixes=["{url}"]')
    cluster.run("synth", tmp_path / "old.tif", "--size", "300x200")
    slow = cluster.submit({"name": "land", "url": f"{url}old.tif", **while_free(cluster)}, "/v1/maps")
    quick = cluster.submit({"name": "land", "synth": {"size": [50, 50]}, **while_free(cluster)}, "/v1/maps")
    assert cluster.wait(quick)["state"] == "done"
    cluster.run("maps", "delete", "land")
    with serving_page(site_with((tmp_path / "old.tif").read_bytes()), port):
        ended = cluster.wait(slow)
    assert (ended["state"], answer(cluster, "GET", "/v1/maps").json()["maps"]) == ("failed", [])
    assert "land" in ended["reason"]


def test_h3_a_name_must_have_stayed_free_since_its_list(cluster):
    def importing(name, since):
        return answer(cluster, "POST", "/v1/maps", headers=key(),
                      json={"name": name, "synth": {"size": [50, 50]}, "if_revision": 0, "free_since": since})

    early = answer(cluster, "GET", "/v1/maps").json()["revision"]
    cluster.wait(cluster.submit_synth("land"))
    cluster.run("maps", "delete", "land")
    cluster.run("trash", "purge", answer(cluster, "GET", "/v1/trash").json()["trash"][0]["id"])
    assert importing("land", early).status_code == 409
    assert cluster.wait(importing("sea", early).json()["id"])["state"] == "done"
    late = answer(cluster, "GET", "/v1/maps", B).json()["revision"]
    assert cluster.wait(importing("land", late).json()["id"])["state"] == "done"


@pytest.mark.parametrize("verb", ["purge", "restore"])
def test_c28_a_late_request_spares_an_item_that_was_deleted_again(cluster, verb):
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    with paused_node(cluster) as (url, late):
        assert cluster.run("trash", verb, version, servers=[url], check=False).returncode == 3
    cluster.run("trash", "restore", version)
    cluster.run("maps", "delete", "land")
    method, path, headers, body = late[0]
    assert answer(cluster, method, path, headers=headers, data=body).status_code == 409
    cluster.run("trash", verb, version)


def test_c29_a_repeated_put_of_regions_succeeds_when_nothing_new_is_taken(new_cluster):
    cluster = new_cluster("--set", "max_ledger_percent_per_user=1", "--set", f"max_ledger_bytes={64 << 20}", workers=1)
    same = key()
    first = answer(cluster, "PUT", "/v1/regions/plots", headers=same, json=SQUARE).json()
    eventually(lambda: cluster.request("PUT", "/v1/regions/more", headers=key(), json=SQUARE).status_code == 429)
    assert answer(cluster, "PUT", "/v1/regions/plots", headers=same, json=SQUARE).json().get("revision") == first["revision"]


def test_c23_a_repeated_restore_of_a_result_succeeds(new_cluster):
    cluster = new_cluster(*QUICK_COLLECTOR, "--set", "result_expiry_seconds=3", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.submit({"raster": "land"})
    eventually(lambda: cluster.wait(job).get("expired"))
    same = key()
    assert [cluster.request("POST", f"/v1/trash/{job}/restore", node, same).status_code for node in (A, B)] == [204] * 2


def test_c24_a_legend_on_a_restored_map_does_not_fail_a_later_import(cluster):
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    cluster.run("trash", "restore", version)
    stop_workers(cluster)
    job = cluster.submit({"name": "land", "overwrite": True, "synth": {"size": [64, 64]}}, "/v1/maps")
    assert cluster.request("PUT", "/v1/maps/land/legend", json={"legend": {"10": {"name": "Forest"}}}).ok
    start_workers(cluster)
    assert cluster.wait(job).get("reason") is None
