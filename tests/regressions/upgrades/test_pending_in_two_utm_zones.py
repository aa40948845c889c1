"""Shapes in degrees repeat their coordinates from one UTM zone to the next. They do not lack a CRS for that."""

import pytest

from ..small_maps import write_map
from .test_across_releases import Releases, land
from .test_pending_as_fresh import result_of, shapes


@pytest.mark.parametrize("step", [pytest.param(5.99, marks=pytest.mark.control), 6])
def test_d602_pending_squares_in_degrees_run_on_maps_in_two_zones(new_cluster, program_of_0_4_0, tmp_path, step):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster
    for zone in 32, 33:
        file = write_map(tmp_path / f"{zone}.tif", land(zone), (499_980, 100, 0, 5_500_020, 0, -100), f"EPSG:326{zone}")
        cluster.run("import", file, "--name", f"zone{zone}")
    cluster.kill("worker-0")
    squares = [[[[west, 49], [west + 1, 49], [west + 1, 50], [west, 50], [west, 49]]] for west in (9, 9 + step)]
    plots = [[[[west, 49.6], [west + 0.05, 49.6], [west, 49.64], [west, 49.6]]] for west in (9.03, 9.03 + step)]
    requests = [{"raster": ["zone32", "zone33"], use: shapes("Polygon", *each, crs=None)}
                for use, each in (("regions", squares), ("barriers", plots))]
    pending = [cluster.submit(each) for each in requests]
    releases.upgrade()
    for job, request in zip(pending, requests, strict=True):
        fresh = result_of(cluster, cluster.submit(request))
        assert isinstance(fresh, dict) and result_of(cluster, job) == fresh
