"""A mapping unit on the kind of map that it is meant for."""

import json
import resource

import numpy as np
import pytest

from ..small_maps import write_map


@pytest.mark.parametrize("side", [pytest.param(2000, marks=pytest.mark.control), pytest.param(4200, marks=pytest.mark.control), 4000])
def test_h206_specks_in_one_large_patch_go_to_their_neighbour_in_seconds(invoke, side):
    cells = 1 + (np.random.default_rng(1).random((side, side)) < 0.05).astype(np.uint8)
    write_map("land.tif", cells)
    done = invoke("run", "land.tif", "--mmu", "50cells", "--mmu-fill", "neighbour", "--threads", 1, "--format", "json",
                  limit=(resource.RLIMIT_CPU, 30), timeout=300)
    assert done.returncode == 0, done.stderr or "it took over 30 s of processor time"
    assert [(each["class"], each["patches"], each["cells"]) for each in json.loads(done.stdout)["classes"]] == [(1, 1, side * side)]
