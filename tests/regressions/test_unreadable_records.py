"""A record that does not read back stops the collection of garbage, so an admin must be able to remove it."""

from api_checks import stored_files
from cluster.test_full_ledger import put_junk
from local_cluster import eventually

from .attacker import analyst
from .operator_steps import answer

IDS = {"jobs": "1" * 16, "tokens": "2" * 64, "uploads": "3" * 16, "trash": "4" * 16}


def test_j62_an_admin_removes_an_unreadable_job_token_upload_or_item_of_the_trash(small):
    cluster = small("--set", "collect_every_seconds=1")
    eve = analyst(cluster)
    for table, name in IDS.items():
        assert put_junk(cluster, f"live/{table}/{name}".encode()).ok
    upload = eventually(lambda: cluster.request("POST", "/v1/uploads")).json()["id"]
    eventually(lambda: cluster.request("PUT", f"/v1/uploads/{upload}/bait", data=b"x").ok)
    eventually(lambda: cluster.request("DELETE", f"/v1/uploads/{upload}").status_code in (204, 404))
    for name in IDS.values():
        assert cluster.request("DELETE", f"/v1/trash/{name}", headers=eve).status_code == 409
        cluster.run("trash", "purge", name)
    eventually(lambda: not stored_files(cluster, f"uploads/{upload}"))


def test_r71_an_admin_removes_the_unreadable_record_of_an_ended_job_or_a_closed_upload(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land"))
    job, upload, eve = cluster.wait(cluster.submit({"raster": "land"}))["id"], "3" * 16, analyst(cluster)
    for table, name in ("ended", job), ("closed", upload):
        assert put_junk(cluster, f"{table}/{name}".encode()).ok
        assert answer(cluster, "DELETE", f"/v1/trash/{name}", headers=eve).status_code == 409
        cluster.run("trash", "purge", name)
        assert answer(cluster, "DELETE", f"/v1/trash/{name}").status_code == 404
    assert answer(cluster, "GET", f"/v1/jobs/{job}").status_code == 404
    assert [each["kind"] for each in answer(cluster, "GET", "/v1/jobs").json()["jobs"]] == ["import"]


def test_p73_an_admin_gets_a_cluster_past_an_unreadable_clock(small):
    cluster = small()
    cluster.wait(cluster.submit_synth("land"))
    assert put_junk(cluster, b"live/clock").ok
    cluster.run("trash", "purge", "clock")  # Any other command that mends it would do as well.
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
