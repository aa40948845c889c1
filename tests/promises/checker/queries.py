"""Clients that send queries, and jobs on several maps, while the names beneath them change.

Such an ask has "maps" in the place of "raster". Its "ward" picks one region of a set, by a name that every
version of the set has. Its "more" holds options that only `verify` can judge.
"""

import contextlib
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from checker.client import Client, is_final, request_of
from checker.faults import fault
from checker.load import Load
from checker.owners import SERIALS, Lost, MapOwner, RegionsOwner
from checker.rig import PATIENCE, run
from checker.truth import POLYGON_CRS, RECLASS, SMALL, WINDOW

QUERY_KINDS = ("store-away-from-warm-controls", "purge-under-waiting-queries")
AFRESH = {"no_reuse": True}
WARDS = ("a", "b")
MORE = ({"reclass": {"30": "background"}}, {"metrics": ["np", "area_md", "tca"], "edge_depth": 2}, {"kind": "change"})


def request_for(ask, truth):
    request = request_of({name: value for name, value in ask.items() if name not in ("maps", "ward", "more")}, truth)
    picked = {"region_field": "ward", "region": ask["ward"]} if "ward" in ask else {}
    return {"raster": ask["maps"], **request, **picked, **ask.get("more", {})}


def query(client, ask, node=None, timeout=5):
    headers = {"Patchcensus-Visitor": f"visitor-{client.random.randrange(3)}"}
    request = request_for(ask, client.trial.truth)
    call = client.call("POST", "/v1/query", request, node=node, timeout=timeout, headers=headers)
    if is_final(call):
        client.write("query", ask=ask, detail=call.get("answer", {}).get("detail"), blob=call.get("blob"),
                     **{name: call[name] for name in ("user", "node", "sent", "received", "status")})
    return call


def insist_on(client, ask, node=None):
    while not is_final(call := query(client, ask, node, timeout=25)):
        time.sleep(0.1)
    return call


class Asking:
    """An owner who asks two nodes about its name, the moment that a change is confirmed."""

    def commit(self):
        super().commit()
        for node in self.random.sample(self.client.nodes, 2):
            query(self.client, {**self.question(), "connectivity": 8}, node, timeout=1.5)

    def _act(self):
        super()._act()
        if self.trash and self.load.gives_up and self.random.random() < 0.4:
            self._look()
            self.purge()


class AskingMapOwner(Asking, MapOwner):
    def question(self):
        return {"maps": self.random.choice([self.name, [self.name], "map-*"]), "window": WINDOW}

    def put(self):
        self._import()


class AskingRegionsOwner(Asking, RegionsOwner):
    def question(self):
        return {"maps": SMALL[0], "set": self.name, "ward": self.random.choice(WARDS)}

    def put(self):
        self.load.with_wards.add(self.name)
        drawn = self.random.choice(list(POLYGON_CRS))
        polygons = self.load.trial.truth.polygons[drawn]
        features = [{**feature, "properties": {**feature["properties"], "ward": ward}}
                    for feature, ward in zip(polygons["features"], WARDS, strict=True)]
        text = json.dumps({**polygons, "features": features}).ljust(2000 + next(SERIALS)).encode()
        self.begin({"drawn": drawn, "bytes": len(text), "blob": self.load.trial.recorder.keep(text)},
                   self.with_current_in_trash())
        self.change("13", "PUT", f"/v1/regions/{self.name}?overwrite=true&{urlencode(self.conditions())}", text)


class QueryingLoad(Load):
    """The usual clients, and beside them those of this file."""

    def __init__(self, rig, random):
        super().__init__(rig, random)
        self.with_wards = set()

    def _more_habits(self):
        return [*((self._bound(self._query, f"portal{n % 2}"), 0.1) for n in range(4)),
                (self._bound(self._submit_layers, "portal0"), 0.5), (self._bound(self._query_when_fired, "admin"), 1),
                (AskingMapOwner(self).step, 0.2), (AskingRegionsOwner(self).step, 0.2)]

    def _draw(self, random):
        names, sets = [*SMALL[:2], *self.names["map"]], self.names["regions"][:]
        ask = {"maps": random.choice([random.choice(names), random.sample(names, 2), "map-*", "m*"]), "connectivity": 8}
        area = random.choice(["whole", "window", "drawn", "set", "set"])
        if area == "window":
            ask["window"] = WINDOW
        elif area == "set" and sets:
            ask["set"] = random.choice(sets)
            if ask["set"] in self.with_wards:
                ask["ward"] = random.choice(WARDS)
        elif area != "whole":
            ask["drawn"] = random.choice(list(POLYGON_CRS))
        dice = random.random()
        if dice < 0.2 and area != "whole":
            ask["more"] = random.choice(MORE)
            if "kind" in ask["more"]:
                ask["maps"] = random.sample(names, 2)
        elif dice < 0.4:
            ask.update(connectivity=4, reclass=RECLASS)
        elif dice < 0.45 and area == "whole":
            ask["maps"] = [random.choice(names), "big"]
        if random.random() < 0.2 and "more" not in ask:
            ask["tile"] = random.choice([7, 33, 100])
        return ask

    def _query(self, client):
        """Some hang up almost at once. Half must reach the workers, whatever their node remembers."""
        ask = {**self._draw(client.random), **client.random.choice([{}, AFRESH])}
        query(client, ask, timeout=client.random.choice([0.02, *[5] * 19]))

    def _submit_layers(self, client):
        ask = self._draw(client.random)
        if isinstance(ask["maps"], str) and "*" not in ask["maps"]:
            ask["maps"] = [ask["maps"]]
        job = client.submit(ask, request_for(ask, self.trial.truth))
        query(client, ask)
        if (job := client.wait(job)) and job["state"] == "done":
            client.download(job)

    def _query_when_fired(self, admin):
        name, ask = f"leaver-{next(SERIALS)}", {"maps": SMALL[0], "window": WINDOW, "connectivity": 8}
        made = self._new_token(admin, name)
        leaver, serial = Client(self.rig, name, made["secret"], admin.random), next(SERIALS)
        for node in leaver.nodes:
            query(leaver, ask, node, timeout=0.5)
        state = {"now": None, "trash": None}
        admin.write("change", serial=serial, kind="token", name=name, user=None, state=state)
        if admin.insist("DELETE", f"/v1/tokens/{made['answer']['id']}")["status"] in (204, 404):
            admin.write("changed", serial=serial, state=state)
        for node in leaver.nodes:
            query(leaver, ask, node, timeout=0.5)

    def probe(self):
        """A query must get its answer in time too."""
        if super().probe():
            with self.prober.within(PATIENCE):
                insist_on(self.prober, {"maps": [SMALL[0], "big"], "connectivity": 8, **AFRESH})
                return True
        return False


@fault(QUERY_KINDS[0], False, needs_root=True)
def cover_the_store_under_warm_controls(episode):
    """Workers keep no copy of a folder's cells, so they keep the store. tests/faults takes S3 from them all."""
    rig, client = episode.rig, episode.load.prober
    ask = {"maps": SMALL[:2], "drawn": "p0", "connectivity": 8}

    def ask_each_node(promise, when):
        for node in client.nodes:
            status = None
            with client.within(PATIENCE):
                status = max(insist_on(client, each, node)["status"] for each in (ask, {**ask, **AFRESH}))
            if status != 200:
                rig.write("stall", promise=promise, what=f"node {node} answered no query in {PATIENCE} s {when}")
                return

    ask_each_node("17", "on a whole cluster")
    inside = [["nsenter", "--mount", "--target", node.process.pid] for node in rig.controls if node.process]
    for words in inside:
        run(*words, "mount", "-t", "tmpfs", "cover", rig.trial.store)
    for _ in range(3):
        time.sleep(2)
        ask_each_node("32", "without the store")
    yield
    for words in inside:
        run(*words, "umount", "--lazy", rig.trial.store)


@fault(QUERY_KINDS[1], False)
def purge_under_waiting_queries(episode):
    """The workers stand still while a map and a set are deleted, purged and collected."""
    rig, load = episode.rig, episode.load
    owners = land, wards = AskingMapOwner(load), AskingRegionsOwner(load)
    for owner in owners:
        while not (owner.name and owner.now):
            owner.step()
    asks = [{"maps": [SMALL[0], land.name], "connectivity": 8, **area} for area in ({}, {"set": wards.name, "ward": WARDS[0]})]
    for node in rig.workers:
        node.signal(signal.SIGSTOP)
    with ThreadPoolExecutor(2 * len(rig.controls)) as pool:
        waiting = [pool.submit(query, load.user("portal0"), ask, node, 30) for ask in asks for node in load.admin.nodes]
        time.sleep(0.5)
        for owner in owners:
            with contextlib.suppress(Lost):
                owner.delete()
                while owner.trash:
                    owner.purge()
        time.sleep(episode.random.choice([1, 4, 8]))
        for node in rig.workers:
            node.signal(signal.SIGCONT)
    episode.notes["statuses"] = [each.result()["status"] for each in waiting]
    yield
