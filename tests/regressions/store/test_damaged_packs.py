"""A map that is made from another does not inherit its damage."""

import numpy as np
import pytest
from osgeo import gdal_array

from ..busy_cluster import NO_CACHES


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_corrected_map_gets_no_copy_of_a_damaged_pack(new_cluster, bucket, tmp_path, is_cached):
    def save(name, values):
        file = gdal_array.SaveArray(values, str(tmp_path / name))
        file.SetGeoTransform((4e6, 30, 0, 3e6, 0, -30))
        file.SetProjection("EPSG:3035")
        return tmp_path / name

    caches = ("--set", f"cache_bytes={1 << 30}") if is_cached else NO_CACHES
    cluster = new_cluster(*bucket.options, *caches, "--control-nodes", 1, workers=1)
    cells = np.random.default_rng(1).integers(1, 3, (16, 2 * 4096), np.uint8)
    cluster.run("import", save("land.tif", cells), "--name", "land")
    [pack] = [name for name in bucket.objects.copy() if name.startswith("maps/") and "/1-" in name and name.endswith(".cells")]
    sound = bucket.objects[pack]
    damaged = bucket.objects[pack] = sound[:100] + bytes([sound[100] ^ 1]) + sound[101:]

    done = cluster.run("import", save("tile.tif", 3 - cells[:9, :9]), "--from", "land", "--name", "new", check=False)
    assert [name for name, content in bucket.objects.copy().items() if content == damaged] == [pack]
    assert is_cached if done.returncode == 0 else pack in done.stderr, done.stderr
    assert cluster.request("GET", "/v1/maps/new").ok == (done.returncode == 0)
