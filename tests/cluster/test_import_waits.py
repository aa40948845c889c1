"""An import whose source has stopped answering can be cancelled, and does not wait for ever."""

import json
import tempfile
from pathlib import Path

import pytest
from api_checks import accepted, census, problem, stored_files
from local_cluster import eventually

from faults.sources import faults
from faults.sources.places import Places


class OutageOnceBegun(faults.Fault):
    """It starts when `has_begun()`, and lasts."""

    def __init__(self, has_begun):
        super().__init__()
        self._has_begun = has_begun

    def _trouble(self, accesses, seconds):
        return "error" if self._has_begun() else None


@pytest.fixture
def places():
    with tempfile.TemporaryDirectory() as scratch, Places(Path(scratch)) as offered:
        yield offered


def cluster_with_a_map(new_cluster, places, *settings):
    allowed = f"import_url_prefixes={json.dumps([places.url('http')])}"
    cluster = new_cluster("--control-nodes", 1, "--set", allowed, *settings, workers=1)
    cluster.run("synth", places.folder / "map.tif", "--size", "32768x2048", "--preset", "typical")
    cluster.run("synth", "--name", "land", "--size", "300x200")
    return cluster


def overwrite(cluster, places):
    body = {"name": "land", "url": places.url("http") + "map.tif", "overwrite": True}
    return accepted(cluster.request("POST", "/v1/maps", json=body))


def test_a_cancelled_import_leaves_the_old_map_and_none_of_its_files(new_cluster, places):
    cluster = cluster_with_a_map(new_cluster, places, "--set", "collect_every_seconds=1")
    old_map, old_files = census(cluster, "submit", "land", "--wait"), stored_files(cluster, "maps")
    places.fault = OutageOnceBegun(lambda: any(
        path.suffix == ".cells" and path not in old_files for path in stored_files(cluster, "maps")))
    job = overwrite(cluster, places)
    eventually(lambda: "answered 503" in cluster.request("GET", f"/v1/jobs/{job}").text)
    assert stored_files(cluster, f"maps/{job}")

    assert cluster.request("POST", f"/v1/jobs/{job}/cancel").json()["cause"] == "cancelled"
    places.fault = faults.Fault()
    eventually(lambda: stored_files(cluster, "maps") == old_files)
    assert census(cluster, "submit", "land", "--wait") == old_map

    assert cluster.wait(overwrite(cluster, places))["state"] == "done"
    assert census(cluster, "submit", "land", "--wait") == census(cluster, "run", places.folder / "map.tif")
    assert cluster.wait(job)["cause"] == "cancelled"


def test_an_outage_that_lasts_fails_the_import_and_names_the_source(new_cluster, places):
    cluster = cluster_with_a_map(new_cluster, places, "--set", "job_stall_seconds=3")
    places.fault = OutageOnceBegun(lambda: True)
    outcome = cluster.run("import", places.url("http") + "map.tif", "--name", "new", check=False)
    assert outcome.returncode != 0 and "map.tif could not be read (the server answered 503)" in outcome.stderr
    problem(cluster.request("GET", "/v1/maps/new"), 404)
