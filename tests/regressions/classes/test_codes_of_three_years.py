"""A rule for a code is refused if any two maps of a series name it differently, whatever the others do."""

import pytest
from cluster.test_same_codes import save_named
from sample_maps import squares


@pytest.mark.parametrize("years", [pytest.param("bc", marks=pytest.mark.control), pytest.param("bca", marks=pytest.mark.control), "abc"])
def test_h315_an_earlier_year_does_not_hide_that_a_class_was_renumbered(invoke, years):
    for year, code, name in ("a", 12, "Crop"), ("b", 12, "Bog"), ("c", 48, "Bog"):
        save_named(f"{year}.tif", squares([code, 23, 23, 23]), {code: name, 23: "Forest"})
    done = invoke("run", *(f"{year}.tif" for year in years), "--reclass", "48=nodata")
    assert done.returncode == 2 and "name their classes differently" in done.stderr, done.stdout + done.stderr
