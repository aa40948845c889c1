"""The polygons that a result keeps for each grid of its maps."""

import pytest

from .ceph_buckets import store_check
from .test_across_releases import farms, land, tif


@pytest.mark.parametrize("lost_for", [pytest.param("first", marks=pytest.mark.control), "second"])
def test_o308_store_check_names_a_results_polygons_on_any_grid(new_cluster, bucket, tmp_path, lost_for):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.run("import", tif(tmp_path / "first.tif", land(1)), "--name", "first")
    cluster.run("import", tif(tmp_path / "second.tif", land(2), -6, -6), "--name", "second")
    job = cluster.run("submit", "first", "second", "--regions", farms(tmp_path / "farms.geojson", 20)).stdout.strip()
    assert cluster.wait(job)["state"] == "done"

    for key in [key for key in bucket.objects.copy() if key.startswith(f"results/{job}/") and key.endswith(".regions")]:
        content = bucket.objects.pop(key)
        if "no longer kept" in cluster.run("submit", lost_for, "--region-set", f"job:{job}", check=False).stderr:
            checked = store_check(cluster)
            assert key in checked.stdout, checked.stderr
            return
        bucket.objects[key] = content
    pytest.fail("No object holds that map's polygons.")
