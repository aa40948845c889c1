"""What an operator does to a ledger, and how a test sees the outcome."""

import contextlib
import json
import time
import uuid

import requests
from local_cluster import eventually
from loopback_ports import reserved_port

SQUARE = {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "map"}}, "features": [
    {"type": "Feature", "properties": {"name": "square"},
     "geometry": {"type": "Polygon", "coordinates": [[[-500, -500], [500, -500], [500, 500], [-500, 500], [-500, -500]]]}}]}
A, B, C = CONTROL = ("control-0", "control-1", "control-2")
QUICK_COLLECTOR = ("--set", "collect_every_seconds=0")


def answer(cluster, method, path, via="control-0", **more):
    """The first that is not "try again"."""
    return eventually(lambda: (got := cluster.request(method, path, via, **more)).status_code != 503 and [got])[0]


def within(seconds, probe):
    """Like `eventually`, but gives None when the time is over."""
    give_up = time.monotonic() + seconds
    while time.monotonic() < give_up:
        with contextlib.suppress(requests.ConnectionError, requests.Timeout):
            if outcome := probe():
                return outcome
        time.sleep(0.05)
    return None


def key():
    return {"Idempotency-Key": uuid.uuid4().hex}


def ledger(cluster, verb, *words, check=True, node=A):
    return cluster.run("ledger", verb, "--config", cluster.config_file(node), *words, check=check)


def back_up(cluster, file):
    ledger(cluster, "backup", file)
    return file


def map_names(cluster, via=A):
    listed = eventually(lambda: (answer := cluster.request("GET", "/v1/maps", via)).ok and answer)
    return {each["name"] for each in listed.json()["maps"]}


def address_of(cluster, node):
    return json.loads(cluster.config_file(A).read_text())["control"][CONTROL.index(node)]


PORTS = ("api_port", "engine_port", "ledger_port", "ledger_peer_port")


def successor_of(cluster, new_cluster, backup, access_key=None):
    """New machines at other addresses, with the cluster's files and its backup. They have not yet taken over."""
    successor = new_cluster(up=False)
    (successor.dir / "config").mkdir(parents=True)
    control = json.loads(cluster.config_file(A).read_text())["control"]
    for address in control:
        for port in PORTS:
            address[port] = reserved_port()
    for file in (cluster.dir / "config").glob("*.json"):
        config = {**json.loads(file.read_text()), "control": control}
        if access_key:
            config["store"]["access_key"] = access_key
        else:
            config["store"]["location"] = str(cluster.dir / "store")
        (successor.dir / "config" / file.name).write_text(json.dumps(config))
    ledger(successor, "restore", backup)
    return successor
