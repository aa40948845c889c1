"""What an operator is told of a lost object, and what they may answer."""

import subprocess

from local_cluster import eventually


def cluster_with_a_pack(new_cluster):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land", (900, 900)))
    return cluster, next(cluster.dir.glob("store/maps/*/*/*.cells"))


def test_k111_a_node_that_refuses_a_copy_does_not_blame_the_ledger(new_cluster, tmp_path):
    cluster, pack = cluster_with_a_pack(new_cluster)

    def start_on_a_copy(is_whole):
        cluster.kill()
        store = cluster.dir / "store"
        subprocess.run(["cp", "-a", store.rename(tmp_path / f"before-{is_whole}"), store], check=True)
        if not is_whole:
            pack.unlink()
        cluster.run("cluster", "start", "--dir", cluster.dir, "control-0", check=False)

    start_on_a_copy(is_whole=True)
    eventually(lambda: cluster.request("DELETE", "/v1/maps/none").status_code == 404)

    start_on_a_copy(is_whole=False)
    refusal = eventually(lambda: "incomplete copy" in (text := cluster.request("GET", "/v1/maps").text) and text)
    assert "cannot reach a majority" not in refusal


def test_k111_accept_losses_takes_a_list_with_a_byte_order_mark(new_cluster, tmp_path):
    cluster, pack = cluster_with_a_pack(new_cluster)
    pack.unlink()
    config = "--config", cluster.config_file("control-0")
    losses = cluster.run("store", "check", *config, check=False).stdout
    assert losses.startswith("missing")
    for encoding in "utf-8", "utf-8-sig":  # The first is the control.
        (tmp_path / "losses.txt").write_text(losses, encoding)
        done = cluster.run("store", "accept-losses", *config, tmp_path / "losses.txt", check=False)
        assert done.returncode == 0, (encoding, done.stderr)
