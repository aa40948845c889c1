"""What a node or a command needs under systemd, in a container, and beside other users."""

import configparser
import os
import signal
import socket
import stat
import subprocess
from pathlib import Path

import pytest
from local_cluster import eventually

from ..small_maps import ROOT
from ..backups.test_unfinished_restores import control

each_unit = pytest.mark.parametrize("unit", ["control", "worker@"])


def service_of(unit):
    parser = configparser.ConfigParser(interpolation=None)
    parser.read(ROOT / f"deploy/systemd/patchcensus-{unit}.service")
    return parser["Service"]


@pytest.mark.parametrize("namespace", [control([]), ["--pid"]])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_o74_a_signal_ends_a_containers_first_process(patchcensus_path, namespace, number):
    """It waits for a server that is silent, and has nothing to clean up."""
    if subprocess.run(["unshare", "-r", "--fork", "--pid", "true"]).returncode != 0:
        pytest.skip("this system allows no namespaces")
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        environment = {**os.environ, "PATCHCENSUS_SERVER": f"http://127.0.0.1:{server.getsockname()[1]}", "PATCHCENSUS_TOKEN": "any"}
        outer = subprocess.Popen(["unshare", "-r", "--kill-child", *namespace, patchcensus_path, "jobs"], env=environment,
                                 preexec_fn=lambda: signal.signal(number, signal.SIG_DFL))
        try:
            with server.accept()[0]:
                os.kill(int(Path(f"/proc/{outer.pid}/task/{outer.pid}/children").read_text()), number)
                assert outer.wait(20) in (-number, 128 + number)
        finally:
            outer.kill()
            outer.wait()


@pytest.mark.parametrize("imports_from", [(), ("--s3-endpoint", "http://127.0.0.1:1")])
def test_o75_a_cluster_on_a_folder_does_not_hand_out_the_operators_keys_unasked(invoke, monkeypatch, imports_from):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "mine")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "my-own-secret")
    os.mkdir("store")
    done = invoke("cluster", "init", "--dir", "secrets", "--control", "localhost", "--store", "store", *imports_from, check=True)
    for file in ("worker.json", "control-0.json"):
        assert ("my-own-secret" in Path("secrets", file).read_text()) == bool(imports_from)
    assert ("S3 keys" in done.stderr) == bool(imports_from)


@each_unit
def test_m70_systemd_does_not_stop_a_node_whose_sandbox_was_killed_for_memory(unit):
    assert service_of(unit).get("OOMPolicy", "stop") == "continue"


@each_unit
def test_m71_other_users_cannot_read_what_a_unit_puts_in_the_store(unit):
    assert int(service_of(unit).get("UMask", "0022"), 8) & stat.S_IRWXO == stat.S_IRWXO


def test_m71_other_users_cannot_read_the_cache_of_a_cluster_in_an_open_folder(new_cluster):
    cluster = new_cluster(up=False)
    cluster.dir.mkdir(parents=True, exist_ok=True)
    cluster.dir.chmod(0o755)
    cluster.up("--control-nodes", 1, "--workers", 1)
    cluster.wait(cluster.submit_synth("land"))
    cluster.wait(cluster.submit({"raster": "land"}))
    eventually(lambda: any((cluster.dir / "cache").glob("*")))
    for name in ("cache", "store", "config", "logs", "nodes/control-0", "nodes/worker-0"):
        assert not (cluster.dir / name).stat().st_mode & stat.S_IRWXO, name


def test_m72_the_image_keeps_the_nodes_folders_in_a_volume(invoke):
    os.mkdir("store")
    invoke("cluster", "init", "--dir", "secrets", "--control", "localhost", "--store", "store", check=True)
    volumes = [line.split()[1] for line in (ROOT / "Containerfile").read_text().splitlines() if line.startswith("VOLUME ")]
    assert any(f'"dir": "{volume}/' in Path("secrets/control-0.json").read_text() for volume in volumes)
