"""One visitor of a portal does not lock out another."""

import json
import math
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import eventually

from .small_maps import write_map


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
