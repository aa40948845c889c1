"""A cluster at rest leaves its bucket alone, and still does what falls due."""

import itertools
import time

from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR


def test_proofs_and_listings_stop_at_rest_and_a_result_still_goes(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--set", "result_expiry_seconds=25", "--set", "trash_expiry_seconds=1", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.wait(cluster.submit({"raster": "land"}))
    calls = [time.monotonic()]
    bucket.fault = lambda _, name, __: name.startswith(("ledger/stamps/", "results/")) and calls.append(time.monotonic())
    eventually(lambda: not any(name.startswith("results/") for name in bucket.objects.copy()), 180)
    # Ten of the collector's rounds and more pass without a call.
    eventually(lambda: any(later - earlier > 5 for earlier, later in itertools.pairwise([*calls, time.monotonic()])), 120)
