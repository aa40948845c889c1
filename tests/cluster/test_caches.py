"""With a store across the network, every kind of job should find its map in the workers' caches."""

import shutil
import uuid
from collections import Counter

import pytest
from local_cluster import eventually

SIZE, PACKS = (12288, 8192), 6
KINDS = [{}, {"window": [100, 200, 11000, 7000]}, {"grid": 1000}, {"edge_depth": 10}, {"labels": True}]


def cluster_on_s3(new_cluster, s3_server, workers):
    store = s3_server.store_settings(uuid.uuid4().hex)
    return new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"],
                       "--s3-access-key", store["access_key"],
                       "--s3-secret-key", store["secret_key"], workers=workers)


@pytest.fixture
def cluster(new_cluster, s3_server):
    return cluster_on_s3(new_cluster, s3_server, workers=3)


def indexes_of(cluster, worker):
    return {path.name for path in (cluster.dir / "nodes" / worker / "cache").glob("*.index1")}


def wait_until_warm(cluster, *workers, packs=PACKS):
    for worker in workers:
        eventually(lambda: len(indexes_of(cluster, worker)) == packs)


def import_map(cluster, name="land"):
    assert cluster.wait(cluster.submit_synth(name, size=SIZE))["state"] == "done"


def census(cluster, job):
    job_id = cluster.submit({"raster": "land", **job})
    assert cluster.wait(job_id)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{job_id}/result").json()


def test_caches_fill_for_several_maps_and_on_a_new_disk_with_no_job_to_ask_for_it(cluster):
    import_map(cluster)
    import_map(cluster, "other")
    wait_until_warm(cluster, *cluster.names("worker"), packs=2 * PACKS)
    cluster.kill("worker-0")
    cluster.replace_disk("worker-0")
    cluster.start("worker-0")
    wait_until_warm(cluster, "worker-0", packs=2 * PACKS)
    assert census(cluster, {})["run"]["store_bytes_read"] == 0


def test_pools_own_their_shards_and_margins_for_every_kind_of_job(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=6)
    import_map(cluster)

    def copies():
        return Counter(name for worker in cluster.names("worker") for name in indexes_of(cluster, worker))

    eventually(lambda: list(copies().values()) == [3] * PACKS)
    for job in KINDS:
        eventually(lambda: census(cluster, job)["run"]["store_bytes_read"] == 0)
    assert list(copies().values()) == [3] * PACKS


def test_a_job_needs_no_cache_and_brings_lost_ones_back(cluster):
    import_map(cluster)
    wait_until_warm(cluster, *cluster.names("worker"))
    warm = census(cluster, {})
    for worker in cluster.names("worker"):
        shutil.rmtree(cluster.dir / "nodes" / worker / "cache")
    assert census(cluster, {})["digest"] == warm["digest"]
    eventually(lambda: any(len(indexes_of(cluster, worker)) == PACKS for worker in cluster.names("worker")))


def test_a_worker_that_cannot_cache_still_gives_right_answers(cluster):
    (cluster.dir / "nodes" / "worker-0" / "cache").touch()  # A file, where it wants a folder.
    import_map(cluster)
    wait_until_warm(cluster, "worker-1", "worker-2")
    assert len({census(cluster, {})["digest"] for _ in range(10)}) == 1


def test_on_one_machine_the_import_builds_one_index_for_all_and_the_store_has_only_cells(new_cluster):
    cluster = new_cluster(workers=6)
    import_map(cluster)
    assert len(list(cluster.dir.glob("cache/*.index1"))) == PACKS
    assert census(cluster, {"grid": 1000})["run"]["cache_misses"] == 0
    kinds = {path.suffix or path.name for path in cluster.dir.glob("store/maps/*/*/*")}
    assert kinds == {".cells", ".view", "overview", "manifest"}
