"""What an operator sees of a cluster: /metrics and the logs."""

import fcntl
import json
import os
import re
import subprocess
from pathlib import Path

import requests
from api_checks import start_workers, stop_workers
from local_cluster import eventually

ALERTS = Path(__file__).parents[2] / "deploy" / "prometheus" / "alerts.yml"


def exposition(cluster, node=0):
    return requests.get(cluster.roster["servers"][node] + "/metrics", timeout=30).text


def figure(cluster, name, nodes=(0, 1, 2)):
    """The sum over the nodes."""
    pattern = re.compile(rf"^patchcensus_{re.escape(name)} (\S+)$", re.MULTILINE)
    return sum(float(pattern.search(exposition(cluster, node))[1]) for node in nodes)


def test_the_figures_are_those_of_the_results_and_the_log_follows_each_job(cluster):
    cluster.wait(cluster.submit_synth("land", (3000, 3000)))
    runs = {}

    def census_reads_from_the_cache():
        via = f"control-{len(runs) % 3}"
        job = cluster.wait(cluster.submit({"raster": "land", "no_reuse": True}, via=via), via)["id"]
        runs[job] = cluster.request("GET", f"/v1/jobs/{job}/result").json()["run"]
        return len(runs) >= 3 and runs[job]["cache_bytes_read"] > 0

    eventually(census_reads_from_the_cache)
    assert figure(cluster, 'jobs_ended_total{kind="census",outcome="done"}') == len(runs)
    assert figure(cluster, 'job_wait_seconds_count{kind="census"}') == len(runs)
    assert figure(cluster, "submissions_accepted_total") == len(runs) + 1
    for source in ("cache", "store"):
        total = sum(run[f"{source}_bytes_read"] for run in runs.values())
        assert figure(cluster, f'read_bytes_total{{source="{source}"}}') == total
    assert figure(cluster, "workers") == 3 * 2

    text = exposition(cluster)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    assert set(re.findall(r"patchcensus_\w+", ALERTS.read_text())) <= set(re.findall(r"\w+", text))

    lines = [line for line in cluster.log("control-0").splitlines() if '"node":' in line]
    story = [entry for entry in map(json.loads, lines) if entry.get("job") == next(iter(runs))]
    assert [entry["message"].split()[2] for entry in story] == ["starts", "is"]
    assert "a census of land for admin" in story[0]["message"]


def test_the_queue_shows_and_a_node_without_a_quorum_still_reports(new_cluster):
    cluster = new_cluster("--set", "max_pending_jobs_per_user=2", workers=1)
    stop_workers(cluster)
    jobs = [cluster.submit_synth(), cluster.submit_synth()]
    one_more = {"name": "more", "synth": {"size": [64, 64]}}
    assert cluster.request("POST", "/v1/maps", json=one_more).status_code == 429
    assert figure(cluster, "jobs_queued", [0]) == 2
    assert figure(cluster, "submissions_refused_total") >= 1
    cluster.request("POST", f"/v1/jobs/{jobs[0]}/cancel")
    start_workers(cluster)
    cluster.wait(jobs[1])
    assert figure(cluster, 'jobs_ended_total{kind="import",outcome="cancelled"}') == 1

    assert figure(cluster, "ledger_up") == figure(cluster, "ledger_votes") == 3
    cluster.kill("control-1", "control-2")
    eventually(
        lambda: figure(cluster, "ledger_up", [0]) == figure(cluster, "ledger_votes", [0]) == 0
    )


def test_a_log_that_nobody_reads_holds_up_no_job(new_cluster, monkeypatch):
    monkeypatch.setenv("PATCHCENSUS_LOG", "plain")
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.down()
    log = cluster.dir / "logs" / "control-0.log"
    log.unlink()
    os.mkfifo(log)
    with open(log, "r+b", buffering=0) as pipe:
        room = fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
        cluster.up()
        jobs = [cluster.wait(cluster.submit({"raster": "land"}))["id"] for _ in range(room // 80)]
        lines = pipe.read(room).decode()
        assert re.search(rf"^[\d:.]+ info +Job {jobs[0]} is done", lines, re.MULTILINE)
        assert jobs[-1] not in lines
    log.unlink()
