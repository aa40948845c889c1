"""A tool that lists a running store first, and reads it later, misses the objects whose names keep changing."""

from local_cluster import eventually

from .operator_steps import CONTROL, QUICK_COLLECTOR, A, answer, back_up, ledger, map_names


def lose_passing_names(cluster):
    for pattern in ("*/held_*", "stamps/**/*"):
        files = [each for each in (cluster.dir / "store/ledger").glob(pattern) if each.is_file()]
        assert files, pattern
        for each in files:
            each.unlink()


def take_over_from(cluster, backup):
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up()


def test_o501_the_trash_of_such_a_copy_can_be_restored(new_cluster, tmp_path):
    cluster = new_cluster("--control-nodes", 1, *QUICK_COLLECTOR, "--set", "result_expiry_seconds=1", workers=1)
    cluster.wait(cluster.submit_synth("land"))
    version = answer(cluster, "GET", "/v1/maps/land").json()["version"]
    job = cluster.submit({"raster": "land"})
    eventually(lambda: answer(cluster, "GET", f"/v1/jobs/{job}").json().get("expired"))
    cluster.run("maps", "delete", "land")
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    lose_passing_names(cluster)
    take_over_from(cluster, backup)
    cluster.run("trash", "restore", job)
    cluster.run("trash", "restore", version)
    assert answer(cluster, "GET", "/v1/maps/land").json()["version"] == version


def test_o503_empty_disks_found_no_new_ledger_on_such_a_copy(new_cluster, tmp_path):
    cluster = new_cluster(workers=1)
    cluster.wait(cluster.submit_synth("land"))
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.kill(*CONTROL)
    lose_passing_names(cluster)
    for node in CONTROL:
        cluster.replace_disk(node)
    cluster.start(*CONTROL)
    eventually(lambda: (ready := cluster.request("GET", "/readyz", A)).ok or "lacks its marks" in ready.text)
    assert cluster.request("GET", "/v1/maps").status_code == 503
    cluster.down()
    take_over_from(cluster, backup)
    assert map_names(cluster) == {"land"}
