"""A store's folder that has gone from every node, or from one."""

import pytest
from api_checks import bearer
from local_cluster import eventually

from ..operator_steps import CONTROL, A, answer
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


@pytest.mark.parametrize("leaves_a_mount_point", [False, True])
def test_r401_a_cancel_a_revocation_and_a_purge_take_effect_without_the_folder(new_cluster, leaves_a_mount_point):
    cluster = new_cluster(workers=1)
    for name in ("land", "old"):
        cluster.wait(cluster.submit_synth(name))
    done = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    cluster.run("maps", "delete", "old")
    (item,) = answer(cluster, "GET", "/v1/trash").json()["trash"]
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "ann", "role": "analyst"}).json()
    cluster.kill("worker-0")
    pending = cluster.submit({"raster": "land"})

    def answers_to_the_token():
        return {answer(cluster, "GET", "/v1/maps", node, headers=bearer(token["token"])).status_code for node in CONTROL}

    assert answers_to_the_token() == {200}
    store = cluster.dir / "store"
    away = store.rename(cluster.dir / "away")
    if leaves_a_mount_point:
        store.mkdir()
    eventually(lambda: all(cluster.request("GET", "/readyz", node).status_code == 503 for node in CONTROL))
    assert cluster.request("POST", f"/v1/jobs/{pending}/cancel").status_code == 503
    for path in (f"tokens/{token['id']}", f"trash/{item['id']}", f"trash/{done}", "maps/land"):
        assert cluster.request("DELETE", f"/v1/{path}").status_code == 503, path
    assert answers_to_the_token() == {401}

    away.replace(store)
    cluster.start("worker-0")
    assert "cancelled" in cluster.wait(pending).get("reason", "")
    assert answer(cluster, "GET", "/v1/trash").json()["trash"] == []
    assert answer(cluster, "GET", f"/v1/jobs/{done}/result").status_code == 410
    assert answers_to_the_token() == {401}
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_s411_the_commands_revoke_and_purge_without_the_folder(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("old"))
    cluster.run("maps", "delete", "old")
    (item,) = answer(cluster, "GET", "/v1/trash").json()["trash"]
    token = answer(cluster, "POST", "/v1/tokens", json={"user": "ann", "role": "analyst"}).json()
    away = (cluster.dir / "store").rename(cluster.dir / "away")
    try:
        eventually(lambda: cluster.request("GET", "/readyz").status_code == 503)
        assert cluster.run("tokens", "revoke", token["id"], check=False).returncode == 3
        assert cluster.run("trash", "purge", item["id"], check=False).returncode == 3
        assert answer(cluster, "GET", "/v1/maps", headers=bearer(token["token"])).status_code == 401
    finally:
        away.rename(cluster.dir / "store")
    assert answer(cluster, "GET", "/v1/trash").json()["trash"] == []
