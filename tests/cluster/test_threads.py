"""Works every thread of a small cluster at once. Under ThreadSanitizer, that finds their races."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from local_cluster import eventually, is_alive

DEEP = ("--set", "grain_side=128", "--set", "fan_in=4", "--set", "pools=2")
ANALYSTS = 6
ROUNDS = 3
# OpenSSL 3.5 publishes the names of its algorithms with atomics, which ThreadSanitizer cannot see in a
# library that was built without it. This ignores the calls to libc that libcrypto itself makes, and none of ours.
UNSEEN_ORDERING = "called_from_lib:libcrypto.so.3\n"


def analyse(cluster, analyst, expected):
    via = f"control-{analyst % 2}"
    for _ in range(ROUNDS):
        doomed = cluster.submit({"raster": "land", "tile": 8}, via=via)
        job = cluster.submit({"raster": "land", "patches": True}, via=via)
        cluster.request("POST", f"/v1/jobs/{doomed}/cancel", via)
        assert cluster.wait(job, via)["state"] == "done"
        answer = eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/result", via)).json()
        assert answer["digest"] == expected["digest"]
        table = eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}/patches", via)).text
        assert table.count("\n") == 1 + expected["landscape"]["patches"]
        cluster.request("GET", "/v1/jobs", via)
        assert cluster.wait(cluster.submit_synth(via=via), via)["state"] == "done"


def test_a_busy_cluster_that_loses_nodes_has_no_races(new_cluster, monkeypatch, tmp_path):
    (tmp_path / "unseen").write_text(UNSEEN_ORDERING)
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={tmp_path}/race suppressions={tmp_path}/unseen")
    cluster = new_cluster(*DEEP, workers=4)
    spec = ("--size", "700x500", "--preset", "dense")
    cluster.run("synth", "--name", "land", *spec)
    cluster.run("synth", "--to", tmp_path / "land", *spec)
    expected = json.loads(cluster.run("verify", tmp_path / "land", "--format", "json").stdout)

    with ThreadPoolExecutor(ANALYSTS) as pool:
        work = [pool.submit(analyse, cluster, analyst, expected) for analyst in range(ANALYSTS)]
        cluster.wait(cluster.submit({"raster": "land"}, via="control-2"))
        cluster.submit({"raster": "land", "tile": 8}, via="control-2")
        cluster.kill("control-2")
        leaving = cluster.signal(signal.SIGTERM, cluster.names("worker")[0])
        eventually(lambda: not any(map(is_alive, leaving)))
        for each in work:
            each.result()
    cluster.down()
    assert "".join(report.read_text() for report in tmp_path.glob("race.*")) == ""
