"""Commands that ended with 0 though they had not done what they say."""

import time

import pytest


@pytest.mark.parametrize("seconds", [0.3, pytest.param(0, marks=pytest.mark.control)])
def test_z5_revoking_a_token_that_does_not_exist_is_an_error(new_cluster, bucket, seconds):
    cluster = new_cluster(*bucket.options, workers=1)
    cluster.run("tokens", "create", "ann")
    bucket.fault = lambda *_: time.sleep(seconds)
    done = cluster.run("tokens", "revoke", "ann", check=False)  # Her name, and not the token's id.
    bucket.fault = lambda *_: None
    assert "ann" in cluster.run("tokens").stdout
    assert done.returncode != 0
