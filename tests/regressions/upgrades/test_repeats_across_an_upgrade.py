"""A request that made a job before an upgrade, and is sent again after it."""

import pytest
from local_cluster import eventually

from .test_across_releases import Releases, land, tif


@pytest.mark.parametrize("after", [pytest.param("land", marks=pytest.mark.control), "other"])
def test_h324_a_repeat_is_answered_with_its_job_although_a_fresh_one_is_refused(new_cluster, program_of_0_4_0, tmp_path, after):
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    for name, rules in ("land", "1=1,*=2"), ("other", "3=1,*=2"):
        releases.cluster.run("import", tif(tmp_path / "land.tif", land(1)), "--name", name, "--reclass", rules)
    releases.cluster.kill("worker-0")

    def send():
        request = {"kind": "change", "raster": ["land", after]}
        return releases.cluster.request("POST", "/v1/jobs", headers={"Idempotency-Key": "first"}, json=request)

    def answer():
        return eventually(lambda: (got := send()).status_code != 503 and got.json())

    job = answer()["id"]
    releases.upgrade()
    assert releases.cluster.wait(job)["state"] == ("done" if after == "land" else "failed")
    assert (repeat := answer()).get("id") == job, repeat
