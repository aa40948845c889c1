"""The attacks. They run in a process of their own, so that they do not slow the honest clients."""

import contextlib
import itertools
import json
import os
import random
import resource
import sys
import threading
from pathlib import Path

from faults.hostile import payloads
from faults.hostile.attacker import Attacker

MIB = 1 << 20
ATTACKS = {}


def attack(function):
    ATTACKS[function.__name__.replace("_", "-")] = function
    return function


def _submit_in_turn(attacker, jobs, pause_seconds):
    bodies = itertools.cycle([json.dumps(job).encode() for job in jobs])
    attacker.repeat(lambda: attacker.send("POST", "/v1/jobs", next(bodies)), 1, pause_seconds)


@attack
def jobs_that_need_memory(attacker):
    jobs = [{"grid": 224}, {"grid": 16, "metrics": ["np"]}, {"grid": 25, "metrics": ["all"]},
            {"regions": payloads.bands(2_000, 16), "metrics": ["np"]},
            {"tile": 4096, "edge_depth": 1}, {"patches": True, "labels": "id", "metrics": ["all"]}]
    _submit_in_turn(attacker, [{"raster": "noise", **job} for job in jobs], 0.1)


@attack
def jobs_that_take_long(attacker):
    bands = payloads.bands(150, payloads.NOISE_SIDE)
    _submit_in_turn(attacker, [
        {"raster": "noise", "regions": bands, "metrics": ["np"], "tile": 4},
        {"raster": attacker.plan["their_map"], "tile": 1},
        {"raster": attacker.plan["their_map"], "edge_depth": 100},
        {"raster": "blank", "grid": 1000, "metrics": ["np"]}], 0.1)


@attack
def jobs_that_pass_for_small(attacker):
    """Small jobs have slots of their own, and their tasks pass those of large ones."""
    jobs = [{"grid": 96}, {"tile": 16, "patches": True, "labels": "id"}, {"edge_depth": 100}]
    _submit_in_turn(attacker, [{"raster": "noise", "window": [0, 0, 1024, 1024], **job}
                               for job in jobs], 0.05)


@attack
def large_imports(attacker):
    sides = itertools.cycle([8_000_000, 30_000])
    attacker.repeat(lambda: attacker.send("POST", "/v1/maps", {
        "name": "large", "overwrite": True, "synth": {"size": [next(sides)] * 2}}), 1, 0.5)


@attack
def ledger_filling(attacker):
    """The shorter request is about the longest that the ledger itself keeps."""
    for classes in (12_000, 450):
        job = {"window": [0, 0, 8, 8], "patches": True, "patch_classes": list(range(1, classes))}
        attacker.repeat(lambda job=job: attacker.submit("noise", **job), 3, 0.01)


@attack
def slow_polygons(attacker):
    for rings in payloads.slow_rings():
        body = json.dumps({"raster": "noise", "regions": payloads.one_polygon(rings)}).encode()
        attacker.repeat(lambda body=body: attacker.send("POST", "/v1/jobs", body), 6, 0.1)


@attack
def large_bodies(attacker):
    padded = payloads.padded_regions(63 * MIB)
    job = b'{"raster": "noise", "regions": ' + padded + b"}"
    attacker.repeat(lambda: attacker.send("PUT", "/v1/regions/more?overwrite", padded), 1, 0.5)
    attacker.repeat(lambda: attacker.send("POST", "/v1/jobs", job), 2, 0.5)
    attacker.repeat(lambda: attacker.submit("noise", regions="padded"), 3, 0.1)


@attack
def costly_json(attacker):
    body = b'{"a":[' + b"{}," * 21_000 + b"{}]}"
    for token in ("wrong", None):
        attacker.repeat(lambda token=token: attacker.send("POST", "/v1/jobs", body, token), 20, 0.1)


@attack
def anonymous_connections(attacker):
    unread = attacker.head("GET", attacker.plan["script"], signed=False)
    for message in [unread] * 2_600 + [b"", b"GET /healthz HTTP/1.1\r\nX: "] * 800:
        attacker.hold(message)


@attack
def slow_clients(attacker):
    upload = attacker.head("PUT", f"/v1/uploads/{attacker.plan['upload']}/file", 64 * MIB)
    trickling = [client for _ in range(10) for client in attacker.hold(upload)]
    for path in attacker.plan["downloads"] * 32:
        attacker.hold(attacker.head("GET", path))
    while not attacker.stopping.wait(1):
        for client in trickling:
            with contextlib.suppress(OSError):
                client.send(b"x")


@attack
def large_downloads(attacker):
    attacker.repeat(lambda: attacker.send("GET", random.choice(attacker.plan["downloads"])), 16, 0.1)


@attack
def files_and_hosts(attacker):
    """Each request names a pipe or a port that `Hostile` watches."""
    pipe, url = attacker.plan["pipe"], attacker.plan["url"]

    def name_them():
        for place in (pipe, url):
            for crs in payloads.crss_that_name(place):
                attacker.submit("noise", regions=payloads.one_polygon(crs=crs))
            for source in (place, f"file://{place}", f"/vsicurl/{place}", payloads.vrt_of(place)):
                attacker.send("POST", "/v1/maps", {"name": "theft", "url": source})
        for name in attacker.plan["maps_with_a_bad_crs"]:
            attacker.submit(name, regions=payloads.one_polygon())

    attacker.repeat(name_them, 1, 0.2)


@attack
def harmful_text(attacker):
    def name_things():
        for name in ("=HYPERLINK(A1)", "\x1b]0;title\x07\x1b[2J", "a\r\nb", "\ud800"):
            attacker.submit("noise", regions=payloads.one_polygon(name=name), patches=True)
            attacker.submit(name)

    attacker.repeat(name_things, 1, 0.2)


def run_attacks(plan_file):
    """Until the standard input ends. Then prints what each attack got back."""
    attacker = Attacker(json.loads(Path(plan_file).read_text()))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.nice(10)  # A real attacker would use processors of his own.
    for name in attacker.plan["attacks"]:
        threading.Thread(target=ATTACKS[name], args=(attacker,), name=name, daemon=True).start()
    sys.stdin.read()
    attacker.stopping.set()
    statuses = {name: dict(attacker.statuses[name]) for name in attacker.plan["attacks"]}
    print(json.dumps({"statuses": statuses, "breaches": sorted(attacker.server_errors)}))
