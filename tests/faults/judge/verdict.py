"""Runs every check on a history, and measures what the faults cost."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from faults.judge import answers, jobs, maps, queries, service, sharing
from faults.judge.record import Record
from faults.labelled_map import RASTERS
from faults.reference import TABLES

CHECKS = (jobs.never_lost, jobs.every_job_ends, jobs.no_job_is_left_waiting, jobs.never_moves_back,
          jobs.cancelling_holds, jobs.one_key_is_one_job, jobs.fails_only_for_a_true_reason,
          answers.each_cell_counts_once, answers.results_never_change,
          answers.nothing_partial_shows, maps.bound_to_the_current_version, maps.maps_stay,
          service.refusals_are_explicit, service.tokens_hold, service.recovers_unaided,
          service.stores_are_never_shared, service.no_process_dies_unasked,
          sharing.others_wait_as_usual, sharing.only_the_hostile_user_is_refused,
          sharing.memory_stays_within_limits)
CHECKS_WITH_REFERENCE = (answers.equals_the_reference, answers.every_patch_is_right,
                         answers.every_label_is_right)
CHECKS_OF_QUERIES = (queries.queries_equal_the_reference, queries.queries_see_every_change)


def judge(events, reference):
    """{"violations": {check: [sentence]}, "counts": {...}, "sharing": [...], "episodes": [...]}"""
    record = Record(events)
    _ask_in_parallel(record, reference)
    found = {check.__name__: list(check(record)) for check in CHECKS}
    found |= {check.__name__: list(check(record, reference)) for check in CHECKS_WITH_REFERENCE + CHECKS_OF_QUERIES}
    return {"violations": {name: breaches for name, breaches in found.items() if breaches},
            "counts": _counts(record), "sharing": sharing.summary(record),
            "episodes": [_episode(record, fault) for fault in record.faults if "target" in fault]}


def _ask_in_parallel(record, reference):
    distinct = {reference.key(source, job.request): (source, job.request)
                for job, source in answers.answered(record)}
    distinct |= {reference.key(*asked): asked for asked in queries.layers_asked(record)}
    with ThreadPoolExecutor(min(4, os.cpu_count())) as pool:
        list(pool.map(lambda asked: reference.answer(*asked), distinct.values()))


def _counts(record):
    counts = Counter(calls=len(record.calls), jobs=len(record.acknowledged),
                     imports=len(record.imports))
    for job in record.acknowledged:
        cause = f" ({job.ending[1].get('cause')})" if job.state == "failed" else ""
        counts[job.state + cause] += 1
        for word in (*TABLES, *RASTERS):
            name = {"patches": "tables", "labels": "labelled maps"}.get(word, f"outputs of {word}")
            counts[name] += any("body" in call for call in job.calls[word])
        counts["repeated acknowledgements"] += len(job.acks) - 1
        counts["taken over"] += bool(job.sightings[-1][1].get("takeovers"))
        counts["with retried tasks"] += any((call.get("run") or {}).get("retries")
                                            for call in job.calls["result"])
    counts["answered queries"] = len(queries.answered(record))
    counts["refusals"] = sum(call["status"] in (429, 503) for call in record.calls)
    return dict(counts)


def _episode(record, fault):
    """It counts only if the job that it was aimed at was still pending once it was in place."""
    target = record.jobs[fault["target"]]
    in_flight = [job for job in record.acknowledged
                 if job.first_sent < fault["end"] and job.end_time > fault["struck"]]
    missed = (fault["kind"].startswith("cache-") and not any(fault["cached_files"])
              or not all(fault.get("import_held", [])))
    return {"kind": fault["kind"], "hit": target.end_time > fault["struck"] and not missed,
            "jobs": len(in_flight), "outlasted": target.end_time > fault["end"],
            "wait": target.end_time - target.first_sent,
            "after_repair": max(0, target.end_time - fault["end"])}
