"""Every kind of fault once or so, under load. `tests/faults campaign` is the long form."""

import copy
import os

import pytest

from faults.history import read_events
from faults.judge.record import Record
from faults.judge.verdict import CHECKS_OF_QUERIES
from faults.reference import Reference
from faults.report import faults_that_hit, report
from faults.stories import QUERY_STORIES, STORIES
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


def test_queries_hold_under_faults_and_a_doctored_one_does_not(patchcensus_path, tmp_path):
    shape, kinds = QUERY_STORIES["queries"]

    verdict = run_trial(patchcensus_path, tmp_path / "trial", shape, kinds[:3], seed=1)

    assert not verdict["violations"], report([verdict])
    events, reference = read_events(tmp_path / "trial/history.jsonl"), Reference(patchcensus_path, tmp_path / "maps")
    query = next(event for event in events if event.get("path") == "/v1/query" and "body" in event)
    wrong_version = copy.deepcopy(query)
    wrong_version["run"]["maps"][0]["version"] = "0" * 16
    others = [event for event in events if event.get("path") != "/v1/query"]
    others.append({"event": "body", "hash": "empty", "text": "{}"})

    def objections(call):
        return [check.__name__ for check in CHECKS_OF_QUERIES if list(check(Record([*others, call]), reference))]

    assert objections(query) == []
    assert objections({**query, "body": "empty"}) == ["queries_equal_the_reference"]
    assert objections(wrong_version) == ["queries_see_every_change"]
