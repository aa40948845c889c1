"""`cluster init --renew` keeps what an operator has edited in the workers' file."""

import json
from collections.abc import Callable
from pathlib import Path

INIT = ("cluster", "init", "--control", "localhost", "--store", "store", "--s3-endpoint", "http://127.0.0.1:1",
        "--s3-access-key", "control", "--s3-secret-key")


def read(file: str) -> dict:
    return json.loads(Path(file).read_text())


def first_worker(invoke: Callable) -> dict:
    Path("store").mkdir()
    invoke(*INIT, "first", "--dir", "old", check=True)
    return read("old/worker.json")


def renewed_worker(invoke: Callable, name: str, *options: str) -> dict:
    invoke(*INIT, name, "--dir", name, "--renew", "old/control-0.json", *options, check=True)
    return read(f"{name}/worker.json")


def test_r501_a_renewal_keeps_the_edits_of_the_workers_file(invoke: Callable) -> None:
    old = first_worker(invoke) | {"dir": "/fast/disk"}
    old["store"].update(location="/mounted/elsewhere", access_key="workers", secret_key="limited")
    old["settings"].update(worker_cores=3, cache_bytes=10**9, task_memory_bytes=2**31, shared_cache="cache")
    old["control"][0]["host"] = "127.0.0.1"
    Path("old/worker.json").write_text(json.dumps(old))

    new = renewed_worker(invoke, "new")
    assert new | {"credentials": None} == old | {"credentials": None}
    control = read("new/control-0.json")
    for secret in "ca", "engine_password":
        assert new["credentials"][secret] == control["credentials"][secret] != old["credentials"][secret]
    assert control["settings"] == read("old/control-0.json")["settings"]

    rekeyed = renewed_worker(invoke, "rekeyed", "--s3-worker-access-key", "next", "--s3-worker-secret-key", "fresh")
    assert rekeyed["store"] == old["store"] | {"access_key": "next", "secret_key": "fresh"}


def test_r501_a_renewal_asks_for_a_workers_file_that_it_cannot_find(invoke: Callable) -> None:
    Path("elsewhere.json").write_text(json.dumps(first_worker(invoke) | {"dir": "/fast/disk"}))
    Path("foreign.json").write_text(json.dumps(read("elsewhere.json") | {"cluster_id": "another"}))
    Path("old/worker.json").unlink()
    for wrong in (), ("--worker-file", "foreign.json"), ("--worker-file", "old/control-0.json"):
        refused = invoke(*INIT, "new", "--dir", "new", "--renew", "old/control-0.json", *wrong)
        assert refused.returncode == 2 and "--worker-file none" in refused.stderr and not Path("new").exists()
    given = renewed_worker(invoke, "given", "--worker-file", "elsewhere.json")
    assert (given["dir"], given["store"]["secret_key"]) == ("/fast/disk", "given")
    assert renewed_worker(invoke, "plain", "--worker-file", "none")["dir"] == "/var/lib/patchcensus/worker"


def test_d601_a_renewal_keeps_the_keys_that_init_gave_the_workers(invoke: Callable) -> None:
    Path("store").mkdir()
    invoke(*INIT, "first", "--dir", "old", "--s3-worker-access-key", "own", "--s3-worker-secret-key", "limited", check=True)
    store = read("old/worker.json")["store"]
    assert store["secret_key"] == "limited"
    assert renewed_worker(invoke, "new")["store"] == renewed_worker(invoke, "bare", "--worker-file", "none")["store"] == store
    rekeyed = renewed_worker(invoke, "rekeyed", "--s3-worker-access-key", "next", "--s3-worker-secret-key", "fresh")
    assert rekeyed["store"]["secret_key"] == "fresh"
