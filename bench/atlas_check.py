"""Compares a sample of the atlas's answers, to the bit, with what one machine finds in the maps' own files."""

import json
import math
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from atlas_mix import UP_TO_10_KM, WIDE, Question
from atlas_world import World, collection
from crowd import Outcome
from observatory_check import NOT_COMPARED, differences
from observatory_cluster import CORES, run

# `verify` is slow and holds every cell. Beyond this `run` stands in, which uses no index and no cluster.
MOST_CELLS_FOR_VERIFY = 130e6


def choose_sample(questions: Sequence[Question], each: int, dice: random.Random) -> set[int]:
    """So many of each small kind, and a tenth as many of each large one."""
    sample: set[int] = set()
    for kind in sorted({question.kind for question in questions}):
        numbers = [number for number, question in enumerate(questions) if question.kind == kind]
        sample.update(dice.sample(numbers, min(len(numbers), each if kind in UP_TO_10_KM else math.ceil(each / 10))))
    return sample


def compare(program: Path, world: World, question: Question, outcome: Outcome, layer: int) -> str:
    """Returns the command that agreed."""
    layers = json.loads(outcome.text)["layers"]
    if (names := [each.pop("layer") for each in layers]) != list(map(world.name, question.years)):
        sys.exit(f"WRONG ANSWER: the layers {names} for the years {list(question.years)}")
    is_local = question.kind in (*UP_TO_10_KM, WIDE) and "mesh_cbc" not in question.options.get("metrics", ())
    way = "verify" if ((2 * question.radius) ** 2 if is_local else world.side**2) <= MOST_CELLS_FOR_VERIFY else "run"
    words = ["--format", "json", "--job", json.dumps(question.options)]
    with tempfile.NamedTemporaryFile("w", suffix=".geojson") as file:
        if question.place:
            print(json.dumps(collection([question.place])), file=file, flush=True)
            words += ["--regions", file.name, *(["--radii", question.radius_text()] if question.is_round() else [])]
        expected = json.loads(run(program, way, world.raster(question.years[layer]), *words))
    if wrong := list(differences(layers[layer] | NOT_COMPARED, expected | NOT_COMPARED)):
        sys.exit("\n".join([f"WRONG ANSWER in {names[layer]} for {json.dumps(question.request(world))[:2000]}", *wrong[:10]]))
    return way


def check(program: Path, world: World, asked: Sequence[tuple[Question, Outcome]], dice: random.Random) -> str:
    """One year of each kept answer, drawn at random. Ends the program at a wrong answer, or says what was checked."""
    answered = [(question, outcome) for question, outcome in asked if outcome.is_answered()]
    if any(outcome.layers != len(question.years) for question, outcome in answered):
        sys.exit("WRONG ANSWER: one has a layer more or less than its question.")
    kept = [(question, outcome, dice.randrange(len(question.years))) for question, outcome in answered if outcome.text]
    with ThreadPoolExecutor(min(CORES, 8)) as pool:
        ways = Counter(pool.map(lambda each: compare(program, world, *each), kept))
    return f"Equal to verify: {ways['verify']}; to run: {ways['run']}."
