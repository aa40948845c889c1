"""The tables that the observatory prints. A question without an answer counts as an endless wait."""

import itertools
import json
import math
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from statistics import fmean

from harness import percentile
from observatory_check import group_of
from observatory_cluster import Usage
from observatory_load import Outcome
from observatory_mix import KINDS, OFFICIAL_RECLASS, UP_TO_A_TOWN, Phase, Question

Asked = Sequence[tuple[Question, Outcome]]
REFUSALS = ("429", "503")


def seconds(waits: Sequence[float], share: float) -> str:
    if not waits:
        return "-"
    wait = percentile(waits, share)
    return "never" if wait == math.inf else f"{wait:.4f}"


def answered(asked: Asked) -> list[float]:
    return [outcome.wait for _, outcome in asked if not outcome.failure]


def all_waits(asked: Asked) -> list[float]:
    return [math.inf if outcome.failure else outcome.wait for _, outcome in asked]


def those(asked: Asked, wanted: Callable[[Question], bool]) -> Asked:
    return [pair for pair in asked if wanted(pair[0])]


def up_to_a_town(asked: Asked) -> Asked:
    return those(asked, lambda question: question.kind in UP_TO_A_TOWN)


def larger(asked: Asked) -> Asked:
    return those(asked, lambda question: question.kind in ("state", "country"))


def print_waits(asked: Asked) -> None:
    kinds = [*KINDS, "window", "polygon", "edit", "rank"]
    rows: dict[str, Asked] = {kind: [pair for pair in asked if pair[0].kind == kind] for kind in kinds}
    if sum(map(bool, rows.values())) > 1:
        rows["up to a town"] = small = up_to_a_town(asked)
        rows["  new"] = those(small, lambda question: not question.is_repeat)
        rows["  repeats"] = those(small, lambda question: question.is_repeat)
        rows["  before the peak"] = those(small, lambda question: not question.is_in_peak)
        rows["  in the peak"] = those(small, lambda question: question.is_in_peak)
        rows["  with mesh_cbc"] = those(small, lambda question: group_of(question) == "mesh_cbc")
        rows["  without"] = those(small, lambda question: group_of(question) != "mesh_cbc")
        large = larger(asked)
        rows["larger, new"] = those(large, lambda question: not question.is_repeat)
        rows["larger, repeats"] = those(large, lambda question: question.is_repeat)
    layout = "{:<18}{:>8}{:>9}{:>8} |{:>9}{:>9}{:>9} |{:>11}"
    print(f"{'':43} | Seconds, of those answered |")
    print(layout.format("", "asked", "refused", "failed", "p50", "p99", "worst", "p99 of all"))
    for name, row in rows.items():
        if row:
            waits = answered(row)
            refused = sum(outcome.failure in REFUSALS for _, outcome in row)
            figures = [*(seconds(waits, share) for share in (0.5, 0.99, 1)), seconds(all_waits(row), 0.99)]
            print(layout.format(name, len(row), refused, len(row) - len(waits) - refused, *figures))


def print_failures(asked: Asked) -> None:
    counts: Counter[tuple[str, str]] = Counter()
    examples = {}
    for question, outcome in asked:
        if outcome.failure:
            key = outcome.failure, question.kind + (" with mesh_cbc" if group_of(question) == "mesh_cbc" else "")
            counts[key] += 1
            examples[key] = outcome.detail
    for (failure, kind), count in sorted(counts.items()):
        example = examples[failure, kind]
        if example.startswith("{") and example.rstrip().endswith("}"):
            example = json.loads(example).get("detail", example)
        print(f"{failure}: {count} {kind}, such as: {example[:160]}")


def print_load(asked: Asked, duration: float) -> None:
    lateness = [outcome.lateness for _, outcome in asked]
    print(
        f"Sent {len(asked) / duration:.1f} questions and {sum(len(q.years) for q, _ in asked) / duration:.0f} map-years "
        f"a second, of which {sum(q.is_repeat for q, _ in asked) / len(asked):.1%} were repeats; "
        f"received {sum(outcome.bytes_received for _, outcome in asked) / duration / 1e6:.1f} MB a second.\n"
        f"The senders were late by {seconds(lateness, 0.5)} s in the median, {seconds(lateness, 0.99)} s at p99 "
        f"and {seconds(lateness, 1)} s at worst."
    )


def print_costs(asked: Asked, duration: float) -> None:
    """From what the sample's answers say of themselves, which leaves out work that was called off."""
    groups = defaultdict(list)
    for question, outcome in asked:
        is_own = question.options.get("reclass", OFFICIAL_RECLASS) != OFFICIAL_RECLASS
        has_mesh = group_of(question) == "mesh_cbc"
        kind = "up to a town" if (is_own or has_mesh) and question.kind in UP_TO_A_TOWN else question.kind
        if not outcome.failure:
            groups[kind + ", own legend" * is_own + ", mesh_cbc" * has_mesh].append(outcome)
    print(f"{'':36}{'answered':>9}{'p99':>8}{'cores':>7}{'core-ms':>9}{'retries':>8}")
    for name, outcomes in sorted(groups.items()):
        texts = [outcome.texts[0] for outcome in outcomes if outcome.texts]
        runs = [json.JSONDecoder().raw_decode(text.rpartition(b'"run":')[2].decode().strip())[0] for text in texts]
        if runs:
            work, retries = (fmean(run.get(key, 0) for run in runs) for key in ("core_seconds", "retries"))
            print(
                f"{name:36}{len(outcomes):9}{seconds([each.wait for each in outcomes], 0.99):>8}"
                f"{work * len(outcomes) / duration:7.1f}{1000 * work:9.0f}{retries:8.1f}"
            )


def print_timeline(asked: Asked, step: float) -> None:
    """By the time at which a question was sent."""
    layout = "{:>6} |" + "{:>8}{:>12}{:>9}{:>9} |" * 2
    print(f"{'':6} |{'Up to a town':^38} |{'Larger':^38} |")
    print(layout.format("second", *["asked", "unanswered", "p50", "p99"] * 2))
    for number, group in itertools.groupby(asked, lambda pair: pair[0].due // step):
        sent, figures = list(group), list[object]()
        for row in up_to_a_town(sent), larger(sent):
            figures += [len(row), len(row) - len(answered(row)), seconds(answered(row), 0.5), seconds(answered(row), 0.99)]
        print(layout.format(f"{number * step:g}", *figures))


def print_overload(asked: Asked, phases: Sequence[Phase]) -> None:
    """An answer counts in the phase in which it came. Waits are of the questions that were sent in a phase, up to a town."""
    layout = "{:<16}{:>8}{:>11}{:>13}{:>8} |{:>9}{:>9}{:>11}{:>17}"
    print(layout.format("", "sent/s", "answered/s", "map-years/s", "failed", "p50", "p99", "p99 of all", "p99 of refusals"))
    rates, waits = [], []
    for phase in phases:
        sent = [pair for pair in asked if phase.start <= pair[0].due < phase.end]
        done = [each for each, outcome in asked if not outcome.failure and phase.start <= each.due + outcome.wait < phase.end]
        refusals = [outcome.wait for _, outcome in sent if outcome.failure in REFUSALS]
        small = up_to_a_town(sent) or sent
        rates.append([round(count / (phase.end - phase.start)) for count in (len(sent), len(done), sum(len(q.years) for q in done))])
        waits.append([seconds(answered(small), 0.5), *(seconds(each, 0.99) for each in (answered(small), all_waits(small), refusals))])
        print(layout.format(phase.name, *rates[-1], len(sent) - len(answered(sent)) - len(refusals), *waits[-1]))
    print(
        f"At five times {phases[0].rate:g} a second: {rates[1][1] / max(1, rates[0][1]):.0%} of the earlier rate went on, "
        f"the p99 of refusals was {waits[1][3]} s, and 5 s later the p99 of all was {waits[3][2]} s"
    )


def cpu_seconds(before: Usage, after: Usage) -> dict[str, float]:
    return {kind: (ticks - before.cpu_ticks[kind]) / os.sysconf("SC_CLK_TCK") for kind, ticks in after.cpu_ticks.items()}


def control_ms(resting: Usage, before: Usage, after: Usage, count: int) -> float:
    """For each question, of all that runs on the control nodes, above their use at rest."""

    def between(first: Usage, last: Usage) -> float:
        return sum(used for kind, used in cpu_seconds(first, last).items() if not kind.startswith("worker"))

    at_rest = between(resting, before) / (before.time - resting.time) * (after.time - before.time)
    return 1000 * (between(before, after) - at_rest) / count


def print_usage(before: Usage, after: Usage, senders_seconds: float, count: int) -> None:
    """From the first question of the warm-up to the last answer."""
    for kind, used in sorted({**cpu_seconds(before, after), "senders": senders_seconds}.items()):
        print(f"{kind:<18}{used / (after.time - before.time):7.2f} cores{1000 * used / count:9.2f} ms a question")
    growth = f"The ledger grew by {(after.ledger_bytes - before.ledger_bytes) / count:.0f} bytes a question"
    if before.store_bytes is None or after.store_bytes is None:
        print(f"{growth}. The nodes' processor time is known only with --dir.")
    else:
        print(f"{growth}, and the store by {(after.store_bytes - before.store_bytes) / count:.0f}.")


def headline(title: str, asked: Asked, share: float) -> str:
    waits, name = answered(asked), f"p{round(100 * share)}"
    new = answered(those(asked, lambda question: not question.is_repeat))
    return (
        f"{title}: {len(asked) - len(waits)} of {len(asked)} unanswered; {name} of all {seconds(all_waits(asked), share)}, "
        f"of the new and answered {seconds(new, share)}, of the answered {seconds(waits, share)} s"
    )
