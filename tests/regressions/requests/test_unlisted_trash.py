"""What can be done with an item of the trash that lacked an object at a take-over."""

import shutil

import pytest

from ..operator_steps import SQUARE, A, answer, back_up, ledger
from ..small_maps import write_map

control = pytest.mark.control


def store_check(cluster):
    return cluster.run("store", "check", "--config", cluster.config_file(A), check=False)


def take_over_without(cluster, tmp_path, pattern):
    """That object is then `tmp_path / "aside"`."""
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.kill()
    if pattern:
        shutil.move(next((cluster.dir / "store").glob(pattern)), tmp_path / "aside")
    ledger(cluster, "restore", backup)
    ledger(cluster, "take-over")
    cluster.start(A)
    cluster.run("trash")


def deleted_map(cluster, tmp_path, name="land"):
    cluster.run("import", write_map(tmp_path / "land.tif"), "--name", name)
    version = answer(cluster, "GET", f"/v1/maps/{name}").json()["version"]
    cluster.run("maps", "delete", name)
    return version


@pytest.mark.parametrize("lost", [pytest.param(None, marks=control), "maps/*/*/*.cells"])
@pytest.mark.parametrize("source", ["upload", "synth"])
def test_s201_an_item_that_lacks_an_object_can_be_purged(new_cluster, tmp_path, source, lost):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    if source == "upload":
        version = deleted_map(cluster, tmp_path)
    else:
        version = cluster.wait(cluster.submit_synth("land"))["id"]
        cluster.run("maps", "delete", "land")
    take_over_without(cluster, tmp_path, lost)

    purged = cluster.run("trash", "purge", version, check=False)
    assert (purged.returncode, store_check(cluster).stdout) == (0, ""), purged.stderr


@pytest.mark.parametrize("is_restored", [pytest.param(False, marks=control), True])
def test_s204_a_deleted_set_that_lacks_its_one_object_is_named_and_can_be_mended(new_cluster, tmp_path, is_restored):
    cluster = new_cluster("--control-nodes", 1, workers=1)
    assert answer(cluster, "PUT", "/v1/regions/town", json=SQUARE).ok
    cluster.run("regions", "delete", "town")
    (file,) = cluster.dir.glob("store/uploads/*/geojson")
    if is_restored:
        take_over_without(cluster, tmp_path, "uploads/*/geojson")
    else:
        shutil.move(file, tmp_path / "aside")

    checked = store_check(cluster)
    file.parent.mkdir(exist_ok=True)
    shutil.move(tmp_path / "aside", file)
    restored = cluster.run("trash", "restore", file.parent.name, check=False)
    assert "geojson" in checked.stdout and restored.returncode == 0, checked.stderr + restored.stderr
