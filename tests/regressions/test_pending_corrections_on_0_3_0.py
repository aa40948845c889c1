"""0.3.0 leaves a pending `import --from` alone, and the next upgrade does it."""

from .test_across_releases import Releases, ask, begin_import, digest_of, digest_of_file, land, tif


def test_o102_a_plain_tile_waits_on_0_3_0_and_is_right_afterwards(new_cluster, program_of_0_3_0, tmp_path):
    releases = Releases(new_cluster, program_of_0_3_0, "--control-nodes", 1)
    cluster = releases.cluster
    releases.upgrade()
    cells, tile = land(1), land(3, 12, 12)
    cluster.run("import", tif(tmp_path / "a.tif", cells), "--name", "old")
    cells[30:42, 30:42] = tile
    cluster.kill("worker-0")
    job = begin_import(cluster, tif(tmp_path / "tile.tif", tile, 30, 30), "--from", "old", "--name", "new")
    releases.go_back()
    assert ask(cluster, "GET", f"/v1/jobs/{job}?wait=15").json().get("state") not in ("done", "failed")
    releases.upgrade()
    assert cluster.wait(job)["state"] == "done"
    assert digest_of(cluster, "new") == digest_of_file(cluster, tif(tmp_path / "corrected.tif", cells))
