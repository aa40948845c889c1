"""A record that does not read back stops the collection of garbage, so an admin must be able to remove it."""

import base64
import json
import os
import signal

import pytest
from api_checks import stored_files
from cluster.test_full_ledger import call_etcd, put_junk
from local_cluster import eventually

from ..attacker import analyst
from ..operator_steps import answer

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


def clock_ms(cluster):
    value = base64.b64decode(eventually(lambda: call_etcd(cluster, "range", key=b"live/clock").json().get("kvs"))[0]["value"])
    return json.loads(value[20:-8])["clock_ms"] if b"clock_ms" in value else None


@pytest.mark.parametrize("restarts", [False, True])
def test_p73_a_cluster_gets_past_an_unreadable_clock_and_its_time_does_not_go_back(small, restarts):
    cluster = small("--set", "collect_every_seconds=1")
    cluster.wait(cluster.submit_synth("land"))
    before = eventually(lambda: (now := clock_ms(cluster)) >= 3000 and now)
    if restarts:  # The node that starts then has never read the clock.
        os.kill(cluster.pids("control-0")[0], signal.SIGSTOP)
    assert put_junk(cluster, b"live/clock").ok
    if restarts:
        cluster.kill()
        cluster.up()
    assert eventually(lambda: clock_ms(cluster)) >= before
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"
