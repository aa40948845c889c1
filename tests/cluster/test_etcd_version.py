"""We read and write etcd's files, so an untested release must not get near them."""

import pytest


@pytest.mark.parametrize("said", ["etcd Version: 3.6.4", "etcd Version: 3.4.230", "Segmentation fault"])
def test_an_untested_etcd_is_refused_before_it_runs(new_cluster, tmp_path, said):
    etcd, calls = tmp_path / "etcd", tmp_path / "calls"
    etcd.write_text(f'#!/bin/sh\necho "$@" >> {calls}\necho "{said}"\n')
    etcd.chmod(0o755)
    cluster = new_cluster(up=False)
    config = ("--config", cluster.dir / "config/control-0.json")
    for outcome in [
        cluster.up("--set", f"etcd_program={etcd}", check=False),
        cluster.run("control", *config, check=False),
        cluster.run("ledger", "restore", "--from-disk", *config, check=False),
        cluster.run("ledger", "take-over", *config, check=False),
    ]:
        assert outcome.returncode == 2 and "only 3.4.23 and 3.5.16 are tested" in outcome.stderr
    assert set(calls.read_text().split()) == {"--version"}
