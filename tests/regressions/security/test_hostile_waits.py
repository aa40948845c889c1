"""A hostile user at most doubles the others' slowest waits, on 8 cores too."""

import os

import pytest
from faults.campaign import HOSTILE_PERIODS
from faults.hostile.periods import ALL_ATTACKS
from faults.report import report
from faults.trial import run_trial

# QUIET_MACHINE=1 runs the trial, which shows whether H8 is still there. It is off because the trial compares waits for
# four minutes: beside other tests it would show nothing, and starve them. Turn it on where 8 cores have nothing else to do.
# See journal/bugs/security/h8-hostile-waits.md.
IS_QUIET = "QUIET_MACHINE" in os.environ


@pytest.mark.xfail(run=IS_QUIET, strict=False, reason="H8 is a known issue; QUIET_MACHINE=1 runs its trial")
def test_h8_a_hostile_user_at_most_doubles_the_slowest_waits(patchcensus_path, tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:8])
    try:
        verdict = run_trial(patchcensus_path, tmp_path / "trial", "hostile", [ALL_ATTACKS] * HOSTILE_PERIODS, seed=7305)
    finally:
        os.sched_setaffinity(0, cores)
    assert not verdict["violations"], report([verdict])
