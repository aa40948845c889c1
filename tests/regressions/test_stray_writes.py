"""Writes that reach a copy of the bucket, in place of the bucket or as well."""

from collections import Counter

import pytest

from .operator_steps import answer
from .test_proof import fork  # noqa: F401
from .test_unfinished_restores import control


def test_a_stamp_whose_put_may_still_land_is_not_put_again(new_cluster, bucket):
    """If it were, and were proven, the first put could make an old copy pass for the store."""
    cluster = new_cluster(*bucket.options, workers=1)
    real_answer, puts = bucket.answer, Counter()

    def route(method, url, headers, body):
        if method == "PUT" and "/ledger/stamps/" in url.path:
            puts[url.path] += 1
            if puts[url.path] == 1 and url.path == next(iter(puts)):
                return 504, b""
        return real_answer(method, url, headers, body)

    bucket.answer = route
    assert answer(cluster, "POST", "/v1/uploads").ok
    assert set(puts.copy().values()) == {1}


@pytest.mark.parametrize("strays", [control(False), True])
def test_v86_a_confirmed_piece_of_an_upload_is_in_the_store(new_cluster, bucket, fork, strays):
    cluster = new_cluster(*bucket.options, workers=1)
    upload = answer(cluster, "POST", "/v1/uploads").json()["id"]
    fork.objects = bucket.objects.copy()
    real_answer, detours = bucket.answer, [fork.answer] * strays

    def route(method, url, headers, body):
        is_the_piece = method == "PUT" and upload in url.path
        return (detours.pop() if is_the_piece and detours else real_answer)(method, url, headers, body)

    bucket.answer = route
    assert answer(cluster, "PUT", f"/v1/uploads/{upload}/map.tif/0", data=b"II*\0" + bytes(100)).ok
    assert any(upload in name for name in bucket.objects.copy())
