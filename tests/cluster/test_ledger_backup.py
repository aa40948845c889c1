"""The procedures of docs/operations/recovery.md for a ledger that is lost."""

import shutil
import subprocess

CONTROL = ("control-0", "control-1", "control-2")


def ledger(cluster, verb, *words, node="control-1", check=True):
    return cluster.run("ledger", verb, "--config", cluster.config_file(node), *words, check=check)


def test_a_backup_brings_back_the_ledger_as_it_was(cluster, tmp_path):
    cluster.wait(cluster.submit_synth("coast"))
    before = cluster.submit({"raster": "coast"})
    cluster.wait(before)
    result = cluster.request("GET", f"/v1/jobs/{before}/result").json()
    backup = tmp_path / "ledger.db"
    ledger(cluster, "backup", backup)
    assert backup.stat().st_mode & 0o077 == 0
    assert ledger(cluster, "backup", backup, check=False).returncode == 2
    after = cluster.submit({"raster": "coast"})

    cluster.kill("control-1")
    ledger(cluster, "restore", backup)
    assert "stop every control node" in ledger(cluster, "take-over", check=False).stderr
    cluster.down()
    cluster.replace_disk("control-1")
    assert "no restored ledger" in ledger(cluster, "take-over", check=False).stderr
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.up()  # The other two have their disks, and must not outvote the restored one.

    for node in CONTROL:
        assert cluster.request("GET", f"/v1/jobs/{before}/result", node).json() == result
        assert cluster.request("GET", f"/v1/jobs/{after}", node).status_code == 404
    cluster.kill("control-1")
    assert cluster.wait(cluster.submit({"raster": "coast"}))["state"] == "done"


def test_a_damaged_backup_is_refused_and_harms_nothing(cluster, tmp_path):
    job = cluster.submit_synth()
    backup = tmp_path / "ledger.db"
    ledger(cluster, "backup", backup)
    damaged = bytearray(backup.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    backup.write_bytes(damaged)
    cluster.down()
    assert ledger(cluster, "restore", backup, check=False).returncode == 1
    cluster.up()
    assert cluster.wait(job, "control-1")["state"] == "done"


def test_a_node_with_a_restored_ledger_says_so_until_that_is_dropped(cluster):
    cluster.kill("control-1")
    ledger(cluster, "restore", "--from-disk", "--accept-loss")
    cluster.start("control-1")
    assert "ledger take-over" in cluster.status()
    cluster.kill("control-1")
    shutil.rmtree(cluster.dir / "nodes" / "control-1" / "restored")
    cluster.start("control-1")
    cluster.wait_until_all_vote()


def test_an_operator_can_settle_for_an_old_disk(cluster):
    kept = cluster.submit_synth()
    cluster.wait(kept, "control-1")
    copy = cluster.copy_disk("control-1")
    cluster.submit_synth()
    cluster.down()
    for node in CONTROL:
        cluster.replace_disk(node, copy if node == "control-1" else None)
    ledger(cluster, "restore", "--from-disk", "--accept-loss")
    ledger(cluster, "take-over")
    cluster.up()
    assert cluster.wait(kept)["state"] == "done"


def test_a_backup_and_a_restored_ledger_are_synced_before_and_after_they_get_their_names(cluster, tmp_path):
    def calls_round_the_rename(name, *words):
        trace = tmp_path / "trace"
        strace = ["strace", "-y", "-o", trace, "-e", "trace=/^(rename|fsync)"]
        command = [cluster.program, "ledger", *words, "--config", cluster.config_file("control-1")]
        subprocess.run(strace + command, check=True, cwd=tmp_path)
        return trace.read_text().rsplit(f'{name}"', 1)

    before, after = calls_round_the_rename("ledger.db", "backup", "ledger.db")
    assert "ledger.db.unchecked>" in before and f"<{tmp_path}>" in after
    cluster.kill("control-1")
    before, after = calls_round_the_rename("restored", "restore", "--from-disk", "--accept-loss")
    assert "snap/db>" in before and "member>" in before and "control-1>" in after
