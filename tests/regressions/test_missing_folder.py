"""A store's folder that has gone from every node."""

from local_cluster import eventually


def test_p72_reads_go_on_while_the_stores_folder_is_away(small):
    cluster = small()
    job = cluster.wait(cluster.submit_synth("land"))["id"]
    away = (cluster.dir / "store").rename(cluster.dir / "away")
    try:
        eventually(lambda: cluster.request("GET", "/readyz").status_code == 503)
        assert [cluster.request("GET", path).status_code for path in ("/v1/maps", f"/v1/jobs/{job}")] == [200, 200]
    finally:
        away.rename(cluster.dir / "store")
