"""bench/atlas.py at a tiny size, the mix that it sends, and its bucket."""

import json
import os
import random
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy
import pytest
import requests

BENCH = Path(__file__).resolve().parents[2] / "bench"


@pytest.fixture(autouse=True)
def importable(monkeypatch):
    monkeypatch.syspath_prepend(BENCH)


@pytest.fixture
def bucket(tmp_path):
    from far_bucket import FarBucket

    bucket = FarBucket(0, tmp_path / "bucket")
    bucket.url = bucket.options[3] + "/bucket"
    yield bucket
    bucket.close()


def test_questions_are_answered_and_checked(patchcensus_path):
    words = ["mix", "alone", "maps", "--size", "tiny", "--seed", "1", "--worker-cores", "1", "--program", patchcensus_path]
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    done = subprocess.run(["taskset", "-c", cores, sys.executable, BENCH / "atlas.py", *words], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert len(re.findall(r"^Equal to verify: [1-9]", done.stdout, re.MULTILINE)) == 3, done.stdout
    assert re.fullmatch(r"The whole map in nine years, from empty caches: [0-9.]+ s", done.stdout.splitlines()[-1])


def test_the_answer_for_another_year_ends_the_run(patchcensus_path, tmp_path):
    from atlas_check import check
    from atlas_mix import Planner
    from atlas_world import World
    from crowd import Outcome

    world = World(tmp_path, 600)
    world.draw(patchcensus_path, None)
    question = Planner(world, random.Random(1), {}).under_new_legend("whole map")
    question.years = [2020]

    def checked(year):
        words = ["run", world.raster(year), "--format", "json", "--job", json.dumps(question.options)]
        layer = {"layer": "atlas_2020", **json.loads(subprocess.check_output([patchcensus_path, *words]))}
        outcome = Outcome(0, status=200, layers=1, text=json.dumps({"layers": [layer]}).encode())
        return check(patchcensus_path, world, [(question, outcome)], random.Random(1))

    assert checked(2020) == "Equal to verify: 1; to run: 0."
    with pytest.raises(SystemExit, match="WRONG ANSWER"):
        checked(2021)


@pytest.mark.parametrize(("side", "count"), [(40_960, 420), (147_456, 4500)])
def test_two_thirds_of_the_mix_fall_on_untouched_ground(side, count):
    from atlas_mix import KINDS, Planner
    from atlas_world import World

    questions = Planner(World(Path(), side), random.Random(1), {}).the_mix(range(count))
    assert {kind: each / count for kind, each in Counter(each.kind for each in questions).items()} == pytest.approx(KINDS, abs=0.005)
    assert sum(each.is_untouched for each in questions) / count == pytest.approx(2 / 3, abs=0.02)
    asked = numpy.zeros((side // 256, side // 256), bool)
    for question in (each for each in questions if each.kind != "country"):
        blocks = tuple(slice(int(middle - question.radius) // 256, int(middle + question.radius) // 256 + 1) for middle in question.middle)
        assert not (question.is_untouched and asked[blocks].any())
        asked[blocks] = True


def test_a_copy_in_the_bucket_outlives_its_original(bucket):
    requests.put(f"{bucket.url}/a/1", b"0123456789")
    requests.put(f"{bucket.url}/b", headers={"x-amz-copy-source": "/bucket/a/1"})
    requests.put(f"{bucket.url}/a/2", b"0123456789")
    requests.delete(f"{bucket.url}/a/1")
    requests.put(f"{bucket.url}/a/2", b"new")
    assert requests.get(f"{bucket.url}/b", headers={"Range": "bytes=2-4"}).content == b"234"
    assert requests.get(f"{bucket.url}/a/1").status_code == 404
    assert re.findall(r"<(?:Key|Prefix)>(.*?)<", requests.get(f"{bucket.url}?delimiter=/").text) == ["a/", "b"]
    assert bucket.take_counts() == {"PUT": 4, "LIST": 1, "GET": 2, "DELETE": 1}


def test_the_bucket_has_the_troubles_that_it_is_given(bucket):
    bucket.set(throttled_share=1)
    assert "SlowDown" in requests.get(f"{bucket.url}/a").text
    bucket.set(is_down=True)
    with pytest.raises(requests.ConnectionError):
        requests.get(f"{bucket.url}/a")
    bucket.set_delay(0.25)
    mark = bucket.mark()
    assert requests.get(f"{bucket.url}/a").elapsed.total_seconds() >= 0.24
    assert [call.status for call in bucket.calls(mark)] == [404]
