"""The operator's commands replace no file that is not theirs, and a copy of a cluster leaves the original's store alone."""

import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import eventually

from ..operator_steps import QUICK_COLLECTOR, back_up, ledger

MINE = '{"__default__": {"time": "1:00:00"}}'


@pytest.mark.parametrize("store", ["a link", "spelt with a slash"])
def test_o55_a_copy_of_a_clusters_folder_never_has_the_originals_store(new_cluster, tmp_path, store):
    original, copy = new_cluster(up=False), new_cluster(up=False)
    original.dir.mkdir()
    if store == "a link":
        (tmp_path / "big").mkdir()
        (original.dir / "store").symlink_to(tmp_path / "big")
    original.up("--workers", 1, "--control-nodes", 1, "--store", f"{original.dir}/store/")
    original.down()
    subprocess.run(["cp", "-a", original.dir, copy.dir], check=True)
    if store == "a link":
        assert "is a copy of" in copy.up(check=False).stderr
        (original.dir / "config").rename(original.dir / "retired")  # So it was a move.
    copy.up()
    copy.wait(copy.submit_synth("land"))
    assert (copy.dir / "store/maps").exists()


def test_o56_an_object_with_a_strange_name_does_not_block_a_take_over(new_cluster, bucket, tmp_path):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    bucket.objects["maps/a\nb/c/d"] = b"x"
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")


@pytest.mark.parametrize("name", ["cluster.json", "config/worker.json"])
def test_o57_cluster_up_replaces_no_file_of_the_users(invoke, name):
    Path("config").mkdir()
    Path(name).write_text(MINE)
    refused = invoke("cluster", "up", "--dir", ".", "--control-nodes", 1)
    invoke("cluster", "down", "--dir", ".")
    assert Path(name).read_text() == MINE and name in refused.stderr


@pytest.mark.parametrize("name", ["ca.pem", "control-1.json"])
def test_o57_cluster_init_replaces_no_file_of_the_users(invoke, name):
    Path("store").mkdir()
    Path(name).write_text(MINE)
    refused = invoke("cluster", "init", "--dir", ".", "--control", "localhost,localhost,localhost", "--store", "store")
    assert Path(name).read_text() == MINE and name in refused.stderr


def test_o57_a_restore_does_not_delete_the_backup_that_it_is_given(shared_cluster, tmp_path):
    (tmp_path / "restored").mkdir()
    backup = back_up(shared_cluster, tmp_path / "restored/ledger.db")
    assert "move your files" in ledger(shared_cluster, "restore", "--dir", tmp_path, backup, check=False).stderr
    assert backup.exists()


def test_o57_a_backup_replaces_neither_a_link_nor_a_pipe(shared_cluster, tmp_path):
    (link := tmp_path / "ledger-Mon.db").symlink_to("elsewhere.db")
    for options in (), ("--overwrite",):
        ledger(shared_cluster, "backup", link, *options)
        assert link.is_symlink() and link.stat().st_size > 0
    os.mkfifo(pipe := tmp_path / "pipe")
    assert ledger(shared_cluster, "backup", pipe, "--overwrite", check=False).returncode == 2 and pipe.is_fifo()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a link of another user's")
@pytest.mark.parametrize("owner", [pytest.param(0, marks=pytest.mark.control), 4001])
def test_g51_a_backup_follows_no_strangers_link(shared_cluster, tmp_path, owner):
    (target := tmp_path / "thesis.tex").write_text("three years")
    (link := tmp_path / "ledger.db").symlink_to(target)
    os.lchown(link, owner, owner)
    done = ledger(shared_cluster, "backup", link, "--overwrite", check=False)
    is_strangers = owner != 0
    assert (done.returncode != 0, target.read_bytes() == b"three years") == (is_strangers, is_strangers)


def test_g50_the_same_up_works_again_behind_a_link(new_cluster, tmp_path):
    cluster = new_cluster(up=False)
    (tmp_path / "home").symlink_to(cluster.dir.parent)
    folder = tmp_path / "home" / cluster.dir.name
    for _ in range(2):
        cluster.run("cluster", "up", "--dir", folder, "--store", folder / "store", "--control-nodes", 1, "--workers", 1)


def test_o73_a_purged_map_goes_though_a_strange_name_lies_in_its_folder(new_cluster, bucket):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, *QUICK_COLLECTOR, workers=1)
    cluster.wait(version := cluster.submit_synth("land"))
    manifest = next(key for key in bucket.objects.copy() if key.startswith("maps/") and key.endswith("/manifest"))
    bucket.objects[manifest.removesuffix("manifest") + "zz\nb"] = b"x"
    cluster.run("maps", "delete", "land")
    cluster.run("trash", "purge", version)
    eventually(lambda: manifest not in bucket.objects)
