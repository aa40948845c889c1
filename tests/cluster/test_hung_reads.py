"""A worker whose reads of cells and indexes hang, as under the fault `worker-reads-hang` of tests/promises."""

import subprocess
from pathlib import Path

from api_checks import accepted, new_user
from local_cluster import eventually

SHIM = Path(__file__).parents[1] / "promises/checker/shim.c"


def test_it_gives_tasks_back_and_says_why_until_its_reads_return(new_cluster, tmp_path, monkeypatch):
    cluster = new_cluster("--control-nodes", 1, "--set", "shared_cache=", workers=2)
    cluster.run("synth", "--name", "land", "--size", "1000x1000")

    def digest_of(job):
        assert cluster.wait(job)["state"] == "done"
        return cluster.request("GET", f"/v1/jobs/{job}/result").json()["digest"]

    def submit(user):
        return accepted(cluster.request("POST", "/v1/jobs", json={"raster": "land"}, headers=user))

    def blames_the_worker(job):
        return "The reads of worker-0 hang" in cluster.request("GET", f"/v1/jobs/{job}").json().get("waiting_for", "")

    ann = new_user(cluster, "ann")
    expected = digest_of(submit(ann))
    cluster.kill("worker-0", "worker-1")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", tmp_path / "shim.so", SHIM, "-ldl"], check=True)
    (flag := tmp_path / "flag.reads").touch()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
        patch.setenv("CHECK_FLAGS", str(tmp_path / "flag"))
        cluster.start("worker-0")

    jobs = [submit(ann) for _ in range(8)]
    eventually(lambda: any(map(blames_the_worker, jobs)), seconds=45)
    cluster.start("worker-1")
    assert {digest_of(job) for job in [*jobs, *(submit(ann) for _ in range(8))]} == {expected}

    cluster.kill("worker-1")
    flag.unlink()
    assert digest_of(submit(ann)) == expected
