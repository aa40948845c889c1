"""A request whose call to the store hangs is answered, and so gives up its user's turn."""

import contextlib
import os

import pytest
import requests
from api_checks import bearer, stored_files
from local_cluster import eventually

from ..busy_cluster import rectangles


@pytest.mark.parametrize("hangs", [pytest.param(1, marks=pytest.mark.control), 2])
def test_p25_submissions_that_hang_do_not_stop_a_users_later_jobs_with_regions(small, hangs):
    cluster = small()
    cluster.run("synth", "--name", "land", "--size", "64x64")
    before = set(stored_files(cluster, "uploads"))
    assert cluster.request("PUT", "/v1/regions/plots", json=rectangles(3, 50, 50)).ok
    (file,) = set(stored_files(cluster, "uploads")) - before
    roster = cluster.roster

    def submit(seconds):
        with contextlib.suppress(requests.Timeout):
            return requests.post(f"{roster['servers'][0]}/v1/jobs", json={"raster": "land", "regions": "plots"},
                                 headers=bearer(roster["token"]), timeout=seconds).ok

    kept = file.rename(file.with_name("kept"))
    os.mkfifo(file)
    for _ in range(hangs):
        submit(2)
    kept.rename(file)
    eventually(lambda: submit(5), seconds=60)
