"""With a store across the network, jobs should find their map in the workers' caches."""

import uuid

import pytest
from local_cluster import eventually

PACKS = 6


def cluster_on_s3(new_cluster, s3_server, pools, workers):
    store = s3_server.store_settings(uuid.uuid4().hex)
    return new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"],
                       "--s3-access-key", store["access_key"],
                       "--s3-secret-key", store["secret_key"], "--set", f"pools={pools}",
                       workers=workers)


@pytest.fixture
def cluster(new_cluster, s3_server):
    return cluster_on_s3(new_cluster, s3_server, pools=1, workers=3)


def cache_of(cluster, worker):
    return cluster.dir / "nodes" / worker / "cache"


def wait_until_warm(cluster, *workers):
    for worker in workers:
        eventually(lambda: len(list(cache_of(cluster, worker).glob("*.graph"))) == PACKS)


def import_map(cluster):
    assert cluster.wait(cluster.submit_synth("land", size=(12288, 8192)))["state"] == "done"


def census(cluster):
    job = cluster.submit({"raster": "land"})
    assert cluster.wait(job)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{job}/result").json()


def test_caches_fill_after_an_import_and_on_a_new_disk_with_no_job_to_ask_for_it(cluster):
    import_map(cluster)
    wait_until_warm(cluster, *cluster.names("worker"))
    cluster.kill("worker-0")
    cluster.replace_disk("worker-0")
    cluster.start("worker-0")
    wait_until_warm(cluster, "worker-0")
    assert census(cluster)["run"]["store_bytes_read"] == 0


def test_an_import_ends_only_when_the_pool_has_all_of_the_map_between_them(cluster):
    import_map(cluster)
    assert len({path.name for path in cluster.dir.glob("nodes/*/cache/*.graph")}) == PACKS


def test_an_import_does_not_wait_for_ever_to_fill_the_caches_of_a_dead_pool(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, pools=2, workers=2)
    cluster.kill("worker-1")  # Nobody knows that yet.
    import_map(cluster)
    census(cluster)


def test_a_worker_that_cannot_cache_passes_its_leaves_to_one_that_can(cluster):
    cache_of(cluster, "worker-0").touch()  # A file, where it wants a folder.
    import_map(cluster)
    wait_until_warm(cluster, "worker-1", "worker-2")
    results = [census(cluster) for _ in range(20)]
    assert len({result["digest"] for result in results}) == 1
    # The queue gives it leaves of every job. On a busy machine, some offers are taken up too late.
    assert sum(result["run"]["store_bytes_read"] == 0 for result in results) >= 10


@pytest.mark.parametrize("first_job", [{}, {"grid": 5000}, {"labels": True}])
def test_a_folder_is_copied_for_a_map_in_use_whatever_the_job_and_whatever_is_imported_next(
        new_cluster, first_job):
    cluster = new_cluster("--set", "pools=1", workers=1)
    import_map(cluster)
    assert cluster.wait(cluster.submit({"raster": "land", **first_job}))["state"] == "done"
    assert cluster.wait(cluster.submit_synth("other", size=(100, 100)))["state"] == "done"
    wait_until_warm(cluster, "worker-0")
