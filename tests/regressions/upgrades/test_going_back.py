"""What a time on the last release does to records whose whole meaning that release does not know."""

import pytest

from ..ceph_buckets import ONE_NODE, store_check
from .test_across_releases import Releases, ask, begin_import, digest_of, farms, land, tif
from .test_earlier_world_maps import rewrite

control = pytest.mark.control


@pytest.mark.parametrize("restart", [pytest.param("upgrade", marks=control), "go_back"])
def test_s202_a_pending_import_with_fill_does_not_end_with_its_fill_counted(new_cluster, program_of_0_4_0, tmp_path, restart):
    releases = Releases(new_cluster, program_of_0_4_0, *ONE_NODE, "--set", f'import_url_prefixes=["file://{tmp_path}/"]')
    cluster = releases.cluster
    releases.upgrade()
    file = tif(tmp_path / "a.tif", land(1))
    words = (f"file://{file}", "--fill", 3, "--name")
    cluster.run("import", *words, "right")
    cluster.kill("worker-0")
    job = begin_import(cluster, *words, "land")
    getattr(releases, restart)()
    if ask(cluster, "GET", f"/v1/jobs/{job}").ok:  # A refusal of the record is right too.
        cluster.wait(job)
    releases.upgrade()

    assert cluster.wait(job)["state"] == "failed" or digest_of(cluster, "land") == digest_of(cluster, "right")


@pytest.mark.parametrize("is_touched", [pytest.param(False, marks=control), True])
def test_s205_a_large_set_is_whole_and_checked_although_0_3_0_rewrote_its_record(new_cluster, tmp_path, is_touched):
    """That release dropped the fields that it did not know."""
    cluster = new_cluster(*ONE_NODE, workers=1)
    cluster.run("import", tif(tmp_path / "a.tif", land(1)), "--name", "a")
    cluster.run("regions", "add", "farms", farms(tmp_path / "farms.geojson", 10_500))
    if is_touched:
        rewrite(cluster, b"live/regions/farms", lambda record: record.pop("is_paged"))
        cluster.down()
        cluster.up()

    assert ask(cluster, "POST", "/v1/query", json={"raster": "a", "regions": "farms", "region": "f7"}).ok
    assert store_check(cluster).stdout == ""
    (page := next(cluster.dir.glob("store/uploads/*/*.page"))).unlink()
    assert page.name in store_check(cluster).stdout


@pytest.mark.parametrize("is_pending", [pytest.param(False, marks=control), True])
def test_s210_jobs_are_listed_on_the_last_release_if_nothing_new_was_used(new_cluster, program_of_0_4_0, is_pending):
    releases = Releases(new_cluster, program_of_0_4_0, *ONE_NODE)
    cluster = releases.cluster
    earlier = cluster.wait(cluster.submit_synth("earlier"))["id"]
    if is_pending:
        cluster.kill("worker-0")
        job = cluster.submit_synth("land")
    releases.upgrade()
    assert cluster.wait(job if is_pending else cluster.submit_synth("land"))["state"] == "done"
    releases.go_back()

    assert earlier in cluster.run("jobs").stdout
