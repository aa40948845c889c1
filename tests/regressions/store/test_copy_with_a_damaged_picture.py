"""A map that is restored after a take-over can do without a picture, on any number of control nodes."""

import pytest
from local_cluster import eventually

from ..operator_steps import answer, back_up, key, map_names
from ..requests.test_trash_terms import deleted_map, take_over
from .test_spare_heads import forget_tripwires

control = pytest.mark.control


@pytest.mark.parametrize("nodes, is_damaged", [pytest.param(3, False, marks=control), pytest.param(1, True, marks=control), (3, True)])
def test_s314_a_damaged_picture_does_not_keep_a_map_in_the_trash(new_cluster, bucket, tmp_path, nodes, is_damaged):
    cluster = new_cluster(*bucket.options, "--control-nodes", nodes, workers=1)
    item = deleted_map(cluster)
    backup = back_up(cluster, tmp_path / "ledger.db")
    cluster.down()
    forget_tripwires(bucket)
    take_over(cluster, backup)
    assert answer(cluster, "POST", "/v1/uploads").ok
    if is_damaged:
        (picture,) = (name for name in list(bucket.objects) if name.endswith(".view"))
        bucket.objects[picture] = bucket.objects[picture][::-1]
    once = key()
    eventually(lambda: cluster.request("POST", f"/v1/trash/{item}/restore", headers=once))
    assert map_names(cluster) == {"land"}
