"""Promises about sharing a cluster with a hostile user. Other checks see that all jobs succeed."""

import math
from collections import defaultdict

from faults.judge.record import describe
from faults.report import CALM

# The others in the load flood the queue or import maps, and so wait for reasons of their own.
ANALYSTS = ("ana", "ben", "cho", "dee")


def percentile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1]


def waits_by_kind_of_period(record):
    """From an analyst's first submission until she has the result, by when she submitted."""
    waits = defaultdict(list)
    for job in record.censuses:
        had = [call["received"] for call in job.calls["result"] if "body" in call]
        # Nobody waited for a job that only the final audit asked about.
        was_awaited = any(call["sent"] < (record.audit_time or math.inf)
                          for calls in job.calls.values() for call in calls)
        if had and was_awaited and not job.calls["cancel"] and job.facts["user"].startswith(ANALYSTS):
            for period in record.events["period"]:
                if period["start"] <= job.first_sent < period["end"]:
                    waits[period["kind"]].append(min(had) - job.first_sent)
    return waits


def others_wait_as_usual(record):
    waits = waits_by_kind_of_period(record)
    for kind in sorted({period["kind"] for period in record.events["period"]} - {CALM}):
        if not (waits[kind] and waits[CALM]):
            yield f"No analyst's job was served during {kind}, or none in the quiet periods"
            continue
        hostile, usual = (percentile(waits[each], 0.99) for each in (kind, CALM))
        if hostile >= 2 * usual:
            yield f"During {kind}, the p99 wait was {hostile:.2f} s, and usually {usual:.2f} s"


def only_the_hostile_user_is_refused(record):
    for period in record.events["period"]:
        yield from period.get("breaches", [])
        for call in record.calls if period["kind"] != CALM else []:
            if call["status"] in (429, 503) and period["start"] <= call["sent"] < period["end"]:
                yield f"During {period['kind']}, {call['user']}'s {describe(call)}"


def memory_stays_within_limits(record):
    over = {memory["node"]: memory for memory in record.events["memory"]
            if memory["peak_bytes"] > memory["limit_bytes"]}
    for node, memory in over.items():
        yield f"{node} had {memory['peak_bytes']:,} bytes resident, of {memory['limit_bytes']:,}"


def summary(record):
    """For the report. It is empty unless there was a hostile user."""
    peaks = defaultdict(int)
    for memory in record.events["memory"]:
        role = memory["node"].partition("-")[0]
        peaks[role] = max(peaks[role], memory["peak_bytes"] >> 20)
    return [*(f"Period {kind}: {len(waits)} jobs waited {percentile(waits, 0.5):.2f} s at p50, "
              f"{percentile(waits, 0.9):.2f} s at p90 and {percentile(waits, 0.99):.2f} s at p99."
              for kind, waits in waits_by_kind_of_period(record).items()),
            *(f"A {role} node had at most {peak:,} MiB resident." for role, peak in peaks.items())]
