"""The time between the installing of a new package and the restart of the control nodes."""

from ..operator_steps import back_up
from ..upgrades.test_across_releases import Releases


def test_o302_the_new_program_backs_up_the_running_release(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    releases.cluster.program = releases.new
    assert back_up(releases.cluster, tmp_path / "ledger.db").stat().st_size > 0
