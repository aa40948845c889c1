"""Clients that ask nearly the same again and again, while all that their questions name is replaced.

Such an ask has "lands", the names of its maps; "options", from variants.py; and "stored", the name of the map or
set that stands for STORED in each option.
"""

import contextlib
import copy
import json
from collections.abc import Callable
from random import Random
from typing import Any
from urllib.parse import urlencode

from checker.client import Client, is_final
from checker.load import Load
from checker.owners import SERIALS, CommandLine, Lost, MapOwner, Owner, RegionsOwner
from checker.rig import PATIENCE, Rig
from checker.trial import Trial
from checker.variants import (
    DETAILS,
    DISTRICTS,
    DRAWINGS,
    LANDS,
    PICKS,
    PLACES,
    REGISTERS,
    ROADS,
    SHAPE_OPTIONS,
    STORED,
    Options,
    write_variants,
)

FIXED, WIDE = LANDS[0], LANDS[2]  # These names never change, so much is remembered of them.


class RememberingTrial(Trial):
    more_settings = (("pools", 2),)

    def write_sources(self) -> None:
        super().write_sources()
        write_variants(self.sources, self._seed)


def request_for(ask: Options) -> Options:
    request = {"raster": ask["lands"], **ask["options"]}
    for option, value in ask["options"].items():
        if option in ask["stored"]:
            request[option] = value.replace(STORED, ask["stored"][option])
        elif option in SHAPE_OPTIONS:
            request[option] = DRAWINGS[value]
    return request


def query(client: Client, ask: Options, node: int | None = None, timeout: float = 10) -> bool:
    call = client.call("POST", "/v1/query", request_for(ask), node=node, timeout=timeout)
    if is_final(call):
        facts = {name: call.get(name) for name in ("user", "node", "sent", "received", "status", "blob")}
        client.write("variant", ask=ask, detail=call.get("answer", {}).get("detail"), **facts)
    return bool(is_final(call))


class Repeating:
    """An owner who asks every node the same few questions, the moment that each change is confirmed."""

    client: Client
    questions: Callable[[], list[Options]]

    def commit(self) -> None:
        super().commit()  # type: ignore[misc]
        for ask in self.questions():
            for node in self.client.nodes:
                query(self.client, ask, node, timeout=1.5)


class LandOwner(Repeating, MapOwner):
    def questions(self) -> list[Options]:
        return [
            {"lands": [self.name], "options": {**PLACES["farm"], "regions": "d0"}, "stored": {}},
            {"lands": [FIXED], "options": {"mask": f"{STORED}:10,20"}, "stored": {"mask": self.name}},
        ]

    def put(self) -> None:
        contents = self.random.sample(LANDS[:2], 1)
        url = f"{self.load.trial.site.url}{contents[0]}.tif"
        request = {"name": self.name, "overwrite": True, **self.conditions(), "url": url}
        self.begin({"contents": contents, "version": None, "legend": None}, self.with_current_in_trash())
        job = self.client.wait(self.client.submit({"import": self.name, "how": "url"}, request, "/v1/maps"))
        if not job or job["state"] != "done":
            self.lose()
        self.next[0]["version"] = job["version"]
        self.commit()


class ShapesOwner(Repeating, RegionsOwner):
    def __init__(self, load: Any, drawings: tuple[str, ...], *options: str) -> None:
        super().__init__(load)
        self.drawings, self.options = drawings, options

    def questions(self) -> list[Options]:
        return [{"lands": [FIXED], "options": {each: STORED}, "stored": {each: self.name}} for each in self.options]

    def put(self) -> None:
        drawn = self.random.choice(self.drawings)
        text = json.dumps(DRAWINGS[drawn]).ljust(2000 + next(SERIALS)).encode()
        held = {"drawn": drawn, "bytes": len(text), "blob": self.load.trial.recorder.keep(text)}
        self.begin(held, self.with_current_in_trash())
        self.change("13", "PUT", f"/v1/regions/{self.name}?overwrite=true&{urlencode(self.conditions())}", text)


class Corrector(CommandLine):
    """Makes what only the command line can: a set in pages, and a map that is derived from the one that it replaces."""

    def step(self) -> None:
        with contextlib.suppress(Lost):
            self.random.choice([self._register, self._derived])(f"cli-made-{next(SERIALS)}")

    def _replace(self, kind: str, name: str, steps: list[tuple[Options, list[Any]]], asks: list[Options]) -> None:
        delete = ["maps delete" if kind == "map" else "regions delete", name]
        for held, words in (*steps, (None, delete), (steps[-1][0], [])):
            self.change(kind, name, held, lambda words=words: self.run(*words) if words else self.restore(name))
            for ask in asks:
                query(self.client, ask, 0, timeout=1.5)
                query(self.client, ask)

    def _register(self, name: str) -> None:
        add = "regions add", name, "--overwrite", "--invalid=skip"
        steps = [
            ({"drawn": each, "bytes": None, "blob": None}, [*add, self.trial.sources / f"{each}.geojson"])
            for each in REGISTERS
        ]
        asks = [{"lands": [FIXED], "options": pick, "stored": {"regions": name}} for pick in PICKS]
        self._replace("regions", name, steps, asks)

    def _derived(self, name: str) -> None:
        put, sources = ("import", "--name", name, "--overwrite", "--threads=1"), self.trial.sources
        ways = {WIDE: [sources / f"{WIDE}.tif"], LANDS[3]: [sources / "correction.tif", "--from", name]}
        steps = [({"contents": [land], "version": None, "legend": None}, [*put, *way]) for land, way in ways.items()]
        places = {}, PLACES["drawn"], {**PLACES["farm"], "regions": "d0"}
        self._replace("map", name, steps, [{"lands": [name], "options": each, "stored": {}} for each in places])

    def run(self, action: str, *words: Any, **more: Any) -> Any:
        return super().run(action, *words, submits=action == "import", **more)


class RememberingLoad(Load):
    """The usual clients stay at home, so that these get the processors."""

    fixed_maps = (*Load.fixed_maps, FIXED, WIDE)

    def __init__(self, rig: Rig, random: Random) -> None:
        super().__init__(rig, random)
        # The owners list their names apart from those that the audit counts, since SciPy does not know their maps.
        apart = copy.copy(self)
        apart.names = {"map": [], "regions": []}
        self.lands: list[Owner] = [LandOwner(apart) for _ in range(2)]
        self.districts: list[Owner] = [ShapesOwner(apart, DISTRICTS, "regions") for _ in range(2)]
        self.roads: list[Owner] = [ShapesOwner(apart, ROADS, "edits", "barriers") for _ in range(2)]

    def start(self, tools: bool = False) -> None:
        self._habits = [(owner.step, 1.5) for owner in (*self.lands, *self.districts, *self.roads, Corrector(self))]
        self._habits += [(self._bound(self._vary, f"portal{number % 3}"), 0.1) for number in range(6)]
        self._habits += [(self._bound(self._submit, "portal0"), 0.3) for _ in range(2)]
        super().start(tools)

    def _variants(self, random: Random, count: int) -> list[Options]:
        def one(owners: list[Owner]) -> str:
            return random.choice([owner.name for owner in owners if getattr(owner, "now", None)] or [None]) or "absent"

        roads, place = one(self.roads), random.choice(list(PLACES))
        names = {"regions": one(self.districts), "mask": one(self.lands), "edits": roads, "barriers": roads}
        pair, asks = random.sample([FIXED, one(self.lands)], 2), []
        details = DETAILS[place]
        if place in ("whole", "farm") and random.random() < 0.4:
            pair[0], details = WIDE, [each for each in details if "mask" not in each]  # `verify` would take long.
        for detail in ({}, *random.sample(details, count)):
            options = {**PLACES[place], **detail, **({"no_reuse": True} if random.random() < 0.1 else {})}
            if "group" in options:
                options.pop("reclass", None)
            stored = {option: name for option, name in names.items() if STORED in options.get(option, "")}
            maps = 2 if options.get("kind") == "change" else 1 if "patches" in options else random.randint(1, 2)
            asks.append(
                {"lands": pair[0] if "patches" in options else pair[:maps], "options": options, "stored": stored}
            )
        return asks

    def _vary(self, client: Client) -> None:
        """Some hang up almost at once, while another client of their account may wait for the same layer."""
        for ask in self._variants(client.random, 4) * 2:
            query(client, ask, timeout=client.random.choice([0.02, *[10] * 19]))

    def _submit(self, client: Client) -> None:
        ask = self._variants(client.random, 1)[-1]
        if (job := client.wait(client.submit(ask, request_for(ask)))) and job["state"] == "done":
            for output in ("result", *job.get("outputs", ())):
                client.fetch(job["id"], output, "csv")

    def probe(self) -> bool:
        """A query that needs the workers must get its answer in time too."""
        ask = {"lands": [FIXED], "options": {**PLACES["drawn"], "no_reuse": True}, "stored": {}}
        if super().probe():
            with self.prober.within(PATIENCE):
                return bool(self.prober.insist("POST", "/v1/query", request_for(ask))["status"] == 200)
        return False
