"""With a store across the network, every kind of job should find its map in the workers' caches."""

import contextlib
import json
import random
import shutil
import subprocess
import uuid
from collections import Counter

import numpy as np
import pytest
from local_cluster import eventually
from osgeo import gdal_array

SIZE, PACKS = (12288, 8192), 6
KINDS = [{}, {"window": [100, 200, 11000, 7000]}, {"grid": 1000}, {"edge_depth": 10}, {"labels": True}]


def cluster_on_s3(new_cluster, s3_server, workers, cache_bytes=1 << 30, pools=0, more=()):
    store = s3_server.store_settings(uuid.uuid4().hex)
    return new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"],
                       "--s3-access-key", store["access_key"],
                       "--s3-secret-key", store["secret_key"], "--set", f"cache_bytes={cache_bytes}",
                       "--set", f"pools={pools}", *more, workers=workers)


@pytest.fixture
def cluster(new_cluster, s3_server):
    return cluster_on_s3(new_cluster, s3_server, workers=3)


def indexes_of(cluster, worker):
    return {path.name for path in (cluster.dir / "nodes" / worker / "cache").glob("*.index?")}


def wait_until_warm(cluster, *workers, packs=PACKS):
    for worker in workers:
        eventually(lambda: len(indexes_of(cluster, worker)) == packs)


def import_map(cluster, name="land"):
    assert cluster.wait(cluster.submit_synth(name, size=SIZE))["state"] == "done"


def census(cluster, job):
    job_id = cluster.submit({"raster": "land", **job})
    assert cluster.wait(job_id)["state"] == "done"
    return cluster.request("GET", f"/v1/jobs/{job_id}/result").json()


def cached_bytes(cluster, worker, pattern="*"):
    return sum(path.stat().st_size for path in (cluster.dir / "nodes" / worker / "cache").glob(pattern))


def warmth(cluster):
    land = cluster.request("GET", "/v1/maps/land").json()
    return land["warm"], land["copies"]


def test_a_map_is_shown_warm_and_leaves_the_caches_when_it_is_deleted(cluster):
    import_map(cluster)
    import_map(cluster, "other")
    eventually(lambda: warmth(cluster) == (1, 3))
    wait_until_warm(cluster, *cluster.names("worker"), packs=2 * PACKS)
    (cluster.dir / "nodes" / "worker-0" / "cache" / "not-ours.txt").touch()
    cluster.request("DELETE", "/v1/maps/other").raise_for_status()
    wait_until_warm(cluster, *cluster.names("worker"))
    eventually(lambda: len(list((cluster.dir / "nodes" / "worker-0" / "cache").iterdir())) == 2 * PACKS + 1)
    assert (cluster.dir / "nodes" / "worker-0" / "cache" / "not-ours.txt").exists()
    assert census(cluster, {})["run"]["cache_misses"] == 0


def test_small_caches_are_used_well(new_cluster, s3_server):
    size = (24576, 16384)

    def cluster_with(workers, cache_bytes=1 << 30):
        cluster = cluster_on_s3(new_cluster, s3_server, workers, int(cache_bytes), more=("--set", "index_min_cells=0"))
        assert cluster.wait(cluster.submit_synth("land", size=size))["state"] == "done"
        return cluster

    def fetched(cluster):
        result = census(cluster, {})
        assert result["digest"] == expected["digest"]
        return result["run"]["store_bytes_read"]

    roomy = cluster_with(1)
    expected = census(roomy, {})
    assert expected["run"]["store_bytes_read"] == 0  # The worker kept what it imported.
    eventually(lambda: warmth(roomy) == (1, 1))
    cells, everything = cached_bytes(roomy, "worker-0", "*.cells"), cached_bytes(roomy, "worker-0")

    tiny = cluster_with(1, 0.8 * cells)
    eventually(lambda: max(fetched(tiny) for _ in range(3)) < 0.35 * cells)
    assert cached_bytes(tiny, "worker-0") <= 0.8 * cells

    # No worker holds the map, but between them they do.
    three = cluster_with(3, 0.8 * everything)
    eventually(lambda: warmth(three)[0] == 1)
    eventually(lambda: all(census(three, {})["run"]["cache_misses"] == 0 for _ in range(5)))
    assert fetched(three) == 0 and warmth(three)[1] < 3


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


def test_a_map_gets_chips_once_it_has_had_small_regions(cluster):
    def chips():
        return {path.name for path in cluster.dir.glob("nodes/*/cache/*.chips?")}

    import_map(cluster)
    wait_until_warm(cluster, *cluster.names("worker"))
    window = {**census(cluster, KINDS[1]), "run": None}
    assert census(cluster, {"grid": 4096})["run"]["cache_misses"] == 0 and not chips()
    grid = {**census(cluster, KINDS[2]), "run": None}
    eventually(lambda: census(cluster, KINDS[2])["run"]["cache_misses"] == 0 and len(chips()) == PACKS)
    assert [{**census(cluster, job), "run": None} for job in KINDS[1:3]] == [window, grid]


def test_neither_an_import_nor_a_job_waits_for_a_dead_pool(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=2, pools=2)
    cluster.kill("worker-1")  # Nobody knows that yet.
    import_map(cluster)
    alone = [census(cluster, job) | {"run": None} for job in KINDS]
    cluster.start("worker-1")
    eventually(lambda: warmth(cluster)[0] == 1)
    cluster.kill("worker-0")
    assert [census(cluster, job) | {"run": None} for job in KINDS] == alone


def test_a_leaf_that_spills_gives_what_its_home_does(patchcensus_path, new_cluster, s3_server, tmp_path):
    folder, dice = tmp_path / "land", random.Random(7)
    subprocess.run([patchcensus_path, "synth", "--size", "{}x{}".format(*SIZE), "--to", folder], check=True)
    cells = sum(path.stat().st_size for path in folder.glob("*.cells"))
    cluster = cluster_on_s3(new_cluster, s3_server, workers=2, pools=2, cache_bytes=int(0.9 * cells))
    cluster.run("import", folder, "--name", "land")
    eventually(lambda: len({path.name for path in cluster.dir.glob("nodes/worker-?/cache/*.cells")}) == PACKS)

    def reads_the_store(pack):
        window = f"{4096 * (pack % 3) + dice.randrange(1000, 2000)},{4096 * (pack // 3) + dice.randrange(1000, 2000)},700,600"
        found, plain = (json.loads(cluster.run(*route, "--window", window, "--format", "json").stdout)
                        for route in (("query", "land"), ("verify", folder)))
        assert found["digest"] == plain["digest"]
        return found["run"]["store_bytes_read"] > 0

    for pack in range(PACKS):
        eventually(lambda pack=pack: not reads_the_store(pack))
    cluster.kill("worker-0")  # The other has no room for all packs.
    assert sum(map(reads_the_store, range(PACKS))) > 0


def test_a_job_needs_no_cache_and_brings_lost_ones_back(cluster):
    import_map(cluster)
    wait_until_warm(cluster, *cluster.names("worker"))
    warm = census(cluster, {})
    for worker in cluster.names("worker"):
        shutil.rmtree(cluster.dir / "nodes" / worker / "cache")
    assert census(cluster, {})["digest"] == warm["digest"]
    eventually(lambda: any(len(indexes_of(cluster, worker)) == PACKS for worker in cluster.names("worker")))


def test_many_years_are_all_indexed_and_each_place_has_one_home(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=2, pools=2, more=["--set", "worker_cores=1"])
    years = [f"land_{year}" for year in range(20)]
    for job in [cluster.submit_synth(name, size=(16384, 400), seed=seed) for seed, name in enumerate(years)]:
        assert cluster.wait(job)["state"] == "done"
    eventually(lambda: [each["warm"] for each in cluster.request("GET", "/v1/maps").json()["maps"]] == [1] * 20)
    for worker in cluster.names("worker"):
        packs = Counter(name.split("+")[-1].split("-")[0] for name in indexes_of(cluster, worker))
        assert list(packs.values()) == [20, 20], packs


@pytest.mark.parametrize("fault", ["lost", "damaged", "too small"])
def test_a_query_on_several_years_is_the_same_whatever_befalls_the_cache(new_cluster, s3_server, fault):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=1, cache_bytes=100_000 if fault == "too small" else 1 << 30)
    years = [f"land_{year}" for year in range(3)]
    files = [cluster.dir.parent / f"{name}.tif" for name in years]
    for seed, (name, file) in enumerate(zip(years, files, strict=True)):
        cluster.run("synth", file, "--size", "1024x1024", "--preset", "typical", "--seed", seed + 1)
        cluster.run("import", file, "--name", name)
    dice = random.Random(1)
    for _ in range(4):
        for path in (cluster.dir / "nodes" / "worker-0" / "cache").glob("*"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as cached:
                if fault == "lost":
                    path.unlink()
                elif fault == "damaged":
                    flipped = bytes(byte ^ (dice.random() < 0.001) for byte in cached.read())
                    cached.seek(0)
                    cached.write(flipped)
        window = [dice.randrange(700), dice.randrange(700), 300, 300]
        answer = cluster.request("POST", "/v1/query", json={"raster": years, "window": window})
        assert answer.status_code == 200, answer.text
        truths = [cluster.run("verify", file, "--window", ",".join(map(str, window)), "--format", "json") for file in files]
        assert [layer["digest"] for layer in answer.json()["layers"]] == [json.loads(each.stdout)["digest"] for each in truths]


def test_a_query_fetches_only_its_own_blocks(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=1, cache_bytes=1000)
    file = cluster.dir.parent / "land.tif"
    cluster.run("synth", file, "--size", "4096x4096", "--preset", "typical")
    cluster.run("import", file, "--name", "land")
    stored = cluster.request("GET", "/v1/maps/land").json()["bytes"]
    for options in "--window 1280,1280,30,30", "--window 2050,2050,30,30 --edge-depth 5":
        answer, truth = (json.loads(cluster.run(*how, *options.split(), "--format", "json").stdout)
                         for how in (("query", "land"), ("verify", file)))
        assert answer["digest"] == truth["digest"] and 0 < answer["run"]["store_bytes_read"] < stored / 5
        assert 1 <= answer["run"]["store_reads"] <= 12 and 0 < answer["run"]["store_bytes"] < stored / 5


def test_a_corrected_map_takes_the_unchanged_packs_and_their_indexes(new_cluster, s3_server):
    cluster = cluster_on_s3(new_cluster, s3_server, workers=1)
    folder = cluster.dir.parent
    cells = np.random.default_rng(1).integers(1, 3, (40, 3 * 4096), np.uint8).repeat(8, 0)
    cells[0, 0], cells[0, 1], cells[0, 9000] = 8, 9, 9

    def save(name, values):
        file = gdal_array.SaveArray(values, str(folder / name))
        file.SetGeoTransform((4e6, 30, 0, 3e6, 0, -30))
        file.SetProjection("EPSG:3035")
        return folder / name

    cluster.run("import", save("land.tif", cells), "--name", "land")
    wait_until_warm(cluster, "worker-0", packs=3)
    for name, corner, classes in ("more", [8, 9, 7], [1, 2, 7, 8, 9]), ("fewer", [1, 1, 1], [1, 2, 9]):
        cells[0, :3] = corner
        cluster.run("import", save("tile.tif", cells[:9, :9]), "--from", "land", "--name", name)
        version = cluster.request("GET", f"/v1/maps/{name}").json()["version"]
        assert [each["class"] for each in cluster.request("GET", f"/v1/maps/{name}/{version}/layout").json()["classes"]] == classes
        truth = json.loads(cluster.run("verify", save("new.tif", cells), "--format", "json").stdout)
        assert census(cluster, {"raster": name})["digest"] == truth["digest"]
    wait_until_warm(cluster, "worker-0", packs=9)
    assert len({path.stat().st_ino for path in cluster.dir.glob("nodes/*/cache/*.index?")}) == 5


def test_a_worker_that_cannot_cache_still_gives_right_answers(cluster):
    (cluster.dir / "nodes" / "worker-0" / "cache").touch()  # A file, where it wants a folder.
    import_map(cluster)
    wait_until_warm(cluster, "worker-1", "worker-2")
    assert len({census(cluster, {})["digest"] for _ in range(10)}) == 1


def test_on_one_machine_the_workers_build_one_index_for_all_and_the_store_has_only_cells(new_cluster):
    cluster = new_cluster(workers=6)
    import_map(cluster)
    eventually(lambda: len(list(cluster.dir.glob("cache/*.index?"))) == PACKS)
    assert census(cluster, {})["run"]["cache_misses"] == 0
    kinds = {path.suffix or path.name for path in cluster.dir.glob("store/maps/*/*/*")}
    assert kinds == {".cells", ".view", "overview", "manifest"}
