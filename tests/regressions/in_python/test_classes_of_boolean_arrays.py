"""A class of a boolean array is not lost on its way into a job."""

import pytest


@pytest.mark.parametrize("code", [pytest.param("0", marks=pytest.mark.control), "False"])
def test_n207_the_class_false_is_not_the_whole_landscape(in_python, code):
    assert in_python(f"""
        forest = np.zeros((9, 9), bool)
        forest[1::2, 1::2] = True
        job = dict(cell_size=30, kind="focal", metric="np", side=9, of_class={code})
        answer = unless_refused(lambda: patchcensus.run(forest, **job).document["values"]["most"])
    """) in (1, None)
