"""Nothing is confirmed or deleted by a node whose store is a copy, is away, or has another owner."""

import contextlib
import json
import re
import shutil
import subprocess
import threading
import time
import uuid

import pytest
import requests
from api_checks import accepted, start_workers, stop_workers
from local_cluster import eventually

from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, SQUARE, answer, back_up, ledger, successor_of, within
from ..servers import Link, serving


@pytest.mark.parametrize("saved", ["result", "regions", "map"])
def test_h1_nothing_that_went_to_a_copy_of_the_store_is_confirmed(new_cluster, tmp_path, saved):
    """One machine, with a control node and a worker, is started on yesterday's copy. A refusal or a failed job will do."""
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    strays = ["control-1", "worker-0"] if saved == "map" else ["control-1"]
    files = [cluster.config_file(name.replace("worker-0", "worker")) for name in strays]
    proper = [file.read_text() for file in files]
    cluster.kill(*strays)
    subprocess.run(["cp", "-a", cluster.dir / "store", tmp_path / "copy"], check=False)
    for file, text in zip(files, proper):
        config = json.loads(text)
        config["store"]["location"] = str(tmp_path / "copy")
        file.write_text(json.dumps(config))
    nodes = [subprocess.Popen([cluster.program, "control", "--config", files[0]], stderr=subprocess.DEVNULL)]
    if saved == "map":
        nodes.append(subprocess.Popen([cluster.program, "worker", "--config", files[1], "--name", "worker-0",
                                       "--dir", tmp_path / "worker"], stderr=subprocess.DEVNULL))
    confirmed = None
    try:
        eventually(lambda: cluster.request("GET", "/readyz", "control-1").json().get("workers"), 20)
        if saved == "regions":
            confirmed = cluster.request("PUT", "/v1/regions/plots", "control-1", json=SQUARE).status_code == 200
        else:
            body = {"raster": "land"} if saved == "result" else {"name": "new", "synth": {"size": [300, 200]}}
            job = cluster.request("POST", "/v1/jobs" if saved == "result" else "/v1/maps", "control-1", json=body).json().get("id")
            confirmed = job and cluster.wait(job, seconds=20)["state"] == "done"
    except (AssertionError, requests.RequestException):
        pass  # The node takes no work, which is right.
    finally:
        for node in nodes:
            node.terminate()
            node.wait()
    for file, text in zip(files, proper):
        file.write_text(text)
    shutil.rmtree(cluster.dir / "cache", ignore_errors=True)
    cluster.start(*strays)

    if confirmed and saved == "map":
        census = cluster.wait(cluster.submit({"raster": "new"}))
        assert census["state"] == "done", census["reason"]
    elif confirmed:
        read = answer(cluster, "GET", "/v1/regions/plots" if saved == "regions" else f"/v1/jobs/{job}/result")
        assert read.status_code == 200, read.text


@contextlib.contextmanager
def on_another_store(cluster, name, folder, store):
    """Restarts a node with its store at another path, as a stale mount would leave it."""
    role = cluster.node(name)["role"]
    config = json.loads(cluster.config_file(name if role == "control" else "worker").read_text())
    config.update(name=name, dir=cluster.node(name)["dir"], store={**config["store"], "location": str(store)})
    (folder / f"{name}.json").write_text(json.dumps(config))
    cluster.kill(name)
    more = ["--local-cluster", cluster.dir] if role == "control" else []
    with open(folder / f"{name}.log", "w") as log:
        node = subprocess.Popen([cluster.program, role, "--config", folder / f"{name}.json", *more], stderr=log)
    try:
        yield
    finally:
        node.terminate()
        node.wait()
        cluster.start(name)


def id_if_accepted(cluster, path, body, via, seconds):
    """None if the node refuses for that long."""
    key, give_up = {"Idempotency-Key": uuid.uuid4().hex}, time.monotonic() + seconds
    while time.monotonic() < give_up:
        with contextlib.suppress(requests.ConnectionError, requests.Timeout):
            response = cluster.request("POST", path, via, key, json=body)
            if response.status_code not in (429, 503):
                return accepted(response)
        time.sleep(0.2)
    return None


@pytest.mark.parametrize("what", ["a result", "a map"])
def test_k1_what_is_written_to_a_copy_of_the_store_is_never_confirmed(new_cluster, tmp_path, what):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land", (900, 600)))
    subprocess.run(["cp", "-a", cluster.dir / "store", tmp_path / "copy"], check=False)
    request = {"a result": ("/v1/jobs", {"raster": "land"}),
               "a map": ("/v1/maps", {"name": "land", "overwrite": True, "synth": {"size": [500, 500]}})}[what]
    with contextlib.ExitStack() as moved:
        for name in ["control-2"] if what == "a result" else ["control-2", "worker-0"]:
            moved.enter_context(on_another_store(cluster, name, tmp_path, tmp_path / "copy"))
        eventually(lambda: cluster.request("GET", "/healthz", "control-2"))
        time.sleep(8)  # It has had time to notice, and hears the workers.
        job = id_if_accepted(cluster, *request, "control-2", seconds=10)
        if job is None:
            return
        state = cluster.request("GET", f"/v1/jobs/{job}?wait=20").json()["state"]
    if what == "a map":
        census = cluster.wait(cluster.submit({"raster": "land"}))
        assert census["state"] == "done", f"the import was {state}, and then: {census['reason']}"
    elif state == "done":
        answer = cluster.request("GET", f"/v1/jobs/{job}/result")
        assert answer.status_code == 200, answer.text


@pytest.mark.parametrize("control_nodes", [1, 3])
def test_c1_a_former_ledger_deletes_nothing_of_its_successor(new_cluster, bucket, tmp_path, control_nodes):
    former = new_cluster(*bucket.options, *QUICK_COLLECTOR, "--control-nodes", control_nodes, workers=1)
    stop_workers(former)
    job = former.submit_synth("land")
    backup = back_up(former, tmp_path / "ledger.db")
    start_workers(former)
    assert former.wait(job)["state"] == "done"

    # Its site loses the network, so the operator restores the backup elsewhere. The import runs again there.
    bucket.fault = lambda method, name, access_key: access_key == "first" and (503, "ServiceUnavailable")
    successor = successor_of(former, new_cluster, backup, access_key="second")
    ledger(successor, "take-over")
    successor.up("--workers", 1)
    assert successor.wait(job)["state"] == "done"
    assert successor.wait(successor.submit({"raster": "land"}))["state"] == "done"
    time.sleep(2)

    removed = []

    def note_removals(method, name, access_key):
        if (method, access_key) == ("DELETE", "first") and not name.startswith("ledger/"):
            removed.append(name)
        if (method, access_key) == ("GET", "first") and name.startswith("ledger/"):
            time.sleep(2)  # Without this, three nodes only sometimes win the race against the witness.

    bucket.fault = note_removals  # The network is back.
    time.sleep(8)
    successor.down()
    shutil.rmtree(successor.dir / "nodes/worker-0")
    successor.up()
    census = successor.wait(successor.submit({"raster": "land"}))
    assert (removed, census.get("reason")) == ([], None)


def test_c2_a_job_acknowledged_after_a_take_over_is_not_lost(new_cluster, tmp_path):
    former = new_cluster(workers=1)
    former.wait(former.submit_synth("land"))
    successor = successor_of(former, new_cluster, back_up(former, tmp_path / "ledger.db"))
    ledger(successor, "take-over")
    began, acknowledged = time.monotonic(), []
    while time.monotonic() - began < 3:
        answer = former.request("POST", "/v1/jobs", json={"raster": "land"})
        if answer.status_code == 202:
            acknowledged.append((answer.json()["id"], time.monotonic() - began))
    successor.up("--workers", 1)
    lost = [late for job, late in acknowledged if successor.request("GET", f"/v1/jobs/{job}").status_code == 404]
    assert not lost, f"{len(lost)} jobs are lost; the last was acknowledged {lost[-1]:.2f} s after the take-over"


def test_c2_a_former_ledger_that_cannot_see_the_store_stops_too(new_cluster, bucket, tmp_path):
    former = new_cluster(*bucket.options, workers=1)
    former.wait(former.submit_synth("land"))
    backup = back_up(former, tmp_path / "ledger.db")
    bucket.fault = lambda method, name, access_key: access_key == "first" and (503, "ServiceUnavailable")
    successor = successor_of(former, new_cluster, backup, access_key="second")
    ledger(successor, "take-over")
    successor.up("--workers", 1)
    time.sleep(20)
    answer = former.request("POST", "/v1/jobs", json={"raster": "land"})
    bucket.fault = lambda *_: None
    assert answer.status_code != 202 or successor.request("GET", f"/v1/jobs/{answer.json()['id']}").ok, answer.text


def test_c11_a_job_acknowledged_while_the_store_is_away_survives_two_old_disks(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    bucket.fault = lambda *_: (503, "ServiceUnavailable")
    time.sleep(2)
    copies = {node: cluster.copy_disk(node) for node in (A, B)}
    answer = within(10, lambda: cluster.request("POST", "/v1/jobs", C, json={"raster": "land"}))
    if not answer:
        return  # A refusal loses nothing.
    time.sleep(5)
    cluster.kill(*CONTROL)
    bucket.fault = lambda *_: None
    for node, copy in copies.items():
        cluster.replace_disk(node, copy)
    cluster.start(A, B)
    cluster.start(C)  # The good disk, which has everything.
    assert cluster.wait(answer.json()["id"])["state"] == "done"


def test_k2_a_job_acknowledged_while_the_store_is_down_survives_two_old_disks(new_cluster, s3_server):
    """With the link left whole, this passes."""
    with serving(Link(s3_server.port)) as link:
        store = s3_server.store_settings(f"known-{uuid.uuid4().hex}")
        cluster = new_cluster("--store", store["location"], "--s3-endpoint", f"http://127.0.0.1:{link.server_address[1]}",
                              "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"], workers=1)
        cluster.wait(cluster.submit_synth("land"))
        link.is_cut = True
        snapshots = {}
        for name in "control-0", "control-1":
            snapshots[name] = cluster.copy_disk(name)
            time.sleep(2)
        job = id_if_accepted(cluster, "/v1/jobs", {"raster": "land"}, "control-2", seconds=15)
        cluster.kill()
        for name, snapshot in snapshots.items():
            cluster.replace_disk(name, snapshot)
        link.is_cut = False
        cluster.start(*snapshots)
        time.sleep(5)
        cluster.start("control-2", "worker-0")  # Its disk is good, and has the job.
        if job is not None:
            assert cluster.wait(job, seconds=60)["state"] == "done"


def test_c27_good_disks_that_return_as_the_last_node_goes_on_alone_lose_nothing(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.kill(A, B)
    mislaid = {node: cluster.copy_disk(node) for node in (A, B)}
    is_on_its_way, may_land = threading.Event(), threading.Event()

    def delay_the_new_generation(method, name, _):
        if method == "PUT" and re.search(r"/held_\d{7,}\.", name):
            is_on_its_way.set()
            may_land.wait()

    bucket.fault = delay_the_new_generation
    try:
        for node in A, B:
            cluster.replace_disk(node)
        cluster.start(A, B)
        assert is_on_its_way.wait(60)
        cluster.kill(A, B)
        for node, disk in mislaid.items():
            cluster.replace_disk(node, disk)
        cluster.start(A, B)
        jobs = [id_if_accepted(cluster, "/v1/jobs", {"raster": "land"}, A, seconds=8)]
    finally:
        may_land.set()
    eventually(lambda: any(re.search(r"/held_\d{7,}\.", name) for name in bucket.objects.copy()))
    jobs.append(cluster.submit({"raster": "land"}, via=C))
    assert {cluster.wait(job, C)["state"] for job in jobs if job} == {"done"}
    cluster.wait_until_all_vote()
