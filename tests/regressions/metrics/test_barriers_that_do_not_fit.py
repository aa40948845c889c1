"""A job whose barriers are too many for a worker says that they are."""

import base64

import numpy as np
import pytest

from ..heavy_shapes import add_maps, collection


def squares(count):
    each = np.zeros(count, [("order", "u1"), ("type", "<u4"), ("rings", "<u4"), ("count", "<u4"), ("xy", "<f8", (5, 2))])
    each["order"], each["type"], each["rings"], each["count"] = 1, 3, 1, 5
    corners = 30 * np.stack(np.divmod(np.arange(count), 900), axis=1) - 14_000
    each["xy"] = corners[:, None] + [[0, 0], [12, 0], [12, 12], [0, 12], [0, 0]]
    wkb = b"\1\6\0\0\0" + count.to_bytes(4, "little") + each.tobytes()
    return collection({"type": "WKB", "base64": base64.b64encode(wkb).decode()})


@pytest.mark.parametrize("count", [pytest.param(20_000, marks=pytest.mark.control), 800_000])
def test_q205_a_job_that_fails_for_its_barriers_names_them(small, count):
    cluster = small("--set", f"task_memory_bytes={32 << 20}")
    add_maps(cluster, [(3000, 3000)])
    status = cluster.wait(cluster.submit({"raster": "y00", "barriers": squares(count)}))
    assert status["state"] == "done" or (count > 20_000 and "barriers" in status["reason"]), status["reason"]
