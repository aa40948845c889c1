"""A backup that gets Ctrl-C while it is saved."""

import json
from pathlib import Path

import pytest

from ..operator_steps import A


@pytest.mark.parametrize("then", [pytest.param("true", marks=pytest.mark.control), "kill -INT $PPID"])
def test_o307_an_interrupted_backup_leaves_no_file_and_no_key(new_cluster, tmp_path, monkeypatch, then):
    cluster = new_cluster("--control-nodes", 1, workers=0)
    wrapper = tmp_path / "etcdctl.sh"
    wrapper.write_text(f'#!/bin/sh\n/usr/bin/etcdctl "$@" && {then}\n')
    wrapper.chmod(0o700)
    config = json.loads(cluster.config_file(A).read_text())
    config["settings"]["etcdctl_program"] = str(wrapper)
    Path("config.json").write_text(json.dumps(config))
    (folder := tmp_path / "backups").mkdir()
    with monkeypatch.context() as patch:
        patch.setenv("TMPDIR", str(folder))
        done = cluster.run("ledger", "backup", "--config", "config.json", folder / "ledger.db", check=False)
    assert done.returncode in (0, -2, 130), done.stderr
    assert [each.name for each in folder.rglob("*") if each.name != "ledger.db"] == []
