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


def test_a_job_that_fits_from_cells_still_passes_once_its_map_is_indexed(new_cluster, tmp_path):
    # Its fold has a quarter of a million nodes at once, where a strip of its cells has a sixteenth of that.
    cells = np.random.default_rng(1).integers(0, 20, (512, 512), np.uint8).repeat(8, 0).repeat(8, 1)
    raster = gdal.GetDriverByName("GTiff").Create(str(tmp_path / "squares.tif"), 4096, 4096, options=["TILED=YES"])
    raster.WriteArray(cells)
    del raster
    cluster = new_cluster("--control-nodes", 1, "--set", f"task_memory_bytes={16 << 20}", "--set", "worker_cores=4", workers=1)
    cluster.run("import", tmp_path / "squares.tif", "--name", "squares")
    eventually(lambda: any(index.stat().st_size > 1 << 20 for index in cluster.dir.rglob("*.index?")))

    job = cluster.submit({"raster": "squares"})
    assert cluster.wait(job)["state"] == "done"
    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    expected = json.loads(cluster.run("run", tmp_path / "squares.tif", "--format", "json").stdout)
    assert result["digest"] == expected["digest"]
