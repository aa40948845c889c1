"""The atlas's tables. A question that is refused, or not answered in time, counts as waiting for ever."""

import json
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from statistics import fmean
from typing import NamedTuple

from atlas_cluster import Meter
from atlas_mix import COUNTRY, KINDS, UP_TO_10_KM, Question
from crowd import Outcome
from far_bucket import DOLLARS_A_MILLION, Call, bytes_of
from harness import percentile

DOLLARS_A_CORE_HOUR = 0.04

Asked = Sequence[tuple[Question, Outcome]]


class Cost(NamedTuple):
    """Of one question. What is not known is NaN."""

    store_reads: float
    store_bytes: float
    core_seconds: float

    def dollars_a_million(self) -> float:
        return self.store_reads * DOLLARS_A_MILLION["GET"] + self.core_seconds * DOLLARS_A_CORE_HOUR / 3600 * 1e6

    def __str__(self) -> str:
        return f"{self.store_reads:7.1f} {self.store_bytes / 1e6:8.3f} {self.core_seconds:8.4f} {self.dollars_a_million():8.2f}".replace("nan", "  -")


HEAD = f"{'':21} asked    p50    p99 unans.   reads       MB   core-s  $/million"


def cost_of(outcome: Outcome) -> Cost:
    return Cost(*(outcome.costs.get(name, math.nan) for name in Cost._fields))


def measured_cost(meter: Meter, questions: int = 1) -> Cost:
    """By the bucket's log and the workers' clocks, so that work in the background counts too."""
    reads = [call for call in meter.calls if call.kind == "GET"]
    count, size = (len(reads), bytes_of(reads)) if meter.atlas.bucket else (math.nan, math.nan)
    return Cost(count / questions, size / questions, meter.core_seconds["worker"] / questions)


def wait_at(asked: Asked, share: float) -> float:
    return percentile([outcome.wait if outcome.is_answered() else math.inf for _, outcome in asked] or [math.nan], share)


def seconds(wait: float, unit: str = "") -> str:
    return "never" if wait == math.inf else f"{wait:.3f}{unit}"


def unanswered(asked: Asked) -> int:
    return sum(not outcome.is_answered() for _, outcome in asked)


def up_to_10_km(asked: Asked) -> Asked:
    return [pair for pair in asked if pair[0].kind in UP_TO_10_KM]


def row(name: str, asked: Asked) -> str:
    costs = [cost_of(outcome) for _, outcome in asked if outcome.is_answered()] or [Cost(math.nan, math.nan, math.nan)]
    mean = Cost(*map(fmean, zip(*costs, strict=True)))
    return f"{name:21} {len(asked):5} {seconds(wait_at(asked, 0.5)):>6} {seconds(wait_at(asked, 0.99)):>6} {unanswered(asked):6} {mean}"


def table(asked: Asked) -> Iterator[str]:
    yield HEAD
    groups = {kind: [pair for pair in asked if pair[0].kind == kind] for kind in KINDS} | {"up to 10 km": up_to_10_km(asked)}
    for name, group in groups.items():
        for ground, is_untouched in ("untouched", True), ("touched", False):
            if part := [pair for pair in group if pair[0].is_untouched == is_untouched]:
                yield row(name if name == COUNTRY else f"{name}, {ground}".replace("up to 10 km", "<= 10 km"), part)
    yield from failures(asked)


def failures(asked: Asked) -> Iterator[str]:
    def reason(outcome: Outcome) -> str:
        return f"{outcome.status} {json.loads(outcome.text).get('detail', '')[:90]}" if outcome.status else "no answer in time"

    for said, count in Counter(reason(outcome) for _, outcome in asked if not outcome.is_answered()).most_common(3):
        yield f"  {count} x {said}"


def seconds_with_open_calls(calls: Sequence[Call], start: float, end: float) -> float:
    total = 0.0
    for call in sorted(calls):
        total += max(0, min(call.end, end) - max(call.start, start))
        start = max(start, call.end)
    return total


def round_trips(calls: Sequence[Call]) -> int:
    """The most calls of which each began after the one before had ended. Calls that merely queued count too."""
    count, free_at = 0, 0.0
    for call in sorted(calls, key=lambda call: call.end):
        if call.start >= free_at:
            count, free_at = count + 1, call.end
    return count


def has_waited_for_slow_call(meter: Meter) -> bool:
    return any(call.start + 1 <= call.end <= meter.start + meter.seconds for call in meter.calls)


def headline(title: str, asked: Asked) -> str:
    return f"{title}: {unanswered(asked)} of {len(asked)} unanswered, p50 {seconds(wait_at(asked, 0.5), ' s')}, p99 {seconds(wait_at(asked, 0.99), ' s')}"
