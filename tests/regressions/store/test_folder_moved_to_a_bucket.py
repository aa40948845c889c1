"""Only a collector on a bucket lays tripwires, so a store that was a folder has none from that time."""

import json

import pytest

from ..operator_steps import answer, ledger


def move_to(bucket, cluster):
    folder = cluster.dir / "store"
    bucket.objects.update({str(each.relative_to(folder)): each.read_bytes() for each in folder.rglob("*") if each.is_file()})
    options = dict(zip(bucket.options[::2], bucket.options[1::2], strict=True))
    for file in (cluster.dir / "config").glob("*.json"):
        config = json.loads(file.read_text())
        config["store"].update(location=options["--store"], endpoint=options["--s3-endpoint"],
                               access_key=options["--s3-access-key"], secret_key=options["--s3-secret-key"])  # fmt: skip
        file.write_text(json.dumps(config))


@pytest.mark.parametrize("takes_over", [pytest.param(False, marks=pytest.mark.control), True])
def test_o603_a_map_that_was_deleted_in_a_folder_keeps_its_version(new_cluster, bucket, takes_over):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))
    version = answer(cluster, "GET", "/v1/maps/land").json()["version"]
    cluster.run("maps", "delete", "land")
    cluster.down()
    if takes_over:
        ledger(cluster, "restore", "--from-disk")
        ledger(cluster, "take-over")
    move_to(bucket, cluster)
    cluster.up()
    cluster.run("trash", "restore", version)
    assert answer(cluster, "GET", "/v1/maps/land").json()["version"] == version
