"""Nodes die and freeze in the middle of a build, while clients go on asking."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from api_checks import stored_files
from local_cluster import eventually
from test_monitoring import figure
from test_stored_indexes import QUICK, described, heads, routes

YEARS = ["year_1", "year_2"]
QUESTIONS = [{"raster": "year_*"},
             {"raster": "year_*", "group": {"forest": [10, 95], "other": "*"}},
             {"raster": "year_*", "window": [3900, 100, 500, 400]}]
METRICS = ["np", "ca", "te", "lpi", "area_mn", "rpr"]
FAULTS = ["kill the driver", "freeze the driver", "kill the workers", "freeze a worker", "kill everything"]
SEEDS = range(int(os.environ.get("INDEX_FAULT_SEEDS", "1")))


def layers(response):
    found = response.json()["layers"]
    for layer in found:
        layer["landscape"]["metrics"].pop("rpr", None)
    return found


def keep_asking(cluster, expected, dice, stop):
    """Returns how many answers it got. Only rpr depends on max_classes, so by that no answer is remembered."""
    answers, give_up = 0, time.monotonic() + 60
    while not stop.wait(0.05) or (answers == 0 and time.monotonic() < give_up):
        number = dice.randrange(len(QUESTIONS))
        connectivity = dice.choice([4, 8])
        question = {**QUESTIONS[number], "max_classes": dice.randrange(100, 10**6), "metrics": METRICS, "connectivity": connectivity}
        try:
            response = cluster.request("POST", "/v1/query", dice.choice(cluster.names("control")), json=question)
        except (requests.ConnectionError, requests.Timeout, requests.exceptions.ChunkedEncodingError):
            continue
        assert response.status_code in (200, 429, 503), response.text
        if response.ok:
            assert layers(response) == expected[number, connectivity]
            answers += 1
    return answers


def stored_bytes(cluster):
    """Nothing if the collector has just removed what a zombie wrote."""
    with contextlib.suppress(FileNotFoundError):
        return sum(file.stat().st_size for file in stored_files(cluster, "indexes") if file.suffix != ".tmp")


def strike(cluster, fault, job):
    """A frozen node wakes as a zombie, once the others have ended its job."""
    driver = eventually(lambda: cluster.request("GET", f"/v1/jobs/{job}").json().get("driver"))
    workers, controls = cluster.names("worker"), cluster.names("control")
    victims = {"kill the driver": [driver], "freeze the driver": [driver], "kill the workers": workers,
               "freeze a worker": workers[:1], "kill everything": workers + controls}[fault]
    other = next(node for node in controls if node != driver)
    if fault.startswith("kill"):
        cluster.kill(*victims)
        cluster.start(*victims)
        return cluster.wait(job, other)
    cluster.freeze(*victims)
    try:
        return cluster.wait(job, other)
    finally:
        cluster.thaw(*victims)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_in_a_build_costs_no_answer_and_leaves_only_whole_indexes(new_cluster, fault, seed):
    dice = random.Random(f"{fault} {seed}")
    cluster = new_cluster(*QUICK, "--set", "recheck_percent=100", workers=2)
    for name in YEARS:
        cluster.wait(cluster.submit_synth(name, (8400, 1500), seed=dice.randrange(1000)))
    expected = {(number, rule): layers(cluster.request("POST", "/v1/query", json={**each, "connectivity": rule, "no_reuse": True, "metrics": METRICS[:-1]}))
                for number, each in enumerate(QUESTIONS) for rule in (4, 8)}
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        client = pool.submit(keep_asking, cluster, expected, random.Random(seed), stop)
        try:
            job = cluster.submit({"raster": "year_*"}, "/v1/indexes", dice.choice(cluster.names("control")))
            finished = dice.randrange(2)
            eventually(lambda: len(heads(cluster)) >= finished and stored_files(cluster, "indexes"))
            assert strike(cluster, fault, job)["state"] == "done"
            cluster.wait_until_all_vote()
        finally:
            stop.set()
        assert client.result() > 0

    listed = {(each["kind"], each["bytes"], name if each["kind"] == "tables" else "")
              for name in YEARS for each in described(cluster, name)["indexes"]}
    eventually(lambda: {file.parent for file in stored_files(cluster, "indexes")} == {head.parent for head in heads(cluster)}
               and len(heads(cluster)) == len(listed))
    eventually(lambda: stored_bytes(cluster) == sum(each[1] for each in listed))
    assert str(routes(cluster, "year_*", "--metrics", "np")).count("tables") == len(YEARS)
    assert figure(cluster, "faulty_indexes_total") == figure(cluster, 'rechecks_total{outcome="different"}') == 0
