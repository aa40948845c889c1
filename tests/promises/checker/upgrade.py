"""A cluster of an earlier release is upgraded under load."""

import re
import time

from checker.faults import fault
from checker.trial import Trial

UPGRADE = "rolling-upgrade"


class Upgrade(Trial):
    def __init__(self, args, *more):
        super().__init__(args, *more)
        self._founder = args.earlier

    def run(self, **plan):
        for node in self.rig.nodes:
            node.program = self._founder
        super().run(**plan)


@fault(UPGRADE)
def rolling_upgrade(episode):
    """In the order of docs/operations/operations.md. Each mix of releases serves for a while."""
    rig = episode.rig

    def reason_to_wait(nodes):
        metrics = rig.page(nodes[0], "/metrics")
        if all(re.search(rf"^patchcensus_{name} [1-9]", metrics, re.MULTILINE) for name in ("ledger_votes", "workers")):
            return None
        return f"{nodes[0].name} lacks its vote or workers"

    for nodes in (rig.workers[::2], *([node] for node in rig.controls), rig.workers[1::2]):
        time.sleep(4)
        rig.terminate(nodes)
        for node in nodes:
            node.program = None
        rig.start(nodes)
        if nodes[0].ports and not rig.heals("an upgrade", nodes, reason_to_wait):
            break
    yield
