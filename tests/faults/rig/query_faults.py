"""The store goes away under queries whose cells the workers hold."""

import time

from faults.clients.portal import QUERY
from faults.history import now
from faults.rig.episode import ALONE, PATIENCE_SECONDS, fault

# Longer than a node takes to notice that the store is away.
AWAY_SECONDS = 20


def _ask_each_node(episode, request, when):
    for node in range(len(episode.cluster.controls)):
        deadline = now() + PATIENCE_SECONDS
        while (call := episode.analyst.call("POST", QUERY, request, node=node, timeout=25))["status"] != 200:
            if now() > deadline:
                what = f"Node {node} did not answer {request} {when}: {call.get('answer') or call.get('error')}"
                episode.load.target.recorder.write("stall", what=what)
                return False
            time.sleep(0.1)
    return True


def _register(trouble):
    @fault(f"store-{trouble}-under-warm-queries", needs="queries", group=ALONE, drawn=False)
    def take_the_store_away(episode):
        request = {"raster": episode.maps[1:3], "metrics": ["np", "ed"], "no_reuse": True}
        for _ in range(5):
            _ask_each_node(episode, request, "on a whole cluster")
        proxy = episode.rig.proxy
        proxy.trouble, proxy.share, episode.struck = trouble, 1.0, now()
        episode.note("store_out", trouble, proxy.share)
        episode.repairs.callback(setattr, proxy, "trouble", None)
        while _ask_each_node(episode, request, f"while the store was {trouble}") and now() < episode.struck + AWAY_SECONDS:
            time.sleep(0.2)


_register("down")
_register("silent")
