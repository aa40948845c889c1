"""Ceilings, fair shares, waiting for workers, and a client whose control nodes fail."""

import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from api_checks import accepted, census, new_user, problem, start_workers, stop_workers
from local_cluster import eventually

MOST_PER_USER = 40


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster(
        "--set", f"max_pending_jobs_per_user={MOST_PER_USER}", "--set", "max_pending_jobs=60"
    )
    cluster.run("synth", "--name", "land", "--size", "3000x3000", "--preset", "typical")
    return cluster


def post(cluster, user, via="control-0", **fields):
    return cluster.request("POST", "/v1/jobs", via, user, json={"raster": "land", **fields})


def status(cluster, job, via="control-0"):
    return cluster.request("GET", f"/v1/jobs/{job}", via).json()


def test_a_flood_is_refused_at_its_ceiling_and_holds_nobody_else_up(cluster):
    stop_workers(cluster)
    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(lambda _: post(cluster, {}), range(MOST_PER_USER + 10)))
    flood = [accepted(answer) for answer in answers if answer.status_code != 429]
    assert len(flood) == MOST_PER_USER
    assert "pending" in problem(post(cluster, {}, "control-1"), 429)
    assert cluster.run("submit", "land", check=False).returncode == 3

    ann = new_user(cluster, "ann")
    whole, small = accepted(post(cluster, ann)), accepted(post(cluster, ann, window=[0, 0, 99, 99]))
    assert status(cluster, whole, "control-2")["queue_position"] == 2
    assert status(cluster, small, "control-2")["queue_position"] == 1
    assert "workers" in status(cluster, whole)["waiting_for"]
    assert cluster.run("result", whole, check=False).returncode == 3

    start_workers(cluster)
    ends = {job: cluster.wait(job)["ended"] for job in (*flood, whole, small)}
    middle_of_flood = sorted(ends[job] for job in flood)[MOST_PER_USER // 2]
    assert ends[whole] < middle_of_flood and ends[small] < middle_of_flood
    cluster.wait(accepted(post(cluster, {})))


def test_a_full_queue_keeps_room_for_users_with_few_jobs(cluster):
    stop_workers(cluster)
    bob, cy, dee = (new_user(cluster, name) for name in ("bob", "cy", "dee"))
    jobs = [accepted(post(cluster, user)) for user in [bob, cy] * 27]
    assert "full" in problem(post(cluster, bob), 429)
    jobs += [accepted(post(cluster, dee)) for _ in range(6)]
    assert "full" in problem(post(cluster, dee, "control-1"), 429)

    problem(cluster.request("POST", f"/v1/jobs/{jobs[0]}/cancel", headers=cy), 403)
    for job in jobs:
        assert (
            cluster.request("POST", f"/v1/jobs/{job}/cancel", "control-1").json()["cause"]
            == "cancelled"
        )
    start_workers(cluster)
    assert status(cluster, jobs[0])["state"] == "failed"
    outcome = cluster.run("result", jobs[0], check=False)
    assert outcome.returncode == 1 and "cancelled by admin" in outcome.stderr


def test_hundreds_of_long_polls_wait_without_threads_and_all_wake(cluster):
    stop_workers(cluster)
    job = cluster.submit({"raster": "land"})
    roster = cluster.roster
    server = urlsplit(roster["servers"][1])
    request = (
        f"GET /v1/jobs/{job}?wait=300 HTTP/1.0\r\nAuthorization: Bearer {roster['token']}\r\n\r\n"
    )
    clients = [socket.create_connection((server.hostname, server.port), 60) for _ in range(500)]
    for client in clients:
        client.sendall(request.encode())
    assert status(cluster, job, "control-1")["state"] == "pending"
    assert len(os.listdir(f"/proc/{cluster.pids('control-1')[0]}/task")) < 250
    start_workers(cluster)
    for client in clients:
        with client, client.makefile("rb") as answer:
            assert b'"state":"done"' in answer.read()


def test_the_client_passes_a_frozen_node_even_in_the_middle_of_a_wait(cluster):
    expected = census(cluster, "submit", "land", "--wait")
    stop_workers(cluster)
    roster = cluster.roster
    environment = {
        "PATCHCENSUS_SERVER": ",".join(roster["servers"]),
        "PATCHCENSUS_TOKEN": roster["token"],
    }
    command = [cluster.program, "submit", "land", "--wait", "--format", "json"]
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as client:
        assert b"workers" in client.stderr.readline()
        cluster.freeze("control-0")
        try:
            start_workers(cluster)
            assert json.loads(client.communicate(timeout=60)[0])["digest"] == expected["digest"]
            assert census(cluster, "submit", "land", "--wait") == expected
        finally:
            client.kill()
            cluster.thaw("control-0")


def test_a_node_without_a_quorum_says_so_and_acknowledges_nothing(cluster):
    job = cluster.submit({"raster": "land"})
    cluster.wait(job)
    cluster.freeze("control-1", "control-2")
    try:
        assert "ledger" in problem(post(cluster, {}), 503)
        assert "majority" in problem(cluster.request("GET", f"/v1/jobs/{job}"), 503)
        problem(cluster.request("GET", "/readyz"), 503)
        assert cluster.request("GET", "/healthz").status_code == 200
    finally:
        cluster.thaw("control-1", "control-2")
    eventually(lambda: status(cluster, job).get("state") == "done")


def sent(cluster, user, method, path, body=""):
    server = urlsplit(cluster.roster["servers"][0])
    client = socket.create_connection((server.hostname, server.port), 60)
    client.sendall(f"{method} {path} HTTP/1.0\r\nAuthorization: {user['Authorization']}\r\n"
                   f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
    return client


def backlog_of(cluster, user, seconds):
    """A long page counts as 0.1 s of its user's share, of which 2 s may be saved up."""
    return [sent(cluster, user, "GET", "/v1/jobs?limit=500") for _ in range(10 * (2 + seconds))]


def answer_to(client):
    with client, client.makefile("rb") as answer:
        return answer.read()


def test_a_request_that_would_wait_too_long_is_refused_with_a_reason(cluster):
    clients = backlog_of(cluster, new_user(cluster, "hasty"), seconds=20)
    assert cluster.request("GET", "/v1/jobs").ok
    answers = list(map(answer_to, clients))
    refusals = [answer for answer in answers if not answer.startswith(b"HTTP/1.1 200")]
    assert 0 < len(refusals) < len(answers)
    for refusal in refusals:
        assert refusal.startswith(b"HTTP/1.1 429") and b"Retry-After: 1" in refusal and b"send fewer at once" in refusal
    assert f"\npatchcensus_requests_shed_total {len(refusals)}\n" in cluster.request("GET", "/metrics").text


def test_a_request_whose_client_has_left_the_queue_is_not_carried_out(cluster):
    user = new_user(cluster, "fickle")
    clients = backlog_of(cluster, user, seconds=4)
    answer_to(clients.pop(25))  # So the backlog stands.
    with sent(cluster, user, "POST", "/v1/jobs", '{"raster": "land"}'):
        time.sleep(0.5)
    list(map(answer_to, clients))
    assert eventually(lambda: cluster.request("GET", "/v1/jobs", headers=user).json().get("jobs") is not None)
    assert cluster.request("GET", "/v1/jobs?user=fickle").json()["jobs"] == []


def test_a_long_queue_takes_more_of_a_batch_but_no_more_of_a_crowd(cluster):
    stop_workers(cluster)
    crowd = new_user(cluster, "crowd")
    jobs = [accepted(post(cluster, crowd)) for _ in range(10)]
    clients = [sent(cluster, crowd, "GET", f"/v1/jobs/{job}?wait=300") for job in jobs * 4]
    assert cluster.request("GET", "/v1/me", headers=crowd).ok  # It is answered after those have begun to wait.
    assert "max_queue_seconds" in problem(post(cluster, crowd), 429)
    jobs.append(accepted(post(cluster, {})))

    time.sleep(0.1)  # A client that closes its side at once is taken to be listening still.
    for client in clients:
        client.close()
    jobs.append(eventually(lambda: post(cluster, crowd).json().get("id")))
    start_workers(cluster)
    assert {cluster.wait(job)["state"] for job in jobs} == {"done"}


def test_a_full_queue_refuses_a_job_before_its_polygons_are_read(cluster):
    stop_workers(cluster)
    user = new_user(cluster, "surveyor")
    nonsense = {"type": "Polygon", "coordinates": "none"}
    problem(post(cluster, user, regions=nonsense), 400)
    jobs = [accepted(post(cluster, user)) for _ in range(MOST_PER_USER)]
    assert "pending" in problem(post(cluster, user, regions=nonsense), 429)
    start_workers(cluster)
    assert {cluster.wait(job)["state"] for job in jobs} == {"done"}
