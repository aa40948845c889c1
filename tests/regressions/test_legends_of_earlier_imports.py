"""Maps that 0.3.0 imported with a legend that has a code for no-data."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

from .small_maps import LAND, write_map


@pytest.mark.parametrize("legend, codes", [
    pytest.param("corine", (1, 2, 3, 4, 5), marks=pytest.mark.control),
    ("corine", (1, 2, 3, 4, 48)),
    ("mapbiomas", (3, 4, 15, 33, 0)),
    ("legend.csv", (1, 2, 3, 4, 5)),
])
def test_o304_an_earlier_import_leaves_out_the_no_data_of_its_legend(cli, program_of_0_3_0, legend, codes):
    Path("legend.csv").write_text("class,name\n1,Forest\n2,Grass\n3,Crops\n4,Water\n5,No data\n")
    write_map("map.tif", np.array(codes, np.uint8)[LAND - 1])
    subprocess.run([program_of_0_3_0, "import", "map.tif", "--legend", legend, "--to", "imported"], check=True)
    done = cli.attempt("run", "imported")
    if done.returncode != 2 or "legend" not in done.stderr:
        assert cli.census("imported")["digest"] == cli.census("map.tif", "--legend", legend)["digest"]
