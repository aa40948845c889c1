"""The load of remembering.py, and beside it what a public portal and a lender bring."""

import contextlib
import copy
import json
import shutil
import time
from collections.abc import Iterator
from random import Random
from typing import Any

from checker.bucket import KEY_KINDS
from checker.client import Client
from checker.faults import Episode, fault
from checker.load import DEPUTY, Load
from checker.owners import CommandLine, Lost
from checker.record import now
from checker.remembering import FIXED, WIDE, Corrector, RememberingLoad, RememberingTrial, query
from checker.rig import PATIENCE, Rig
from checker.rights import Passers, PrivateOwner, new_guest
from checker.rights_judge import TIME_TO_COUNT
from checker.variants import DISTRICTS, LANDS, PLACES, ROADS, VAST, Options

PORTAL_KINDS = ("workers-lose-caches", *KEY_KINDS)
YEARS = [WIDE, LANDS[3]]
LEGENDS: list[Options] = [{}, {"connectivity": 4}, *({"reclass": {"30": to}} for to in (10, 20, 40, None))]


class PortalTrial(RememberingTrial):
    @property
    def more_settings(self) -> list[tuple[str, int]]:
        """With every fourth seed, the caches are too small for the maps."""
        return [*super().more_settings, *([] if self._seed % 4 else [("cache_bytes", 2 << 20)])]

    def run(self, *words: Any, **more: Any) -> None:
        if self.bucket:
            self.bucket.give_temporary_keys(self.rig)
        super().run(*words, **more)


class Registrar(CommandLine):
    """Makes tables of regions."""

    def step(self) -> None:
        land, drawn = self.random.choice([(FIXED, "r0"), (FIXED, "r1"), (FIXED, "flawed"), (VAST, "plots0")])
        options, file, sent = {"region_table": True, "invalid": "skip"}, self.trial.disks / "regions.csv", now()
        ask = {"lands": land, "options": {**options, "regions": drawn}, "stored": {}}
        words = land, "--regions", self.trial.sources / f"{drawn}.geojson", "--job", json.dumps(options)
        with contextlib.suppress(Lost):
            job = self.run("submit", *words, submits=True).strip()
            self.acknowledged(job, ask, sent)
            self.got(job, "result", "printed", self.run("result", job, "--wait", "--format=json", job=job).encode(), sent)
            self.run("download", job, "region_table", file, "--overwrite", job=job)
            self.got(job, "region_table", "converted", file.read_bytes(), sent)


class PortalLoad(RememberingLoad):
    fixed_maps = (*RememberingLoad.fixed_maps, LANDS[3], VAST)

    def __init__(self, rig: Rig, random: Random) -> None:
        super().__init__(rig, random)
        apart = copy.copy(self)
        apart.names = {"map": [], "regions": []}
        self.districts[1] = PrivateOwner(apart, DISTRICTS, "regions")
        self.roads[1] = PrivateOwner(apart, ROADS, "edits", "barriers")
        self._passers = Passers(self)

    def start(self, tools: bool = False) -> None:
        owners = *self.lands, *self.districts, *self.roads, Corrector(self), Registrar(self)
        self._habits = [(owner.step, 1.5) for owner in owners]
        self._habits += [(self._bound(self._visit, f"portal{number}"), 0.1) for number in range(2)]
        self._habits += [(self._bound(self._weigh, user), 0.5) for user in ("portal0", DEPUTY)]
        self._habits += [(self._bound(self._lend, user), 0.3) for user in ("lender", DEPUTY)]
        self._habits += [(self._passers.step, 0.3)]
        self._habits += [(self._bound(lambda admin: admin.call("GET", "/v1/usage"), "admin"), 3)]
        Load.start(self, tools)

    def stop(self, seconds: float) -> bool:
        """After a quiet while, every token must have expired and every count must be written."""
        if all_ended := super().stop(seconds):
            time.sleep(TIME_TO_COUNT + 1)
            with self.admin.within(PATIENCE):
                self.admin.insist("GET", "/v1/usage")
                self._passers.try_all()
        return bool(all_ended)

    def _visit(self, client: Client) -> None:
        """A guest asks what its account has just been told."""
        random = client.random
        maps, sets = ([each.name for each in owners if each.name] for owners in (self.lands, self.districts + self.roads))
        limits = {"maps": [*maps, "w*", "w*", FIXED, "map-*"], "region_sets": [*sets, "regions-*", "*"]}
        chosen = {name: random.sample(each, 2) for name, each in limits.items() if random.random() < 0.8}
        guest = new_guest(self.user("admin"), client.user, **chosen)
        for ask in self._variants(random, 3):
            query(client, ask, node := random.choice(client.nodes), timeout=3)
            query(guest, ask, node, timeout=3)
        paths = [*(f"maps/{name}" for name in maps), *(f"regions/{name}" for name in sets)]
        for path in random.sample([*paths, "maps", "regions", "jobs", "trash", "tokens", "usage"], 3):
            guest.call("GET", f"/v1/{path}")
        guest.call("DELETE", f"/v1/maps/{FIXED}")

    def _weigh(self, client: Client) -> None:
        """One year is asked about until it has landmarks for a legend, and then both years are."""
        random = client.random
        legend, years = random.choice(LEGENDS), random.sample(YEARS, 2)
        # A size of tiles makes the legend a new one for the cluster, but not for `verify`.
        legend = {**legend, **random.choice([{}, {"tile": random.randrange(1000, 4000)}])}
        for turn, number in enumerate(random.sample(range(6), 6)):
            options = {**PLACES["farm"], **legend, "regions": f"d{number}"}
            query(client, {"lands": years[: 1 + turn // 4], "options": options, "stored": {}}, client.nodes[-1])

    def _lend(self, client: Client) -> None:
        random = client.random
        options = {"regions": f"plots{random.randrange(2)}", **random.choice(LEGENDS[:3])}
        options |= random.choice([{}, {"no_reuse": True}, {"no_reuse": True, "region": "plot 3740 4050"}])
        query(client, {"lands": [VAST], "options": options, "stored": {}})


@fault(PORTAL_KINDS[0])
def workers_lose_caches(episode: Episode) -> Iterator[None]:
    rig = episode.rig
    rig.kill(rig.workers)
    for node in rig.workers:
        shutil.rmtree(node.dir)
    rig.start(rig.workers)
    yield
