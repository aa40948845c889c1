"""A task that adds up many small regions holds only those that are not finished."""

import numpy as np

from ..small_maps import write_map


def test_h603_a_change_by_many_squares_takes_little_memory(small):
    cluster = small()
    for date in range(2):
        cells = np.random.default_rng(date).integers(1, 13, (2048, 2048), np.uint8)
        file = write_map(f"m{date}.tif", cells, (4e6, 10, 0, 3e6, 0, -10), "EPSG:3035")
        cluster.run("import", file, "--name", f"m{date}", "--fill", "none")
    before = cluster.peak_memory_bytes("worker-0")
    job = cluster.wait(cluster.submit({"kind": "change", "raster": ["m0", "m1"], "grid": 16}))
    assert job["state"] == "done", job["reason"]
    assert cluster.peak_memory_bytes("worker-0") - before < 90 << 20
