"""A polygon without a CRS means two places on maps in two, also if its vertices lie on a map's edge."""

import pytest

from .small_maps import write_map
from .test_across_releases import Releases, ask, land
from .test_pending_as_fresh import shapes
from .test_pending_on_two_crss import MAPS, X0, Y0, at


@pytest.mark.parametrize("margin", [pytest.param(1, marks=pytest.mark.control), 0])
def test_d604_a_pending_strip_without_a_crs_fails_on_maps_in_two(new_cluster, program_of_7bab56d9, tmp_path, margin):
    releases = Releases(new_cluster, program_of_7bab56d9, "--control-nodes", 1)
    cluster = releases.cluster
    for name in "utm", "shifted":
        crs, shift = MAPS[name]
        cluster.run("import", write_map(tmp_path / f"{name}.tif", land(1), (X0 + shift, 100, 0, Y0, 0, -100), crs), "--name", name)
    cluster.kill("worker-0")
    top, bottom = margin, 120 - margin
    strip = shapes("Polygon", [at((10, top), (50, top), (50, bottom), (10, bottom), (10, top))], crs="map")
    requests = [{"raster": ["utm", "shifted"], option: strip} for option in ("regions", "edits")]
    jobs = list(map(cluster.submit, requests))
    releases.upgrade()
    assert [ask(cluster, "POST", "/v1/jobs", json=each).status_code for each in requests] == [400, 400]
    assert [cluster.wait(job)["state"] for job in jobs] == ["failed", "failed"]


def test_d604_a_pending_outline_without_a_crs_fails_on_maps_with_the_same_corners(new_cluster, program_of_7bab56d9, tmp_path):
    releases = Releases(new_cluster, program_of_7bab56d9, "--control-nodes", 1)
    cluster = releases.cluster
    for name in "utm", "next_zone":
        cluster.run("import", write_map(tmp_path / f"{name}.tif", land(1), (X0, 100, 0, Y0, 0, -100), MAPS[name][0]), "--name", name)
    cluster.kill("worker-0")
    rows, cols = land(1).shape
    outline = shapes("Polygon", [at((0, 0), (cols, 0), (cols, rows), (0, rows), (0, 0))], crs="map")
    job = cluster.submit(request := {"raster": ["utm", "next_zone"], "regions": outline})
    releases.upgrade()
    assert (ask(cluster, "POST", "/v1/jobs", json=request).status_code, cluster.wait(job)["state"]) == (400, "failed")
