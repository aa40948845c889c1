"""What was deleted can be brought back, and the collector removes nothing without proof."""

import json
from unittest.mock import ANY

import pytest
from api_checks import census, let_the_collector_pass, new_user, problem, stored_files
from local_cluster import eventually

SQUARE = {"type": "Polygon", "coordinates": [[[0, 0], [9, 0], [9, 9], [0, 9], [0, 0]]]}
WARDS = {"type": "FeatureCollection",
         "features": [{"type": "Feature", "properties": {"name": "a"}, "geometry": SQUARE}]}  # fmt: skip


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster("--set", "result_expiry_seconds=2")


def trash(cluster):
    items = json.loads(cluster.run("trash", "--format", "json").stdout)["trash"]
    return {item["name"]: item for item in items}


def test_a_deleted_map_comes_back_until_it_is_purged(cluster):
    version = cluster.wait(cluster.submit_synth("coast"))["id"]
    expected = census(cluster, "submit", "coast", "--wait")
    cluster.run("maps", "delete", "coast")
    let_the_collector_pass(cluster)
    assert trash(cluster)["coast"]["id"] == version
    assert trash(cluster)["coast"]["seconds_left"] > 7 * 24 * 3600 - 600

    stranger = new_user(cluster, "eve")
    assert cluster.request("GET", "/v1/trash", headers=stranger).json() == {"trash": [], "revision": ANY}
    problem(cluster.request("POST", f"/v1/trash/{version}/restore", headers=stranger), 403)
    problem(cluster.request("DELETE", f"/v1/trash/{version}", headers=stranger), 403)
    cluster.run("trash", "restore", version)
    assert census(cluster, "submit", "coast", "--wait") == expected

    cluster.run("maps", "delete", "coast")
    cluster.run("trash", "purge", version)
    problem(cluster.request("POST", f"/v1/trash/{version}/restore"), 404)
    eventually(lambda: not stored_files(cluster, f"maps/{version}"))


def test_overwritten_regions_come_back_under_another_name(cluster):
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok
    assert cluster.request("PUT", "/v1/regions/wards?overwrite", json={**WARDS, "name": "new"}).ok
    let_the_collector_pass(cluster)
    old = trash(cluster)["wards"]["id"]
    assert "--name" in cluster.run("trash", "restore", old, check=False).stderr
    cluster.run("trash", "restore", old, "--name", "old-wards")
    assert cluster.request("GET", "/v1/regions/old-wards").json() == WARDS


def test_an_expired_result_comes_back(cluster):
    cluster.wait(cluster.submit_synth("plain"))
    job = cluster.submit({"raster": "plain", "patches": True})
    eventually(lambda: cluster.wait(job).get("expired"))
    let_the_collector_pass(cluster)
    assert "trash restore" in problem(cluster.request("GET", f"/v1/jobs/{job}/patches"), 410)
    cluster.run("trash", "restore", job)
    assert cluster.request("GET", f"/v1/jobs/{job}/patches").text.startswith("class,")


def test_a_flipped_bit_in_one_nodes_ledger_deletes_no_map(new_cluster):
    cluster = new_cluster("--set", "collect_every_seconds=0")
    version = cluster.wait(cluster.submit_synth("zebra"))["id"]
    files = sorted(stored_files(cluster, f"maps/{version}"))
    let_the_collector_pass(cluster)  # Meanwhile etcd has written the record to its database.
    cluster.kill("control-1")
    database = cluster.dir / "nodes" / "control-1" / "ledger" / "member" / "snap" / "db"
    assert b"live/maps/zebra" in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(b"live/maps/zebra", b"live/mapr/zebra"))
    cluster.start("control-1")
    for _ in range(3):
        # In 0.1, deleting any map made that very node collect.
        cluster.wait(cluster.submit_synth("other"))
        cluster.request("DELETE", "/v1/maps/other", "control-1")
        eventually(lambda: cluster.request("DELETE", "/v1/maps/other").status_code == 404)
        let_the_collector_pass(cluster)
    assert sorted(stored_files(cluster, f"maps/{version}")) == files


def test_restoring_an_old_backup_deletes_nothing_newer(new_cluster, tmp_path):
    cluster = new_cluster("--set", "collect_every_seconds=0", workers=1)
    config, backup = cluster.config_file("control-0"), tmp_path / "ledger.db"
    cluster.kill("worker-0")
    pending = cluster.submit_synth("pending-then")
    cluster.run("ledger", "backup", "--config", config, backup)
    cluster.start("worker-0")
    cluster.wait(pending)
    cluster.wait(cluster.submit_synth("unknown-then"))
    assert cluster.request("PUT", "/v1/regions/wards", json=WARDS).ok
    files = stored_files(cluster, "maps") + stored_files(cluster, "uploads")

    cluster.down()
    cluster.run("ledger", "restore", "--config", config, backup)
    cluster.run("ledger", "take-over", "--config", config)
    cluster.up("--workers", 0)
    cluster.run("cancel", pending)
    let_the_collector_pass(cluster)
    let_the_collector_pass(cluster)
    assert sorted(stored_files(cluster, "maps") + stored_files(cluster, "uploads")) == sorted(files)
