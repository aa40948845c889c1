"""A control node whose writes hang gives its jobs away again and again, however long that lasts."""

import threading
import time

from ..operator_steps import A, C


def test_p26_a_node_whose_writes_of_results_hang_keeps_no_job_for_a_minute(new_cluster, bucket):
    cluster = new_cluster(*bucket.options)
    file = cluster.config_file(A)
    file.write_text(file.read_text().replace('"first"', '"second"'))  # So that the bucket knows this node.
    cluster.kill(A)
    cluster.start(A)
    cluster.wait_until_all_vote()
    cluster.wait(cluster.submit_synth("land"))
    over = threading.Event()

    def strike(method, name, key):
        if (method, key) == ("PUT", "second") and name.startswith("results/"):
            over.wait()
            return 503, "ServiceUnavailable"

    bucket.fault = strike
    began, pending, oldest = time.monotonic(), {}, []
    try:
        while time.monotonic() < began + 110:
            pending |= {cluster.submit({"raster": "land"}, via=A): time.monotonic() for _ in range(3)}
            time.sleep(1)
            for job, since in list(pending.items()):  # The oldest first.
                status = cluster.request("GET", f"/v1/jobs/{job}", C).json()
                if status.get("state", "pending") == "pending":
                    oldest.append((round(time.monotonic() - since), status.get("waiting_for", "")[:40], status.get("takeovers")))
                    break
                del pending[job]
    finally:
        over.set()
    assert max((seconds for seconds, *_ in oldest), default=0) < 60, oldest
