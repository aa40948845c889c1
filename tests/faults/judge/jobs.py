"""Promises about a job's life. Each check yields a sentence for each breach."""

import re
from collections import Counter

from faults.judge.record import describe, is_whole
from faults.labelled_map import RASTERS
from faults.reference import TABLES

FIXED_FACTS = ("kind", "user", "raster", "version", "further_rasters", "request", "submitted")
ENDING_FACTS = ("state", "ended", "cause", "reason")
# Only an outage of the default job_stall_seconds may fail a job.
STALL_SECONDS = 600
# A minute for the cluster to heal, one for the long job that may be ahead, and one for the job itself.
CALM_WAIT_SECONDS = 180
# Somebody else's cluster may have maps of any size, for which the promise is twenty minutes.
LONGEST_WAIT_SECONDS = 1200


def never_lost(record):
    for job in record.acknowledged:
        for calls in job.calls.values():
            yield from (f"{job.id} was acknowledged, but {describe(call)}" for call in calls
                        if call["status"] in (404, 410) and call["sent"] > job.acks[0]["received"])
        if record.events["audited"] and job.sightings[-1][0]["received"] < record.audit_time:
            yield f"{job.id} was acknowledged, but is not in its user's list at the end"


def every_job_ends(record):
    if not record.events["audited"]:
        yield "The audit at the end could not be finished"
    for job in record.acknowledged:
        if not job.ending:
            yield f"{job.id} never ended; last seen as {job.sightings[-1][1]}"


def _seconds_under(faults, start, end):
    """The faults of one history do not overlap."""
    return sum(max(0, min(end, fault["end"]) - max(start, fault["start"])) for fault in faults)


def no_job_is_left_waiting(record):
    """Every job is timed, and not only the target of a fault."""
    limit = CALM_WAIT_SECONDS if record.faults_recorded else LONGEST_WAIT_SECONDS
    for job in record.acknowledged:
        start, end = job.acks[0]["received"], job.known_pending_until
        calm_seconds = end - start - _seconds_under(record.faults, start, end)
        if calm_seconds > limit:
            yield f"{job.id} was pending for {end - start:.0f} s, and for {calm_seconds:.0f} s with no fault about"


def never_moves_back(record):
    for job in record.jobs.values():
        shown = [seen for _, seen in job.sightings]
        ended = [seen for seen in shown if seen["state"] != "pending"]
        for names, documents in ((FIXED_FACTS, shown), (ENDING_FACTS, ended)):
            for name in names:
                values = {repr(document.get(name)) for document in documents}
                if len(values) > 1:
                    yield f"{job.id} had more than one {name}: {sorted(values)}"
        # A result, or a refusal to cancel, tells of the end just as a status does.
        proofs = [call["received"] for word in ("result", *TABLES, *RASTERS, "cancel")
                  for call in job.calls[word] if call["status"] == (409 if word == "cancel" else 200)]
        known_ended = min([job.end_seen, *proofs])
        yield from (f"{job.id} had ended by {known_ended:.3f}, but pending when {describe(call)}"
                    for call, seen in job.sightings
                    if seen["state"] == "pending" and call["sent"] > known_ended)


def cancelling_holds(record):
    for job in record.acknowledged:
        for call in filter(is_whole, job.calls["cancel"]):
            if call["status"] == 200 and call["answer"]["state"] != "failed":
                yield f"{job.id} is {call['answer']['state']} though {describe(call)}"


def one_key_is_one_job(record):
    unsure_keys = Counter()
    for (user, key), calls in record.by_key.items():
        acks = [call for call in calls if "id" in call.get("answer", {})]
        ids = {call["answer"]["id"] for call in acks}
        if len(ids) > 1:
            yield f"{user}'s key {key} made the jobs {sorted(ids)}"
        if not acks and any(not is_whole(call) or call["status"] == 503 for call in calls):
            unsure_keys[user] += 1
        yield from (f"{user}'s key {key} had made {sorted(ids)}, but {describe(call)}"
                    for call in calls if acks and call["sent"] > acks[0]["received"]
                    and call["status"] in (400, 404, 409, 429))
    for job in record.acknowledged:
        keys = {(call["user"], call["key"]) for call in job.acks}
        if len(keys) > 1 or job.facts["user"] != job.acks[0]["user"]:
            yield f"{job.id} of {job.facts['user']} answers to {sorted(keys)}"
    # A second job for a key may never be shown to its sender, but the lists give it away.
    strays = [job for job in record.jobs.values() if job.sightings and not job.acks]
    for user in {user for user, _ in record.by_key}:
        ids = [job.id for job in strays if job.facts["user"] == user]
        if len(ids) > unsure_keys[user]:
            yield f"{user} has the jobs {ids}, but only {unsure_keys[user]} keys without an answer"


def names_damage(sentence, faults):
    return any(name in sentence for fault in faults for name in fault.get("damaged", []))


def _blames_a_long_outage(sentence, job, faults):
    outages = [fault for fault in faults if "store_out" in fault]
    return (_seconds_under(outages, job.first_sent, job.end_seen) >= STALL_SECONDS
            and re.search(r"store|space|s3://", sentence, re.IGNORECASE))


def fails_only_for_a_true_reason(record):
    for job in record.acknowledged:
        if job.state != "failed":
            continue
        cause, reason = job.ending[1].get("cause"), job.ending[1].get("reason", "")
        faults = record.faults_during(job.first_sent, job.end_seen)
        if cause == "cancelled":
            true = any(call["sent"] < job.end_seen for call in job.calls["cancel"])
        elif cause == "damaged":
            true = names_damage(reason, faults)
        else:
            true = cause == "other" and _blames_a_long_outage(reason, job, faults)
        if not (true and reason):
            yield (f"{job.id} failed as {cause} ({reason}) at {job.end_seen:.3f},"
                   f" during {[fault['kind'] for fault in faults]}")
