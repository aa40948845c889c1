"""A mapping unit on a map where each small patch's largest neighbour is small too."""

import json
import resource

import numpy as np
import pytest

from ..small_maps import write_map


@pytest.mark.parametrize("side", [pytest.param(64, marks=pytest.mark.control), 1200])
def test_q204_equal_small_patches_are_sieved_in_seconds(invoke, side):
    write_map("land.tif", (1 + np.indices((side, side)).sum(axis=0) % 2).astype(np.uint8))
    done = invoke("run", "land.tif", "--mmu", "50cells", "--mmu-fill", "neighbour", "--connectivity", 4, "--threads", 1,
                  "--format", "json", limit=(resource.RLIMIT_CPU, 30), timeout=300)
    assert done.returncode == 0, done.stderr or "it took over 30 s of processor time"
    assert [each["patches"] for each in json.loads(done.stdout)["classes"]] == [side * side // 2] * 2
