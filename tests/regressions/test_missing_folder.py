"""A store's folder that has gone from every node, or from one."""

from local_cluster import eventually

from .operator_steps import A
from .test_proof import set_store


def test_p72_reads_go_on_while_the_stores_folder_is_away(small):
    cluster = small()
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    away = (cluster.dir / "store").rename(cluster.dir / "away")
    try:
        eventually(lambda: cluster.request("GET", "/readyz").status_code == 503)
        assert [cluster.request("GET", path).status_code for path in ("/v1/maps", f"/v1/jobs/{job}")] == [200, 200]
    finally:
        away.rename(cluster.dir / "store")


def test_p72_a_node_that_alone_has_lost_the_folder_reads_on_and_gives_its_jobs_away(new_cluster, tmp_path):
    cluster, link = new_cluster(workers=1), tmp_path / "mount"
    cluster.wait(cluster.submit_synth("land"))
    link.symlink_to(cluster.dir / "store")
    cluster.kill(A, "worker-0")
    set_store(cluster, A, location=str(link))
    cluster.start(A)
    job = cluster.submit({"raster": "land"})
    link.unlink()
    eventually(lambda: cluster.request("GET", "/readyz").status_code == 503)
    assert cluster.request("POST", "/v1/jobs", json={"raster": "land"}).status_code == 503
    assert "patchcensus_ledger_up 0" in cluster.request("GET", "/metrics").text
    cluster.start("worker-0")
    assert cluster.wait(job, via=A)["state"] == "done"
    link.symlink_to(cluster.dir / "store")
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
