"""A legend that is kept with a map."""

import pytest
from api_checks import accepted, new_user, problem


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    cluster = new_module_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land"))
    return cluster


def put(cluster, legend, query="", headers=None):
    return cluster.request("PUT", f"/v1/maps/land/legend{query}", headers=headers, json={"legend": legend})


def names_in_a_job(cluster, **options):
    job = accepted(cluster.request("POST", "/v1/jobs", json={"raster": "land", **options}))
    cluster.wait(job)
    classes = cluster.request("GET", f"/v1/jobs/{job}/result").json()["classes"]
    return {each["class"]: each["name"] for each in classes}


def test_it_names_the_classes_of_jobs_that_bring_none(cluster):
    own = names_in_a_job(cluster)
    code = min(own)
    padding = {str(other): "x" * 100 for other in range(1000, 1100)}  # Too long for a job's record.
    assert put(cluster, {str(code): "Ours"} | padding).status_code == 200
    assert names_in_a_job(cluster) == own | {code: "Ours"}
    assert names_in_a_job(cluster, legend={str(code): "Mine"}) == own | {code: "Mine"}
    assert put(cluster, {}).status_code == 200
    assert names_in_a_job(cluster) == own


def test_a_late_request_undoes_nothing(cluster):
    seen = f"?if_revision={cluster.request('GET', '/v1/maps/land').json()['revision']}"
    once = {"Idempotency-Key": "first"}
    first = put(cluster, "nlcd", seen, once).json()
    assert put(cluster, "corine", f"?if_revision={first['revision']}").status_code == 200
    assert put(cluster, "nlcd", seen, once).json() == first
    assert "changed by another request" in problem(put(cluster, "nlcd", seen), 409)
    assert cluster.request("GET", "/v1/maps/land").json()["legend"] == "corine"


def test_refusals(cluster):
    assert "belongs to" in problem(put(cluster, "nlcd", headers=new_user(cluster, "ann")), 403)
    assert "#1f8d49" in problem(put(cluster, {"10": {"colour": "greenish"}}), 400)
    assert "worldcover" in problem(put(cluster, "/etc/passwd"), 400)
    assert "shorten" in problem(put(cluster, {str(code): "x" * 200 for code in range(100)}), 400)


def test_a_retried_job_is_found_after_the_legend_has_changed(cluster):
    ids = set()
    for legend in "nlcd", "corine":
        assert put(cluster, legend).status_code == 200
        once = {"Idempotency-Key": "retried"}
        ids.add(accepted(cluster.request("POST", "/v1/jobs", headers=once, json={"raster": "land"})))
    assert len(ids) == 1
    assert put(cluster, {}).status_code == 200
