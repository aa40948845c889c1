"""A job that is pending in an upgrade, and whose named regions cannot be looked up."""

import pytest

from .test_across_releases import ask
from .test_pending_as_fresh import earlier_cluster


@pytest.mark.parametrize("is_purged", [pytest.param(False, marks=pytest.mark.control), True])
def test_h323_no_data_of_purged_zones_is_no_zone(new_cluster, program_of_7bab56d9, tmp_path, is_purged):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
    cluster = releases.cluster
    assert ask(cluster, "PUT", "/v1/maps/zones/legend", json={"legend": {"5": "No data"}}).ok
    version = ask(cluster, "GET", "/v1/maps/zones").json()["version"]
    job = cluster.submit({"raster": "land", "regions": "map:zones"})
    assert ask(cluster, "DELETE", "/v1/maps/zones").ok
    if is_purged:
        cluster.run("trash", "purge", version)
    releases.upgrade()
    if cluster.wait(job)["state"] == "done":
        assert [each["region"] for each in ask(cluster, "GET", f"/v1/jobs/{job}/result").json()["regions"]] == list("1234")
