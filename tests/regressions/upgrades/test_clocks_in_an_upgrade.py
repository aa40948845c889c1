"""A job that is pending in an upgrade, after a control node's clock was set back."""

from pathlib import Path

import pytest
from local_cluster import eventually

from .test_across_releases import Releases, ask, land, tif
from .test_pending_as_fresh import BUFFERS, WELLS


@pytest.fixture(params=[pytest.param("+0", marks=pytest.mark.control), "+2h"])
def releases(request, new_cluster, program_of_0_4_0, tmp_path, monkeypatch):
    """A cluster without workers, whose map and set were stored while its clock was that far ahead."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or pytest.skip("it needs libfaketime")
    releases = Releases(new_cluster, program_of_0_4_0, "--control-nodes", 1)
    cluster = releases.cluster

    def restart():
        cluster.kill("control-0")
        cluster.start("control-0")
        eventually(lambda: cluster.request("GET", "/readyz?votes").json().get("workers"))

    with monkeypatch.context() as environment:
        for name, value in {"LD_PRELOAD": library, "FAKETIME": request.param, "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                            "FAKETIME_FORCE_MONOTONIC_FIX": 0, "NO_FAKE_STAT": 1}.items():
            environment.setenv(name, str(value))
        restart()
    cluster.run("import", tif(tmp_path / "land.tif", land(1)), "--name", "land")
    assert ask(cluster, "PUT", "/v1/regions/wells", json=WELLS).ok
    restart()
    cluster.kill("worker-0")
    return releases


def test_h602_no_clock_fails_a_pending_job(releases):
    cluster = releases.cluster
    jobs = [cluster.submit({"raster": "land", "regions": "map:land"}), cluster.submit(BUFFERS | {"regions": "wells"})]
    releases.upgrade()
    assert [cluster.wait(job).get("reason") for job in jobs] == [None, None]


def test_h605_no_clock_fails_a_job_whose_zones_are_in_the_trash(releases):
    cluster = releases.cluster
    job = cluster.submit({"raster": "land", "regions": "map:land"})
    assert ask(cluster, "DELETE", "/v1/maps/land").ok
    releases.upgrade()
    assert cluster.wait(job).get("reason") is None
