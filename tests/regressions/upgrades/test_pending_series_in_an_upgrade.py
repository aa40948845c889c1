"""A job on several maps that an earlier release accepted, and that this one runs."""

import pytest

from .test_across_releases import Releases, ask, land, tif

DENSITY = {"kind": "density", "forest": [1], "side": 5}


def result_of(cluster, job):
    assert (ended := cluster.wait(job))["state"] == "done", ended["reason"]
    return ask(cluster, "GET", f"/v1/jobs/{job}/result").json()


def with_maps(new_cluster, program, folder, **legends):
    """Its worker is dead, so its jobs stay pending."""
    releases = Releases(new_cluster, program, "--control-nodes", 1)
    file = tif(folder / "land.tif", land(1))
    for name, legend in legends.items():
        releases.cluster.run("import", file, "--name", name)
        assert not legend or ask(releases.cluster, "PUT", f"/v1/maps/{name}/legend", json={"legend": legend}).ok
    releases.cluster.kill("worker-0")
    return releases


@pytest.mark.parametrize("name_of_5", [pytest.param("Water", marks=pytest.mark.control), "No data"])
def test_h321_a_pending_series_leaves_out_the_no_data_of_a_saved_legend(new_cluster, program_of_0_4_0, tmp_path, name_of_5):
    releases = with_maps(new_cluster, program_of_0_4_0, tmp_path, plain=None, saved={"1": "Forest", "5": name_of_5})
    cluster = releases.cluster
    requests = [{"raster": ["plain", "saved"]} | each for each in (DENSITY, {"kind": "morphology", "forest": [1]})]
    pending = [cluster.submit(request) for request in requests]
    releases.upgrade()

    def is_right(job, request):
        expected = result_of(cluster, cluster.submit(request))["layers"]
        return result_of(cluster, job)["layers"] == expected

    assert list(map(is_right, pending, requests)) == [True, True]
