"""Promises about results, patch tables and labelled maps."""

import json
import math
from collections import Counter

from faults.judge.jobs import names_damage
from faults.judge.record import describe, is_whole
from faults.labelled_map import RASTERS
from faults.reference import TABLES

MASK = (1 << 64) - 1


def _bodies(job, *words):
    return {call["body"] for word in words for call in job.calls[word] if "body" in call}


def first_difference(got, right, place="result"):
    if isinstance(got, dict) and isinstance(right, dict) and got.keys() == right.keys():
        parts = [(got[name], right[name], f"{place}.{name}") for name in right]
    elif isinstance(got, list) and isinstance(right, list) and len(got) == len(right):
        parts = [(*pair, f"{place}[{n}]") for n, pair in enumerate(zip(got, right))]
    else:
        return None if got == right else f"{place} is {got!r:.200}, not {right!r:.200}"
    return next(filter(None, (first_difference(*part) for part in parts)), None)


def answered(record):
    """The censuses that gave out anything, each with its map's source."""
    found = [(job, [record.sources.get(each) for each in job.versions]) for job in record.censuses]
    return [(job, sources if len(sources) > 1 else sources[0]) for job, sources in found
            if all(sources) and _bodies(job, "result", *TABLES, *RASTERS)]


def equals_the_reference(record, reference):
    for job, source in answered(record):
        right = reference.answer(source, job.request)[0]
        for body in _bodies(job, "result"):
            got = json.loads(record.bodies[body])
            if got != right:
                yield f"{job.id} {job.request}: {first_difference(got, right)}"


def every_patch_is_right(record, reference):
    for job, source in answered(record):
        right = reference.answer(source, job.request)[1] or ""
        for body in _bodies(job, *TABLES):
            if record.bodies[body] != right:
                got, rows = (Counter(text.split("\n")) for text in (record.bodies[body], right))
                yield (f"{job.id} {job.request}: its table has {list(got - rows)[:3]}"
                       f" and lacks {list(rows - got)[:3]}")


def every_label_is_right(record, reference):
    for job, source in answered(record):
        right = reference.answer(source, job.request)[2]
        for body in (body for word in RASTERS for body in _bodies(job, word)):
            got = record.bodies[body]
            # Two files that cannot be read are no match.
            if got != right or not right.isalnum():
                yield f"{job.id} {job.request}: its labelled map is {got}, not {right}"


def _mix(z):
    z = (z + 0x9e3779b97f4a7c15) & MASK
    z = ((z ^ z >> 30) * 0xbf58476d1ce4e5b9) & MASK
    z = ((z ^ z >> 27) * 0x94d049bb133111eb) & MASK
    return z ^ z >> 31


def _sums_of_table(text):
    rows = [tuple(map(int, line.split(",")[:5])) for line in text.split("\n")[1:]]
    digest = sum(_mix(_mix(_mix(row << 32 | col) + cells) + (faces << 16) + code)
                 for code, row, col, cells, faces in rows)
    return {"digest": f"{digest & MASK:016x}", "cells": sum(row[3] for row in rows),
            "patches": len({row[1:3] for row in rows})}


def _sums_by_region(text):
    """Under None, unless the last column names regions."""
    header, *rows = text.split("\n")
    if not header.endswith(",region"):
        return {None: _sums_of_table(text)}
    tables = {}
    for row in rows:
        tables.setdefault(row.rsplit(",", 1)[1], [header]).append(row)
    return {region: _sums_of_table("\n".join(table)) for region, table in tables.items()}


def _sums_of_result(result):
    """Likewise. A region without patches has no rows in a table, and so no entry here."""
    sums = {each.get("region"): {"digest": each["digest"],
                                 **{name: sum(entry[name] for entry in each["classes"])
                                    for name in ("cells", "patches")}}
            for each in result.get("regions", [result])}
    return {region: found for region, found in sums.items()
            if region is None or found != _sums_of_table("")}


def _miscounts_of_an_analysis(record, job, source):
    """The transitions of a change and the classes of a morphology each divide the whole window."""
    member = {"change": "transitions", "morphology": "morphology_classes"}.get(job.request["kind"])
    first = source[0] if isinstance(source, list) else source
    if member and "synth" in first:
        for body in _bodies(job, "result"):
            cells = sum(entry["cells"] for entry in json.loads(record.bodies[body])[member])
            if cells != _cells_asked_about(job, first):
                yield f"{job.id}'s {member} hold {cells} of {_cells_asked_about(job, first)} cells"


def _cells_asked_about(job, source):
    return math.prod(job.request.get("window", [0, 0, *source["synth"]["size"]])[2:])


def each_cell_counts_once(record):
    """By arithmetic alone, so it would hold even if the reference were wrong."""
    tables = {}
    for job, source in answered(record):
        if "kind" in job.request:  # Only a census has patches.
            yield from _miscounts_of_an_analysis(record, job, source)
            continue
        for body in _bodies(job, "result"):
            sums = _sums_of_result(json.loads(record.bodies[body]))
            # Synthetic maps have no no-data of their own, and a grid leaves nothing out.
            if ("synth" in source and not {"regions", "bbox"} & job.request.keys()
                    and None not in job.request.get("reclass", {}).values()):
                valid = _cells_asked_about(job, source)
                cells = sum(found["cells"] for found in sums.values())
                if cells != valid:
                    yield f"{job.id} counts {cells} of {valid} cells"
            for table in _bodies(job, "patches"):
                if table not in tables:
                    tables[table] = _sums_by_region(record.bodies[table])
                if tables[table] != sums:
                    yield f"{job.id}'s table sums to {tables[table]}, and its result to {sums}"


def results_never_change(record):
    for job in record.acknowledged:
        runs = {json.dumps(call["run"]) for call in job.calls["result"] if "run" in call}
        orders = {call["order"] for word in TABLES for call in job.calls[word] if "order" in call}
        if max(map(len, (runs, orders, _bodies(job, "result"), _bodies(job, *TABLES)))) > 1:
            yield f"{job.id} gave out more than one result or table: {sorted(runs)}"
        if len({call["order"] for word in RASTERS for call in job.calls[word] if "order" in call}) > 1:
            yield f"{job.id} gave out more than one labelled map"


def _is_withheld(record, call):
    """Whether a done job's download failed, other than by "try again" or through a fault."""
    faults = record.faults_during(call["sent"], call["received"])
    if not is_whole(call):
        was_cut = call["status"] == 200 and call["error"] != "TimeoutError"
        return was_cut and record.faults_recorded and not faults
    return (call["status"] not in (200, 429, 503)
            and not names_damage(call["answer"].get("detail", ""), faults))


def nothing_partial_shows(record):
    for job in record.censuses:
        for word in ["result", *filter(job.request.get, (*TABLES, *RASTERS))]:
            for call in job.calls[word]:
                if call["status"] == 200 and job.state == "failed":
                    yield f"{job.id} failed, but {describe(call)}"
                was_done = job.state == "done" and call["sent"] > job.end_seen
                if was_done and _is_withheld(record, call):
                    yield f"{job.id} was done, but {describe(call)}"
            if job.state == "done" and not _bodies(job, word):
                yield f"{job.id} is done, but its {word} could never be read"
        for call in (call for word in TABLES for call in job.calls[word] if "body" in call):
            if call["patch_count"] != str(record.bodies[call["body"]].count("\n")):
                yield f"{job.id}'s table came as whole, without its {call['patch_count']} rows"
