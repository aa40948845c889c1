"""The judge lets a job of the earlier release have that release's last digit, and no other difference."""

import math

import pytest
from checker.answers import with_last_digits_of

NEXT = math.nextafter(0.7, 1)


def result(mean, cells=7):
    return {"classes": [{"cells": cells, "metrics": {"area_mn": mean}}]}


@pytest.mark.parametrize(("found", "earlier", "is_allowed"), [
    (result(0.7), result(NEXT), True),
    (result(NEXT), result(NEXT), True),
    (result(NEXT), result(0.7), False),
    (result(0.7 + 1e-14), result(0.7 + 1e-14), False),
    (result(0.7, cells=8), result(0.7, cells=8), False),
    ({"classes": []}, {"classes": []}, False),
])  # fmt: skip
def test_only_the_earlier_releases_own_last_digit_is_allowed(found, earlier, is_allowed):
    assert (found == with_last_digits_of(found, earlier, result(0.7))) == is_allowed
