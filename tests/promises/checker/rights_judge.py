"""Holds a record to what each token may see, to its expiry, and to the counts of `usage`."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import Any

from checker.client import is_final

Event = dict[str, Any]
Breaches = Iterator[tuple[str, float, str]]

PRIVATE = "private"  # A set whose name begins so is private, and belongs to the account of the same name.
# A whole cluster records an expiry "usually within a second", and counts after 10 s.
TIME_TO_EXPIRE, TIME_TO_COUNT = 10, 20
_FOR_GUESTS = re.compile(r"POST /v1/query|GET /v1/(me|maps|regions)(/.*)?")


class Rights:
    def __init__(self, record: Any) -> None:
        self.guests, self._acks = {each["user"]: each for each in record.all["rights"]}, record.acks

    def account_of(self, user: str) -> str:
        return self.guests[user]["account"] if user in self.guests else user

    def sees(self, user: str, kind: str, name: str) -> bool:
        is_private = kind == "regions" and name.startswith(PRIVATE)
        if is_private and self.account_of(user) not in ("admin", name):
            return False
        if user not in self.guests or kind == "token":
            return True
        patterns = self.guests[user].get("maps" if kind == "map" else "region_sets")
        return any(fnmatchcase(name, each) for each in patterns) if patterns else not is_private

    def may_ask(self, user: str, ask: Event) -> bool:
        lands = ask.get("lands", [])
        names = [("map", name) for name in ([lands] if isinstance(lands, str) else lands)]
        names += [("map" if option == "mask" else "regions", name) for option, name in ask.get("stored", {}).items()]
        return all(self.sees(user, *each) for each in names)

    def refusal_of(self, call: Event) -> int | None:
        """The status that a call must get for its path alone."""
        user, (kind, name) = call["user"], [*re.split("[/?]", call["path"]), ""][2:4]
        if user in self.guests and not _FOR_GUESTS.fullmatch(f"{call['method']} {call['path']}"):
            return 403
        if kind == "jobs" and name in self._acks:
            return None if self.may_ask(user, self._acks[name]["ask"]) else 404
        if kind in ("maps", "regions") and name:
            return None if self.sees(user, "map" if kind == "maps" else kind, name) else 404
        return None


def _forbidden(era: Any) -> Iterator[tuple[Event, int, str]]:
    rights = era.record.rights
    for call in filter(is_final, era.own("call")):
        if status := rights.refusal_of(call):
            yield call, status, f"{call['method']} {call['path']}"
    for event in (*era.own("variant"), *era.own("refusal"), *era.own("ack")):
        if not rights.may_ask(event["user"], event["ask"]):
            yield {"status": 202, **event}, 404, str(event["ask"])


def rights_hold(era: Any) -> Breaches:
    for event, status, what in _forbidden(era):
        if event["status"] != status:
            yield "T2" if status == 403 else "34", event["sent"], f"{event['user']} got {event['status']} for {what}"
    for call in era.own("call"):
        for kind, plural in ("map", "maps"), ("regions", "regions"):
            for entry in call.get("answer", {}).get(plural, []) if call["path"] == f"/v1/{plural}" else ():
                if not era.record.rights.sees(call["user"], kind, entry["name"]):
                    yield "34", call["sent"], f"{call['user']}'s list has {entry['name']}"


def _was_whole_for(era: Any, seconds: float, start: float, end: float) -> bool:
    faults = era.record.faults_during(start, end)
    starts, ends = [start, *(each["end"] for each in faults)], [*(each["start"] for each in faults), end]
    return any(last - first > seconds for first, last in zip(starts, ends, strict=True))


def expiries_hold(era: Any) -> Breaches:
    """That no token ends early is for judge.tokens_hold to say."""
    refused: dict[str, float] = {}
    for call in sorted(filter(is_final, era.own("call")), key=lambda call: call["received"]):
        user, sent = call["user"], call["sent"]
        if not (expiry := era.record.rights.guests.get(user, {}).get("expiry")):
            continue
        if call["status"] == 401:
            refused.setdefault(user, call["received"])
        elif sent > refused.get(user, sent):
            yield "T1", sent, f"{user} had been told that its token has expired, but node {call['node']} took it"
        elif _was_whole_for(era, TIME_TO_EXPIRE, expiry[1], sent):
            yield "T1", sent, f"node {call['node']} took {user}'s token {sent - expiry[1]:.0f} s after its date"


def usage_adds_up(era: Any) -> Breaches:
    """A query whose answer was lost may count. One that was answered must, if its node lived on for a while."""
    queries, highest = defaultdict(list), Counter()
    for call in era.own("call"):
        if call["path"] == "/v1/query" and call["status"] in (200, None):
            deaths = (each["time"] for each in era.own("gone") if each["node"] == f"control-{call['node']}")
            death = min((time for time in deaths if time > call["sent"]), default=float("inf"))
            queries[era.record.rights.account_of(call["user"])].append((call, death))
    jobs = Counter(seen[0][1]["user"] for seen in era.sightings.values() if seen)
    for reading in (call for call in era.own("call") if call["path"] == "/v1/usage" and "users" in call.get("answer", {})):
        rows, sent = {row["user"]: row for row in reading["answer"]["users"]}, reading["sent"]
        for account in {*rows, *queries}:
            row = rows.get(account, {"queries": 0, "jobs": 0})
            most = sum(call["sent"] < reading["received"] for call, _ in queries[account])
            settled = sum(
                is_final(call) and _was_whole_for(era, TIME_TO_COUNT, call["received"], min(death, sent))
                for call, death in queries[account]
            )
            if not (least := max(settled, highest[account])) <= row["queries"] <= most:
                yield "T4", sent, f"{account} has {row['queries']} queries, and not from {least} to {most}"
            if era.own("listed") and row["jobs"] > jobs[account]:
                yield "T4", sent, f"{account} has {row['jobs']} jobs in its usage, but made {jobs[account]}"
            highest[account] = row["queries"]  # The readings follow each other.


def count_rights(era: Any) -> Counter[str]:
    counts = Counter("requests beyond a token's rights" for _ in _forbidden(era))
    calls = [call for call in era.own("call") if is_final(call)]
    ended = {call["user"] for call in calls if call["status"] == 401} & era.record.rights.guests.keys()
    counts.update("tokens that expired" for _ in ended)
    counts.update("readings of usage" for call in calls if (call["path"], call["status"]) == ("/v1/usage", 200))
    return counts
