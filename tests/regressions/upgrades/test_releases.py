"""Control nodes upgrade together: one release neither joins another, nor takes over from one that runs."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from local_cluster import eventually

from ..ledger.test_forgetful_members import status_of
from ..operator_steps import A, B, C, address_of, answer, back_up, key, ledger, successor_of


def older_etcd_command(cluster, node):
    """That of the running node, but with the cluster's own certificate, as 0.3.0 and 0.2.0 ran it."""
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in cluster.pids(node)]
    (words,) = (each for each in commands if f"--name={node}" in each and "--pre-vote" in each)
    return [word.replace("ledger-key.pem", "key.pem").replace("ledger.pem", "ca.pem" if "trusted-ca" in word else "certificate.pem")
            for word in words]


@contextlib.contextmanager
def running(*commands):
    processes = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def ask_as_an_older_release(cluster, node, path, port="ledger_port"):
    tls = Path(cluster.node(node)["dir"]) / "tls"
    return requests.get(f"https://127.0.0.1:{address_of(cluster, node)[port]}{path}", timeout=5,
                        verify=tls / "ca.pem", cert=(tls / "certificate.pem", tls / "key.pem"))


def test_a_node_waits_for_those_of_an_older_release_and_no_job_is_lost(new_cluster, tmp_path):
    cluster = new_cluster(workers=1)
    cluster.wait_until_all_vote()
    cluster.kill("worker-0")
    job = cluster.submit_synth("land")
    older = [older_etcd_command(cluster, node) for node in (B, C)]
    cluster.kill(A, B, C)
    with running(*older):
        eventually(lambda: ask_as_an_older_release(cluster, B, "/health").json()["health"] == "true")
        cluster.start(A)
        eventually(lambda: "control-1 runs an older release" in cluster.request("GET", "/v1/maps").text)
        assert cluster.request("POST", "/v1/uploads").status_code == 503
        assert job.encode() in back_up(cluster, tmp_path / "ledger.db").read_bytes()
        cluster.kill(A)
        assert "control-1 still runs" in ledger(cluster, "take-over", check=False).stderr
        cluster.start(A)
    cluster.start(B, C, "worker-0")
    assert cluster.wait(job)["state"] == "done"


def test_r502_nodes_of_the_last_release_are_seen_to_run(new_cluster, program_of_0_4_0):
    cluster = new_cluster(up=False)
    new, cluster.program = cluster.program, program_of_0_4_0
    cluster.up("--workers", 1)
    cluster.kill("worker-0")
    job = cluster.submit_synth("land")
    cluster.kill(A)
    cluster.program = new
    assert "control-1 still runs" in ledger(cluster, "take-over", check=False).stderr
    cluster.start(A)
    eventually(lambda: "control-1 runs an older release" in cluster.request("GET", "/readyz").text)
    cluster.kill(B, C)
    cluster.start(B, C, "worker-0")
    assert cluster.wait(job)["state"] == "done"


def test_a_node_that_returns_with_an_older_release_is_kept_out(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.wait_until_all_vote()
    older = older_etcd_command(cluster, C)
    cluster.kill(C)
    with running(older):
        eventually(lambda: ask_as_an_older_release(cluster, C, "/version", "ledger_peer_port").ok)
        assert cluster.wait(cluster.submit_synth("land"))["state"] == "done"
        with pytest.raises(requests.exceptions.SSLError):
            ask_as_an_older_release(cluster, A, "/version")
        with pytest.raises(requests.Timeout):  # etcd serves its clients only once it has had a quorum.
            ask_as_an_older_release(cluster, C, "/version")
    cluster.start(C)
    cluster.wait_until_all_vote()
    status_of(cluster, C)


def pass_off_as_an_older_release(bucket):
    """Those wrote no note of their release."""
    bucket.fault = lambda method, name, _: method == "PUT" and "/release_" in name and (403, "QuotaExceeded")


def test_v82_no_store_is_taken_over_from_an_older_release_that_is_idle_but_runs(new_cluster, bucket, tmp_path):
    pass_off_as_an_older_release(bucket)
    former = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    former.wait(former.submit_synth("land"))
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    refused = ledger(successor, "take-over", check=False)
    assert refused.returncode != 0 and "still uses the store" in refused.stderr
    assert former.wait(former.submit({"raster": "land"}))["state"] == "done"


def test_v82_a_node_that_never_had_a_quorum_does_not_spare_a_take_over_its_watch(new_cluster, tmp_path):
    """It was upgraded alone, while the others were paused. We stand in for those as they wake and tidy up."""
    former = new_cluster(workers=1)
    former.wait_until_all_vote()
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"))
    former.kill()
    (note,) = former.dir.glob("store/ledger/*/release_*")
    note.unlink()
    former.start(A)
    eventually(lambda: "waits for a quorum" in former.node(A)["waiting_for"])
    former.kill(A)
    with ThreadPoolExecutor(1) as pool:
        taking = pool.submit(ledger, successor, "take-over", check=False)

        def tidy_up():
            for bait in note.parent.glob("bait_" + "?" * 8):
                bait.unlink()
            return taking.done()

        eventually(tidy_up)
    assert "still uses the store" in taking.result().stderr


def test_v82_a_map_that_a_stopped_older_release_was_removing_is_not_restored(new_cluster, bucket, tmp_path):
    """0.2.0 gave no notice, and removed a folder's objects in any order. We stand in for its last, slow removal."""
    pass_off_as_an_older_release(bucket)
    former = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    item = former.wait(former.submit_synth("land"))["id"]
    assert answer(former, "DELETE", "/v1/maps/land").ok
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"), access_key="second")
    former.down()
    bucket.fault = lambda *_: None
    for name in [name for name in list(bucket.objects) if name.startswith("ledger/tripwires/")]:
        del bucket.objects[name]
    being_removed = next(name for name in list(bucket.objects) if name.startswith(f"maps/{item}/") and name.endswith(".cells"))
    removal = threading.Timer(50, bucket.objects.pop, [being_removed])
    removal.start()
    ledger(successor, "take-over")
    successor.up("--workers", 1)
    restored = answer(successor, "POST", f"/v1/trash/{item}/restore", headers=key())
    removal.join()
    assert restored.status_code == 404
