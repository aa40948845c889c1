"""Building an index stays within a worker's memory, as the kernel counts it, whatever the map."""

import json

import numpy as np
from local_cluster import eventually
from osgeo import gdal

WORKER_BYTES = 1 << 30  # As docs/operations/operations.md recommends for one core.


def save_bricks(path):
    """One pack in degrees, of 30 classes in bricks of 4 x 2 cells. Its fold would take 1.5 GB to build."""
    cells = np.repeat(np.random.default_rng(1).integers(0, 30, (2048, 1024), np.uint8), 4, 1)
    cells[1::2] = np.roll(cells[1::2], 2, 1)
    raster = gdal.GetDriverByName("GTiff").Create(str(path), 4096, 4096, options=["TILED=YES"])
    raster.SetGeoTransform((10, 1e-4, 0, 60, 0, -1e-4))
    raster.SetProjection("EPSG:4326")
    raster.WriteArray(np.repeat(cells, 2, 0))
    raster.FlushCache()
    return path


def test_a_worker_with_a_shared_cache_gives_up_an_index_that_is_too_large_to_build(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    bricks = save_bricks(tmp_path / "bricks.tif")
    cluster.run("import", bricks, "--name", "bricks")
    (index,) = eventually(lambda: list(cluster.dir.rglob("*.index?")))
    assert cluster.peak_memory_bytes("worker-0") < 0.75 * WORKER_BYTES
    assert index.stat().st_size < 1000  # It says that there is no fold, so nobody tries again.

    job = cluster.submit({"raster": "bricks"})
    assert cluster.wait(job)["state"] == "done"
    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    expected = json.loads(cluster.run("run", bricks, "--format", "json").stdout)
    assert {**result, "run": None} == {**expected, "run": None}
