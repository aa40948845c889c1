"""A cluster of an earlier release is upgraded under load."""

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
    for nodes in (rig.workers[::2], *([node] for node in rig.controls), rig.workers[1::2]):
        time.sleep(4)
        rig.terminate(nodes)
        for node in nodes:
            node.program = None
        rig.start(nodes)
        if nodes[0].ports and not rig.heals("an upgrade", nodes, workers=r"[1-9]\d*"):
            break
    yield
