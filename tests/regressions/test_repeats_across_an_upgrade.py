"""A request that made a job before an upgrade, and is sent again after it."""

import pytest
from local_cluster import eventually

from .test_pending_series_in_an_upgrade import with_maps


@pytest.mark.parametrize("metric", [pytest.param("rpr", marks=pytest.mark.control), "np"])
def test_h324_a_repeat_is_answered_with_its_job_although_an_option_is_idle(new_cluster, program_of_0_3_0, tmp_path, metric):
    releases = with_maps(new_cluster, program_of_0_3_0, tmp_path, land=None)

    def send():
        request = {"raster": "land", "metrics": [metric], "max_classes": 9}
        return releases.cluster.request("POST", "/v1/jobs", headers={"Idempotency-Key": "first"}, json=request)

    def answer():
        return eventually(lambda: (got := send()).status_code != 503 and got.json())

    job = answer()["id"]
    releases.upgrade()
    assert releases.cluster.wait(job)["state"] == "done"
    assert (repeat := answer()).get("id") == job, repeat
