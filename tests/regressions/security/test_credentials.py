"""What a revoked token or a stolen worker.json cannot do, and where a token must not show."""

import base64
import contextlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import requests
from api_checks import bearer, new_user
from local_cluster import eventually

from ..attacker import TRIANGLE, Thief, analyst, named_features, new_token, number, text
from ..busy_cluster import GIB, MIB
from ..operator_steps import A, address_of
from ..servers import serving


def test_s8_a_revoked_token_cannot_finish_a_put_of_regions(small):
    cluster = small()
    deputy = new_token(cluster, "deputy", "admin")
    true, forged = (json.dumps(named_features([(name, TRIANGLE)])).encode() for name in ("true", "forged"))
    assert cluster.request("PUT", "/v1/regions/districts", headers=analyst(cluster, "ann"), data=true).status_code == 200
    with socket.create_connection(("127.0.0.1", int(cluster.roster["servers"][0].rpartition(":")[2])), timeout=20) as held:
        held.sendall(f"PUT /v1/regions/districts?overwrite=true HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {deputy['token']}\r\n"
                     f"Expect: 100-continue\r\nContent-Length: {len(forged)}\r\n\r\n".encode())  # fmt: skip
        assert b" 100 " in held.recv(1000)
        assert cluster.request("DELETE", f"/v1/tokens/{deputy['id']}").status_code == 204
        assert cluster.request("GET", "/v1/me", headers={"Authorization": f"Bearer {deputy['token']}"}).status_code == 401
        with contextlib.suppress(ConnectionError):
            held.sendall(forged)
            held.recv(1000)
    assert cluster.request("GET", "/v1/regions/districts").content == true


def polygons(name):
    square = {"type": "Polygon", "coordinates": [[[-97, 22], [-95, 22], [-95, 24], [-97, 24], [-97, 22]]]}
    feature = {"type": "Feature", "properties": {"name": name}, "geometry": square}
    return {"type": "FeatureCollection", "features": [feature]}


def test_c9_a_revoked_token_cannot_replace_a_set_of_regions(cluster):
    assert cluster.request("PUT", "/v1/regions/wards", headers=new_user(cluster, "ann"), json=polygons("ann's")).ok
    token = cluster.request("POST", "/v1/tokens", json={"user": "eve", "role": "admin"}).json()
    body = json.dumps(polygons("eve's")).encode()
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", address_of(cluster, A)["api_port"])) as held:
        held.putrequest("PUT", "/v1/regions/wards?overwrite=true")
        for name, value in {**bearer(token["token"]), "Content-Length": len(body)}.items():
            held.putheader(name, value)
        held.endheaders(body[:1])
        time.sleep(1)
        cluster.run("tokens", "revoke", token["id"])
        assert cluster.request("GET", "/v1/me", headers=bearer(token["token"])).status_code == 401
        time.sleep(3)
        with contextlib.suppress(OSError, http.client.HTTPException):
            held.send(body[1:])
            held.getresponse().read()
    assert cluster.request("GET", "/v1/regions/wards").json() == polygons("ann's")


def test_s14_a_lane_keeps_nothing_that_a_workers_password_could_delete(small):
    cluster = small()
    server = json.loads(Path(cluster.node(A)["dir"], "engine", "server.conf").read_text())
    assert not {"jetstream", "accounts"} & server.keys()
    workers = [user for user in server["authorization"]["users"] if user["user"].startswith("patchcensus")]
    assert {tuple(user["permissions"]["publish"]["allow"]) for user in workers} == {("to.*", "in.>")}


def test_s15_a_workers_long_excuse_does_not_cut_a_control_node_off_from_the_ledger(small):
    cluster = small()
    cluster.freeze("worker-0")  # The thief holds the job's only task in its place.
    with contextlib.closing(Thief(cluster)) as thief:
        presence = thief.message(6, text(b"w9") + bytes(1) + text(b"w9-1") + bytes([9, 0, 0, 0, 1, 0, 0]))

        def is_shown(excuse):
            thief.publish("to.control", presence)
            thief.publish("to.control", thief.message(3, text(b"w9-1") + bytes([1, 0, 5]) + text(excuse) + bytes(1)))  # Lead 1, part 0, unavailable.
            shown = cluster.request("GET", f"/v1/jobs/{job}")
            return excuse[:100] in shown.content and len(shown.content) < 10_000

        thief.publish("to.control", presence)
        job = cluster.submit_synth()
        eventually(lambda: is_shown(b"a short excuse"))
        for _ in range(4):  # Longer than the pause between two heartbeats.
            eventually(lambda: is_shown(b"x" * 2_000_000))
            time.sleep(0.5)
        assert cluster.request("GET", "/v1/maps").status_code == 200


def test_s16_a_workers_message_costs_a_control_node_little_more_than_its_size(small):
    cluster = small()
    with contextlib.closing(Thief(cluster)) as thief:
        count = 32 * MIB
        message = thief.message(7, bytes(8) + number(count) + bytes(count))  # An Assignment that claims so many partners.
        for at in range(0, len(message), MIB):
            thief.publish("to.control", number(len(message)) + number(at) + text(message[at : at + MIB]), "in.thief.part")
        time.sleep(5)
    assert cluster.request("GET", "/healthz").status_code == 200
    assert cluster.peak_memory_bytes("control-0") < GIB


def test_j51_a_control_node_takes_only_so_many_false_workers(small):
    cluster = small()
    with contextlib.closing(Thief(cluster)) as thief:
        seats = number(64) + number(512) + bytes(range(64)) * 8
        counts = []

        def announce():
            for each in range(300):  # Each claims 1,024 cores, in all 64 pools.
                name = text(b"false-%d" % each)
                thief.publish("to.control", thief.message(6, name + b"\0" + name + number(each) + seats + b"\0" + number(1024) + b"\0\0"))
            counts.append(cluster.request("GET", "/readyz").json()["workers"])
            return sum(count > 1 for count in counts) == 3

        eventually(announce)
    assert max(counts) <= 129  # They fill the seats.
    assert cluster.wait(cluster.submit_synth())["state"] == "done"


def test_j51_nor_do_reports_of_damage_fill_its_memory(small):
    cluster = small()
    before = cluster.peak_memory_bytes("control-0")
    with contextlib.closing(Thief(cluster)) as thief:
        for each in range(50_000):  # 200 MB, of failures of the kind "damaged".
            thief.publish("to.control", thief.message(3, text(b"false") + bytes([1, 1, 6]) + text(b"%4000d" % each) + b"\0"))
            if each % 1000 == 999:
                assert cluster.request("GET", "/v1/maps").ok  # So that they do not pile up on their way.
    assert cluster.peak_memory_bytes("control-0") - before < 100 * MIB


def test_j70_a_workers_messages_do_not_pile_up_in_a_control_node(small):
    cluster = small()
    before = cluster.peak_memory_bytes("control-0")
    with contextlib.closing(Thief(cluster)) as thief:
        costly = thief.message(7, bytes(8) + number(30_000) + bytes(90_000))  # An Assignment with so many partners.
        for _ in range(2000):  # 180 MB, which arrive far sooner than they are decoded.
            thief.publish("to.control", costly)

        def is_through():
            thief.publish("to.control", thief.message(6, text(b"last") + bytes(1) + text(b"last-1") + bytes([9, 0, 0, 0, 1, 0, 0])))
            return cluster.request("GET", "/readyz").json()["workers"] == 2

        eventually(is_through, seconds=300)
    assert cluster.peak_memory_bytes("control-0") - before < 32 * MIB


def test_s18_open_puts_no_working_token_on_a_command_line(patchcensus_path, tmp_path):
    browser, shown = tmp_path / "browser", tmp_path / "shown"
    # Every user of the machine can read this file of /proc.
    browser.write_text(f"#!/bin/sh\ntr '\\0' ' ' < /proc/$$/cmdline > '{shown}.new' && mv '{shown}.new' '{shown}'\n")
    browser.chmod(0o700)
    command = subprocess.Popen(
        ["env", "--default-signal", patchcensus_path, "open", "--threads", "1"],
        env=os.environ | {"TMPDIR": str(tmp_path), "BROWSER": str(browser)},
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True,
    )  # fmt: skip
    try:
        server = re.match(r"https?://[^/]+", command.stdout.readline())[0]
        eventually(shown.exists)
        for word in re.findall(r"\w{16,}", shown.read_text()):
            answer = requests.get(server + "/v1/me", headers={"Authorization": f"Bearer {word}"}, timeout=30)
            assert answer.status_code == 401, f"A word on the browser's command line signs in as {answer.text}"
    finally:
        command.send_signal(signal.SIGINT)
        command.communicate(timeout=60)


def test_s19_the_lines_that_cluster_up_prints_quote_the_folders_name(new_cluster, tmp_path):
    cluster = new_cluster(up=False)
    cluster.dir = cluster.dir.with_name("ann'$(touch ran)'s")
    lines = cluster.up("--control-nodes", 1, "--workers", 1).stdout
    shell = subprocess.run(["bash", "-c", 'eval "$1"; echo "$PATCHCENSUS_TOKEN"', "-", lines], cwd=tmp_path, capture_output=True, text=True)
    assert not (tmp_path / "ran").exists(), "A part of the folder's name was run as a command."
    has_token = shell.stdout.strip() == cluster.roster["token"]
    assert has_token, shell.stderr


def test_a_password_in_an_imports_url_reaches_its_server_and_nobody_else(small):
    logins = []

    class Server(BaseHTTPRequestHandler):
        def do_GET(self):
            logins.append(self.headers["Authorization"])
            self.send_error(404)

    with serving(ThreadingHTTPServer(("127.0.0.1", 0), Server)) as server:
        site = f"http://ann:sesame@127.0.0.1:{server.server_port}/"
        cluster = small("--set", f'import_url_prefixes=["{site}"]')
        status = cluster.wait(cluster.submit({"name": "m", "url": site + "m.tif"}, "/v1/maps"))
    assert set(logins) == {"Basic " + base64.b64encode(b"ann:sesame").decode()}
    assert "m.tif" in status["reason"] and "sesame" not in json.dumps(status) + cluster.log(A)
