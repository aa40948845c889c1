"""Importing, replacing and deleting maps, who may do what, and what is then collected."""

import functools
import http.server
import json
import re
import threading
import zlib

import pytest
import requests
from api_checks import (
    accepted,
    bearer,
    census,
    new_user,
    problem,
    start_workers,
    stop_workers,
    stored_files,
)
from local_cluster import eventually

TINY = {"size": [64, 64], "preset": "typical"}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A web server's folder and its URL."""
    folder = tmp_path_factory.mktemp("site")
    (folder / "public").mkdir()
    handler = functools.partial(RangeHandler, folder)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield folder, f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


class RangeHandler(http.server.BaseHTTPRequestHandler):
    def __init__(self, folder, *arguments):
        self.folder = folder
        super().__init__(*arguments)

    def do_GET(self):
        file = self.folder / self.path.lstrip("/")
        if not file.is_file():
            return self.send_error(404)
        whole = file.read_bytes()
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        part = whole[first : last + 1]
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(whole)}")
        self.send_header("ETag", f'"{zlib.crc32(whole)}"')
        self.send_header("Content-Length", str(len(part)))
        self.end_headers()
        self.wfile.write(part)

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def cluster(new_module_cluster, site):
    prefixes = json.dumps([site[1] + "/public/"])
    return new_module_cluster(
        "--set", f"import_url_prefixes={prefixes}", "--set", "collect_every_seconds=1",
        "--set", "trash_expiry_seconds=0",
    )


@pytest.fixture(scope="module")
def geotiff(cluster, site):
    path = site[0] / "public" / "land.tif"
    cluster.run("synth", path, "--size", "4500x700", "--preset", "typical")
    return path


def import_as(cluster, user, name, **fields):
    return cluster.request(
        "POST", "/v1/maps", headers=user, json={"name": name, "synth": TINY, **fields}
    )


def test_an_uploaded_file_gives_its_own_census_and_the_upload_is_collected(cluster, geotiff):
    cluster.run("import", geotiff, "--name", "uploaded", "--nodata", 10)
    assert census(cluster, "submit", "uploaded", "--wait") == census(
        cluster, "run", geotiff, "--nodata", 10
    )
    assert cluster.request("GET", "/v1/maps/uploaded", "control-1").json()["size"] == [4500, 700]
    eventually(lambda: not stored_files(cluster, "uploads"))
    assert cluster.run("import", geotiff, "--name", "uploaded", check=False).returncode == 2


def test_a_sparse_global_mosaic_is_imported_in_a_few_tasks(cluster, geotiff, tmp_path):
    world = tmp_path / "world.vrt"
    world.write_text(
        '<VRTDataset rasterXSize="4320000" rasterYSize="1728000"><VRTRasterBand dataType="Byte" band="1">'
        f"<SimpleSource><SourceFilename>{geotiff}</SourceFilename>"
        '<SrcRect xOff="0" yOff="0" xSize="4500" ySize="700"/>'
        '<DstRect xOff="2000000" yOff="900000" xSize="4500" ySize="700"/>'
        "</SimpleSource></VRTRasterBand></VRTDataset>"
    )
    cluster.run("import", world, "--name", "world")  # As 100,000 tasks, it took many minutes.
    assert census(cluster, "submit", "world", "--wait") == census(cluster, "run", world)


def test_a_url_in_an_allowed_place_is_read_by_the_workers(cluster, site, geotiff):
    cluster.run("import", site[1] + "/public/land.tif", "--name", "fetched")
    assert census(cluster, "submit", "fetched", "--wait") == census(cluster, "run", geotiff)


def test_no_url_reaches_another_place(cluster, site, geotiff):
    for url in (site[1] + "/private.tif", site[1] + "/public/../private.tif", str(geotiff)):
        problem(cluster.request("POST", "/v1/maps", json={"name": "stolen", "url": url}), 403)
    (site[0] / "public" / "thief.tif").write_text(
        '<VRTDataset rasterXSize="9" rasterYSize="9"><VRTRasterBand dataType="Byte" band="1">'
        f"<SimpleSource><SourceFilename>{geotiff}</SourceFilename></SimpleSource>"
        "</VRTRasterBand></VRTDataset>"
    )
    assert (
        cluster.run(
            "import", site[1] + "/public/thief.tif", "--name", "stolen", check=False
        ).returncode
        == 2
    )
    problem(cluster.request("GET", "/v1/maps/stolen"), 404)


def test_an_upload_is_its_users_alone_and_rubbish_in_it_makes_no_map(cluster):
    upload = cluster.request("POST", "/v1/uploads").json()["id"]
    path = f"/v1/uploads/{upload}/"
    problem(
        cluster.request("PUT", path + "manifest", headers=new_user(cluster, "eve"), data=b"x"), 404
    )
    problem(cluster.request("PUT", path + "..%2F..%2Fescape", data=b"x"), 404)
    assert cluster.request("PUT", path + "manifest", data=b"x" * 1000).status_code == 204
    job = cluster.submit({"name": "rubbish", "upload": upload}, "/v1/maps")
    problem(cluster.request("PUT", path + "manifest", data=b"x"), 404)
    assert cluster.wait(job)["state"] == "failed"
    problem(cluster.request("GET", "/v1/maps/rubbish"), 404)


def test_a_pending_job_keeps_its_map_when_the_name_is_deleted(cluster):
    version = cluster.wait(cluster.submit_synth("brief"))["id"]
    expected = census(cluster, "submit", "brief", "--wait")
    stop_workers(cluster)
    job = cluster.submit({"raster": "brief"})
    cluster.run("maps", "delete", "brief")
    assert "brief" not in cluster.run("maps").stdout
    problem(cluster.request("POST", "/v1/jobs", "control-1", json={"raster": "brief"}), 404)
    start_workers(cluster)
    assert census(cluster, "result", job, "--wait") == expected
    eventually(lambda: not stored_files(cluster, f"maps/{version}"))


def test_a_map_is_replaced_or_deleted_only_by_its_owner_or_an_admin(cluster):
    ann, bob = new_user(cluster, "ann"), new_user(cluster, "bob")
    cluster.wait(accepted(import_as(cluster, ann, "anns")))
    problem(import_as(cluster, ann, "anns"), 409)
    problem(import_as(cluster, bob, "anns", overwrite=True), 403)
    problem(cluster.request("DELETE", "/v1/maps/anns", headers=bob), 403)
    version = cluster.wait(accepted(import_as(cluster, ann, "anns", overwrite=True)))["id"]
    assert cluster.request("GET", "/v1/maps/anns", headers=bob).json()["version"] == version
    assert cluster.request("DELETE", "/v1/maps/anns").status_code == 204


def test_nothing_but_health_is_open_without_a_token(cluster):
    server = cluster.roster["servers"][0]
    for path, methods in requests.get(server + "/v1/openapi.json").json()["paths"].items():
        for method, operation in methods.items():
            for headers in ({}, bearer("wrong")):
                response = requests.request(method, server + path, headers=headers, json={})
                if_open = 404 if path == "/assets/{file}" else 200
                assert response.status_code == (if_open if "security" in operation else 401), path


def test_the_pages_own_files_need_no_token(cluster):
    server = cluster.roster["servers"][0]
    assets = re.findall(r"/assets/[\w.-]+", requests.get(server).text)
    if not assets:
        pytest.skip("this build has no page; ./dev build embeds it")
    for asset in assets:
        assert requests.get(server + asset).status_code == 200, asset


def test_tokens_are_for_admins_are_stored_hashed_and_stop_working_at_once(cluster):
    token = json.loads(cluster.run("tokens", "create", "dee", "--format", "json").stdout)
    dee = bearer(token["token"])
    assert cluster.request("GET", "/v1/maps", "control-2", dee).status_code == 200
    problem(cluster.request("GET", "/v1/tokens", headers=dee), 403)
    problem(
        cluster.request("POST", "/v1/tokens", headers=dee, json={"user": "dee", "role": "admin"}),
        403,
    )
    problem(cluster.request("GET", "/v1/jobs?user=admin", headers=dee), 403)
    for log in (cluster.dir / "nodes" / "control-0").rglob("*.wal"):
        written = log.read_bytes()
        assert token["id"].encode() in written and token["token"].encode() not in written

    cluster.run("tokens", "revoke", token["id"])
    problem(import_as(cluster, dee, "late"), 401)
    for node in cluster.names("control"):
        problem(cluster.request("GET", "/v1/maps", node, dee), 401)
    (admin,) = [
        each
        for each in cluster.request("GET", "/v1/tokens").json()["tokens"]
        if each["role"] == "admin"
    ]
    problem(cluster.request("DELETE", f"/v1/tokens/{admin['id']}"), 409)


def test_an_expired_result_is_gone_and_says_so(new_cluster):
    cluster = new_cluster("--set", "result_expiry_seconds=1", "--set", "trash_expiry_seconds=0", "--tls")
    cluster.wait(cluster.submit_synth("land"))
    job = cluster.run("submit", "land", "--keep-patches").stdout.strip()
    eventually(lambda: cluster.wait(job).get("expired"))
    assert cluster.wait(job)["state"] == "done"
    for what in ("result", "patches"):
        assert "expired" in problem(cluster.request("GET", f"/v1/jobs/{job}/{what}"), 410)
    eventually(lambda: not stored_files(cluster, "results"))
    assert stored_files(cluster, "maps")
