"""Compares a sample of the answers, to the bit, with what one machine finds in a GeoTIFF of the same cells."""

import json
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from observatory_cluster import CORES, Programs, run
from observatory_load import Outcome, map_name
from observatory_mix import Askers, Question
from observatory_places import Box, Country, area_of

# `verify` is slow and holds every cell. Up to the second limit `run` stands in, which uses no index and no cluster.
# Beyond that it reads an import of the last year, and remembers nothing.
MOST_CELLS_FOR_VERIFY = 100e6
MOST_CELLS_FOR_RUN = 2.5e9
ON_AN_IMPORT = "run on an import"

# The GeoTIFF holds only the place's cells, so it lacks classes that the map has, and gets a warning for that.
NOT_COMPARED = {"run": None, "warnings": None}


def group_of(question: Question) -> str:
    return "mesh_cbc" if "mesh_cbc" in question.options.get("metrics", ()) else question.kind


def choose_sample(questions: Sequence[Question], each: int, dice: random.Random) -> set[int]:
    """Of every kind, and twice as many as will be checked, since some may be refused."""
    groups = defaultdict(list)
    for number, question in enumerate(questions):
        groups[group_of(question)].append(number)
    return {number for group in groups.values() for number in dice.sample(group, min(len(group), 2 * each))}


def cells_needed(question: Question, side: int) -> Box:
    if window := question.options.get("window"):
        return window[0], window[1], window[0] + window[2], window[1] + window[3]
    if not question.places or group_of(question) in ("mesh_cbc", "rank"):
        return 0, 0, side, side
    west, north, east, south = zip(*(place.bounds() for place in question.places), strict=True)
    return max(0, min(west)), max(0, min(north)), min(side, max(east)), min(side, max(south))


def layers_of(question: Question, outcome: Outcome, country: Country) -> list[dict[str, Any]]:
    results = list(map(json.loads, outcome.texts))
    if "layers" not in results[0]:
        return results
    layers: list[dict[str, Any]] = results[0]["layers"]
    if (names := [layer.pop("layer") for layer in layers]) != [map_name(country, year) for year in question.years]:
        sys.exit(f"WRONG ANSWER: the layers {names} for the years {list(question.years)}")
    return layers


def differences(answer: object, expected: object, path: str = "") -> Iterator[str]:
    if isinstance(answer, dict) and isinstance(expected, dict):
        for key in sorted(answer.keys() | expected.keys()):
            yield from differences(answer.get(key, "absent"), expected.get(key, "absent"), f"{path}/{key}")
    elif isinstance(answer, list) and isinstance(expected, list) and len(answer) == len(expected):
        for index, pair in enumerate(zip(answer, expected, strict=True)):
            yield from differences(*pair, f"{path}/{index}")
    elif answer != expected:
        yield f"{path} is {str(answer)[:200]}, and should be {str(expected)[:200]}"


class Checker:
    def __init__(self, programs: Programs, askers: Askers, scratch: Path, imported: Path) -> None:
        self.programs, self.scratch, self.imported = programs, scratch, imported
        self.country, self.dice, self.last_year = askers.country, askers.dice, askers.years[-1]

    def _way_for(self, question: Question) -> str:
        cells = area_of(cells_needed(question, self.country.side))
        return "verify" if cells <= MOST_CELLS_FOR_VERIFY else "run" if cells <= MOST_CELLS_FOR_RUN else ON_AN_IMPORT

    def _expected(self, way: str, question: Question, year: int, stem: Path) -> dict[str, Any]:
        raster, regions = stem.with_suffix(".tif"), stem.with_suffix(".geojson")
        if way == ON_AN_IMPORT:
            words: list[object] = ["run", self.imported, "--no-reuse"]
        else:
            west, north, east, south = cells_needed(question, self.country.side)
            self.programs.write_map(raster, self.country.side, year, "--only", f"{west},{north},{east - west},{south - north}")
            words = [way, raster]
        words += ["--format", "json", "--job", json.dumps(question.options)]
        if question.places:
            regions.write_text(self.country.geojson(question.places))
            words += ["--regions", regions]
            words += ["--radii", f"{question.places[0].radius_m}m"] if question.places[0].radius_m else []
        result = json.loads(run(self.programs.tested, *words))
        raster.unlink(missing_ok=True)
        return result

    def _compare(self, way: str, question: Question, outcome: Outcome, layer: int, stem: Path) -> None:
        answer = layers_of(question, outcome, self.country)[layer]
        expected = self._expected(way, question, question.years[layer], stem)
        if wrong := list(differences(answer | NOT_COMPARED, expected | NOT_COMPARED)):
            asked = f"{question.years[layer]} with {question.options}: {self.country.geojson(question.places)[:2000]}"
            sys.exit("\n".join([f"WRONG ANSWER for a {question.kind} in {asked}", *wrong[:10]]))

    def check(self, questions: Sequence[Question], outcomes: Sequence[Outcome], each: int) -> str:
        """One year of each, drawn at random. Ends the program at a wrong answer, or says what was checked."""
        done: dict[str, Counter[str]] = {"verify": Counter(), "run": Counter(), ON_AN_IMPORT: Counter()}
        kept = [number for number, outcome in enumerate(outcomes) if outcome.texts]
        self.dice.shuffle(kept)
        with ThreadPoolExecutor(min(CORES, 8)) as pool:
            checks = []
            for number in kept:
                question = questions[number]
                way = self._way_for(question)
                most = each if way == "verify" else min(each, max(2, each // 150))
                if done[way][group_of(question)] >= most or (way == ON_AN_IMPORT and question.years[-1] != self.last_year):
                    continue
                if way == ON_AN_IMPORT and not self.imported.exists():
                    self.programs.import_map(self.imported, self.country.side, self.last_year)
                done[way][group_of(question)] += 1
                layer = -1 if way == ON_AN_IMPORT else self.dice.randrange(len(question.years))
                checks.append(pool.submit(self._compare, way, question, outcomes[number], layer, self.scratch / f"check{number}"))
            for each_check in checks:
                each_check.result()
        lines = (
            f"Equal to {way}: {', '.join(f'{count} {group}' for group, count in sorted(counts.items()))}"
            for way, counts in done.items()
            if counts
        )
        return "\n".join(lines) or "Nothing was checked."
