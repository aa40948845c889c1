"""What `run` calls bad input makes no job."""

import numpy as np
import pytest

from ..small_maps import REFUSED, write_map


@pytest.mark.parametrize("part", [pytest.param(["--window", "0,0,200,200"], marks=pytest.mark.control), []])
def test_n317_too_wide_a_window_is_refused_at_submission(shared_cluster, part):
    write_map("polar.tif", np.ones((201, 201), "uint8"), (0, 30_000, 0, 0, 0, -30_000), "EPSG:3413")
    name = f"polar_{len(part)}"
    shared_cluster.run("import", "polar.tif", "--name", name)
    done = shared_cluster.run("submit", name, "--kind", "focal", "--metric", "shdi", "--side", 101, *part, check=False)
    assert done.returncode == REFUSED and "so wide a moving window" in done.stderr
