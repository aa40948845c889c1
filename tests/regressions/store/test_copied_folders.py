"""A copy of a local cluster's folder is another cluster, and leaves the original alone."""

import subprocess

import pytest
from local_cluster import eventually

from ..operator_steps import A, B, ledger, map_names, within


@pytest.mark.parametrize("down", [pytest.param(None, marks=pytest.mark.control), A])
def test_o4_a_copy_of_the_folder_leaves_the_original_alone(new_cluster, down):
    original, copy = new_cluster(workers=1), new_cluster(up=False)
    original.down()
    subprocess.run(["cp", "-a", "--sparse=always", original.dir, copy.dir], check=True)
    original.up()
    if down:
        original.kill(down)
    copy.up()

    imported = original.run("synth", "--name", "land", "--size", "64x64", check=False).returncode == 0
    copy.run("cluster", "down", "--dir", copy.dir, check=False)
    is_ready = bool(within(20, lambda: original.request("GET", "/readyz", B).ok))
    original.down()
    original.up()
    assert (imported, is_ready, map_names(original, B)) == (True, True, {"land"})


def test_o4_a_newer_ledger_at_a_dead_nodes_address_is_forgotten_once_it_has_gone(new_cluster):
    original, copy = new_cluster(workers=1), new_cluster(up=False)
    original.down()
    subprocess.run(["cp", "-a", "--sparse=always", original.dir, copy.dir], check=True)
    ledger(copy, "restore", "--from-disk", "--accept-loss")
    ledger(copy, "take-over")
    original.up()
    original.kill(A)

    stranger = subprocess.Popen([copy.program, "control", "--config", copy.config_file(A)], stderr=subprocess.DEVNULL)
    try:
        within(10, lambda: not original.request("GET", "/v1/maps", B).ok)
    finally:
        stranger.terminate()
        stranger.wait()
    eventually(lambda: original.request("POST", "/v1/maps", B, json={"name": "land", "synth": {"size": [8, 8]}}).ok)
