"""cluster init, up, start, status and down, and a control node's care of its two servers."""

import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from local_cluster import eventually, is_alive


def addresses(cluster):
    return json.loads(cluster.config_file("control-0").read_text())["control"]


def ports(cluster):
    return {port for node in addresses(cluster) for name, port in node.items() if "port" in name}


def test_up_returns_a_ready_cluster_and_down_leaves_nothing(new_cluster):
    cluster = new_cluster(workers=40)
    assert (cluster.dir / "cluster.json").stat().st_mode & 0o777 == 0o600
    assert len(cluster.names("worker")) == 40
    for name in cluster.names("control"):
        assert cluster.request("GET", "/readyz", name).json()["workers"] == 40
        programs = {Path(f"/proc/{pid}/comm").read_text().strip() for pid in cluster.pids(name)}
        assert programs == {"patchcensus", "etcd", "nats-server"}

    pids = cluster.pids()
    cluster.freeze("control-1", "worker-3")
    cluster.down()
    assert not any(map(is_alive, pids))
    assert cluster.pids() == []
    assert "0 of 40 workers" in cluster.status()


def test_down_spares_a_stranger_who_has_a_listed_pid(cluster):
    cluster.kill("worker-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        roster = cluster.roster
        roster["nodes"][3]["pids"] = [stranger.pid]
        (cluster.dir / "cluster.json").write_text(json.dumps(roster))
        cluster.down()
        assert stranger.poll() is None


def test_a_control_node_corrects_what_a_slow_writer_undid_in_the_roster(cluster):
    cluster.wait_until_all_vote()
    roster, pids = cluster.roster, sorted(cluster.pids())
    roster["nodes"][0]["waiting_for"] = "The node is starting."
    del roster["nodes"][1]["pids"][1:]
    (cluster.dir / "late.json").write_text(json.dumps(roster))
    (cluster.dir / "late.json").replace(cluster.dir / "cluster.json")
    cluster.wait_until_all_vote()
    assert sorted(cluster.pids()) == pids


def test_up_resumes_with_other_workers_though_every_port_is_taken(cluster):
    job = cluster.submit_synth()
    cluster.kill()
    squatters = [socket.create_server(("127.0.0.1", port)) for port in ports(cluster)]
    cluster.up("--workers", 1)
    assert ports(cluster).isdisjoint(squatter.getsockname()[1] for squatter in squatters)
    assert cluster.names("worker") == ["worker-0"]
    assert cluster.wait(job)["state"] == "done"

    cluster.down()
    cluster.up("--workers", 3)
    assert cluster.wait(job, "control-2")["state"] == "done"


@pytest.mark.parametrize("port", ["api_port", "engine_port", "ledger_port", "ledger_peer_port"])
def test_up_gives_a_dead_node_another_port_while_the_others_run(cluster, port):
    job = cluster.submit_synth()
    cluster.kill("control-1")
    taken, before = addresses(cluster)[1][port], ports(cluster)
    with socket.create_server(("127.0.0.1", taken)):
        cluster.up()
        assert before - ports(cluster) == {taken}
        cluster.kill("control-0")
        assert cluster.wait(job, "control-1")["state"] == "done"


@pytest.mark.parametrize("link", [True, False], ids=["with a link", "without"])
def test_a_folder_that_was_moved_while_it_ran_still_knows_its_nodes(cluster, link):
    job = cluster.submit_synth()
    before, old = cluster.pids(), cluster.dir
    cluster.dir = old.rename(old.with_name("moved"))
    if link:
        old.symlink_to(cluster.dir)
    try:
        assert "2 of 2 workers" in cluster.status()
        cluster.up()
        assert list(filter(is_alive, before)) == (before if link else [])
        assert cluster.wait(job)["state"] == "done"
        cluster.down()
        assert not any(map(is_alive, before))
    finally:
        for pid in filter(is_alive, before):
            os.kill(pid, signal.SIGKILL)


def test_up_and_down_leave_alone_a_node_that_they_cannot_see(new_cluster):
    """As if it ran in another container."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.down()
    before = ports(cluster)
    node = subprocess.Popen([cluster.program, "control", "--config", cluster.config_file("control-0")])
    try:
        eventually(lambda: cluster.request("GET", "/readyz").ok)
        for verb in ("down", "up"):
            assert "Another process is using" in cluster.run("cluster", verb, "--dir", cluster.dir, check=False).stderr
        job = cluster.submit_synth()
    finally:
        node.terminate()
        node.wait()
    cluster.up()
    assert ports(cluster) == before and cluster.wait(job)["state"] == "done"


def test_two_clusters_can_start_at_once(new_cluster):
    first, second = new_cluster(up=False), new_cluster(up=False)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda cluster: cluster.up("--workers", 1), (first, second)))
    assert ports(first).isdisjoint(ports(second))
    first.down()
    assert second.wait(second.submit_synth())["state"] == "done"


def test_start_restarts_only_what_is_down(cluster):
    untouched = cluster.pids("control-0", "worker-1")
    cluster.signal(signal.SIGKILL, "control-1", "worker-0")
    cluster.start("control-0", "control-1", "worker-0", "worker-1")
    assert cluster.pids("control-0", "worker-1") == untouched
    assert all(map(is_alive, cluster.pids()))
    assert len(cluster.pids()) == 11
    assert cluster.run("cluster", "start", "--dir", cluster.dir, "nobody", check=False).returncode == 2


def test_a_control_node_replaces_its_servers_and_takes_them_along_when_it_dies(cluster):
    parent, *children = cluster.pids("control-0")
    for child in children:
        os.kill(child, signal.SIGKILL)
    eventually(lambda: len(set(cluster.pids("control-0")) - {parent, *children}) == 2)
    cluster.kill("control-2")
    assert cluster.wait(cluster.submit_synth())["state"] == "done"

    os.kill(parent, signal.SIGKILL)
    eventually(lambda: not any(map(is_alive, cluster.pids("control-0"))))


def test_with_tls_jobs_run_and_strangers_are_refused(new_cluster):
    cluster = new_cluster("--tls", "--control-nodes", 5, "--set", 'import_url_prefixes=["http://a/"]')
    cluster.kill("control-3", "control-4")
    assert cluster.wait(cluster.submit_synth())["state"] == "done"

    address = addresses(cluster)[0]
    for port in (address["ledger_port"], address["ledger_peer_port"]):
        with pytest.raises(requests.ConnectionError):
            requests.get(f"https://127.0.0.1:{port}/version", verify=cluster.roster["ca_file"])
    with socket.create_connection(("127.0.0.1", address["engine_port"])) as stranger:
        greeting = json.loads(stranger.makefile().readline().removeprefix("INFO "))
    assert greeting["auth_required"] and greeting["tls_required"]


def test_init_gives_files_that_nodes_start_from_and_sigterm_ends_them(cluster, tmp_path):
    # Every address of 127/8 is ours, so a port that is reserved on one is very likely free on others.
    port, hosts = addresses(cluster)[0]["api_port"], ["127.0.7.1"] * 3
    (tmp_path / "store").mkdir()
    cluster.run("cluster", "init", "--dir", tmp_path, "--control", ",".join(hosts), "--port", port,
                "--listen", hosts[0], "--store", tmp_path / "store", "--node-dir", tmp_path / "disks")  # fmt: skip
    commands = [["control", "--config", tmp_path / f"control-{n}.json"] for n in range(3)]
    commands.append(["worker", "--config", tmp_path / "worker.json"])
    nodes = [subprocess.Popen([cluster.program, *words]) for words in commands]
    try:
        url = f"http://{hosts[0]}:{port}/readyz"
        eventually(lambda: requests.get(url, timeout=10).json().get("workers") == 1)
        assert "Another process is using" in cluster.run(*commands[0], check=False).stderr
    finally:
        for node in nodes:
            node.terminate()
    assert [node.wait() for node in nodes] == [0] * 4
