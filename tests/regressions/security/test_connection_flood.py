"""A flood of new connections without a token, beside a user whose address the node knows."""

import collections
import contextlib
import multiprocessing
import os
import socket
import statistics
import struct
import time

import pytest
from local_cluster import eventually

from .test_hostile_requests import client_hello

# It compares waits, and its flood would starve the tests beside it. See journal/bugs/security/b80-flood-of-connections.md.
IS_QUIET = "QUIET_MACHINE" in os.environ


def flood(port, source):
    hello, held = client_hello(), collections.deque()
    while True:
        held.append(link := socket.socket())
        link.settimeout(0.02)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with contextlib.suppress(OSError):
            link.bind((source, 0))
            link.connect(("127.0.0.1", port))
            link.send(hello)
        if len(held) > 900:
            held.popleft().close()


def turn_away(server):
    while True:
        server.accept()[0].close()


@contextlib.contextmanager
def in_a_process(work, *arguments):
    (process := multiprocessing.Process(target=work, args=arguments)).start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def median_wait_while_flooding(cluster, port):
    with in_a_process(flood, port, "127.0.0.2"), in_a_process(flood, port, "127.0.0.3"):
        time.sleep(2)
        return statistics.median(cluster.request("GET", "/v1/maps").elapsed.total_seconds() for _ in range(9))


def test_a_full_queue_of_strangers_in_the_kernel_leaves_room_for_a_known_address(small):
    cluster = small()
    server = "127.0.0.1", int(cluster.roster["servers"][0].rsplit(":", 1)[1])

    def connects(source, seconds):
        with contextlib.suppress(TimeoutError), socket.create_connection(server, seconds, (source, 0)):
            return True
        return False

    def passes_a_full_queue():
        eventually(lambda: cluster.request("GET", "/v1/me").ok)
        cluster.freeze("control-0")
        try:
            while connects("127.0.0.2", 2):
                pass
            return connects("127.0.0.1", 5)
        finally:
            cluster.thaw("control-0")

    eventually(passes_a_full_queue, 30)  # The kernel may be told of an address a moment later.


@pytest.mark.skipif(not IS_QUIET, reason="QUIET_MACHINE=1 runs its flood")
def test_b80_a_flood_of_new_connections_does_not_slow_a_known_user(new_cluster):
    cluster = new_cluster("--tls", "--control-nodes", 1, workers=1)
    assert cluster.request("GET", "/v1/maps").ok
    with socket.create_server(("127.0.0.1", 0), backlog=4096) as other, in_a_process(turn_away, other):
        usual = median_wait_while_flooding(cluster, other.getsockname()[1])
    assert median_wait_while_flooding(cluster, int(cluster.roster["servers"][0].rsplit(":", 1)[1])) < 5 * usual
