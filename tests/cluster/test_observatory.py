"""bench/observatory.py at a tiny size, and the mix that it sends."""

import json
import os
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from api_checks import census, problem
from osgeo import ogr

BENCH = Path(__file__).resolve().parents[2] / "bench"
TINY = ["--side", 3000, "--years", 3, "--seconds", 2, "--warm-up", 0.2, "--senders", 2, "--check", 1, "--seed", 1, "--settle", 0]


@pytest.fixture(scope="module")
def cluster(new_module_cluster):
    return new_module_cluster(workers=2)


@pytest.fixture
def importable(monkeypatch):
    monkeypatch.syspath_prepend(BENCH)


def observatory(program, cluster, *words):
    env = {**os.environ, "PATCHCENSUS": str(program)}
    if cluster:
        roster = cluster.roster
        env |= {"PATCHCENSUS_SERVER": ",".join(roster["servers"]), "PATCHCENSUS_TOKEN": roster["token"]}
    command = [sys.executable, BENCH / "observatory.py", *map(str, [*TINY, *words])]
    return subprocess.run(command, env=env, capture_output=True, text=True)


@pytest.mark.parametrize(("words", "checked"), [
    (["mix", "--rate", 15], ["circle", "farm", "sketch", "town"]),
    (["mix", "--rate", 5, "--jobs"], ["farm", "town"]),
    (["windows", "--rate", 20], ["window"]),
    (["polygons", "--rate", 3], ["polygon"]),
    (["farm", "--count", 2], ["farm"]),
    (["edit", "--count", 1, "--timeline", 1], ["edit"]),
], ids=str)
def test_questions_are_answered_and_checked(patchcensus_path, cluster, words, checked):
    done = observatory(patchcensus_path, cluster, *words, "--dir", cluster.dir)
    assert done.returncode == 0, done.stderr
    *_, equal, headline = done.stdout.splitlines()
    assert equal.startswith("Equal to verify") and set(checked) <= set(equal.replace(",", "").split())
    assert ": 0 of " in headline and "\nworker  " in done.stdout, done.stdout


def test_a_wrong_answer_ends_the_run(patchcensus_path, cluster):
    cluster.run("synth", "--name", "country1500_1985", "--preset", "country", "--size", "1500x1500", "--year", 1986)
    done = observatory(patchcensus_path, cluster, "windows", "--rate", 5, "--side", 1500, "--years", 1)
    assert done.returncode == 1 and "WRONG ANSWER" in done.stderr


def test_questions_without_an_answer_are_misses(patchcensus_path):
    done = observatory(patchcensus_path, None, "--empty-server", "--patience", 0)
    assert "p99 of all never" in done.stdout.splitlines()[-1], done.stderr


def test_workers_make_the_same_year_as_one_machine(cluster, tmp_path):
    year = ["--preset", "country", "--size", "900x700", "--year", 2001]
    cluster.run("synth", "--name", "year", *year)
    cluster.run("synth", tmp_path / "year.tif", *year)
    assert census(cluster, "query", "year") == census(cluster, "verify", tmp_path / "year.tif")
    for preset, year in ("country", 1984), ("country", "2001"), ("typical", 2001):
        request = {"name": "never", "synth": {"preset": preset, "size": [9, 9], "year": year}}
        assert "year" in problem(cluster.request("POST", "/v1/maps", json=request), 400)


def test_the_mix_has_the_shares_that_the_manual_states(importable):
    from observatory_mix import Askers, the_mix
    from observatory_places import Country

    country = Country(49_000)
    questions = the_mix(Askers(country, 40, random.Random(1)), iter(range(6000)), peak_begins=4000)

    def share(counts, among=questions):
        return sum(map(counts, among)) / len(among)

    assert (len(country.states), len(country.towns), country.farm_count) == (3, pytest.approx(540, abs=2), 750_312)
    assert {kind: count / 6000 for kind, count in Counter(each.kind for each in questions).items()} == pytest.approx(
        {"farm": 0.49, "plots": 0.01, "circle": 0.125, "sketch": 0.125, "town": 0.2, "state": 0.04, "country": 0.01}, abs=0.02)
    assert share(lambda each: len(each.years)) == pytest.approx(20, abs=1)
    assert share(lambda each: "metrics" in each.options) == pytest.approx(0.05, abs=0.015)
    assert share(lambda each: each.is_repeat) == pytest.approx(1 / 7, abs=0.02)
    towns_in_peak = [each for each in questions if each.is_in_peak and each.kind == "town"]
    assert share(lambda each: each.places[0] is country.towns[0].place, towns_in_peak) == pytest.approx(0.59, abs=0.08)


def test_towns_tile_the_land_and_farms_have_their_sizes(importable):
    from observatory_places import STEP_DEG, Country

    country = Country(15_500)

    def shapes(places):
        features = json.loads(country.geojson(places))["features"]
        return [ogr.CreateGeometryFromJson(json.dumps(each["geometry"])) for each in features]

    towns, farms = shapes(town.place for town in country.towns), shapes(map(country.farm, range(5000)))
    assert all(shape.IsValid() for shape in towns + farms)
    assert sum(town.Area() for town in towns) == pytest.approx(shapes(country.states)[0].Area(), rel=1e-6)
    assert sum(town.Area() for town in towns) / len(towns) / STEP_DEG**2 == pytest.approx(2e6, rel=0.1)
    cells = sorted(farm.Area() / STEP_DEG**2 for farm in farms)
    assert (cells[2500], sum(cells) / 5000) == pytest.approx((130, 1000), rel=0.2)


@pytest.mark.parametrize("step", [1, 7, 1000])
@pytest.mark.parametrize("rest", [b"Content-Length: 8\r\n\r\nab0\r\n\r\nc", b"Transfer-Encoding: chunked\r\n\r\n5\r\nab0\r\n\r\n3\r\n\r\nc\r\n0\r\n\r\n"])
def test_answers_are_read_however_they_are_cut(importable, step, rest):
    from observatory_http import BUFFER, Peer

    peer, bodies, message = Peer(), [], b"HTTP/1.1 200 OK\r\n" + rest
    peer.on_message = bodies.append
    for start in [*range(0, len(message), step)] * 2:
        piece = message[start : start + step]
        BUFFER[: len(piece)] = piece
        peer.buffer_updated(len(piece))
    assert bodies == [b"ab0\r\n\r\nc"] * 2
