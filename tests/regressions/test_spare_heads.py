"""A spare stands in for a folder's head that a former ledger has removed (store/promised.h)."""

from pathlib import Path

from .operator_steps import SQUARE, answer, ledger
from .small_maps import write_map


def leave_only_a_spare(head):
    spares = head.with_name(f"{head.name}.spare")
    spares.mkdir()
    head.rename(spares / "1")


def test_p70_run_reads_a_map_with_only_a_spare_manifest(cli):
    cli("import", write_map("map.tif"), "--to", "land")
    right = cli.census("land")["digest"]
    leave_only_a_spare(Path("land/manifest"))
    assert cli.census("land")["digest"] == right


def test_p71_a_take_over_keeps_a_set_with_only_a_spare(small):
    cluster = small()
    assert answer(cluster, "PUT", "/v1/regions/plots", json=SQUARE).ok
    cluster.down()
    (head,) = cluster.dir.glob("store/uploads/*/geojson")
    leave_only_a_spare(head)
    ledger(cluster, "restore", "--from-disk")
    ledger(cluster, "take-over")
    assert f"uploads/{head.parent.name}/".encode() in (cluster.dir / "store/kept").read_bytes()
