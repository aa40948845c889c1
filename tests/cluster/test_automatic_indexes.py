"""A cluster indexes large maps by itself, out of everybody's way, and checks what the indexes answer."""

import ctypes
import json
import re
import shutil
import struct

import pytest
from api_checks import accepted, census, new_user
from local_cluster import eventually
from test_monitoring import figure
from test_stored_indexes import QUICK, SIZE, add_map, answer, has_tables, heads, index, routes, store_halves
from test_upgrade import RELEASES, counts, restart_on
from test_worker_rights import OPERATIONS

EAGER = (*QUICK, "--set", f"index_min_cells={SIZE[0] * SIZE[1]}")
XXH3 = ctypes.CFUNCTYPE(ctypes.c_uint64, ctypes.c_char_p, ctypes.c_size_t)(("XXH3_64bits", ctypes.CDLL("libxxhash.so.0")))


def own_jobs(cluster):
    return cluster.request("GET", "/v1/jobs", params={"user": "(cluster)"}).json()["jobs"]


def test_a_large_map_is_indexed_by_itself_and_no_earlier_program_sees_that(new_cluster):
    cluster = new_cluster(*EAGER, "--set", "max_pending_jobs_per_user=1", workers=1)
    ann = new_user(cluster, "ann")
    imports = []
    for name, size in ("small", (SIZE[0], SIZE[1] - 1)), ("land", SIZE):
        imports.append(accepted(cluster.request("POST", "/v1/maps", headers=ann, json={"name": name, "synth": {"size": size}})))
        assert cluster.wait(imports[-1])["state"] == "done"
    eventually(lambda: [job["state"] for job in own_jobs(cluster)] == ["done"])
    assert has_tables(cluster, "land") and not has_tables(cluster, "small")

    for headers in None, ann:
        assert {job["id"] for job in cluster.request("GET", "/v1/jobs", headers=headers).json()["jobs"]} == set(imports)
    assert cluster.request("GET", f"/v1/jobs/{own_jobs(cluster)[0]['id']}", headers=ann).status_code == 404
    assert figure(cluster, 'jobs_ended_total{kind="index",outcome="done"}') == 0
    assert figure(cluster, "automatic_core_seconds_total") > 0
    assert "(cluster)" not in cluster.run("usage").stdout
    assert answer(cluster, "land") == answer(cluster, "land", "--no-reuse")


def test_a_pending_job_of_the_cluster_is_in_no_queue_that_users_or_autoscalers_see(new_cluster):
    cluster = new_cluster(*EAGER, "--set", "max_pending_jobs=1", workers=1)
    (cluster.dir / "store" / "indexes").write_text("Until this goes, no index can be written.")
    add_map(cluster, "land")
    eventually(lambda: figure(cluster, "automatic_jobs", [0]) == 1)
    assert figure(cluster, "jobs_queued", [0]) == figure(cluster, "jobs_running", [0]) == 0
    assert census(cluster, "submit", "land", "--wait") == answer(cluster, "land")

    cluster.run("maps", "delete", "land")
    eventually(lambda: figure(cluster, "automatic_jobs", [0]) == 0)


def test_under_the_bucket_policy_of_an_earlier_release_only_the_indexing_fails(new_cluster, s3_server):
    store, keys = s3_server.store_settings("census"), s3_server.add_user("indexers")
    policy = re.search(r"```json\n(.*?s3:PutObject.*?)```", OPERATIONS.read_text(), re.S)[1]
    policy = policy.replace(":::survey", ":::" + s3_server.bucket).replace("user/control", "user/tester")
    policy = policy.replace("user/workers", "user/indexers")
    assert s3_server.status_of("PUT", "?policy=", body=policy.replace("census/indexes/", "census/maps/")) < 300
    cluster = new_cluster(*EAGER, "--store", store["location"], "--s3-endpoint", store["endpoint"], "--control-nodes", 1,
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"],
                          "--s3-worker-access-key", keys[0], "--s3-worker-secret-key", keys[1])
    add_map(cluster, "land")
    eventually(lambda: [job["state"] for job in own_jobs(cluster)] == ["failed"])
    assert "indexes/" in own_jobs(cluster)[0]["reason"]
    assert figure(cluster, 'automatic_jobs_ended_total{outcome="failed"}', [0]) == 1
    from_cells = census(cluster, "submit", "land", "--wait")

    assert s3_server.status_of("PUT", "?policy=", body=policy) < 300
    assert len(index(cluster, "land")) == len(own_jobs(cluster)) == 1
    assert answer(cluster, "land") == from_cells


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_the_maps_of_earlier_releases_get_indexes_after_the_upgrade(new_cluster, tmp_path, release):
    cluster = new_cluster(*QUICK, "--set", "index_min_cells=1", workers=1)
    shutil.unpack_archive(release, tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    restart_on(cluster, tmp_path, expected["token"])
    eventually(lambda: all(has_tables(cluster, each["name"]) for each in cluster.request("GET", "/v1/maps").json()["maps"]))
    for kept in expected["jobs"].values():
        job = cluster.submit(kept["request"])
        cluster.wait(job)
        assert counts(cluster.request("GET", f"/v1/jobs/{job}/result").json()) == kept["stored"]["counts"]
    cluster.run("store", "check", "--config", cluster.config_file("control-0"))


def checksum(data):
    return XXH3(bytes(data), len(data))


def plant_wrong_digests(file):
    """As a builder's mistake would: in each entry of a table of the whole map, under a right checksum."""
    table, head = bytearray(file.read_bytes()), file.with_name("head").read_bytes()

    def sealed(body, offset, seed):
        return body + struct.pack("<Q", checksum(struct.pack("<3Q", checksum(body), offset, seed)))

    # The seed covers the head's key, an empty outline, one of the head's groupings, and the map's box.
    box = b"\0\0" + b"".join(bytes([side % 128 + 128, side // 128]) for side in SIZE)
    groupings = (head[start:end] for end in range(head.index(box)) for start in range(16, end))
    seeds = (checksum(head[8:16] + b"\0" + grouping + box) for grouping in groupings)
    seed = next(seed for seed in seeds if sealed(table[:16], 0, seed) == table[:24])
    front_bytes, slot_bytes = struct.unpack_from("<IH", table, 8)
    for at in range(24 + front_bytes, len(table), slot_bytes):
        entry = table[at:at + slot_bytes - 8]
        end = len(entry.rstrip(b"\0"))
        if end > 256:  # It ends in 32 digests.
            entry[end - 255:end] = bytes(byte ^ 1 for byte in entry[end - 255:end])
        table[at:at + slot_bytes] = sealed(entry, at, seed)
    file.write_bytes(table)


@pytest.mark.parametrize("asking", [("query",), ("submit", "--wait")], ids=["query", "job"])
def test_a_wrong_entry_is_caught_and_no_node_gives_its_answer_again(new_cluster, asking):
    cluster = new_cluster(*QUICK, "--set", "recheck_percent=100", workers=1)
    groups = ("--group", "forest=10,95", "--group", "other=*")
    add_map(cluster, "sound")
    index(cluster, "sound", *groups)
    census(cluster, *asking, "sound", *groups)
    eventually(lambda: figure(cluster, 'rechecks_total{outcome="equal"}') == 1)

    before = heads(cluster)
    add_map(cluster, "land")
    index(cluster, "land", *groups)
    [planted] = heads(cluster) - before
    for table in planted.parent.glob("whole-*"):
        plant_wrong_digests(table)
    right = answer(cluster, "land", *groups, "--no-reuse")
    assert census(cluster, *asking, "land", *groups) != right

    eventually(lambda: figure(cluster, "maps_with_wrong_indexes") == 3)
    assert figure(cluster, 'rechecks_total{outcome="different"}') == 1
    assert any("differs from what its cells give" in cluster.log(node) for node in cluster.names("control"))
    for server in cluster.roster["servers"]:
        again = json.loads(cluster.run(*asking, "land", *groups, "--format", "json", servers=[server]).stdout)
        assert again["digest"] == right["digest"]
    eventually(lambda: not planted.exists())
    assert has_tables(cluster, "sound") and not has_tables(cluster, "land")

    index(cluster, "land")
    assert "tables" in str(routes(cluster, "land")) and census(cluster, *asking, "land", *groups) == right
    eventually(lambda: figure(cluster, "maps_with_wrong_indexes") == 0)


def test_no_right_answer_is_taken_for_a_wrong_one(new_cluster):
    cluster = new_cluster(*QUICK, "--set", "recheck_percent=100", "--control-nodes", 1, workers=2)
    for seed in 1, 2:
        add_map(cluster, f"year_{seed}", seed)
    store_halves(cluster, "belts", top=900)
    assert cluster.request("PUT", "/v1/maps/year_2/legend", json={"legend": {"10": {"name": "Wood"}}}).ok
    index(cluster, "year_*")
    place = ("--window", "3900,100,500,400")
    questions = [
        ("query", "year_*"), ("query", "year_2", "--count-boundary"), ("submit", "year_*", "--wait", "--connectivity", 4),
        ("query", "year_*", *place), ("query", "year_2", *place, "--edge-depth", 2, "--reclass", "20=nodata"),
        ("query", "year_*", *place, "--grid", 100), ("query", "year_*", *place, "--metrics", "all"),
        ("query", "year_*", *place, "--metrics", "area_md,gyrate_mn", "--convention", "landscapemetrics"),
        ("query", "year_*", *place, "--mask", "year_1:10"), ("query", "year_*", "--region-set", "belts"),
    ]
    for number, words in enumerate(questions, 1):
        cluster.run(*words)
        eventually(lambda number=number: figure(cluster, 'rechecks_total{outcome="equal"}', [0]) >= number
                   or figure(cluster, 'rechecks_total{outcome="different"}', [0]))
        assert figure(cluster, 'rechecks_total{outcome="different"}', [0]) == 0, words
