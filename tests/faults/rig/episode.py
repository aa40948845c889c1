"""What a fault has at hand, and the list of all faults."""

import contextlib
from dataclasses import dataclass, field
from random import Random
from typing import Callable

from faults.clients.analyst import Analyst
from faults.clients.load import Load
from faults.rig.nodes import Node
from faults.rig.rig import Rig

# Generous, since the machine may be busy with much else. The waits are measured and reported.
PATIENCE_SECONDS = 60


@dataclass
class Episode:
    rig: Rig
    random: Random
    load: Load
    analyst: Analyst
    maps: list  # The names of those that never change.
    job: dict  # The target, which is running.
    driver: Node
    leader: Node  # Of etcd, just before the target was submitted.
    term: str
    notes: dict = field(default_factory=dict)  # For the history.
    repairs: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    struck: float = None  # Set by a fault that goes on after its first blow.
    downloads: list = field(default_factory=list)  # Jobs to read again while the fault lasts.

    @property
    def cluster(self):
        return self.rig.cluster

    def note(self, name, *values):
        self.notes.setdefault(name, []).extend(values)

    def any_control(self):
        return self.random.choice([self.driver, self.leader, *self.cluster.controls])

    def share_of_workers(self, share):
        workers = self.cluster.workers
        return self.random.sample(workers, max(1, round(share * len(workers))))


@dataclass
class Fault:
    inject: Callable
    needs: str = None  # A part of the rig.
    survivable: bool = False  # The documents promise that jobs end while it lasts.
    group: str = None  # Two faults of one group are never combined.
    drawn: bool = True  # For combinations. One more that is drawn changes what every seed gives.
    on_import: bool = False  # Its target is an import into S3, where others have a census.

    @property
    def parts(self):
        return [self.needs, "caches"] if self.on_import else [self.needs]


FAULTS = {}
ALONE = "never combined with any other fault"


def fault(name, **traits):
    def register(inject):
        FAULTS[name] = Fault(inject, **traits)
        return inject
    return register
