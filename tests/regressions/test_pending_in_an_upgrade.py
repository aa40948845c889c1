"""Jobs that an earlier release accepted, and that this one runs."""

import pytest

from .test_across_releases import Releases, ask, land, tif


@pytest.mark.parametrize("name_of_5", [pytest.param("Water", marks=pytest.mark.control), "No data"])
def test_o301_a_job_that_was_pending_gives_the_numbers_of_a_fresh_one(new_cluster, program_of_0_3_0, tmp_path, name_of_5):
    releases = Releases(new_cluster, program_of_0_3_0, "--control-nodes", 1)
    cluster = releases.cluster
    cluster.run("import", tif(tmp_path / "land.tif", land(1)), "--name", "land")
    assert ask(cluster, "PUT", "/v1/maps/land/legend", json={"legend": {"1": "Forest", "5": name_of_5}}).ok
    request = {"raster": "land", "kind": "density", "forest": [1], "side": 11}
    cluster.kill("worker-0")
    pending = cluster.submit(request)
    releases.upgrade()

    def landscape_of(job):
        assert cluster.wait(job)["state"] == "done"
        return ask(cluster, "GET", f"/v1/jobs/{job}/result").json()["landscape"]

    expected = landscape_of(cluster.submit(request))
    assert "legend" in cluster.wait(pending).get("reason", "") or landscape_of(pending) == expected
