"""A hostile user beside the usual load. It compares waits, so `./dev test` runs it alone."""

from faults.campaign import HOSTILE_PERIODS
from faults.hostile.periods import ALL_ATTACKS
from faults.report import report
from faults.trial import run_trial


def test_a_hostile_user_breaks_no_promise(patchcensus_path, tmp_path):
    kinds = [ALL_ATTACKS] * HOSTILE_PERIODS

    verdict = run_trial(patchcensus_path, tmp_path / "trial", "hostile", kinds, seed=1)

    assert not verdict["violations"], report([verdict])
