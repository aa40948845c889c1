"""Clients whose tokens may see little or end soon. rights_judge.py knows what each must get."""

from typing import Any

from checker.client import Client
from checker.owners import SERIALS
from checker.remembering import FIXED, ShapesOwner, query, request_for
from checker.rights_judge import PRIVATE
from checker.variants import Options

_SMALL: Options = {"lands": [FIXED], "options": {"regions": "d0", "region": "farm"}, "stored": {}}


def new_guest(admin: Client, account: str, seconds: int = 0, **limits: list[str]) -> Client:
    """A token with the role `query`. The record knows it by a name of its own, and not by its account's."""
    name, good = f"guest-{next(SERIALS)}", {"now": True, "trash": None}
    wanted = {"user": account, "role": "query", **limits, **({"expires": f"{seconds}s"} if seconds else {})}
    made, serial = admin.insist("POST", "/v1/tokens", wanted), next(SERIALS)
    admin.write("change", serial=serial, kind="token", name=name, user=None, state=good)
    admin.write("changed", serial=serial, state=good)
    expiry = [made[end] + seconds for end in ("sent", "received")] if seconds else None
    admin.write("rights", user=name, account=account, expiry=expiry, **limits)
    if expiry:
        ended = {"now": None, "trash": None}
        admin.write("change", serial=next(SERIALS), kind="token", name=name, user=None, state=ended, time=expiry[0])
    return Client(admin.rig, name, made["secret"], admin.random)


class Passers:
    """Tokens that last a few seconds, and are tried on every node long after that too."""

    def __init__(self, load: Any) -> None:
        self._admin, self._guests = load.user("admin"), []

    def step(self) -> None:
        random = self._admin.random
        if not self._guests or random.random() < 0.3:
            self._guests.append(new_guest(self._admin, "passer", random.choice([1, 2, 4, 8])))
        self._try([*self._guests[-3:], random.choice(self._guests)])

    def try_all(self) -> None:
        self._try(self._guests)

    @staticmethod
    def _try(guests: list[Client]) -> None:
        for guest in guests:
            for node in guest.random.sample(guest.nodes, len(guest.nodes)):
                query(guest, _SMALL, node, timeout=0.5)


class PrivateOwner(ShapesOwner):
    """Says `private` only while its name is free. After each change, others try all that it has just done."""

    prefix = PRIVATE

    def conditions(self) -> Options:
        return {**super().conditions(), **({} if self.now else {"private": "true"})}

    def commit(self) -> None:
        super().commit()
        ask, admin, rival = self.random.choice(self.questions()), self.load.user("admin"), self.load.user("portal1")
        job = self.client.submit(ask, request_for(ask))
        guests = (self.name, {}), (self.name, {"region_sets": ["*"]}), ("portal1", {"region_sets": [self.name]})
        account, limits = self.random.choice(guests)
        for other in rival, new_guest(admin, account, **limits):
            query(other, ask, timeout=1.5)
            for path in "/v1/regions", f"/v1/regions/{self.name}":
                other.call("GET", path)
            for tail in ("", "/request", "/regions", "/result") if job else ():
                other.call("GET", f"/v1/jobs/{job['id']}{tail}")
        rival.submit(ask, request_for(ask))
        if (job := self.client.wait(job)) and job["state"] == "done":
            self.client.fetch(job["id"], "result")
            rival.fetch(job["id"], "result")
