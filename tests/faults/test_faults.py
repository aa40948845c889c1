"""Every kind of fault once or so, under load. `tests/faults campaign` is the long form."""

import os

import pytest

from faults.report import faults_that_hit, report
from faults.stories import STORIES
from faults.trial import run_trial


@pytest.mark.parametrize("story", STORIES)
def test_every_promise_holds(story, patchcensus_path, tmp_path):
    shape, kinds = STORIES[story]
    left_out = []
    if len(os.sched_getaffinity(0)) < 8:
        kinds, left_out = kinds[:3], kinds[3:]

    verdict = run_trial(patchcensus_path, tmp_path / "trial", shape, kinds, seed=1)

    assert not verdict["violations"], report([verdict])
    if verdict["skipped"]:
        pytest.skip(" ".join(["The other faults broke no promise.", *verdict["skipped"]]))
    assert faults_that_hit([verdict]) >= len(kinds), report([verdict])
    if left_out:
        pytest.skip(f"The other faults broke no promise. These need 8 cores: {', '.join(left_out)}.")
