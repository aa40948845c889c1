"""A job that is pending in an upgrade, and whose map has gone to the trash."""

import pytest

from .test_across_releases import ask, land
from .test_pending_series_in_an_upgrade import DENSITY, result_of, with_maps


@pytest.mark.parametrize("is_deleted", [pytest.param(False, marks=pytest.mark.control), True])
def test_h323_the_legend_of_a_deleted_map_still_holds_for_its_pending_job(new_cluster, program_of_0_4_0, tmp_path, is_deleted):
    releases = with_maps(new_cluster, program_of_0_4_0, tmp_path, land={"1": "Forest", "5": "No data"})
    cluster = releases.cluster
    job = cluster.submit({"raster": "land"} | DENSITY)
    assert not is_deleted or ask(cluster, "DELETE", "/v1/maps/land").ok
    releases.upgrade()
    assert result_of(cluster, job)["landscape"]["cells"] == (land(1) != 5).sum()
