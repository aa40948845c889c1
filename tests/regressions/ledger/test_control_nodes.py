"""Control nodes come back with no operator, and give up no good disk."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from api_checks import stored_files
from local_cluster import Cluster, eventually

from ..operator_steps import A, B, C, CONTROL, address_of, within


def test_c7_up_on_a_folder_that_was_moved_while_it_ran_loses_nothing(cluster):
    cluster.wait(cluster.submit_synth("land"))
    pids, moved = cluster.pids(), cluster.dir.with_name("moved")
    cluster.dir.rename(moved)
    cluster.dir.symlink_to(moved)  # The nodes go on through this link.
    try:
        for _ in CONTROL:  # The user tries three times, and gives up on each after a while.
            up = subprocess.Popen([cluster.program, "cluster", "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL)
            within(6, lambda: up.poll() is not None)
            up.kill()
            up.wait()
            pids += cluster.pids()
            job = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    finally:
        for pid in filter(cluster.is_running, set(pids)):  # The machine is restarted.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(cluster.is_running, pids)))
    cluster.up(check=False)
    assert within(10, lambda: cluster.request("GET", f"/v1/jobs/{job}").ok), cluster.status()


def stop_in_the_middle_of_a_rejoin(cluster):
    """Leaves A down as a learner that has the whole ledger, and no vote yet."""
    cluster.kill(A)
    cluster.replace_disk(A)
    words = [cluster.program, "cluster", "start", "--dir", cluster.dir, A]
    starting = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    give_up = time.monotonic() + 30
    while "rejoins" not in cluster.log(A) or len(pids := cluster.pids(A)) < 3:
        assert time.monotonic() < give_up
    os.kill(pids[0], signal.SIGSTOP)  # Its etcd goes on copying.
    time.sleep(3)
    cluster.kill(A)
    starting.wait()


def test_c10_a_disk_lost_while_another_node_rejoins_needs_no_operator(cluster):
    job = cluster.submit_synth()
    cluster.wait(job)
    stop_in_the_middle_of_a_rejoin(cluster)
    cluster.kill(B)
    cluster.replace_disk(B)
    cluster.start(A, B)
    assert within(60, lambda: cluster.request("GET", f"/v1/jobs/{job}", C).ok), cluster.status()


def test_c13_a_local_node_comes_back_although_its_port_was_wanted(cluster):
    cluster.wait(cluster.submit_synth())
    cluster.kill(B)
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):  # It would be a fix to keep the port taken.
            held.enter_context(socket.create_server(("127.0.0.1", address_of(cluster, B)["api_port"])))
        done = cluster.up(check=False)
        assert done.returncode == 0, done.stderr


def test_c14_a_port_that_is_taken_for_a_moment_does_not_cost_a_good_disk(cluster):
    job = cluster.submit_synth()
    cluster.wait(job)
    cluster.kill(B)
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):
            held.enter_context(socket.create_server(("127.0.0.1", address_of(cluster, B)["ledger_peer_port"])))
        cluster.run("cluster", "start", "--dir", cluster.dir, B, check=False)
        cluster.kill(B, C)
    cluster.start(B)  # Two nodes whose disks never failed are up, and one is down.
    assert within(30, lambda: cluster.request("GET", f"/v1/jobs/{job}").ok), cluster.status()


def test_c15_new_ports_do_not_make_a_damaged_disk_the_only_one(cluster):
    job = cluster.submit_synth("zebra")
    cluster.wait(job)
    cluster.freeze(*CONTROL)  # So that all logs end alike.
    cluster.kill()
    cluster.up()
    time.sleep(1)
    cluster.kill()
    database = Path(cluster.node(A)["dir"]) / "ledger/member/snap/db"
    assert b"live/maps/zebra" in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(b"live/maps/zebra", b"live/maps/zebrb"))
    with socket.create_server(("127.0.0.1", address_of(cluster, C)["ledger_peer_port"])):
        cluster.up(check=False)
    cluster.up(check=False)
    assert within(20, lambda: cluster.request("GET", f"/v1/jobs/{job}", B).ok), cluster.status()


def test_h4_a_control_node_outlives_the_death_of_its_first_etcd(new_cluster, tmp_path):
    """The first etcd that a node starts only tells its version. Here that one is killed, once."""
    etcd, trigger = tmp_path / "etcd", tmp_path / "die"
    etcd.write_text(f'#!/bin/sh\nif rm {trigger} 2>/dev/null; then kill -KILL $$; fi\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--set", f"etcd_program={etcd}")  # The control: it starts with this program.
    cluster.kill("control-1")
    trigger.touch()
    with open(tmp_path / "log", "w") as log:
        node = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("control-1")], stderr=log)
    try:
        eventually(lambda: node.poll() is not None or cluster.request("GET", "/readyz", "control-1").status_code == 200)
        assert node.poll() is None, f"exit status {node.returncode}: {(tmp_path / 'log').read_text()}"
    finally:
        node.terminate()
        node.wait()


def test_h6_a_control_node_replaces_an_etcd_that_starts_but_never_joins(new_cluster, tmp_path):
    """A stand-in for what was seen once: the first etcd after a restart lives on, but does nothing."""
    etcd, trigger = tmp_path / "etcd", tmp_path / "hang"
    etcd.write_text(f'#!/bin/sh\ncase "$*" in *version*) ;; *) rm {trigger} 2>/dev/null && exec sleep 200;; esac\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--set", f"etcd_program={etcd}")
    cluster.kill("control-1")
    trigger.touch()
    node = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("control-1")], stderr=subprocess.DEVNULL)
    try:
        eventually(lambda: not trigger.exists())
        eventually(lambda: "patchcensus_ledger_votes 1" in cluster.request("GET", "/metrics", "control-1").text, 75)
    finally:
        node.terminate()
        node.wait()


def test_c19_open_removes_no_folder_that_it_did_not_make(patchcensus_path, tmp_path):
    theirs = Cluster(patchcensus_path, tmp_path / "patchcensus-open-data")
    theirs.up("--workers", 1)
    try:
        theirs.wait(theirs.submit_synth("land"))
        theirs.run("synth", tmp_path / "map.tif", "--size", "64x64")
        words = [patchcensus_path, "open", tmp_path / "map.tif", "--no-browser"]
        page = subprocess.Popen(words, env={**os.environ, "TMPDIR": str(tmp_path)}, stderr=subprocess.PIPE)
        within(20, lambda: len(list(tmp_path.glob("patchcensus-open-??????/cluster.json"))) == 1)
        page.terminate()
        page.communicate()
        assert stored_files(theirs, "maps")
    finally:
        theirs.run("cluster", "down", "--dir", theirs.dir, check=False)
        shutil.rmtree(theirs.dir, ignore_errors=True)


@pytest.mark.parametrize("outage_begins", [pytest.param("later", marks=pytest.mark.control), "first"])
def test_h5_the_command_line_waits_for_an_acknowledged_job_through_an_outage(cluster, outage_begins):
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    cluster.kill(*cluster.names("worker"))
    job = cluster.run("submit", "land").stdout.strip()
    with ThreadPoolExecutor() as pool:
        if outage_begins == "first":
            cluster.kill("control-1", "control-2")
        waiting = pool.submit(cluster.run, "result", job, "--wait", check=False)
        time.sleep(4)
        cluster.kill("control-1", "control-2")
        time.sleep(20)
        cluster.start("control-1", "control-2", *cluster.names("worker"))
    assert waiting.result().returncode == 0, waiting.result().stderr
