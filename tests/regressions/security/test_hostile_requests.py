"""Small requests that must not take a node's memory or time from the others."""

import contextlib
import http.client
import json
import mmap
import select
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from api_checks import stored_files
from local_cluster import eventually

from ..attacker import WGS84, add_land, analyst, ask_slowly, end_of, import_geotiff, named_features, tiff
from ..busy_cluster import GIB, MIB, save_in_tiles, speckles


def test_s4_a_job_that_names_a_map_many_times_costs_a_control_node_little(small):
    cluster = small()
    eve = analyst(cluster)
    tall = {"name": "m", "synth": {"preset": "planet", "size": [1, 50_000_000]}}
    end_of(cluster, cluster.request("POST", "/v1/maps", headers=eve, json=tall))
    # 15 KB. Four times as many names would fit.
    assert ask_slowly(cluster, "POST", "/v1/jobs", eve, json={"raster": ["m"] * 3000}).status_code in (400, 404)
    assert cluster.peak_memory_bytes("control-0") < GIB


def test_s5_a_radius_with_many_digits_costs_a_control_node_little(small):
    cluster = small()
    add_land(cluster)
    eve = analyst(cluster)
    # A job may have thirty times as many.
    points = named_features(((str(i), {"type": "Point", "coordinates": [0, 0]}) for i in range(10_000)), "map")

    def submit(radius):
        return end_of(cluster, ask_slowly(cluster, "POST", "/v1/jobs", eve, json={"raster": "land", "points": points, "radii": [radius]}))

    assert submit("1m") == "done"
    assert cluster.peak_memory_bytes("control-0") < GIB // 2
    submit("0" * 60_000 + "1m")
    assert cluster.peak_memory_bytes("control-0") < GIB


def test_s7_one_users_legends_do_not_freeze_the_node_that_lists_the_maps(small):
    """The list has no part of a legend, so its cost cannot depend on them."""
    cluster = small()
    eve = analyst(cluster)
    legend = {str(code): "" for code in range(1000, 2600)}
    end_of(cluster, cluster.request("POST", "/v1/maps", headers=eve, json={"name": "m", "synth": {"size": [1, 1]}}))
    assert cluster.request("PUT", "/v1/maps/m/legend", headers=eve, data=json.dumps({"legend": legend}, separators=(",", ":"))).ok
    listing = cluster.request("GET", "/v1/maps")
    assert [each["name"] for each in listing.json()["maps"]] == ["m"] and len(listing.content) < 500
    assert cluster.request("GET", "/v1/maps/m").json()["legend"] == legend


def test_s10_a_census_of_a_tall_map_in_degrees_stays_within_the_recommended_memory(small):
    """Keeping the sizes of all these rows would take 550 MiB."""
    cluster = small()
    tall = {"name": "m", "synth": {"preset": "planet", "size": [1, 24_000_000]}}
    assert end_of(cluster, cluster.request("POST", "/v1/maps", json=tall)) == "done"
    assert end_of(cluster, cluster.request("POST", "/v1/jobs", json={"raster": "m"})) == "done"
    assert max(map(cluster.peak_memory_bytes, ("worker-0", "control-0"))) < GIB // 2
    tall = {"name": "taller", "synth": {"preset": "planet", "size": [1, 2_000_000_000]}}
    assert "rows in degrees" in cluster.wait(cluster.submit(tall, "/v1/maps"))["reason"]


def test_s13_polygons_take_no_more_of_a_control_node_than_the_documented_2_gib(small):
    cluster = small()
    eve = analyst(cluster)
    notes = f"<PAMDataset><SRS>{WGS84}</SRS><GeoTransform>-1400,10,0,40,0,-10</GeoTransform></PAMDataset>"
    end_of(cluster, import_geotiff(cluster, eve, "m", {"m.tif": tiff(280, 8), "m.tif.aux.xml": notes.encode()}))
    # 59 MiB. A job may have 320.
    body = json.dumps({"raster": "m", "regions": named_features([("a", {"type": "MultiPolygon", "coordinates": "?"})], "map")})
    body = body.replace('"?"', "[" + ",".join(["[[[0,0],[1,0],[0,1],[0,0]]]"] * 2_200_000) + "]")
    end_of(cluster, ask_slowly(cluster, "POST", "/v1/jobs", eve, data=body))
    assert cluster.peak_memory_bytes("control-0") < 5 * GIB // 2


def test_s13_a_job_on_a_named_set_reserves_its_memory(small):
    cluster = small("--set", f"request_memory_bytes={64 * MIB}")
    add_land(cluster)
    # 4 MiB of text fit a user's half of that, but not all that is made of it.
    body = json.dumps(named_features([("a", {"type": "MultiPolygon", "coordinates": "?"})], "map"))
    body = body.replace('"?"', "[" + ",".join(["[[[0,0],[1,0],[0,1],[0,0]]]"] * 150_000) + "]")
    assert cluster.request("PUT", "/v1/regions/many", data=body).ok
    assert "of a node's memory" in cluster.request("POST", "/v1/jobs", json={"raster": "land", "regions": "many"}).text


def resident_bytes_with_children(node, leaving_out):
    """A node has its polygons moved into the map's CRS by a child."""
    pids, pages = {node}, 0
    for children in Path(f"/proc/{node}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            pids.update(map(int, children.read_text().split()))
    for pid in pids - set(leaving_out):
        with contextlib.suppress(OSError):
            pages += int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * mmap.PAGESIZE


@pytest.mark.parametrize(("triangle", "endings"), [
    ("[[[0,0],[1e-3,0],[0,1e-3],[0,0]]]", {"done"}),
    # The projection tears at 180 degrees, so these are followed down to the smallest tiles.
    ("[[[179.99,0],[180.01,0],[180,0.01],[179.99,0]]]", {"done", "refused"})], ids=["anywhere", "on a tear"])
def test_w21_polygons_in_another_crs_take_no_more_than_they_reserve(small, tmp_path, triangle, endings):
    cluster = small("--set", f"request_memory_bytes={GIB}")
    world = save_in_tiles(tmp_path / "world.tif", speckles(2, 8, 8)[:2048], "ESRI:54009", (-18432e3, 9e3, 0, 9216e3, 0, -9e3))
    cluster.run("import", world, "--name", "world")

    def run(count):
        body = json.dumps({"raster": "world", "regions": named_features([("a", {"type": "MultiPolygon", "coordinates": "?"})])})
        answer = ask_slowly(cluster, "POST", "/v1/jobs", analyst(cluster), data=body.replace('"?"', f"[{','.join([triangle] * count)}]"))
        return end_of(cluster, answer)

    assert run(1) == "done"  # It loads PROJ.
    node, *servers = cluster.pids("control-0")
    before = most = resident_bytes_with_children(node, servers)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, 740_000)  # Just within a user's half.
        while not wait([running], timeout=0.02).done:
            most = max(most, resident_bytes_with_children(node, servers))
    assert running.result() in endings
    assert most - before < GIB // 2


def client_hello():
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost").do_handshake()
    return sent.read()


def test_k6_tls_handshakes_without_a_token_do_not_slow_a_user(new_cluster):
    """While the node is frozen, a stranger begins 200 handshakes. Then a user asks on an open connection, and a
    newcomer begins a handshake from another address. Only the order of the answers is judged."""
    cluster = new_cluster("--tls", "--control-nodes", 1, workers=1)
    server = ("127.0.0.1", int(cluster.roster["servers"][0].rsplit(":", 1)[1]))
    trusting = ssl.create_default_context(cafile=cluster.roster["ca_file"])
    with contextlib.ExitStack() as stack:
        sources = ["127.0.0.2"] * 200 + ["127.0.0.1"]
        waiting = [stack.enter_context(socket.create_connection(server, 60, (source, 0))) for source in sources]
        user = stack.enter_context(contextlib.closing(http.client.HTTPSConnection(*server, timeout=60, context=trusting)))
        user.request("GET", "/v1/openapi.json")  # Once it is answered, the node has accepted all the others.
        user.getresponse().read()
        events = stack.enter_context(select.epoll())
        for each in (*waiting, user.sock):
            events.register(each, select.EPOLLIN | select.EPOLLONESHOT)

        hello = client_hello()
        cluster.freeze("control-0")
        node = cluster.pids("control-0")[0]
        eventually(lambda: all(") T " in each.read_text() for each in Path(f"/proc/{node}/task").glob("*/stat")))
        for each in waiting:
            each.sendall(hello)
        user.sock.sendall(b"?\r\n\r\n")  # No other thread has a part in its answer, so no chance has.
        cluster.thaw("control-0")
        order = []
        while len(order) <= len(waiting):
            assert (answered := events.poll(60))
            order += [descriptor for descriptor, _ in answered]
        assert order.index(user.sock.fileno()) < 20 and order.index(waiting[-1].fileno()) < 20


def test_c18_garbage_is_collected_however_many_legends_there_are(new_cluster):
    """These are more records than one page holds. Whether one answer with them all would come in time depends on
    the machine, so TrashTest.ALedgerThatIsTooLargeForOneAnswerIsStillCollected has a ledger for which it never does."""
    cluster = new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=1", workers=1)
    legend = {"legend": {str(code): '"' * 200 for code in range(39)}}  # Just under 16 KiB.

    def add_map(number):
        assert cluster.wait(cluster.submit_synth(f"map-{number}", size=(1, 1)))["state"] == "done"
        eventually(lambda: cluster.request("PUT", f"/v1/maps/map-{number}/legend", json=legend).ok)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_map, range(520)))
    cluster.down()
    cluster.up()
    assert len(eventually(lambda: cluster.request("GET", "/v1/maps")).json()["maps"]) == 520
    upload = eventually(lambda: cluster.request("POST", "/v1/uploads")).json()["id"]
    eventually(lambda: cluster.request("PUT", f"/v1/uploads/{upload}/bait", data=b"x").ok)
    eventually(lambda: cluster.request("DELETE", f"/v1/uploads/{upload}").status_code in (204, 404))
    eventually(lambda: not stored_files(cluster, f"uploads/{upload}"))


def far_address(number):
    return f"127.1.{number // 250}.{1 + number % 250}"


def restart_with_few_files(cluster):
    """Its control node then keeps only some hundreds of connections that have shown no token. Returns its address."""
    cluster.kill("control-0")
    subprocess.run(["prlimit", "--nofile=4096", cluster.program, "cluster", "start", "--dir", cluster.dir, "control-0"], check=True)
    eventually(lambda: cluster.request("GET", "/v1/me").ok)
    return "127.0.0.1", int(cluster.roster["servers"][0].rsplit(":", 1)[1])


def check_a_new_connection_outlives_a_flood(cluster, own_address, addresses):
    server = restart_with_few_files(cluster)
    with contextlib.ExitStack() as stack:
        user = stack.enter_context(contextlib.closing(http.client.HTTPConnection(*server, timeout=60, source_address=(own_address, 0))))
        user.connect()
        flood = [stack.enter_context(socket.create_connection(server, 20, (far_address(each % addresses), 0))) for each in range(800)]
        with contextlib.suppress(ConnectionResetError):
            assert flood[0].recv(1) == b""  # There was no room for all.
        user.request("GET", "/v1/me", headers={"Authorization": f"Bearer {cluster.roster['token']}"})
        assert user.getresponse().status == 200


@pytest.mark.parametrize("own_address, addresses", [("127.0.0.3", 1), ("127.0.0.1", 800)], ids=["a new address", "a known one"])
def test_w50_silent_connections_do_not_close_a_users_new_one(small, own_address, addresses):
    check_a_new_connection_outlives_a_flood(small(), own_address, addresses)


def check_that_idle_strangers_do_not_close_a_burst(cluster, own_address, addresses=800):
    server = restart_with_few_files(cluster)
    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection(server, 20, (far_address(each % addresses), 0))) for each in range(800)]
        with contextlib.suppress(ConnectionResetError):
            assert idle[0].recv(1) == b""  # There was no room for all.
        burst = [stack.enter_context(contextlib.closing(http.client.HTTPConnection(*server, timeout=60, source_address=(own_address, 0))))
                 for _ in range(30)]
        for each in burst:
            each.connect()
        for each in reversed(burst):  # Once the last is answered, the node has accepted them all.
            each.request("GET", "/v1/me", headers={"Authorization": f"Bearer {cluster.roster['token']}"})
            assert each.getresponse().status == 200


def test_u50_idle_strangers_do_not_close_a_burst_from_a_known_address(small):
    check_that_idle_strangers_do_not_close_a_burst(small(), "127.0.0.1")


def test_j72_nor_one_from_a_new_address(small):
    check_that_idle_strangers_do_not_close_a_burst(small(), "127.0.0.3")


def test_w70_nor_do_strangers_with_many_idle_connections_each(small):
    check_that_idle_strangers_do_not_close_a_burst(small(), "127.0.0.3", addresses=30)


def test_j52_handshakes_from_very_many_addresses_do_not_close_a_known_users(new_cluster):
    cluster = new_cluster("--tls", "--control-nodes", 1, workers=1)
    server = restart_with_few_files(cluster)
    sources = [far_address(each) for each in range(450)]
    sources[100] = "127.0.0.1"  # It has just shown a token.
    with contextlib.ExitStack() as stack:
        waiting = [stack.enter_context(socket.create_connection(server, 60, (source, 0))) for source in sources]
        cluster.request("GET", "/v1/me")  # Once it is answered, the node has accepted all the others.
        hello = client_hello()
        cluster.freeze("control-0")
        for each in waiting:
            each.sendall(hello)
        cluster.thaw("control-0")
        assert waiting[100].recv(1) == b"\x16"  # The server's hello.


def test_j61_a_flood_from_very_many_addresses_does_not_close_a_users_first_connection_from_a_new_one(small):
    check_a_new_connection_outlives_a_flood(small(), own_address="127.0.0.3", addresses=800)
