"""The manual's steps for going back to the last release on one machine."""

import shutil

from ..operator_steps import back_up, ledger, map_names
from .test_across_releases import Releases, digest_of


def test_o502_the_manuals_way_back_works(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0)
    cluster = releases.cluster
    cluster.wait(cluster.submit_synth("before"))
    digest = digest_of(cluster, "before")
    backup = back_up(cluster, tmp_path / "ledger.db")
    shutil.copytree(cluster.dir / "config", tmp_path / "config")
    releases.upgrade()
    cluster.wait(cluster.submit_synth("after"))
    assert cluster.wait(cluster.submit({"raster": ["before", "after"]}))["state"] == "done"

    cluster.down()
    cluster.program = releases.old
    shutil.copytree(tmp_path / "config", cluster.dir / "config", dirs_exist_ok=True)
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up()
    assert map_names(cluster) == {"before"} and digest_of(cluster, "before") == digest
