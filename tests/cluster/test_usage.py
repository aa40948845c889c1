"""`patchcensus usage` adds up what each user has had of all control nodes."""

import json

from api_checks import new_user, problem
from local_cluster import eventually


def usage(cluster, *words):
    return {each.pop("user"): each for each in json.loads(cluster.run("usage", *words, "--format", "json").stdout)["users"]}


def answered(cluster, *request, **more):
    return eventually(lambda: cluster.request(*request, **more))


def test_all_nodes_counts_add_up_and_outlast_a_crash(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land", size=(300, 200)))
    ann = new_user(cluster, "ann")
    answers = [answered(cluster, "POST", "/v1/query", node, ann, json={"raster": "land", "window": [0, 0, 100, rows]})
               for node in cluster.names("control") for rows in (50, 50, 60)]
    job = answered(cluster, "POST", "/v1/jobs", "control-1", {**ann, "Idempotency-Key": "one"}, json={"raster": "land"})
    repeat = answered(cluster, "POST", "/v1/jobs", "control-2", {**ann, "Idempotency-Key": "one"}, json={"raster": "land"})
    cluster.wait(job.json()["id"])
    answers.append(answered(cluster, "GET", f"/v1/jobs/{job.json()['id']}/result", headers=ann))
    assert repeat.json()["id"] == job.json()["id"]

    # Nobody asks the other two nodes to write.
    eventually(lambda: (own := usage(cluster).get("ann")) and own["queries"] == 9 and own["jobs"])
    least_bytes = sum(len(each.content) for each in answers)
    least_seconds = sum(each.json()["run"]["core_seconds"] for each in answers) - 1e-5
    eventually(lambda: (own := usage(cluster)["ann"])["sent_bytes"] >= least_bytes and own["core_seconds"] >= least_seconds)
    before = usage(cluster)
    assert [(user, each["queries"], each["jobs"]) for user, each in before.items()] == [("admin", 0, 1), ("ann", 9, 1)]
    assert before["admin"]["stored_bytes"] == cluster.request("GET", "/v1/maps/land").json()["bytes"]

    cluster.kill(*cluster.names("control"))
    cluster.start(*cluster.names("control"))
    [own] = answered(cluster, "GET", "/v1/usage", headers=ann).json()["users"]
    assert (own["user"], own["queries"], own["jobs"]) == ("ann", 9, 1)
    assert "ann" not in usage(cluster, "--since", "2001-01-01", "--until", "2001-12-31")
    assert "a crash may lose" in cluster.run("usage").stderr
    for wrong in "yesterday", "2027-02-30", "30":
        assert "such as 30d" in problem(cluster.request("GET", f"/v1/usage?since={wrong}"), 400)
