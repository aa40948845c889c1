"""A tool that lists a running store first, and reads it later, misses the objects whose names keep changing."""

import shutil

from local_cluster import eventually

from ..operator_steps import CONTROL, QUICK_COLLECTOR, A, B, answer, back_up, ledger, map_names
from ..upgrades.test_across_releases import Releases

EXPIRING = ("--control-nodes", 1, *QUICK_COLLECTOR, "--set", "result_expiry_seconds=1")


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
    cluster = new_cluster(*EXPIRING, workers=1)
    restore_the_trash_of_a_copy(cluster, cluster.program, tmp_path)


def test_o602_so_can_that_of_a_store_of_the_last_release(new_cluster, program_of_0_4_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_4_0, *EXPIRING)
    restore_the_trash_of_a_copy(releases.cluster, releases.new, tmp_path)


def test_o604_also_if_the_take_over_needs_a_second_try(new_cluster, program_of_0_4_0, tmp_path):
    def at_the_second_try(cluster, backup):
        ledger(cluster, "restore", backup)
        shutil.rmtree(stamps := cluster.dir / "store/ledger/stamps")
        stamps.touch()  # The take-over writes there just after its marks.
        assert ledger(cluster, "take-over", check=False).returncode != 0
        stamps.unlink()
        assert any(cluster.dir.glob("store/ledger/*/held_*"))
        ledger(cluster, "take-over")
        cluster.up()

    releases = Releases(new_cluster, program_of_0_4_0, *EXPIRING)
    restore_the_trash_of_a_copy(releases.cluster, releases.new, tmp_path, at_the_second_try)


def restore_the_trash_of_a_copy(cluster, program, tmp_path, take_over=take_over_from):
    cluster.wait(cluster.submit_synth("land"))
    version = answer(cluster, "GET", "/v1/maps/land").json()["version"]
    job = cluster.submit({"raster": "land"})
    eventually(lambda: answer(cluster, "GET", f"/v1/jobs/{job}").json().get("expired"))
    cluster.run("maps", "delete", "land")
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    lose_passing_names(cluster)
    cluster.program = program
    take_over(cluster, backup)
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


def test_o601_no_disk_passes_for_the_best_on_such_a_copy(new_cluster):
    cluster = new_cluster(workers=1)
    cluster.wait_until_all_vote()
    cluster.kill(A)
    cluster.wait(cluster.submit_synth("land", via=B), B)
    cluster.kill(*CONTROL)
    lose_passing_names(cluster)
    refused = ledger(cluster, "restore", "--from-disk", check=False)
    assert refused.returncode == 2 and "served until the end" in refused.stderr
    ledger(cluster, "restore", "--from-disk", "--accept-loss", node=B)
    ledger(cluster, "take-over", node=B)
    cluster.start(*CONTROL)
    cluster.wait_until_all_vote()
    assert map_names(cluster) == {"land"}
