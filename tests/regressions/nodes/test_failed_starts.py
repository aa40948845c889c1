"""A command or a node that fails as it starts leaves things as they were."""

import signal
import socket

from local_cluster import eventually, is_alive

from ..operator_steps import A, address_of


def test_r72_an_init_that_cannot_write_its_files_leaves_the_store_free(invoke, tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "file").touch()

    def init(folder):
        return invoke("cluster", "init", "--dir", tmp_path / folder, "--store", tmp_path / "store", "--control", "127.0.0.1")

    assert init("file/secrets").returncode != 0
    again = init("secrets")
    assert again.returncode == 0, again.stderr


def test_r73_a_start_that_fails_does_not_turn_a_clean_stop_into_a_death(new_cluster):
    def note():
        return (cluster.dir / "nodes" / A / "note").read_bytes().strip(b"\0\n")

    cluster = new_cluster("--control-nodes", 1, workers=1)
    pids = cluster.signal(signal.SIGTERM, A)
    eventually(lambda: not any(map(is_alive, pids)))
    with socket.create_server(("127.0.0.1", address_of(cluster, A)["api_port"])):
        assert cluster.run("control", "--config", cluster.config_file(A), check=False).returncode != 0
    assert note() == b"stopped"
    cluster.start(A)
    eventually(lambda: note() == b"")
