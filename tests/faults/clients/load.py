"""A mixed and uneven load on a running cluster, and the audit that follows it."""

import contextlib
import itertools
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

from faults.clients.analyst import Analyst
from faults.clients.client import Client, OutOfTime
from faults.clients.portal import QUERY, Portal
from faults.clients.questions import CHANGES, Map
from faults.clients.replacer import Replacer
from faults.clients.sweeper import AimedStrip, Sweeper
from faults.history import now

USERS = ("ana", "ben", "cho", "dee", "flood", "curator", "aim")
CHANGING_SIZE = [900, 800]
FLOOD_JOBS = 16


class Load:
    def __init__(self, target, reference, seed, questions=16):
        self.target = target
        self.maps = []
        self._reference = reference
        self._seed, self._random = seed, Random(seed)
        self._questions = questions
        # Names of this run's own, so that several runs can use one cluster.
        self._run = secrets.token_hex(3)
        self._admin = Client(target, "admin", target.admin_token, Random(seed))
        self._tokens = {user: self._new_token(user)["token"] for user in USERS}
        self._client_numbers = {user: itertools.count() for user in USERS}
        self._changing = [self._stocked(f"changing-{self._run}-{n}", CHANGING_SIZE, 4)
                          for n in range(2)]
        self.aimed_strip = AimedStrip(f"aimed-{self._run}", Random(seed))
        self._replacer = Replacer(f"replaced-{self._run}")
        self._revoked = []
        self._stopping = threading.Event()
        self._pool = None
        self._clients = []

    def analyst(self, user):
        return Analyst(self.target, f"{user}-{self._run}", self._tokens[user],
                       Random(self._random.random()), next(self._client_numbers[user]))

    def import_map(self, source):
        name = f"{source['synth']['preset']}-{self._run}-{len(self.maps)}"
        files = self._reference.local_copy(source) if source.get("degrees") else None
        if not self.analyst("curator").import_map(name, source, files):
            raise RuntimeError(f"The import of {name} failed; the history says why.")
        self.use_map(name, None)
        if not source.get("degrees"):
            self.maps[-1].add_wordings()

    def use_map(self, name, source):
        """`source` is needed for a map that this run did not import."""
        found = self._admin.insist("GET", f"/v1/maps/{name}")["answer"]
        if source:
            self.target.recorder.write("map", name=name, version=found["version"], source=source)
        self.maps.append(self._stocked(name, found["size"], self._questions))

    def ask_for_everything(self):
        """So that even a short history holds a table and a labelled map, and caches are warm."""
        analyst = self.analyst("ana")
        job = analyst.submit({"raster": self.maps[-1].name, "patches": True, "labels": "id"})
        analyst.download(analyst.wait(job))
        for known in self.maps:
            analyst.download(analyst.wait(analyst.submit({"raster": known.name})))

    def start(self, analysts, pause_seconds, sweeps=False, queries=False):
        habits = self._habits(analysts, pause_seconds, sweeps)
        if queries:
            portal = Portal(self.maps, self._changing)
            habits += [(portal.ask, self.analyst(user), pause_seconds / 4) for user in USERS[:3]]
            habits.append((self._query_with_revoked_tokens, self.analyst(USERS[0]), pause_seconds))
        self._pool = ThreadPoolExecutor(len(habits))
        self._clients = [self._pool.submit(self._repeat, *habit) for habit in habits]

    def start_round(self, analysts, pause_seconds, number, seconds):
        """The same load for a while. Rounds of one number ask the same questions at the same times,
        and leave none out however slow the answers are. Returns a future for each client."""
        habits, start = self._habits(analysts, pause_seconds, sweeps=False), now()
        self._pool = ThreadPoolExecutor(len(habits))
        self._clients = [
            self._pool.submit(self._follow_script, Random(f"{self._seed} {number} {index}"),
                              start, start + seconds, *habit)
            for index, habit in enumerate(habits)]
        return self._clients

    def _habits(self, analysts, pause_seconds, sweeps):
        """What each client does again and again, the client, and its mean pause."""
        habits = [(self._ask, self.analyst(USERS[n % 7 // 2]), pause_seconds * (1 + n % 3))
                  for n in range(analysts)]
        habits += [(self._flood, self.analyst("flood"), pause_seconds * 30),
                   (self._curate, self.analyst("curator"), pause_seconds * 2),
                   (self._administer, self._admin, pause_seconds * 8)]
        if sweeps:
            sweeper = Sweeper(self.maps[0], f"strip-{self._run}", self._random)
            habits += [(sweeper.sweep, self.analyst("dee"), pause_seconds),
                       (sweeper.renew, self.analyst("curator"), pause_seconds * 2)]
        habits.append((self._replacer.replace, self.analyst("curator"), pause_seconds * 2))
        habits.append((self._ask_for_moving_windows, self.analyst(USERS[0]), pause_seconds))
        habits.append((self._ask_for_changes, self.analyst(USERS[1]), pause_seconds * 2))
        habits.append((self._ask_for_outlines, self.analyst(USERS[2]), pause_seconds * 2))
        return habits

    def finish(self, patience_seconds):
        """Call it when the faults are over. Waits for every job, then reads everything again."""
        self._stopping.set()
        self.target.deadline = now() + patience_seconds
        for client in self._clients:
            client.result()
        self.target.recorder.write("audit")
        with contextlib.suppress(OutOfTime):
            self._audit(patience_seconds)
            self.target.recorder.write("audited")

    def _stocked(self, name, size, questions):
        return Map(name, size).stock(self._random, questions)

    def _new_token(self, user):
        request = {"user": f"{user}-{self._run}"}
        return self._admin.insist("POST", "/v1/tokens", request)["answer"]

    def _repeat(self, habit, client, pause_seconds):
        with contextlib.suppress(OutOfTime):
            while not self._stopping.wait(client.random.expovariate(1 / pause_seconds)):
                habit(client)

    def _follow_script(self, script, due, end, habit, client, pause_seconds):
        with contextlib.suppress(OutOfTime):
            while (due := due + script.expovariate(1 / pause_seconds)) < end:
                self._stopping.wait(due - now())
                # Afresh each time, because a longer wait takes more calls, and each draws a node.
                client.random.seed(script.random())
                habit(client)

    def _ask(self, analyst):
        random = analyst.random
        if random.random() < 0.1:
            analyst.repeat_an_old_request()
        popularity = [1 / (rank + 1) for rank in range(len(self.maps))]
        maps = self._changing if random.random() < 0.2 else random.choices(self.maps, popularity)
        job = analyst.submit(random.choice(maps).request(random))
        if job:
            analyst.follow(job)

    def _ask_for_moving_windows(self, analyst):
        job = analyst.submit(analyst.random.choice(self.maps).moving_window_request(analyst.random))
        if job:
            analyst.follow(job)

    def _ask_for_outlines(self, analyst):
        job = analyst.submit(analyst.random.choice(self.maps).outlines_request(analyst.random))
        if job:
            analyst.follow(job)

    def _ask_for_changes(self, analyst):
        """Between the two maps that are being replaced and deleted."""
        names = [known.name for known in analyst.random.sample(self._changing, 2)]
        job = analyst.submit({"raster": names, "kind": "change", **analyst.random.choice(CHANGES)})
        if job:
            analyst.follow(job)

    def _flood(self, analyst):
        requests = [self.maps[0].request(analyst.random) for _ in range(FLOOD_JOBS)]
        for job in filter(None, [analyst.submit(request) for request in requests]):
            analyst.follow(job)

    def _curate(self, curator):
        """Replaces and deletes maps while the others ask about them."""
        random = curator.random
        name = random.choice(self._changing).name
        source = {"synth": {"preset": "typical", "size": CHANGING_SIZE,
                            "seed": random.randrange(4)}}
        if random.random() < 0.2:
            curator.insist("DELETE", f"/v1/maps/{name}")
        else:
            uploaded = random.random() < 0.3
            curator.import_map(name, source, uploaded and self._reference.local_copy(source))

    def _administer(self, admin):
        admin.call("GET", "/v1/jobs?limit=20")
        token = self._new_token(f"leaver{len(self._revoked)}")
        if "token" in token:
            leaver = Client(self.target, token["user"], token["token"], admin.random)
            leaver.call("GET", "/v1/maps")
            admin.insist("DELETE", f"/v1/tokens/{token['id']}")
            leaver.call("GET", "/v1/maps")
            self._revoked.append(leaver)

    def _query_with_revoked_tokens(self, analyst):
        for leaver in self._revoked[-1:]:
            Client(self.target, leaver.user, leaver.token, analyst.random).call("POST", QUERY, {"raster": self.maps[-1].name})

    def _audit(self, patience_seconds):
        nodes = range(len(self.target.servers))
        self.target.deadline = now() + patience_seconds
        for leaver, node in itertools.product(self._revoked, nodes):
            leaver.insist("GET", "/v1/maps", node=node)
        with ThreadPoolExecutor(len(USERS)) as pool:
            list(pool.map(lambda user: self._audit_jobs(self.analyst(user), patience_seconds), USERS))

    def _audit_jobs(self, auditor, patience_seconds):
        for job in auditor.all_jobs():
            self.target.deadline = now() + patience_seconds
            ended = auditor.wait(job)
            for node in range(len(self.target.servers)):
                auditor.insist("GET", f"/v1/jobs/{job['id']}", node=node)
            if ended and ended["state"] == "done":
                auditor.download(ended)
