"""A record that does not read back stops the collection of garbage, so an admin must be able to remove it."""

from api_checks import stored_files
from cluster.test_full_ledger import put_junk
from local_cluster import eventually

from .attacker import analyst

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
