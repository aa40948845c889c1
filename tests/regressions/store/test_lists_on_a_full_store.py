"""Reads go on while the store is full, and so does the list of maps."""

import patchcensus
import pytest
from local_cluster import eventually

from ..operator_steps import answer


def test_r309_python_lists_the_other_maps_after_a_restore_on_a_full_store(small, bucket):
    cluster = small(*bucket.options)
    land, _ = (cluster.wait(cluster.submit_synth(name))["id"] for name in ("land", "old"))
    cluster.run("maps", "delete", "land")

    def restore_as_the_store_fills():
        """It does not commit if another proof of the store has failed first."""
        bucket.fault = lambda *_: None
        assert answer(cluster, "POST", "/v1/tokens", json={"user": "proof"}).ok
        bucket.fault = lambda method, *_: method == "PUT" and (403, "QuotaExceeded")
        assert "old" in client.maps().index  # The control.
        assert cluster.request("POST", f"/v1/trash/{land}/restore").status_code == 503
        return not answer(cluster, "GET", "/v1/trash").json()["trash"]

    client = patchcensus.Client(cluster.roster["servers"], cluster.roster["token"], retry_seconds=5)
    eventually(restore_as_the_store_fills)
    with pytest.warns(Warning, match="The map land is left out"):
        assert list(client.maps().index) == ["old"]
