"""A token ends at its date, even if the cluster can write nothing then."""

import time

import pytest

from ..operator_steps import answer, within
from ..upgrades.test_across_releases import secret_in


@pytest.mark.parametrize("is_away", [pytest.param(False, marks=pytest.mark.control), True])
def test_s203_a_token_expires_while_the_stores_folder_is_away(new_cluster, is_away):
    cluster = new_cluster(workers=1)
    made = cluster.run("tokens", "create", "deputy", "--role", "admin", "--expires", "20s")
    deputy = {"Authorization": f"Bearer {secret_in(made)}"}
    assert answer(cluster, "GET", "/v1/tokens", headers=deputy).ok
    if is_away:
        (cluster.dir / "store").rename(cluster.dir / "away")
    time.sleep(20)

    assert within(30, lambda: not cluster.request("GET", "/v1/tokens", headers=deputy).ok)
