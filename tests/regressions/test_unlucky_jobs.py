"""A sound job outlasts the deaths of its workers."""

import subprocess

import pytest

from .small_maps import ROOT


@pytest.mark.xfail(strict=False, reason="S70 is a known issue; a change to the simulator may alter this seed's story")
def test_s70_an_unlucky_job_beside_a_silent_killer_gets_its_last_retry():
    replay = subprocess.run([ROOT / "build/simulate", "--replay", "13006826"], capture_output=True, text=True, timeout=300)
    assert replay.returncode == 0, replay.stdout[-2000:]
