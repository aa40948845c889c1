import pytest
from proof_model import (
    BUILT,
    LINES,
    MOST_SWAPS,
    OLD_CHANGE,
    OLD_END,
    OWN_LOOK,
    PLANTED,
    swaps_to_break,
    swaps_to_pass_off_an_old_copy,
)


def is_weaker(design, than):
    others = swaps_to_break(than)
    return any(swaps < others[promise] for promise, swaps in swaps_to_break(design).items())


def test_two_steps_prove_as_much_as_the_longer_rounds():
    assert not is_weaker(BUILT, than=OLD_CHANGE) and not is_weaker(BUILT, than=OLD_END)


def test_every_promise_holds_only_if_a_majority_finds_the_data():
    assert min(swaps_to_break(BUILT).values()) > MOST_SWAPS
    assert swaps_to_break(OWN_LOOK)["the store has the data"] == 3


@pytest.mark.parametrize("bug", PLANTED)
def test_the_model_finds_each_planted_bug(bug):
    assert is_weaker(PLANTED[bug], than=OWN_LOOK)


def test_only_a_stamp_that_lies_beside_the_last_one_never_vouches_for_an_old_copy():
    assert [rule for rule in LINES if swaps_to_pass_off_an_old_copy(rule) > MOST_SWAPS] == [
        "look and put through one handle", "beside the stamp that it names"]
