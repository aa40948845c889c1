"""One visitor of a portal does not lock out another."""

import contextlib
import json
import math
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from local_cluster import eventually

from ..small_maps import write_map


def query_with_a_circle(vertices):
    ring = [[round(centre + 0.01 * part(2 * math.pi * step / vertices), 12) for centre, part in ((9.03, math.cos), (52.31, math.sin))]
            for step in [*range(vertices), 0]]
    feature = {"type": "Feature", "properties": {"name": "NAME"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    return json.dumps({"raster": "land", "regions": {"type": "FeatureCollection", "features": [feature]}})


@pytest.mark.parametrize("account", [pytest.param("other", marks=pytest.mark.control), "portal"])
def test_h204_a_quiet_visitor_is_answered_beside_one_who_sends_many_polygons(small, account):
    cluster = small()
    cluster.run("import", write_map("land.tif"), "--name", "land")
    tokens = {user: cluster.request("POST", "/v1/tokens", json={"user": user, "role": "query"}).json()["token"] for user in ("portal", "other")}
    heavy = query_with_a_circle(100_000)

    def ask(user, visitor, body):
        headers = {"Authorization": f"Bearer {tokens[user]}", "Patchcensus-Visitor": visitor}
        return cluster.request("POST", "/v1/query", headers=headers, data=body).status_code

    with ThreadPoolExecutor(48) as pool:
        burst = [pool.submit(ask, "portal", "busy", heavy.replace("NAME", str(number))) for number in range(48)]

        def answered():
            return sum(each.done() and each.result() == 200 for each in burst)

        eventually(lambda: answered() >= 3)
        before = answered()
        status = ask(account, "quiet", json.dumps({"raster": "land"}))
        meanwhile = answered() - before
    assert status == 200
    assert meanwhile <= max(8, (answered() - before) / 2)


def test_one_visitors_long_bodies_leave_memory_for_anothers_small_query(small):
    cluster = small()
    cluster.run("import", write_map("land.tif"), "--name", "land")
    host, port = cluster.roster["servers"][0].removeprefix("http://").split(":")
    with contextlib.ExitStack() as stack:
        def is_let_in(size):
            link = stack.enter_context(socket.create_connection((host, int(port)), 30))
            link.sendall(f"POST /v1/query HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {cluster.roster['token']}\r\n"
                         f"Patchcensus-Visitor: busy\r\nExpect: 100-continue\r\nContent-Length: {size}\r\n\r\n".encode())
            return b" 100 " in link.recv(20)

        for size in (30_000_000, 3_000_000, 500_000, 100):
            while is_let_in(size):
                pass
        assert cluster.request("POST", "/v1/query", headers={"Patchcensus-Visitor": "quiet"}, json={"raster": "land"}).status_code == 200


@pytest.mark.quiet
def test_a_quiet_visitor_is_not_refused_along_with_a_busy_one(small):
    cluster = small()
    cluster.run("import", write_map("land.tif"), "--name", "land")
    heavy = query_with_a_circle(100_000)
    is_refused, is_over = threading.Event(), threading.Event()

    def ask(visitor, body):
        headers = {"Authorization": f"Bearer {cluster.roster['token']}", "Patchcensus-Visitor": visitor}
        return requests.post(cluster.roster["servers"][0] + "/v1/query", headers=headers, data=body, timeout=120)

    def keep_asking():
        while not is_over.wait(0.3):
            if "reading as many queries" in ask("busy", heavy).text:
                is_refused.set()

    with ThreadPoolExecutor(80) as pool:
        try:
            for _ in range(80):
                pool.submit(keep_asking)
            assert is_refused.wait(120)
            answers = [ask("quiet", json.dumps({"raster": "land"})) for _ in range(15)]
        finally:
            is_over.set()
    assert [each.text for each in answers if not each.ok] == []
