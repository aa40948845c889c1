"""Holds each answer of remembering.py to `verify`, for maps, masks and sets that had their names meanwhile."""

import functools
import itertools
import json
import subprocess
import tempfile
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from checker.answers import _without
from checker.layers import is_refused_for_its_legends
from checker.variants import DISTRICTS, LANDS, ROADS, SHAPE_OPTIONS, STORED, Options, write_variants

TABLES = ("patches", "region_table")
Verified = tuple[Options, list[str]]


class Verifier:
    """Runs `verify` once for each question."""

    def __init__(self, program: Path, folder: Path, seed: int) -> None:
        self._program, self._folder = program, folder
        self._known: dict[str, Verified] = {}
        self._locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        write_variants(folder, seed)

    def __call__(self, contents: tuple[str, ...], options: Options) -> Verified:
        """The result, and the sorted lines of its table."""
        options = {name: value for name, value in options.items() if name not in ("tile", "no_reuse")}
        with self._locks[key := repr((contents, sorted(options.items())))]:
            if key not in self._known:
                self._known[key] = self._run(contents, options)
        return self._known[key]

    def _run(self, contents: tuple[str, ...], options: Options) -> Verified:
        words = [f"{each}.tif" for each in contents]
        words += [f"--{name}={options.pop(name)}.geojson" for name in SHAPE_OPTIONS if name in options]
        words += [f"--mask={options.pop('mask').replace(':', '.tif:')}"] if "mask" in options else []
        with tempfile.TemporaryDirectory(dir=self._folder) as scratch:
            table = Path(scratch, "table.csv")
            words += [f"--{name.replace('_', '-')}={table}" for name in TABLES if options.pop(name, False)]
            command = [str(self._program), "verify", *words, "--job", json.dumps(options), "--format=json"]
            done = subprocess.run(command, capture_output=True, text=True, cwd=self._folder, check=False)
            if done.returncode:
                raise RuntimeError(f"{command}: {done.stderr}")
            return json.loads(done.stdout), sorted(table.read_text().splitlines()) if table.exists() else []


verifier_of = functools.cache(Verifier)


class Variant:
    def __init__(self, era: Any, event: Options, verify: Verifier) -> None:
        def held(kind: str, name: str, anything: list[Options]) -> list[Any]:
            states = era.possible(kind, name, event)
            return [state["now"] for state in states] if states else [None, *anything]

        ask, any_map = event["ask"], [{"contents": [each], "version": None} for each in LANDS]
        self.options, self.verify, self.is_single = ask["options"], verify, isinstance(ask["lands"], str)
        self.maps = {name: held("map", name, any_map) for name in ([ask["lands"]] if self.is_single else ask["lands"])}
        self.stored = {
            option: held("map", name, any_map)
            if option == "mask"
            else held("regions", name, [{"drawn": each} for each in (DISTRICTS if option == "regions" else ROADS)])
            for option, name in ask["stored"].items()
        }

    def may_lack_a_name(self) -> bool:
        return any(None in states for states in (*self.maps.values(), *self.stored.values()))

    def _questions(self) -> list[Options]:
        files = [{held.get("drawn") or held["contents"][0] for held in each if held} for each in self.stored.values()]
        chosen = (zip(self.stored, each, strict=True) for each in itertools.product(*files))
        return [
            self.options | {name: self.options[name].replace(STORED, file) for name, file in each} for each in chosen
        ]

    def _fits(self, layer: Options, maps: tuple[Options, ...], options: Options) -> bool:
        result, table = self.verify(tuple(held["contents"][0] for held in maps), options)
        if "patches_csv" in layer and sorted(layer["patches_csv"].splitlines()) != table:
            return False
        ignored = ["run", "layer", "warnings", "patches_csv"]
        if not {"group", "legend"} & options.keys():  # The names are then those of the map's own legend.
            ignored += ["name", "colour", "from_name", "to_name"]
            is_named = not {"kind", "region_table"} & options.keys() and 10 not in options.get("reclass", {}).values()
            classes = layer.get("regions", [layer])[0]["classes"] if is_named else []
            if any(
                each["class"] == 10 and maps[0].get("legend", each.get("name")) != each.get("name") for each in classes
            ):
                return False
        return bool(_without(layer, ignored) == _without(result, ignored))

    def has_result(self, result: Options) -> bool:
        """One version of each set and of the mask must fit all layers."""
        read = {each["name"]: each["version"] for each in result["run"].get("maps", ())}
        maps = [
            [held for held in states if held and (name not in read or held["version"] in (None, read[name]))]
            for name, states in self.maps.items()
        ]
        if self.is_single or self.options.get("kind") == "change":
            parts = [(result, maps)]
        elif [layer["layer"] for layer in result["layers"]] == list(self.maps):
            parts = [(layer, [states]) for layer, states in zip(result["layers"], maps, strict=True)]
        else:
            return False
        return any(
            all(any(self._fits(layer, each, options) for each in itertools.product(*states)) for layer, states in parts)
            for options in self._questions()
        )

    def has_table(self, text: str) -> bool:
        lands = {held["contents"][0] for states in self.maps.values() for held in states if held}
        lines = sorted(text.splitlines())
        return any(self.verify((land,), options)[1] == lines for land in lands for options in self._questions())


def _events(era: Any) -> list[Options]:
    acks = era.record.acks
    of_jobs = [
        {**acks[got["job"]], "blob": got["blob"], "output": got["output"], "status": 200}
        for got in era.own("got")
        if got["job"] in acks and got["form"] != "parquet"  # Its client has fetched that table as CSV.
    ]
    return [each for each in (*era.own("variant"), *of_jobs, *era.own("refusal")) if "lands" in each["ask"]]


def variants_are_right(era: Any, answers: Any) -> list[tuple[str, float, str]]:
    if not (events := _events(era)):
        return []
    verify = verifier_of(answers.program, answers.scratch, era.record.all["start"][0]["seed"])

    def complaint(event: Options) -> str | None:
        variant = Variant(era, event, verify)
        if event["status"] != 200:
            is_true = event["status"] == 404 and variant.may_lack_a_name()
            is_true |= event["status"] == 401  # The checks of tokens judge that.
            is_true |= is_refused_for_its_legends(event, variant.options, variant.maps)
            return None if is_true else f"it got {event['status']} {event['detail']}"
        text = answers.read(event["blob"]).decode()
        if event.get("output") in TABLES:
            is_right = variant.has_table(text)
        else:
            lacks_table = event["event"] == "variant" and "patches" in variant.options and "patches_csv" not in text
            is_right = not lacks_table and variant.has_result(json.loads(text))
        return (
            None if is_right else f"{event['blob']} is not what `verify` gives for {variant.maps} and {variant.stored}"
        )

    with ThreadPoolExecutor(24) as pool:
        return [
            ("3" if "job" in event else "R1", event["sent"], f"{event.get('job', 'query')} {event['ask']}: {what}")
            for event, what in zip(events, pool.map(complaint, events), strict=True)
            if what
        ]


def _runs(era: Any, answers: Any) -> list[tuple[Options, Options]]:
    results = (each for each in _events(era) if each["status"] == 200 and each.get("output") not in TABLES)
    return [(each, json.loads(answers.read(each["blob"]))["run"]) for each in results]


def no_reuse_is_obeyed(era: Any, answers: Any) -> list[tuple[str, float, str]]:
    return [
        ("R2", event["sent"], f"{event['ask']} reused something: {event['blob']}")
        for event, run in _runs(era, answers)
        if "no_reuse" in event["ask"]["options"] and (run.get("reused_layers") or run.get("reused_cells"))
    ]


def count_reuse(era: Any, answers: Any) -> Counter[str]:
    """A trial in which nothing was remembered, or nothing reached the workers, shows nothing."""
    names = "reused_layers", "reused_cells", "tasks"
    return Counter(f"answers with {name}" for _, run in _runs(era, answers) for name in names if run.get(name))
