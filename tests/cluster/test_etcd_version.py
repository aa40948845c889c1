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


@pytest.mark.parametrize("mishap", ["kill -KILL $$", "printf 'etcd Version: 3.'; kill -KILL $$", "echo out of memory; exit 2"])
def test_etcd_is_asked_again_if_it_dies_before_it_has_told_its_version(new_cluster, tmp_path, mishap):
    etcd, trigger = tmp_path / "etcd", tmp_path / "die"
    etcd.write_text(f'#!/bin/sh\nif rm {trigger} 2>/dev/null; then {mishap}; fi\nexec etcd "$@"\n')
    etcd.chmod(0o755)
    cluster = new_cluster("--control-nodes", 1, "--set", f"etcd_program={etcd}", workers=0)
    cluster.kill("control-0")
    trigger.touch()
    cluster.start("control-0")
    cluster.wait_until_all_vote()
    assert not trigger.exists()
