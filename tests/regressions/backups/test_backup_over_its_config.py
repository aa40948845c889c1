"""A backup whose target is the file with the node's credentials."""

import pytest

from ..operator_steps import A, ledger


@pytest.mark.parametrize("target", [pytest.param("ledger.db", marks=pytest.mark.control), "control-0.json"])
def test_o303_a_backup_never_replaces_the_file_of_its_config(new_cluster, target):
    cluster = new_cluster("--control-nodes", 1, workers=0)
    config = cluster.config_file(A)
    before = config.read_bytes()
    done = ledger(cluster, "backup", "--overwrite", config.with_name(target), check=False)
    is_kept = config.read_bytes() == before
    config.write_bytes(before)
    assert (is_kept, done.returncode) == (True, 2 if target == config.name else 0)
