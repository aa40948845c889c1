"""Pending jobs that this release would have accepted, and counted as the earlier one did."""

import pytest

from .test_pending_as_fresh import earlier_cluster, road
from .test_pending_series_in_an_upgrade import result_of, with_maps

NAMES = {"1": "Forest", "2": "Water"}


@pytest.mark.parametrize("are_saved", [pytest.param(False, marks=pytest.mark.control), True])
def test_h325_a_sound_pending_job_does_not_fail_for_an_untrue_reason(new_cluster, program_of_0_4_0, tmp_path, are_saved):
    # No map holds a code that CORINE has as no-data.
    legends = {"plain": None, "corine": "corine", "first": NAMES, "second": {"1": "Water", "2": "Forest"}}
    releases = with_maps(new_cluster, program_of_0_4_0, tmp_path, **(legends if are_saved else dict.fromkeys(legends)))
    cluster = releases.cluster
    requests = [{"raster": "plain", "mask": "corine"}, {"raster": "plain", "regions": "map:corine"},
                {"raster": ["first", "second"], "kind": "change", "legend": NAMES}]
    pending = [cluster.submit(request) for request in requests]
    releases.upgrade()
    for request in requests:
        result_of(cluster, cluster.submit(request))
    assert [ended["reason"] for ended in map(cluster.wait, pending) if ended["state"] != "done"] == []


@pytest.mark.parametrize("west", [pytest.param(179.2, marks=pytest.mark.control), 170])
def test_h325_a_long_road_in_degrees_may_leave_a_projected_map(new_cluster, program_of_0_4_0, tmp_path, west):
    releases = earlier_cluster(new_cluster, program_of_0_4_0, tmp_path)
    job = releases.cluster.submit({"raster": "fiji", "barriers": road(west, 180.5)})
    releases.upgrade()
    result_of(releases.cluster, job)
