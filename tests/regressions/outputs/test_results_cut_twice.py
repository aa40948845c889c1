"""A result has no ranges, so a second try may end before the place where the first did."""

import pytest

from .test_downloads_behind_a_compressor import proxy_to


@pytest.mark.parametrize("tells_length, shares", [pytest.param(True, (0.6, 0.3), marks=pytest.mark.control), (False, (0.6,)), (False, (0.6, 0.3))])
def test_s316_a_cut_result_of_a_grid_is_asked_for_again(shared_cluster, tells_length, shares):
    name = shared_cluster.wait(shared_cluster.submit_synth())["raster"]
    job = shared_cluster.wait(shared_cluster.submit({"raster": name, "grid": 16}))["id"]
    words = ("result", job, "--format", "json")
    with proxy_to(shared_cluster, list(shares), tells_length=tells_length) as url:
        assert shared_cluster.run(*words, servers=[url]).stdout == shared_cluster.run(*words).stdout


@pytest.mark.parametrize("shares", [(0,), (0.5, 0.5, 0.999)])
def test_s316_a_result_arrives_wherever_it_is_cut(shared_cluster, shares):
    words = ("result", shared_cluster.wait(shared_cluster.submit({"raster": "land", "grid": 4}))["id"], "--format", "json")
    with proxy_to(shared_cluster, list(shares), tells_length=False) as url:
        assert shared_cluster.run(*words, servers=[url]).stdout == shared_cluster.run(*words).stdout
