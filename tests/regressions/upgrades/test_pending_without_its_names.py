"""A job that is pending in an upgrade, and whose named regions cannot be looked up."""

import pytest

from .test_across_releases import ask
from .test_pending_as_fresh import BUFFERS, OTHERS, RANK, WELLS, earlier_cluster, plot, result_of


@pytest.mark.parametrize("is_purged", [pytest.param(False, marks=pytest.mark.control), True])
def test_h323_no_data_of_purged_zones_is_no_zone(new_cluster, program_of_0_4_0, tmp_path, is_purged):
    releases = earlier_cluster(new_cluster, program_of_0_4_0, tmp_path)
    cluster = releases.cluster
    assert ask(cluster, "PUT", "/v1/maps/zones/legend", json={"legend": {"5": "No data"}}).ok
    version = ask(cluster, "GET", "/v1/maps/zones").json()["version"]
    job = cluster.submit({"raster": "land", "regions": "map:zones"})
    assert ask(cluster, "DELETE", "/v1/maps/zones").ok
    if is_purged:
        cluster.run("trash", "purge", version)
    releases.upgrade()
    assert [each["region"] for each in result_of(cluster, job)["regions"]] == list("1234")


def test_a_pending_job_outlives_its_purged_set(new_cluster, program_of_0_4_0, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_0_4_0, tmp_path)
    cluster = releases.cluster
    assert ask(cluster, "PUT", "/v1/regions/wells", json=WELLS).ok
    job = cluster.submit(BUFFERS | {"regions": "wells"})
    requests = [BUFFERS | {"points": OTHERS}, BUFFERS | {"regions": OTHERS}, RANK | {"candidates": plot(9)}]
    sound = list(map(cluster.submit, requests))
    assert ask(cluster, "DELETE", "/v1/regions/wells").ok
    [item] = ask(cluster, "GET", "/v1/trash").json()["trash"]
    cluster.run("trash", "purge", item["id"])
    releases.upgrade()
    assert result_of(cluster, job)["regions"] == result_of(cluster, cluster.submit(BUFFERS | {"points": WELLS}))["regions"]
    assert [result_of(cluster, each) for each in sound] == [result_of(cluster, cluster.submit(each)) for each in requests]


def test_a_pending_ranking_of_an_earlier_jobs_regions_runs(new_cluster, program_of_0_4_0, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_0_4_0, tmp_path)
    cluster = releases.cluster
    cluster.start("worker-0")
    cluster.wait(done := cluster.submit({"raster": "land", "regions": plot(9)}))
    cluster.kill("worker-0")
    waiting = cluster.submit({"raster": "land", "regions": plot(70)})
    requests = [RANK | {"regions": f"job:{each}"} for each in (done, waiting)]
    pending = list(map(cluster.submit, requests))
    releases.upgrade()
    assert [cluster.wait(each)["state"] for each in pending] == ["done"] * 2
    assert [result_of(cluster, each) for each in pending] == [result_of(cluster, cluster.submit(each)) for each in requests]
