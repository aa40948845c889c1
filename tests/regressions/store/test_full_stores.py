"""A store that is too full for a stamp can still be emptied with the usual commands."""

import pytest
from local_cluster import eventually


@pytest.mark.parametrize("tries_a_restore", [pytest.param(False, marks=pytest.mark.control), True])
def test_h203_a_map_is_deleted_and_purged_after_another_has_got_its_name(small, bucket, tries_a_restore):
    cluster = small(*bucket.options, "--set", "collect_every_seconds=1")
    for name in "land", "old":
        cluster.run("synth", "--name", name, "--size", "64x64")
    land, old = (cluster.request("GET", f"/v1/maps/{name}").json()["version"] for name in ("land", "old"))
    cluster.run("maps", "delete", "land")
    bucket.fault = lambda method, *_: method == "PUT" and (403, "QuotaExceeded")
    if tries_a_restore:
        assert cluster.request("POST", f"/v1/trash/{land}/restore").status_code == 503
    said = [cluster.run(*words, check=False).stderr for words in (("maps", "delete", "old"), ("trash", "purge", old))]
    print(*said)
    eventually(lambda: not any(name.startswith(f"maps/{old}/") for name in list(bucket.objects)), seconds=30)


def test_a_map_that_a_full_store_cannot_confirm_is_named_apart_and_can_be_given_up(small, bucket):
    cluster = small(*bucket.options, "--set", "collect_every_seconds=1")
    land, old = (cluster.wait(cluster.submit_synth(name))["id"] for name in ("land", "old"))
    cluster.run("maps", "delete", "land")
    bucket.fault = lambda method, *_: method == "PUT" and (403, "QuotaExceeded")
    assert cluster.request("POST", f"/v1/trash/{land}/restore").status_code == 503
    is_committed = not cluster.request("GET", "/v1/trash").json()["trash"]  # Not if another proof has failed first.
    listed = cluster.run("maps")
    assert old in listed.stdout and land not in listed.stdout and ("land is left out" in listed.stderr) == is_committed
    for words in ("maps", "delete", "land"), ("trash", "purge", land):
        cluster.run(*words, check=False)
    eventually(lambda: not any(name.startswith(f"maps/{land}/") for name in list(bucket.objects)))
