"""A node uses only its own cluster's store, and says why it will not use another."""

import contextlib
import json
import shutil
import subprocess

import pytest
from api_checks import census, problem
from local_cluster import eventually


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    made = new_module_cluster()
    made.wait(made.submit_synth("land", (9000, 300)))
    return made


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def workers_heard(cluster):
    return cluster.request("GET", "/v1/cluster").json().get("workers")


@contextlib.contextmanager
def running_on(cluster, name, folder, **store):
    """Restarts a node with `store` in its configuration, which is kept in `folder`."""
    role = cluster.node(name)["role"]
    config = json.loads(cluster.config_file(name if role == "control" else "worker").read_text())
    config.update(name=name, dir=cluster.node(name)["dir"], store={**config["store"], **store})
    file, log = folder / f"{name}.json", folder / f"{name}.log"
    file.write_text(json.dumps(config))
    cluster.kill(name)
    more = ["--local-cluster", cluster.dir] if role == "control" else []
    with open(log, "w") as output:
        node = subprocess.Popen([cluster.program, role, "--config", file, *more], stderr=output)
    try:
        yield log
    finally:
        node.terminate()
        node.wait()
        cluster.start(name)


@pytest.mark.parametrize("owner", [None, "0123456789abcdef"])
def test_nodes_on_a_wrong_store_write_nothing_and_say_why(cluster, tmp_path, owner):
    wrong = tmp_path / "wrong"
    wrong.mkdir()
    (wrong / "lost+found").mkdir()
    if owner:
        (wrong / "identity").mkdir()
        (wrong / "identity" / owner).touch()
    before, words = contents(wrong), f"belongs to the cluster {owner}" if owner else "has no cluster's"
    expected = census(cluster, "submit", "land", "--wait")
    with running_on(cluster, "worker-1", tmp_path, location=str(wrong)) as worker_log, \
         running_on(cluster, "control-2", tmp_path, location=str(wrong)) as control_log:  # fmt: skip
        eventually(lambda: words in worker_log.read_text() and words in control_log.read_text())
        eventually(lambda: words in problem(cluster.request("GET", "/readyz", "control-2"), 503))
        assert words in problem(cluster.request("POST", "/v1/jobs", "control-2", json={"raster": "land"}), 503)
        eventually(lambda: workers_heard(cluster) == ["worker-0"])
        assert sum(words in line for line in cluster.status().splitlines()) == 2
        cluster.run("synth", "--name", "land", "--size", "9000x300", "--preset", "typical", "--seed", 1, "--overwrite")
    assert contents(wrong) == before
    assert census(cluster, "submit", "land", "--wait") == expected


def test_a_store_that_is_covered_stops_the_nodes_until_it_is_back(cluster):
    store, away = cluster.dir / "store", cluster.dir / "away"
    store.rename(away)
    (store / "lost+found").mkdir(parents=True)
    try:
        eventually(lambda: cluster.status().count("has no cluster's identity") == 5)
        problem(cluster.request("POST", "/v1/uploads"), 503)
        assert list(contents(store)) == [store / "lost+found"]
    finally:
        shutil.rmtree(store)
        away.rename(store)
    eventually(lambda: workers_heard(cluster) == ["worker-0", "worker-1"])
    assert cluster.wait(cluster.submit_synth())["state"] == "done"


def test_what_a_worker_writes_to_a_copy_of_the_store_is_never_confirmed(cluster, tmp_path):
    copy = tmp_path / "copy"
    subprocess.run(["cp", "-a", cluster.dir / "store", copy], check=False)
    version = cluster.request("GET", "/v1/maps/land").json()["version"]
    cluster.kill("worker-0")
    before = contents(copy)
    with running_on(cluster, "worker-1", tmp_path, location=str(copy)) as log:
        again = {"name": "land", "overwrite": True, "synth": {"size": [500, 500]}}
        jobs = [cluster.submit(again, "/v1/maps"), cluster.submit({"raster": "land", "patches": True}),
                cluster.submit({"raster": "land", "labels": "id", "window": [0, 0, 99, 99]})]  # fmt: skip
        eventually(lambda: "not a copy" in log.read_text() and workers_heard(cluster) == [])
        assert [cluster.request("GET", f"/v1/jobs/{job}").json()["state"] for job in jobs] == ["pending"] * 3
        assert cluster.request("GET", "/v1/maps/land").json()["version"] == version
        assert contents(copy) == before
        cluster.start("worker-0")
        assert [cluster.wait(job)["state"] for job in jobs] == ["done"] * 3
    assert cluster.request("GET", f"/v1/jobs/{jobs[1]}/patches").text.startswith("class,")
    assert cluster.wait(cluster.submit({"raster": "land"}))["state"] == "done"


def test_a_second_cluster_is_refused_the_store(cluster, new_cluster, tmp_path):
    store, second = cluster.dir / "store", new_cluster(up=False)
    assert "belongs to the cluster" in second.up("--store", store, check=False).stderr
    init = ["cluster", "init", "--dir", tmp_path / "secrets", "--control", "localhost", "--store", store]
    assert "belongs to the cluster" in cluster.run(*init, check=False).stderr
    assert not (tmp_path / "secrets").exists() and len(list((store / "identity").iterdir())) == 1

    (identity,) = (store / "identity").iterdir()
    cluster.run(*init, "--cluster-id", identity.name)
    assert json.loads((tmp_path / "secrets" / "worker.json").read_text())["cluster_id"] == identity.name


def test_a_store_that_init_could_not_reach_is_claimed_later(cluster, tmp_path):
    init = cluster.run("cluster", "init", "--dir", tmp_path, "--control", "localhost", "--store", tmp_path / "later")
    (advice,) = [line.split() for line in init.stderr.splitlines() if "store claim" in line]
    (tmp_path / "later").mkdir()
    cluster.run(*advice[1:])
    assert len(list((tmp_path / "later" / "identity").iterdir())) == 1


def test_an_empty_store_is_not_taken_for_the_clusters(cluster):
    store, away = cluster.dir / "store", cluster.dir / "away"
    cluster.down()
    store.rename(away)
    store.mkdir()
    assert "has no cluster's identity" in cluster.up(check=False).stderr
    store.rmdir()
    away.rename(store)

    cluster.up()
    census(cluster, "submit", "land", "--wait")


def test_a_used_store_without_an_identity_is_refused_with_advice(cluster, new_cluster):
    (identity,) = (cluster.dir / "store" / "identity").iterdir()
    cluster.down()
    identity.unlink()
    for refused in cluster.up(check=False), new_cluster(up=False).up("--store", cluster.dir / "store", check=False):
        assert "import the maps again" in refused.stderr and f"identity/{identity.name}" in refused.stderr
    identity.touch()
    cluster.up()


def test_a_wrong_prefix_or_bucket_is_refused(new_cluster, s3_server, tmp_path):
    store = s3_server.store_settings("identity")
    cluster = new_cluster("--store", store["location"], "--s3-endpoint", store["endpoint"], "--control-nodes", 1,
                          "--s3-access-key", store["access_key"], "--s3-secret-key", store["secret_key"])  # fmt: skip
    for location, words in ((store["location"] + "-typo", "no cluster's identity"), ("s3://typo/x", "NoSuchBucket")):
        with running_on(cluster, "worker-1", tmp_path, location=location):
            eventually(lambda: words in cluster.status())
            eventually(lambda: workers_heard(cluster) == ["worker-0"])
