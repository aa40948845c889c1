"""Uploads cannot fill the store, whichever nodes they go through."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from api_checks import accepted, let_the_collector_pass, new_user, problem, stop_workers, stored_files
from local_cluster import eventually

FILE = bytes(10_000)


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    limits = "--set", "max_upload_bytes_per_user=200000", "--set", "max_upload_bytes=300000"
    return new_module_cluster(*limits, workers=1)


def begin(cluster, user):
    return cluster.request("POST", "/v1/uploads", headers=user).json()["id"]


def put(cluster, user, upload, number, content=FILE):
    path = f"/v1/uploads/{upload}/file-{number}"
    return cluster.request("PUT", path, f"control-{number % 3}", user, data=content)


def abandon(cluster, user, upload):
    assert cluster.request("DELETE", f"/v1/uploads/{upload}", headers=user).status_code == 204


@pytest.mark.parametrize("content, most_files", [(FILE, 20), (b"", 48)], ids=["large", "empty"])
def test_files_sent_to_all_nodes_at_once_stop_at_the_ceiling(cluster, content, most_files):
    ann = new_user(cluster, "ann")
    upload = begin(cluster, ann)
    with ThreadPoolExecutor(12) as pool:
        answers = list(
            pool.map(lambda number: put(cluster, ann, upload, number, content), range(80))
        )
    refused = [answer for answer in answers if answer.status_code != 204]
    assert all("An upload may have 200000 bytes" in problem(answer, 400) for answer in refused)
    assert most_files - 12 < len(stored_files(cluster, f"uploads/{upload}")) <= most_files
    abandon(cluster, ann, upload)


def test_an_upload_counts_until_its_import_ends(cluster):
    stop_workers(cluster)
    bob, eve = new_user(cluster, "bob"), new_user(cluster, "eve")
    first, second, hers = begin(cluster, bob), begin(cluster, bob), begin(cluster, eve)
    assert put(cluster, bob, first, 0, 20 * FILE).status_code == 204
    job = accepted(
        cluster.request("POST", "/v1/maps", headers=bob, json={"name": "m", "upload": first})
    )
    assert "Your unfinished uploads hold 200000 bytes" in problem(put(cluster, bob, second, 1), 429)
    assert "The room for uploads is full" in problem(put(cluster, eve, hers, 2, 11 * FILE), 429)

    cluster.request("POST", f"/v1/jobs/{job}/cancel")
    assert put(cluster, bob, second, 1).status_code == 204
    assert put(cluster, eve, hers, 2, 11 * FILE).status_code == 204
    abandon(cluster, bob, second)
    abandon(cluster, eve, hers)


def test_the_upload_of_an_ended_import_counts_until_it_is_purged(new_cluster):
    cluster = new_cluster("--set", "max_result_bytes_per_user=100000", "--set", "collect_every_seconds=0", workers=1)
    ann = new_user(cluster, "ann")

    def import_junk(node):
        upload = begin(cluster, ann)
        assert put(cluster, ann, upload, 0, 10 * FILE).status_code == 204
        return upload, cluster.request("POST", "/v1/maps", node, ann, json={"name": "m", "upload": upload})

    upload, answer = import_junk("control-0")
    job = accepted(answer)
    assert cluster.wait(job)["state"] == "failed"
    for _ in range(3):  # By then every node has counted it.
        let_the_collector_pass(cluster)
    for node in cluster.names("control"):
        assert "trash purge" in problem(import_junk(node)[1], 409)

    assert cluster.request("DELETE", f"/v1/trash/{job}", headers=ann).status_code == 204
    accepted(import_junk("control-0")[1])
    eventually(lambda: not stored_files(cluster, f"uploads/{upload}"))
