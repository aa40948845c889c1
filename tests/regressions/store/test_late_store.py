"""A job outlasts an outage of the store that is shorter than its deadline."""

import time

from ..busy_cluster import NO_CACHES

DEADLINE_SECONDS = 75  # By then a task's retries are 3 s apart.


def test_u80_a_job_is_done_if_the_store_returns_just_before_its_deadline(small, bucket):
    cluster = small(*bucket.options, *NO_CACHES, "--set", f"job_stall_seconds={DEADLINE_SECONDS}")
    cluster.wait(cluster.submit_synth("land", size=(512, 512)))
    back_at = None

    def refuse_cells(method, name, _):
        nonlocal back_at
        if not name.endswith(".cells"):
            return None
        back_at = back_at or time.monotonic() + DEADLINE_SECONDS - 1
        left = back_at - time.monotonic()
        if left <= 0:
            return None
        if left < 10:
            time.sleep(left)  # So the last try ends with the outage, whenever it began.
        return 503, "ServiceUnavailable"

    bucket.fault = refuse_cells
    status = cluster.wait(cluster.submit({"raster": "land", "edge_depth": 1}), seconds=300)
    assert status["state"] == "done", status["reason"]
