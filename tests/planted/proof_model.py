#!/usr/bin/python3
"""A model of a round of the proof (src/control/proof/prover.h), which tries every order of its calls and faults.

A design is a table of steps, each with the steps that must have succeeded before it. For each design
and promise, this finds the fewest swaps of a mount that break the promise. Run it for the table.
"""

from typing import NamedTuple

MOST_SWAPS = 4
REAL, COPY = 0, 1

# Who takes a step, what it writes, what it must find, and what it must not find.
STEPS = {
    "put data": ("asker", {"data"}, set(), set()),
    "put stamp": ("asker", {"stamp"}, set(), set()),
    "put marks": ("asker", {"marks"}, set(), set()),
    "put both": ("asker", {"stamp", "marks"}, set(), set()),
    "find data": ("asker", set(), {"data"}, set()),
    "find stamp": ("asker", set(), {"stamp"}, set()),
    "find no rival": ("asker", set(), set(), {"rival"}),
    "find no rival again": ("asker", set(), set(), {"rival"}),
    "list marks": ("asker", set(), {"marks"}, {"rival"}),
    "peer finds stamp": ("peer", set(), {"stamp"}, set()),
    "peer finds data": ("peer", set(), {"data"}, set()),
    "peer finds marks": ("peer", set(), {"marks"}, set()),
    "peer finds no rival": ("peer", set(), set(), {"rival"}),
    "peer lists marks": ("peer", set(), {"marks"}, {"rival"}),
}


def in_stages(*stages):
    """The steps of one stage run side by side, after all those of the last."""
    stages = (["put data"], *stages)
    return {step: set(before) for before, stage in zip(([], *stages), stages, strict=False) for step in stage}


def two_steps(*looks):
    return in_stages(["put stamp", "put marks"], ["find data", "find stamp", "list marks", *looks])


OWN_LOOK = two_steps("peer finds stamp", "peer lists marks")
BUILT = two_steps("peer finds stamp", "peer lists marks", "peer finds data")
OLD_CHANGE = in_stages(["put stamp"], ["peer finds stamp", "find no rival"], ["find data"]) | {
    "put marks": set(), "find no rival": {"put stamp", "put marks"}}
OLD_END = in_stages(["put marks"], ["find no rival"], ["put stamp"], ["peer finds stamp", "find no rival again"], ["find data"])
DESIGNS = {
    "0.3.0, for a change": OLD_CHANGE,
    "0.3.0, for an end": OLD_END,
    "two steps, one object": in_stages(["put both"], ["find data", "list marks", "peer lists marks"]),
    "two steps, two objects": OWN_LOOK,
    "and a majority finds the data": BUILT,
}
PLANTED = {
    "the peer looks only for the stamp": two_steps("peer finds stamp"),
    "the peer overlooks a rival": two_steps("peer finds stamp", "peer finds marks"),
    "the peer does not look for the marks": two_steps("peer finds stamp", "peer finds no rival"),
    "the peer looks for a rival too early": two_steps("peer finds stamp", "peer finds marks") | {"peer finds no rival": set()},
    "the data is looked for too early": OWN_LOOK | {"find data": {"put data"}},
    "the stamp is put beside the data": OWN_LOOK | {"put stamp": set(), "put marks": set(), "find data": {"put data", "put stamp"}},
}


class World(NamedTuple):
    real: frozenset = frozenset()
    copy: frozenset | None = None
    mount: int = REAL
    swaps: int = 0
    done: frozenset = frozenset()
    rival_missed_marks: bool = False


def reachable(start, moves):
    seen, open_ = {start}, [start]
    while open_:
        new = set(moves(open_.pop())) - seen
        seen |= new
        open_ += new
    return seen


def worlds_with_a_stray(design, stray, is_fed):
    """One node's mount is swapped with a copy of any age, or with a replica that is fed all that the store gets.

    The rival takes over, goes on alone or is a clone. Each writes its note, and then reads the marks."""

    def moves(w):
        yield w._replace(real=w.real | {"rival"})
        if "rival" in w.real and "marks" not in w.real:
            yield w._replace(rival_missed_marks=True)
        if w.copy is None:
            yield w._replace(copy=w.real)
        elif w.swaps < MOST_SWAPS:
            yield w._replace(mount=1 - w.mount, swaps=w.swaps + 1)
        for step, before in design.items():
            who, writes, wanted, unwanted = STEPS[step]
            strays = who == stray and w.mount == COPY
            found = w.copy | (w.real - {"rival"} if is_fed else set()) if strays else w.real
            if step not in w.done and before <= w.done and wanted <= found and not unwanted & found:
                written = w._replace(copy=w.copy | writes) if strays else w._replace(real=w.real | writes)
                yield written._replace(done=w.done | {step})

    return [w for w in reachable(World(), moves) if w.done == design.keys()]


PROMISES = {
    "the store has the marks": lambda w: "marks" in w.real,
    "a rival sees the marks": lambda w: not w.rival_missed_marks,
    "the store has the data": lambda w: "data" in w.real,
}


def swaps_to_break(design):
    """By promise. MOST_SWAPS + 1 means that it holds."""
    confirmed = [w for stray in ("asker", "peer") for fed in (False, True) for w in worlds_with_a_stray(design, stray, fed)]
    assert confirmed, "a design that confirms nothing keeps every promise"
    return {name: min((w.swaps for w in confirmed if not holds(w)), default=MOST_SWAPS + 1) for name, holds in PROMISES.items()}


class Stamp(NamedTuple):
    number: int
    nonce: int
    after: int  # The nonce of the last one that was proven.


# Which of a store's stamps vouch for all earlier ones.
LINES = {
    "0.3.0: look for the last stamp first": lambda stamp, store: True,
    "look and put through one handle": lambda stamp, store: True,
    "no look first": lambda stamp, store: True,
    "beside any stamp of the number before": lambda stamp, store: any(each.number == stamp.number - 1 for each in store),
    "beside the stamp that it names": lambda stamp, store: any(each.nonce == stamp.after for each in store),
}


class Line(NamedTuple):
    stores: tuple
    last: Stamp
    mount: int = REAL
    swaps: int = 0
    nonce: int = 10
    has_looked: bool = False
    written: Stamp | None = None


def swaps_to_pass_off_an_old_copy(rule):
    """All nodes' mounts are swapped together. A stamp that was not proven may stay, as its removal can fail."""
    is_pinned = rule.endswith("one handle")
    looks_first = is_pinned or rule.startswith("0.3.0")
    history = [Stamp(number, number, number - 1) for number in (1, 2, 3, 4)]

    def moves(w):
        store = w.stores[w.mount]
        if w.swaps < MOST_SWAPS:
            yield w._replace(mount=1 - w.mount, swaps=w.swaps + 1)
        if w.written:
            is_proven = w.written in store and (looks_first or w.last in store)
            yield w._replace(last=w.written if is_proven else w.last, written=None, has_looked=False)
        elif looks_first and not w.has_looked:
            yield w._replace(has_looked=w.last in store)
        elif is_pinned and w.last not in store:
            yield w._replace(has_looked=False)
        elif w.nonce < 15:
            stamp = Stamp(w.last.number + 1, w.nonce, w.last.nonce)
            stores = tuple(each | {stamp} if at == w.mount else each for at, each in enumerate(w.stores))
            yield w._replace(stores=stores, written=stamp, nonce=w.nonce + 1)

    def passes(copy):
        return any(stamp.number > history[-1].number and LINES[rule](stamp, copy) for stamp in copy)

    starts = [Line((frozenset(history[-2:]), frozenset(history[:age])), history[-1]) for age in (1, 2, 3)]
    return min((w.swaps for start in starts for w in reachable(start, moves) if passes(w.stores[COPY])), default=MOST_SWAPS + 1)


if __name__ == "__main__":
    for name, each in (DESIGNS | PLANTED).items():
        print(name, swaps_to_break(each))
    for name in LINES:
        print(name, swaps_to_pass_off_an_old_copy(name))
