"""A job or a query that gets its workers killed is stopped after a few deaths."""

import contextlib
import ctypes
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import eventually, is_alive

from .test_abandoned_work import PROXIMITY, cluster_with, post_patiently, seconds_used


def state_of(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").json()["state"]


def comes_to_compute(pid, is_over):
    eventually(lambda: is_over() or seconds_used(pid) > 0.5)
    return not is_over()


def crash_a_busy_thread(pid):
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            facts = (thread / "stat").read_text().rpartition(")")[2].split()
            if int(thread.name) != pid and int(facts[11]) > 20:  # Ticks of the processor.
                ctypes.CDLL(None).tgkill(pid, int(thread.name), signal.SIGSEGV)


def test_k109_a_job_whose_workers_a_watchdog_kills_fails_after_a_few_deaths(small):
    cluster = cluster_with(small, "checkerboard")
    job = cluster.submit(PROXIMITY)
    for _ in range(8):
        if comes_to_compute(cluster.pids("worker-0")[0], lambda: state_of(cluster, job) != "pending"):
            cluster.kill("worker-0")
            cluster.start("worker-0")
    assert state_of(cluster, job) == "failed"


@pytest.mark.quiet
def test_a_job_whose_workers_the_kernel_kills_for_memory_fails_after_a_few_deaths(small, tmp_path):
    """The test does the killing, and counts it in a file that only its worker sees as /proc/vmstat."""
    (counts := tmp_path / "vmstat").touch()
    with_counts = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/vmstat && exec "$@"', counts]
    if subprocess.run([*with_counts, "true"], check=False).returncode:
        pytest.skip("a file cannot be mounted here")
    cluster = cluster_with(small, "checkerboard")
    cluster.kill("worker-0")
    job = cluster.submit(PROXIMITY)
    words = [cluster.program, "worker", "--config", cluster.config_file("worker"), "--name", "own", "--dir", tmp_path / "own"]
    for deaths in range(8):
        counts.write_text(f"pgfault 7\noom_kill {deaths}\n")
        with subprocess.Popen(with_counts + words) as worker:
            try:
                comes_to_compute(worker.pid, lambda: state_of(cluster, job) != "pending")
            finally:
                worker.kill()
    assert "their machines ran out of memory" in cluster.wait(job, seconds=10)["reason"]


@pytest.mark.quiet
@pytest.mark.parametrize(("left_kib", "state"), [(1000, "failed"), (3_000_000, "pending")])
def test_a_watchdogs_kills_count_only_while_the_worker_uses_up_its_machine(small, tmp_path, left_kib, state):
    (facts := tmp_path / "meminfo").write_text(f"MemTotal: 4000000 kB\nMemFree: 900 kB\nMemAvailable: {left_kib} kB\n")
    with_facts = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && mount --bind "$0" /proc/vmstat && exec "$@"', facts]
    if subprocess.run([*with_facts, "true"], check=False).returncode:
        pytest.skip("a file cannot be mounted here")
    cluster = cluster_with(small, "checkerboard")
    cluster.kill("worker-0")
    job = cluster.submit(PROXIMITY)
    words = [cluster.program, "worker", "--config", cluster.config_file("worker"), "--name", "own", "--dir", tmp_path / "own"]
    for _ in range(8):
        with subprocess.Popen(with_facts + words) as worker:
            try:
                comes_to_compute(worker.pid, lambda: state_of(cluster, job) != "pending")
            finally:
                worker.kill()
    assert state_of(cluster, job) == state


@pytest.mark.quiet
def test_a_query_that_crashed_workers_through_one_node_is_refused_by_the_others(new_cluster):
    cluster = cluster_with(lambda: new_cluster(workers=1), "checkerboard")
    for node in cluster.names("control"):
        eventually(lambda via=node: cluster.request("POST", "/v1/query", via, json={"raster": "land", "window": [0, 0, 9, 9]}))
    with ThreadPoolExecutor(1) as pool:
        refused = pool.submit(eventually, lambda: "crashed the workers" in post_patiently(cluster, "/v1/query", PROXIMITY).text)
        while comes_to_compute(worker := cluster.pids("worker-0")[0], refused.done):
            eventually(lambda: crash_a_busy_thread(worker) or not is_alive(worker) or refused.done())
            cluster.kill("worker-0")
            cluster.start("worker-0")
        refused.result()
    for node in cluster.names("control"):
        assert "crashed the workers" in cluster.request("POST", "/v1/query", node, json=PROXIMITY).text
