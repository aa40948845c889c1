"""Small requests that must not take a node's memory or time from the others."""

import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import requests
from api_checks import new_user, stored_files
from local_cluster import eventually

from .attacker import WGS84, add_land, analyst, ask_slowly, end_of, import_geotiff, named_features, tiff
from .busy_cluster import GIB, processor_seconds
from .operator_steps import A, within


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
    cluster = small()
    eve, ann = analyst(cluster), analyst(cluster, "ann")
    legend = json.dumps({"legend": {str(code): "" for code in range(1000, 2600)}}, separators=(",", ":"))

    def add(i):
        end_of(cluster, cluster.request("POST", "/v1/maps", headers=eve, json={"name": f"m{i}", "synth": {"size": [1, 1]}}))
        assert cluster.request("PUT", f"/v1/maps/m{i}/legend", headers=eve, data=legend).status_code < 500

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(600)))  # A user may have 2,500.
        before = processor_seconds(cluster, "control-0")
        listing = pool.submit(ask_slowly, cluster, "GET", "/v1/maps", ann)
        time.sleep(0.1)
        wait_seconds = ask_slowly(cluster, "GET", "/healthz", {}).elapsed.total_seconds()
        assert listing.result().status_code == 200
    # The processor's time shows that it is not the machine that is slow. Others take a node's jobs after 0.6 s.
    assert min(wait_seconds, processor_seconds(cluster, "control-0") - before) < 0.6


def test_s10_a_census_of_a_tall_map_in_degrees_stays_within_the_recommended_memory(small):
    cluster = small()
    eve = analyst(cluster)
    tall = {"name": "m", "synth": {"preset": "planet", "size": [1, 120_000_000]}}  # A map may have 17 times the rows.
    end_of(cluster, cluster.request("POST", "/v1/maps", headers=eve, json=tall))
    end_of(cluster, cluster.request("POST", "/v1/jobs", headers=eve, json={"raster": "m"}))
    worker_gib, control_gib = (cluster.peak_memory_bytes(name) / GIB for name in ("worker-0", "control-0"))
    assert worker_gib < 1 and control_gib < 2, f"The worker took {worker_gib:.1f} GiB, and the control node {control_gib:.1f}."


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


HELLOS = """
import collections, contextlib, socket, ssl, struct, sys, time
sent, waiting, end = ssl.MemoryBIO(), collections.deque(), time.monotonic() + 8
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost").do_handshake()
hello = sent.read()
for _ in range(60_000):
    if time.monotonic() > end:
        break
    with contextlib.suppress(OSError):
        waiting.append(socket.create_connection(("127.0.0.1", int(sys.argv[1])), 2, ("127.0.0.2", 0)))
        waiting[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        waiting[-1].sendall(hello)
        if len(waiting) > 800:
            with waiting.popleft() as oldest:
                oldest.recv(1)
"""


def test_k6_tls_handshakes_without_a_token_do_not_slow_a_user(new_cluster):
    """The user has a connection already, and the stranger has another address."""
    cluster = new_cluster("--tls", "--control-nodes", 1, workers=1)
    roster, session = cluster.roster, requests.Session()

    def median_wait(seconds):
        waits, end = [], time.monotonic() + seconds
        while (start := time.monotonic()) < end:
            session.get(f"{roster['servers'][0]}/v1/maps", headers={"Authorization": f"Bearer {roster['token']}"},
                        verify=roster["ca_file"], timeout=30).raise_for_status()
            waits.append(time.monotonic() - start)
        return np.median(waits)

    quiet = median_wait(3)
    with subprocess.Popen([sys.executable, "-c", HELLOS, roster["servers"][0].rsplit(":", 1)[1]]):
        time.sleep(1)
        flooded = median_wait(5)
    assert flooded < max(10 * quiet, 0.1), f"{1000 * flooded:.0f} ms in place of {1000 * quiet:.0f}"


def test_c18_garbage_is_collected_however_many_legends_there_are(new_cluster):
    """It fails where etcd needs over 0.6 s to send 94 MB. On a very fast machine, raise the number of maps."""
    cluster = new_cluster("--control-nodes", 1, "--set", "collect_every_seconds=5", workers=2)
    server, session = cluster.roster["servers"][0], threading.local()
    legend = {"legend": {str(code): '"' * 200 for code in range(39)}}  # Just under 16 KiB.
    users = [new_user(cluster, name) for name in ("ann", "bob")]

    def add_map(number):
        if not hasattr(session, "ask"):
            session.ask = requests.Session().request
        headers = {**users[number % 2], "Idempotency-Key": f"map-{number}"}
        body = {"name": f"map-{number}", "synth": {"size": [1, 1]}}
        job = eventually(lambda: session.ask("POST", f"{server}/v1/maps", json=body, headers=headers).json().get("id"))
        eventually(lambda: "ended" in session.ask("GET", f"{server}/v1/jobs/{job}?wait=9", headers=headers).json())
        eventually(lambda: session.ask("PUT", f"{server}/v1/maps/map-{number}/legend", json=legend, headers=headers).ok)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_map, range(3_000)))
    time.sleep(6)
    upload = eventually(lambda: cluster.request("POST", "/v1/uploads")).json()["id"]
    eventually(lambda: cluster.request("PUT", f"/v1/uploads/{upload}/bait", data=b"x").ok)
    eventually(lambda: cluster.request("DELETE", f"/v1/uploads/{upload}").status_code in (204, 404))
    assert within(40, lambda: not stored_files(cluster, f"uploads/{upload}")), cluster.log(A).splitlines()[-1]
