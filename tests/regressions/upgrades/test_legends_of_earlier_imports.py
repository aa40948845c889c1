"""Maps that 0.3.0 imported with a legend that has a code for no-data."""

import pytest

from ..earlier_imports import LEGENDS, write_with_legend


@pytest.mark.parametrize("name", LEGENDS)
def test_o304_an_earlier_import_leaves_out_the_no_data_of_its_legend(cli, imports_of_0_3_0, name):
    done = cli.attempt("run", imports_of_0_3_0 / name)
    if done.returncode != 2 or "legend" not in done.stderr:
        assert cli.census(imports_of_0_3_0 / name)["digest"] == cli.census(*write_with_legend(name))["digest"]
