"""A warm query while the store's folder is away."""

import pytest
from local_cluster import eventually

from ..operator_steps import within


@pytest.fixture
def without_its_folder(new_cluster):
    """Gives a function that asks a query, which has been answered before."""
    cluster = new_cluster("--control-nodes", 1, workers=1)
    cluster.wait(cluster.submit_synth("land"))

    def ask():
        return cluster.request("POST", "/v1/query", json={"raster": "land", "no_reuse": True})

    eventually(lambda: cluster.request("GET", "/v1/maps").json()["maps"][0].get("warm") == 1 and ask().ok)
    (cluster.dir / "store").rename(cluster.dir / "away")
    eventually(lambda: all("takes no work" in cluster.log(node) for node in ("control-0", "worker-0")))
    yield ask
    (cluster.dir / "away").rename(cluster.dir / "store")


def test_h601_a_warm_query_goes_on(without_its_folder):
    assert not within(30, lambda: not without_its_folder().ok)


@pytest.mark.control
def test_h601_a_refusal_names_the_store(without_its_folder):
    within(30, lambda: not without_its_folder().ok)
    answer = without_its_folder()
    assert answer.ok or "store" in answer.json()["detail"]
