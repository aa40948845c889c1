#!/usr/bin/python3
"""Times one analyst's small jobs while other clients attack the same control node.

    bench/hostile_clients.py [--connections 500] [ATTACK...]

It starts a local cluster in a temporary folder, and sends only to loopback.
"""

import argparse
import contextlib
import http.client
import multiprocessing
import re
import resource
import selectors
import socket
import tempfile
import time
import urllib.parse
import urllib.request

import harness

SECONDS_OF_EACH = 4


def request(method, path, token="", body=b"", more=""):
    signed = f"Authorization: Bearer {token}\r\n" if token else ""
    head = f"{method} {path} HTTP/1.1\r\n{signed}{more}Content-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


def attacks(cluster, admin):
    eve = admin.call("POST", "/v1/tokens", {"user": "eve"})["token"]
    client = harness.Client(cluster.servers, eve)
    for _ in range(500):
        client.timed("tiny", {})
    table = client.submit("noise", {"patches": True, "connectivity": 4})
    client.result(table)
    version = client.call("GET", "/v1/maps/noise")["version"]
    page = urllib.request.urlopen(cluster.servers[0]).read().decode()
    costly = b'{"a":[' + b"{}," * 21_000 + b"{}]}"
    return {
        "none": None,
        "json_with_wrong_token": request("POST", "/v1/jobs", "wrong", costly),
        "json": request("POST", "/v1/jobs", eve, costly),
        "wrong_tokens": request("GET", "/v1/me", "wrong"),
        "many_headers": request("GET", "/nowhere", more="a:\r\n" * 4000),
        "metrics": request("GET", "/metrics"),
        "script": request("GET", re.search(r'/assets/[^"]+\.js', page)[0]),
        "job_lists": request("GET", "/v1/jobs?limit=500", eve),
        "pictures": request("GET", f"/v1/maps/noise/{version}/pictures/0/0/0", eve),
        "tables": request("GET", f"/v1/jobs/{table}/patches", eve),
    }


def flood(server, message, connections):
    """Each connection sends its request again whenever an answer begins."""
    selector = selectors.DefaultSelector()
    room = bytearray(1 << 20)

    def connect():
        client = socket.create_connection((server.hostname, server.port))
        selector.register(client, selectors.EVENT_READ)
        client.sendall(message)

    for _ in range(connections):
        connect()
    while True:
        for key, _ in selector.select():
            with contextlib.suppress(OSError):
                if size := key.fileobj.recv_into(room):
                    if room.find(b"HTTP/1.1 ", 0, size) >= 0:
                        key.fileobj.sendall(message)
                    continue
            selector.unregister(key.fileobj)
            key.fileobj.close()
            connect()


def measure(cluster, name, message, connections):
    server = urllib.parse.urlsplit(cluster.servers[0])
    attacker = multiprocessing.Process(target=flood, args=(server, message, connections))
    if message:
        attacker.start()
        time.sleep(1)
    analyst = harness.Client(cluster.servers[:1], cluster.token)
    analyst.connection = http.client.HTTPConnection(server.netloc, timeout=600)
    waits, end = [], time.monotonic() + SECONDS_OF_EACH
    while time.monotonic() < end:
        waits.append(1000 * analyst.timed("tiny", {})[0])
    memory = cluster.memory_mb("control", "VmRSS")
    if message:
        attacker.kill()
        attacker.join()
    print(f"{name:22} {len(waits):4} jobs, in ms: {harness.spread(waits)}; {memory:.0f} MB")
    time.sleep(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=500)
    parser.add_argument("attack", nargs="*")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder, harness.LocalCluster(folder, 2) as cluster:
        for name, size in ("tiny", "64x64"), ("noise", "3000x3000"):
            words = "synth", "--name", name, "--size", size, "--preset", "percolation"
            harness.patchcensus(*words, env=cluster.env)
        admin = harness.Client(cluster.servers, cluster.token)
        for name, message in attacks(cluster, admin).items():
            if name in (options.attack or [name]):
                measure(cluster, name, message, options.connections)


if __name__ == "__main__":
    main()
