"""The time between the installing of a new package and the restart of the control nodes."""

import os
from pathlib import Path

import pytest

from .operator_steps import back_up
from .small_maps import ROOT
from .test_across_releases import Releases


@pytest.fixture
def program_of_7bab56d9():
    path = Path(os.environ.get("PATCHCENSUS_7BAB56D9", ROOT / "build-7bab56d9" / "patchcensus"))
    if not path.is_file():
        pytest.skip("it needs the program that `tools/build_release.sh 7bab56d9` builds")
    return path


@pytest.mark.parametrize("running", [pytest.param("program_of_0_3_0", marks=pytest.mark.control), "program_of_7bab56d9"])
def test_o302_the_new_program_backs_up_the_running_release(request, new_cluster, tmp_path, running):
    releases = Releases(new_cluster, request.getfixturevalue(running), "--control-nodes", 1)
    releases.cluster.program = releases.new
    assert back_up(releases.cluster, tmp_path / "ledger.db").stat().st_size > 0
