"""A cluster of an earlier release is upgraded under load."""

import re
import time

from checker.faults import fault
from checker.trial import Trial

UPGRADE = "upgrade"


class Upgrade(Trial):
    def __init__(self, args, *more):
        super().__init__(args, *more)
        self._founder = args.earlier

    def run(self, **plan):
        for node in self.rig.nodes:
            node.program = self._founder
        super().run(**plan)


@fault(UPGRADE)
def upgrade(episode):
    """In the order of docs/operations/operations.md. But first one control node is replaced alone, and must get no vote.

    Each mix of releases must serve."""
    rig = episode.rig

    def reason_to_wait(nodes):
        metrics = rig.page(nodes[0], "/metrics")
        if all(re.search(rf"^patchcensus_{name} [1-9]", metrics, re.MULTILINE) for name in ("ledger_votes", "workers")):
            return None
        return f"{nodes[0].name} lacks its vote or workers"

    def replace(nodes):
        time.sleep(4)
        if not episode.load.probe():
            rig.write("stall", promise="O18", what=f"no job ended in the mix of releases before {nodes[-1].name} was replaced")
        rig.terminate(nodes)
        if nodes == rig.controls:
            rig.write("upgrade")
        for node in nodes:
            node.program = None
        rig.start(nodes)

    def reason_to_think_it_joins(nodes):
        return None if "runs an older release" in rig.page(nodes[0], "/readyz") else f"{nodes[0].name} does not refuse the older nodes"

    replace(rig.workers[::2])
    replace(rig.controls[:1])
    rig.heals("an upgrade of one node", rig.controls[:1], reason_to_think_it_joins)
    replace(rig.controls)
    for node in rig.controls:
        rig.heals("an upgrade", [node], reason_to_wait)
    replace(rig.workers[1::2])
    yield
