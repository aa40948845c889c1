"""A client that sends queries, about one map or several."""

import math

from faults.clients.questions import CHANGES, LARGEST_MEASURED_CELLS

QUERY = "/v1/query"
# The first makes a large map cost too much for a query. The others are outputs.
_COSTLY, _OUTPUTS = {"metrics", "edge_depth"}, {"patches", "patch_metrics"}


class Portal:
    def __init__(self, fixed, changing):
        self._fixed, self._changing = fixed, changing

    def _request(self, random):
        dice = random.random()
        maps = random.sample(self._changing, 2) if dice < 0.6 else [random.choice(self._fixed)]
        names = [known.name for known in maps]
        if dice < 0.05:
            return {"raster": names, "kind": "change", **CHANGES[0]}
        barred = _OUTPUTS | (_COSTLY if math.prod(maps[0].size) > LARGEST_MEASURED_CELLS else set())
        question = random.choice([each for each in maps[0].questions if not barred & each.keys()])
        # There are few questions, so without this the workers would soon see none.
        afresh = {"no_reuse": True} if int(1000 * dice) % 4 else {}
        return {"raster": random.choice([names, names[0]]), **question, **afresh}

    def ask(self, client):
        """Some hang up almost at once."""
        client.call("POST", QUERY, self._request(client.random), timeout=client.random.choice([0.02, *[5] * 19]))
