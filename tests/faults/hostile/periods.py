"""Pairs of periods, one quiet and one hostile, in which the other users ask the same questions."""

import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent import futures
from pathlib import Path
from random import Random

from faults.clients.analyst import Analyst
from faults.clients.client import Client, Target
from faults.history import Recorder, now
from faults.rig.nodes import watching_sandboxes
from faults.hostile import payloads
from faults.hostile.attacks import ATTACKS, MIB
from faults.report import CALM
from faults.rig.injector import PATIENCE_SECONDS, Stalled, restart_the_dead, wait_for_health

ALL_ATTACKS = "all-attacks"
HOSTILE_KINDS = [ALL_ATTACKS, *ATTACKS]
PERIOD_SECONDS = 12
TIDYING_PAUSE_SECONDS = 2


class Hostile:
    """The hostile user's own calls are not judged, so they go into a history of their own."""

    def __init__(self, rig, load, shape):
        self._cluster, self._recorder = rig.cluster, load.target.recorder
        self._load, self._shape = load, shape
        self._folder = rig.folder / "maps" / "hostile"
        self._folder.mkdir()
        self._their_map = load.maps[0].name
        target = Target(rig.cluster.servers, rig.cluster.token,
                        Recorder(rig.folder / "hostile.jsonl", faults_recorded=False))
        admin = Client(target, "admin", target.admin_token, Random(0))
        token = admin.insist("POST", "/v1/tokens", {"user": "mallory"})["answer"]["token"]
        self._user = Analyst(target, "mallory", token, Random(0), 0)
        self._breaches, self._known_jobs = [], set()
        self._plan = {"servers": target.servers, "token": token, "their_map": self._their_map,
                      "script": _largest_open_path(target.servers[0]), **self._watch_places()}
        self._prepare()

    def run(self, kinds):
        """The first period of a pair fills caches for the second, so each kind is first in turn.
        All kinds of attack meet the same rounds of questions."""
        for pair, kind in enumerate(kinds):
            for each in (CALM, kind) if pair % 2 else (kind, CALM):
                self._period(each, kinds[:pair].count(kind))

    def _period(self, kind, round_number):
        with watching_sandboxes(self._cluster.nodes), contextlib.nullcontext({}) if kind == CALM else self._attack(kind) as tally:
            start = now()
            clients = self._load.start_round(self._shape.analysts, self._shape.pause_seconds,
                                             round_number, PERIOD_SECONDS)
            in_time = self._await(clients)
        self._recorder.write("period", kind=kind, start=start, end=now(), **tally)
        if not in_time:
            self._recorder.write("stall", what=f"The clients were not served during {kind}.")
            raise Stalled
        for client in clients:
            client.result()
        for node in self._cluster.nodes:
            self._recorder.write("memory", node=node.name, peak_bytes=node.peak_memory_bytes(),
                                 limit_bytes=node.recommended_memory_bytes)
        wait_for_health(self._cluster, self._recorder, kind)
        if kind != CALM:
            self._tidy_up()

    def _await(self, clients):
        end = now() + PERIOD_SECONDS + PATIENCE_SECONDS
        while now() < end:
            restart_the_dead(self._cluster, self._recorder, disk_full=False)
            if not futures.wait(clients, timeout=0.1).not_done:
                return True
        return False

    @contextlib.contextmanager
    def _attack(self, kind):
        """Gives a tally, which is filled once the attack is over."""
        plan, tally = self._folder / "plan.json", {}
        attacks = list(ATTACKS) if kind == ALL_ATTACKS else [kind]
        plan.write_text(json.dumps({**self._plan, "attacks": attacks}))
        with subprocess.Popen([sys.executable, Path(__file__).parent.parent, "attack", plan],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as attacker:
            yield tally
            tally.update(json.loads(attacker.communicate()[0]))
        while self._breaches:
            tally["breaches"].append(self._breaches.pop())

    def _tidy_up(self):
        """He cancels and purges, so that the next quiet period is quiet and his quotas have room.
        A node may still be checking his polygons, so he goes on until no new job appears."""
        self._user.target.deadline = now() + PATIENCE_SECONDS
        while jobs := self._new_jobs():
            for job in jobs:
                if job["state"] == "pending":
                    self._user.insist("POST", f"/v1/jobs/{job['id']}/cancel")
            for job in jobs:
                if job["state"] != "failed" and "patch_classes" not in json.dumps(job):
                    self._user.insist("DELETE", f"/v1/trash/{job['id']}")
            time.sleep(TIDYING_PAUSE_SECONDS)

    def _new_jobs(self):
        jobs = list(itertools.takewhile(lambda job: job["id"] not in self._known_jobs,
                                        self._user.all_jobs()))
        self._known_jobs.update(job["id"] for job in jobs)
        return jobs

    def _watch_places(self):
        """A pipe and a port that no node has any business to open."""
        pipe, listener = str(self._folder / "pipe"), socket.create_server(("127.0.0.1", 0))
        os.mkfifo(pipe)

        def watch(wait_for_a_visit, what):
            while True:
                wait_for_a_visit().close()
                self._breaches.append(f"A node opened a {what} that the hostile user named.")
                time.sleep(1)

        for watcher in ((lambda: open(pipe, "wb"), "file"), (lambda: listener.accept()[0], "port")):
            threading.Thread(target=watch, args=watcher, daemon=True).start()
        return {"pipe": pipe, "url": f"http://127.0.0.1:{listener.getsockname()[1]}/a.tif"}

    def _prepare(self):
        user = self._user
        user.target.deadline = now() + 3 * PATIENCE_SECONDS
        for name, vrt, *options in (("noise", payloads.noise_vrt(self._folder)),
                                    ("blank", payloads.blank_vrt(), "--fill", "none")):
            (self._folder / f"{name}.vrt").write_text(vrt)
            if not user.import_map(name, {}, self._make("import", self._folder / f"{name}.vrt", *options)):
                raise RuntimeError(f"The import of {name} failed; hostile.jsonl says why.")
        user.insist("PUT", "/v1/regions/padded", payloads.padded_regions(63 * MIB))
        window = {"raster": "noise", "window": [0, 0, 1024, 1024]}
        result, table = (user.wait(user.submit({**window, **job}))
                         for job in ({"grid": 40}, {"patches": True}))
        assert result["state"] == table["state"] == "done", (result, table)
        self._plan.update(
            downloads=[f"/v1/jobs/{result['id']}/result", f"/v1/jobs/{table['id']}/patches"],
            upload=user.insist("POST", "/v1/uploads")["answer"]["id"],
            maps_with_a_bad_crs=list(self._upload_bad_crss()))
        self._new_jobs()

    def _upload_bad_crss(self):
        """Refusing the import is as good as refusing each job."""
        files = self._make("synth", "--size", "64x64")
        manifest = (files / "manifest").read_bytes()
        for number, wkt in enumerate(payloads.crss_that_name(self._plan["pipe"])[:3]):
            (files / "manifest").write_bytes(payloads.manifest_with_crs(manifest, wkt))
            self._user.import_map(f"bad-crs-{number}", {}, files)
            yield f"bad-crs-{number}"

    def _make(self, *words):
        folder = self._folder / str(len(list(self._folder.iterdir())))
        subprocess.run([self._cluster.program, *words, "--to", folder, "--threads", "4"],
                       check=True, capture_output=True)
        return folder


def _largest_open_path(server):
    """The page's script, unless the program was built without the page."""
    with urllib.request.urlopen(server) as page:
        scripts = re.findall(r'/assets/[^"]+\.js', page.read().decode())
    return scripts[0] if scripts else "/v1/openapi.json"
