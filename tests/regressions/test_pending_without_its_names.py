"""A job that is pending in an upgrade, and whose named regions cannot be looked up."""

import pytest

from .small_maps import write_map
from .test_across_releases import X0, Y0, ask, land
from .test_pending_as_fresh import BUFFERS, OTHERS, RANK, WELLS, earlier_cluster, plot, result_of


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
    status = cluster.wait(job)
    if status["state"] == "failed":
        assert "zones" in status["reason"] and "again" in status["reason"], status["reason"]
    else:
        assert [each["region"] for each in ask(cluster, "GET", f"/v1/jobs/{job}/result").json()["regions"]] == list("1234")


def test_points_beside_a_purged_set_are_not_counted(new_cluster, program_of_7bab56d9, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
    cluster = releases.cluster
    assert ask(cluster, "PUT", "/v1/regions/wells", json=WELLS).ok
    job = cluster.submit(BUFFERS | {"regions": "wells", "points": OTHERS})
    requests = [BUFFERS | {"points": OTHERS}, BUFFERS | {"regions": OTHERS}, RANK | {"candidates": plot(9)}]
    sound = list(map(cluster.submit, requests))
    assert ask(cluster, "DELETE", "/v1/regions/wells").ok
    [item] = ask(cluster, "GET", "/v1/trash").json()["trash"]
    cluster.run("trash", "purge", item["id"])
    releases.upgrade()
    assert "wells is gone" in result_of(cluster, job)
    assert [result_of(cluster, each) for each in sound] == [result_of(cluster, cluster.submit(each)) for each in requests]


def test_a_pending_ranking_of_an_earlier_jobs_regions_runs(new_cluster, program_of_7bab56d9, tmp_path):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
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


@pytest.mark.control
@pytest.mark.parametrize("case", ["candidates", "no CRS"])
def test_r404_a_pending_job_fails_if_a_fresh_one_is_refused(new_cluster, program_of_7bab56d9, tmp_path, case):
    releases = earlier_cluster(new_cluster, program_of_7bab56d9, tmp_path)
    cluster = releases.cluster
    cluster.start("worker-0")
    if case == "candidates":
        cluster.wait(earlier := cluster.submit({"raster": "land", "regions": plot(9)}))
        request = RANK | {"regions": f"job:{earlier}", "candidates": plot(70)}
    else:
        cluster.run("import", write_map(tmp_path / "other.tif", land(1), (X0, 10, 0, Y0, 0, -10), "EPSG:3034"), "--name", "other")
        request = {"raster": ["land", "other"], "edits": plot(9) | {"crs": {"type": "name", "properties": {"name": "map"}}}}
    cluster.kill("worker-0")
    job = cluster.submit(request)
    releases.upgrade()
    assert (ask(cluster, "POST", "/v1/jobs", json=request).status_code, cluster.wait(job)["state"]) == (400, "failed")
