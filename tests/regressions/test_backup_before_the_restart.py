"""The time between the installing of a new package and the restart of the control nodes."""

import pytest

from .operator_steps import back_up
from .test_across_releases import Releases


@pytest.mark.parametrize("running", [pytest.param("program_of_0_3_0", marks=pytest.mark.control), "program_of_7bab56d9"])
def test_o302_the_new_program_backs_up_the_running_release(request, new_cluster, tmp_path, running):
    releases = Releases(new_cluster, request.getfixturevalue(running), "--control-nodes", 1)
    releases.cluster.program = releases.new
    assert back_up(releases.cluster, tmp_path / "ledger.db").stat().st_size > 0
