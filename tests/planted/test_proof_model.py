import pytest
from proof_model import (
    BUILT,
    LINES,
    MOST_SWAPS,
    OLD_CHANGE,
    OLD_END,
    PLANTED,
    swaps_to_break,
    swaps_to_pass_off_an_old_copy,
)


def is_weaker(design, than):
    others = swaps_to_break(than)
    return any(swaps < others[promise] for promise, swaps in swaps_to_break(design).items())


def test_two_steps_prove_as_much_as_the_longer_rounds():
    assert not is_weaker(BUILT, than=OLD_CHANGE) and not is_weaker(BUILT, than=OLD_END)


@pytest.mark.parametrize("bug", PLANTED)
def test_the_model_finds_each_planted_bug(bug):
    assert is_weaker(PLANTED[bug], than=BUILT)


def test_only_a_stamp_that_names_the_last_one_never_vouches_for_an_old_copy():
    assert [rule for rule in LINES if swaps_to_pass_off_an_old_copy(rule) > MOST_SWAPS] == ["beside the stamp that it names"]
