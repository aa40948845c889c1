"""Backups, rehearsals and restores, in any order, destroy nothing and mix no two histories."""

import json
import os
import shutil
import subprocess
import time

import pytest
from api_checks import bearer, let_the_collector_pass, start_workers, stop_workers, stored_files
from local_cluster import eventually
from loopback_ports import reserved_port

from ..operator_steps import A, B, C, CONTROL, QUICK_COLLECTOR, answer, back_up, key, ledger, map_names, within


def restore(cluster, source):
    """The steps of "Restoring" in docs/operations/recovery.md."""
    cluster.down()
    ledger(cluster, "restore", source)
    ledger(cluster, "take-over")
    cluster.up()


def test_c4_a_restore_wins_also_when_the_store_is_put_back_with_it(cluster, tmp_path):
    def put_back(store):
        cluster.down()
        shutil.rmtree(cluster.dir / "store")
        shutil.copytree(store, cluster.dir / "store")

    cluster.wait(cluster.submit_synth("monday"))
    monday = back_up(cluster, tmp_path / "monday.db")
    cluster.wait(cluster.submit_synth("tuesday"))
    tuesday = back_up(cluster, tmp_path / "tuesday.db")
    cluster.down()
    shutil.copytree(cluster.dir / "store", tmp_path / "store")

    put_back(tmp_path / "store")
    restore(cluster, monday)
    assert map_names(cluster) == {"monday"}
    cluster.wait(cluster.submit_synth("between"))

    put_back(tmp_path / "store")
    ledger(cluster, "restore", tuesday)
    if ledger(cluster, "take-over", check=False).returncode != 0:
        return  # A refusal is honest.
    cluster.up(check=False)
    within(20, lambda: map_names(cluster, B) == {"monday", "tuesday"})
    assert [map_names(cluster, node) for node in CONTROL] == [{"monday", "tuesday"}] * 3


def test_c5_restoring_an_older_backup_leaves_a_newer_one_whole(new_cluster, tmp_path):
    cluster = new_cluster(*QUICK_COLLECTOR, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    stop_workers(cluster)
    job = cluster.submit({"raster": "land", "patches": True})
    older = back_up(cluster, tmp_path / "older.db")
    start_workers(cluster)
    cluster.wait(job)
    result = cluster.request("GET", f"/v1/jobs/{job}/result").json()
    newer = back_up(cluster, tmp_path / "newer.db")

    restore(cluster, older)
    cluster.wait(job)
    for _ in range(2):
        let_the_collector_pass(cluster)
    restore(cluster, newer)
    assert cluster.request("GET", f"/v1/jobs/{job}/result").json() == result


def restore_beside_workers(cluster, file):
    """As docs/operations/recovery.md says, under "Restoring"."""
    controls = cluster.names("control")
    cluster.kill(*controls)
    cluster.run("ledger", "restore", "--config", cluster.config_file("control-0"), file)
    cluster.run("ledger", "take-over", "--config", cluster.config_file("control-0"))
    cluster.start(*controls)
    cluster.wait_until_all_vote()


@pytest.mark.parametrize("rerun", ["done", "cancelled"])
def test_h2_a_backup_stays_whole_after_an_older_one_was_restored(new_cluster, tmp_path, rerun):
    cluster = new_cluster("--set", "collect_every_seconds=1")
    workers = cluster.names("worker")
    cluster.wait(cluster.submit_synth("land", (300, 200)))
    earlier = cluster.wait(cluster.submit({"raster": "land"}))["id"]
    cluster.kill(*workers)
    job = cluster.submit({"raster": "land", "patches": True})
    monday = back_up(cluster, tmp_path / "monday.db")  # The job is pending.
    cluster.start(*workers)
    assert cluster.wait(job)["state"] == "done"
    result = answer(cluster, "GET", f"/v1/jobs/{job}/result").json()
    tuesday = back_up(cluster, tmp_path / "tuesday.db")  # It is done.

    if rerun == "cancelled":
        cluster.kill(*workers)
    restore_beside_workers(cluster, monday)  # The wrong file.
    if rerun == "cancelled":
        cluster.run("cancel", job, check=False)
    cluster.wait(job)
    time.sleep(8)  # Some rounds of the collector.
    restore_beside_workers(cluster, tuesday)

    assert answer(cluster, "GET", f"/v1/jobs/{earlier}/result").status_code == 200  # The control.
    again = answer(cluster, "GET", f"/v1/jobs/{job}/result")
    assert again.status_code == 200, again.text
    assert again.json() == result


def test_c6_a_rehearsal_of_a_bad_backup_leaves_the_running_cluster_alone(cluster, tmp_path):
    cluster.wait(cluster.submit_synth("land"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    os.truncate(backup, backup.stat().st_size // 2)

    # The steps of "Rehearsing a restore", on a control node itself.
    config = json.loads(cluster.config_file(A).read_text())
    config["control"][0]["api_port"] = reserved_port()
    config["store"]["location"] = str(cluster.dir / "store")
    (tmp_path / "control-0.json").write_text(json.dumps(config))
    words = ["--config", tmp_path / "control-0.json", "--dir", tmp_path / "rehearsal"]
    assert cluster.run("ledger", "restore", *words, backup, check=False).returncode != 0
    with open(tmp_path / "rehearsal.log", "w") as log:
        rehearsal = subprocess.Popen([cluster.program, "control", *words], stderr=log)
    try:
        time.sleep(15)
    finally:
        rehearsal.terminate()
        rehearsal.wait()
    assert cluster.log(A).count("rejoins the ledger") == 0


def test_c16_a_node_that_slept_through_a_restore_forgets_the_former_ledger(cluster, tmp_path):
    def relabel(times):
        for _ in range(times):
            eventually(lambda: cluster.request("PUT", "/v1/maps/land/legend", json={"legend": {"10": "Forest"}}).ok)

    def status_on(node):
        return eventually(lambda: {401: 401, 200: 200}.get(cluster.request("GET", "/v1/me", node, eve).status_code))

    cluster.wait(cluster.submit_synth("land"))
    token = cluster.request("POST", "/v1/tokens", json={"user": "eve"}).json()
    eve = bearer(token["token"])
    time.sleep(1)
    backup = back_up(cluster, tmp_path / "ledger.db")
    relabel(40)
    assert status_on(C) == 200
    cluster.freeze(C)  # To the operator, and to `take-over`, it is down.
    cluster.kill(A, B)
    ledger(cluster, "restore", backup)
    if ledger(cluster, "take-over", check=False).returncode != 0:
        return
    cluster.start(A, B)
    eventually(lambda: cluster.request("DELETE", f"/v1/tokens/{token['id']}").status_code in (204, 404))
    relabel(80)
    cluster.thaw(C)
    eventually(lambda: "rejoins" in cluster.log(C))
    cluster.wait_until_all_vote()
    assert [status_on(node) for node in CONTROL] == [401] * 3


def test_c16_a_revision_does_not_come_back_after_a_restore(cluster, tmp_path):
    def relabel():
        return cluster.request("PUT", "/v1/maps/land/legend", json={"legend": {"10": "Forest"}}).json()["revision"]

    cluster.wait(cluster.submit_synth("land"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    seen = [relabel() for _ in range(50)]
    restore(cluster, backup)
    cluster.wait(cluster.submit({"name": "land", "overwrite": True, "synth": {"size": [32, 32]}}, "/v1/maps"))
    for revision in seen:  # Late requests of clients who never saw the new map.
        cluster.request("DELETE", f"/v1/maps/land?if_revision={revision}", headers=key())
    assert map_names(cluster) == {"land"}


def test_c17_what_a_young_backup_shows_in_the_trash_is_whole(new_cluster, tmp_path):
    trash_seconds = 20
    cluster = new_cluster(*QUICK_COLLECTOR, "--set", f"trash_expiry_seconds={trash_seconds}", workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    cluster.run("maps", "delete", "land")
    eventually(lambda: cluster.request("GET", "/v1/trash").json()["trash"][0]["seconds_left"] <= trash_seconds / 2)
    backup = back_up(cluster, tmp_path / "ledger.db")
    within(trash_seconds * 0.9, lambda: not stored_files(cluster, f"maps/{version}"))

    restore(cluster, backup)  # It is younger than trash_expiry_seconds.
    if cluster.request("POST", f"/v1/trash/{version}/restore").ok:
        assert cluster.wait(cluster.submit({"raster": "land", "edge_depth": 1})).get("reason") is None


@pytest.mark.parametrize("lost", [".cells", "/manifest"])
@pytest.mark.parametrize("first", ["lists", "restores"])
def test_c17_the_first_client_after_a_restore_is_offered_only_what_is_whole(new_cluster, bucket, tmp_path, first, lost):
    cluster = new_cluster(*bucket.options, "--control-nodes", 1, workers=1)
    gone, whole = (cluster.wait(cluster.submit_synth(name))["id"] for name in ("land", "sea"))
    for name in "land", "sea":
        cluster.run("maps", "delete", name)
    backup = back_up(cluster, tmp_path / "ledger.db")
    del bucket.objects[next(name for name in bucket.objects.copy() if name.startswith(f"maps/{gone}/") and name.endswith(lost))]
    cluster.down()
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    bucket.fault = lambda method, name, _: time.sleep(2) if name in ("maps/", "results/") else None  # The collector is slow.
    cluster.start(A)
    if first == "restores":
        assert answer(cluster, "POST", f"/v1/trash/{gone}/restore").status_code == 404
    assert [item["id"] for item in answer(cluster, "GET", "/v1/trash").json()["trash"]] == [whole]
    cluster.run("trash", "restore", whole)


def test_c17_a_map_that_has_lost_all_but_its_manifest_and_cells_is_restored_and_counted(new_cluster, bucket, tmp_path):
    def digest():
        return json.loads(cluster.run("submit", "land", "--wait", "--format", "json").stdout)["digest"]

    cluster = new_cluster(*bucket.options, "--set", "cache_bytes=0", "--control-nodes", 1, workers=1)
    version = cluster.wait(cluster.submit_synth("land"))["id"]
    expected = digest()
    cluster.run("maps", "delete", "land")
    backup = back_up(cluster, tmp_path / "ledger.db")
    assert [bucket.objects.pop(name) for name in bucket.objects.copy()
            if name.startswith(f"maps/{version}/") and not name.endswith((".cells", "/manifest"))]
    restore(cluster, backup)
    cluster.run("trash", "restore", version)
    assert digest() == expected


def test_c17_a_result_that_was_collected_after_the_backup_is_not_restored(new_cluster, tmp_path):
    cluster = new_cluster(*QUICK_COLLECTOR, "--set", "result_expiry_seconds=3", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    gone, whole = (cluster.submit({"raster": "land", "patches": True}) for _ in range(2))
    eventually(lambda: cluster.wait(gone).get("expired") and cluster.wait(whole).get("expired"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.run("trash", "purge", gone)
    eventually(lambda: not stored_files(cluster, f"results/{gone}"))
    restore(cluster, backup)
    assert [answer(cluster, "POST", f"/v1/trash/{job}/restore").status_code for job in (gone, whole)] == [404, 204]


def test_o1_a_deleted_map_keeps_its_time_in_the_trash_while_a_job_is_bound_to_it(new_cluster, tmp_path):
    cluster = new_cluster(*QUICK_COLLECTOR, "--set", "trash_expiry_seconds=20", workers=1)
    bound, idle = (cluster.wait(cluster.submit_synth(name))["id"] for name in ("land", "sea"))
    stop_workers(cluster)
    job = cluster.submit({"raster": "land", "edge_depth": 1})
    for name in "land", "sea":
        cluster.run("maps", "delete", name)
    eventually(lambda: not stored_files(cluster, f"maps/{idle}"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    start_workers(cluster)
    assert cluster.wait(job)["state"] == "done"
    let_the_collector_pass(cluster)

    restore(cluster, backup)
    assert cluster.wait(job).get("reason") is None
    cluster.run("trash", "purge", bound)
    eventually(lambda: not stored_files(cluster, f"maps/{bound}"))


def test_c20_another_clusters_backup_does_not_take_the_store(new_cluster, tmp_path):
    ours, other = new_cluster(workers=1), new_cluster(workers=1)
    ours.wait(ours.submit_synth("ours"))
    backup = back_up(other, tmp_path / "other.db")
    ours.down()
    if ledger(ours, "restore", backup, check=False).returncode == 0:
        assert ledger(ours, "take-over", check=False).returncode != 0


def test_c21_a_backup_is_on_the_disk_when_the_command_returns(cluster, tmp_path):
    folder, trace = tmp_path / "backups", tmp_path / "trace"
    folder.mkdir()
    subprocess.run(["strace", "-f", "-y", "-o", trace, "-e", "trace=/^(rename|f(data)?sync|sync)",
                    cluster.program, "ledger", "backup", "--config", cluster.config_file(A), folder / "ledger.db"],
                   check=True)  # fmt: skip
    calls = trace.read_text().rpartition(f'"{folder}/ledger.db"')[2].splitlines()
    assert any("sync" in call and (f"<{folder}>" in call or "syncfs" in call) for call in calls), calls


def test_c26_a_rehearsal_answers_head_for_a_table(cluster, tmp_path):
    cluster.wait(cluster.submit_synth("land"))
    path = f"/v1/jobs/{cluster.wait(cluster.submit({'raster': 'land', 'patches': True}))['id']}/outputs/patches.parquet"
    assert cluster.request("HEAD", path).status_code == 200
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    ledger(cluster, "restore", backup)
    cluster.start(A)
    eventually(lambda: cluster.request("GET", path).ok)
    assert cluster.request("HEAD", path).status_code == 200
