"""The polygons that a result keeps for each grid of its maps."""

from cluster.test_store_check import WARDS, check

from ..upgrades.test_across_releases import farms, land, tif


def test_o308_store_check_names_a_results_polygons_on_any_grid(new_cluster, bucket, tmp_path):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    cluster.run("import", tif(tmp_path / "first.tif", land(1)), "--name", "first")
    cluster.run("import", tif(tmp_path / "second.tif", land(2), -6, -6), "--name", "second")
    job = cluster.run("submit", "first", "second", "--regions", farms(tmp_path / "farms.geojson", 20)).stdout.strip()
    assert cluster.wait(job)["state"] == "done"

    keys = [key for key in bucket.objects.copy() if key.startswith(f"results/{job}/") and key.endswith(".regions")]
    assert len(keys) == 2
    for key in keys:
        content = bucket.objects.pop(key)
        assert check(cluster) == (1, {key: "missing"})
        bucket.objects[key] = content


def test_no_kind_of_job_on_two_grids_leaves_a_false_loss(small):
    cluster = small()
    for name, size in ("land", (900, 900)), ("small", (300, 200)):
        cluster.wait(cluster.submit_synth(name, size))
    for more in [{}, {"metrics": ["enn_mn", "area_md"]}, {"region_table": True},
                 {"kind": "density", "forest": [10], "side": 3}]:
        assert cluster.wait(cluster.submit({"raster": ["land", "small"], "regions": WARDS, **more}))["state"] == "done"
        assert check(cluster) == (0, {}), more
