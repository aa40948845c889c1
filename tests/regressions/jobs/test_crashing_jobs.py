"""A job that crashes control nodes crashes two of them at most."""

import contextlib
import json
import os
import resource
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import eventually, is_alive

from ..operator_steps import A, B, C, CONTROL, within


def test_c12_a_crash_counts_also_while_the_ledger_is_slow(cluster):
    cluster.run("synth", "--name", "poison", "--size", "64x64")
    (manifest,) = cluster.dir.glob("store/maps/*/*/manifest")
    os.truncate(manifest, 1 << 40)  # As in test_poisonous_jobs.py: whoever reads it runs out of memory.
    crashed = []

    def restart_the_dead():
        for name in CONTROL:
            if not any(map(is_alive, cluster.pids(name)[:1])):
                crashed.append(name)
                cluster.start(name)
            with contextlib.suppress(ProcessLookupError, IndexError):
                resource.prlimit(cluster.pids(name)[0], resource.RLIMIT_AS, (1 << 39, 1 << 39))

    restart_the_dead()
    driver, others = cluster.pids(A)[0], cluster.pids(B, C)
    job = cluster.submit({"raster": "poison"})
    for pid in others:  # For a second the ledger takes no writes, as in an election.
        os.kill(pid, signal.SIGSTOP)
    within(1.2, lambda: not is_alive(driver))
    cluster.thaw(B, C)

    def has_failed():
        restart_the_dead()
        return cluster.request("GET", f"/v1/jobs/{job}", C).json().get("reason")

    reason = eventually(has_failed)
    time.sleep(2)
    restart_the_dead()
    assert len(crashed) <= 2, (crashed, reason)


CRASH_ON_A_DIGEST = r"""
#define _GNU_SOURCE
#include <string.h>
void *memcpy(void *to, const void *from, size_t size) {
  if (size >= 16 && size <= 18 && memmem(from, size, DIGEST, 16)) *(volatile int *)0 = 0;
  return memmove(to, from, size);
}
"""


@pytest.mark.parametrize("ledger", [pytest.param("answers", marks=pytest.mark.control), "pauses"])
def test_h7_a_job_crashes_at_most_two_control_nodes(new_cluster, tmp_path, ledger):
    """Whichever node writes out this job's digest crashes. Each is restarted a second later, as by systemd."""
    cluster = new_cluster("--control-nodes", 5)
    controls, workers = cluster.names("control"), cluster.names("worker")
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    digest = json.loads(cluster.run("submit", "land", "--wait", "--format", "json").stdout)["digest"]
    subprocess.run(["gcc", "-fno-builtin", "-shared", "-fPIC", f'-DDIGEST="{digest}"', "-o", tmp_path / "crash.so", "-xc", "-"],
                   input=CRASH_ON_A_DIGEST, text=True, check=True)
    cluster.kill(*controls)
    nodes, crashes, over = {}, [], threading.Event()

    def keep_running(name):
        while not over.is_set():
            nodes[name] = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file(name)],
                                           env={**os.environ, "LD_PRELOAD": str(tmp_path / "crash.so")},
                                           stderr=subprocess.DEVNULL, start_new_session=True)
            while nodes[name].poll() is None and not over.wait(0.02):
                pass
            crashes.extend([name] * (nodes[name].poll() == -signal.SIGSEGV))
            over.wait(1)
        nodes[name].kill()
        nodes[name].wait()

    def signal_etcds(number):
        for node in nodes.values():
            for file in Path(f"/proc/{node.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    for pid in file.read_text().split():
                        if Path(f"/proc/{pid}/comm").read_text() == "etcd\n":
                            os.kill(int(pid), number)

    with ThreadPoolExecutor(len(controls)) as pool:
        try:
            for name in controls:
                pool.submit(keep_running, name)
            for name in controls:
                eventually(lambda: cluster.request("GET", "/readyz", name).json().get("workers") == len(workers))
            cluster.freeze(*workers)
            job = cluster.submit({"raster": "land"})
            time.sleep(0.1)
            if ledger == "pauses":  # Until the first driver is gone: a second or so, as in an election.
                signal_etcds(signal.SIGSTOP)
            cluster.thaw(*workers)
            give_up = time.monotonic() + 5
            while not crashes and time.monotonic() < give_up:
                time.sleep(0.02)
            signal_etcds(signal.SIGCONT)
            assert cluster.wait(job)["state"] == "failed"
            time.sleep(3)
        finally:
            signal_etcds(signal.SIGCONT)
            over.set()
    assert len(crashes) == 2, crashes
